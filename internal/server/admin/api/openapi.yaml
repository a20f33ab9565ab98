openapi: 3.0.3
info:
  title: Galewright API
  version: "1"
  description: >-
    Served on the admin listener of every signaling node; any node answers for the whole cluster.
    Webhook requests have the schema Event as their body.
security: [{apiKey: []}]

paths:
  /v1/sessions:
    post:
      operationId: createSession
      summary: Create a session unless it exists, and issue a token for each role
      description: With an ID it is idempotent. The ID of an ended session gives 409 while that session is retained.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                id: {$ref: "#/components/schemas/SessionID"}
                tenant: {$ref: "#/components/schemas/Tenant"}
                token_lifetime_seconds: {$ref: "#/components/schemas/TokenLifetime"}
                field_subject: {$ref: "#/components/schemas/Subject"}
                expert_subject: {$ref: "#/components/schemas/Subject"}
                site: {$ref: "#/components/schemas/Site"}
                region: {type: string, description: "Instead of id: generate an ID whose shard is led in this region"}
      responses:
        "200":
          description: The session and its tokens
          content: {application/json: {schema: {$ref: "#/components/schemas/CreatedSession"}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listSessions
      summary: List or search sessions
      parameters:
        - {$ref: "#/components/parameters/Tenant"}
        - {name: status, in: query, schema: {type: array, items: {$ref: "#/components/schemas/Status"}}}
        - {name: search, in: query, description: "Part of the ID, the site, or the subject of a peer or an invited user, in any case", schema: {type: string}}
        - {name: subject, in: query, description: The whole subject of either peer, schema: {type: string}}
        - name: min_freeze_ms
          in: query
          description: The least duration of the longest freeze
          schema: {type: integer, format: int64, minimum: 0}
        - name: frozen_after
          in: query
          description: A time before the end of the latest freeze
          schema: {type: string, format: date-time}
        - name: order
          in: query
          description: >-
            All but id list only sessions that have frozen. latest_freeze has the newest start first. The
            others have the sessions that are frozen now first, and then the greatest recorded duration
          schema: {type: string, enum: [id, latest_freeze, longest_freeze, total_freeze], default: id}
        - {name: after, in: query, description: The previous page's next, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/SessionPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{id}:
    parameters: [{$ref: "#/components/parameters/SessionID"}]
    get:
      operationId: inspectSession
      summary: Read a session linearizably
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endSession
      summary: End a session unless it has ended, and fail its unfinished transfers
      responses:
        "200": {$ref: "#/components/responses/Session"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{id}/attempts:
    parameters: [{$ref: "#/components/parameters/SessionID"}]
    get:
      operationId: listAttempts
      summary: List a session's newest 32 attempts, oldest first
      responses:
        "200":
          description: The attempts
          content: {application/json: {schema: {$ref: "#/components/schemas/AttemptList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{id}/freezes:
    parameters: [{$ref: "#/components/parameters/SessionID"}]
    get:
      operationId: listFreezes
      summary: List a session's newest 64 freezes, and the one in progress, oldest first
      responses:
        "200":
          description: The freezes
          content: {application/json: {schema: {$ref: "#/components/schemas/FreezeList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{id}/transfers:
    parameters: [{$ref: "#/components/parameters/SessionID"}]
    get:
      operationId: listTransfers
      summary: List a session's transfers in the order of their offers
      responses:
        "200":
          description: The transfers
          content: {application/json: {schema: {$ref: "#/components/schemas/TransferList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{id}/record:
    parameters: [{$ref: "#/components/parameters/SessionID"}]
    get:
      operationId: readRecord
      summary: Read a session's replicated state linearizably, in the registry's internal format, for the history checker
      responses:
        "200":
          description: The state, without credentials
          content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sessions/{id}/tokens:
    parameters: [{$ref: "#/components/parameters/SessionID"}]
    post:
      operationId: createToken
      summary: Issue a token for one role
      description: It does not need the registry. If the session does not exist, the first peer with a recent token creates it, or this request does if its tenant has a call limit.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [role]
              properties:
                role: {$ref: "#/components/schemas/Role"}
                lifetime_seconds: {$ref: "#/components/schemas/TokenLifetime"}
                subject: {$ref: "#/components/schemas/Subject"}
                site: {$ref: "#/components/schemas/Site"}
      responses:
        "200":
          description: The token
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls:
    post:
      operationId: createCall
      summary: Create a call unless it exists, and issue a token for each listed participant who is in it
      description: The topology sfu gives 409 in a deployment without SFUs, and 503 while none is connected. A participant who does not fit gives 409.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [participants]
              properties:
                id: {$ref: "#/components/schemas/CallID"}
                tenant: {$ref: "#/components/schemas/Tenant"}
                topology: {$ref: "#/components/schemas/Topology"}
                region: {type: string, description: The preferred region of the SFU. By default the nearest to the technician}
                recording: {type: boolean, default: false, description: "Record from the start. The topology then defaults to sfu"}
                participants: {type: array, minItems: 1, maxItems: 8, items: {$ref: "#/components/schemas/NewParticipant"}}
                token_lifetime_seconds: {$ref: "#/components/schemas/TokenLifetime"}
      responses:
        "200": {$ref: "#/components/responses/Invitations"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listCalls
      summary: List calls by ID, 100 at a time
      parameters: [{name: after, in: query, description: The previous page's next, schema: {type: string}}, {$ref: "#/components/parameters/Tenant"}]
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/CallPage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}:
    parameters: [{$ref: "#/components/parameters/CallID"}]
    get:
      operationId: inspectCall
      summary: Read a call and the status of each participant's session
      responses:
        "200": {$ref: "#/components/responses/Call"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endCall
      summary: End the session of every participant
      responses:
        "200": {$ref: "#/components/responses/Call"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/participants:
    parameters: [{$ref: "#/components/parameters/CallID"}]
    post:
      operationId: addParticipant
      summary: Add a participant unless the call has their ID, and issue their token
      description: A third person in a direct call, a ninth in any call, a second technician and the ID of one who has left give 409.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - {$ref: "#/components/schemas/NewParticipant"}
                - {type: object, properties: {token_lifetime_seconds: {$ref: "#/components/schemas/TokenLifetime"}}}
      responses:
        "200": {$ref: "#/components/responses/Invitations"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/participants/{participant}:
    parameters:
      - {$ref: "#/components/parameters/CallID"}
      - {name: participant, in: path, required: true, schema: {$ref: "#/components/schemas/ParticipantID"}}
    delete:
      operationId: removeParticipant
      summary: End a participant's session. That ends a direct call
      responses:
        "200": {$ref: "#/components/responses/Call"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/files:
    parameters: [{$ref: "#/components/parameters/CallID"}]
    get:
      operationId: listFiles
      summary: List the stored files of every call that has had this ID, sorted by their IDs
      parameters:
        - {name: after, in: query, description: The previous page's next, schema: {type: string}}
      responses:
        "200":
          description: Up to 500 files
          content: {application/json: {schema: {$ref: "#/components/schemas/FilePage"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteFiles
      summary: Delete all of those files, and the withheld ones
      responses:
        "200": {$ref: "#/components/responses/FileDeletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/files/{file}:
    parameters:
      - {$ref: "#/components/parameters/CallID"}
      - {name: file, in: path, required: true, schema: {$ref: "#/components/schemas/FileID"}}
    get:
      operationId: downloadFile
      summary: Read a stored file, or one range of it
      parameters:
        - {name: Range, in: header, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/FileContent"}
        "206": {$ref: "#/components/responses/FileContent"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteFile
      summary: Delete a stored file
      responses:
        "200": {$ref: "#/components/responses/FileDeletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/recording:
    parameters: [{$ref: "#/components/parameters/CallID"}]
    get:
      operationId: readRecording
      summary: Assemble the stored segments of the call's recording, unless that has been done, and read the manifest
      parameters:
        - {name: created_at_ms, in: query, description: Selects an earlier call with this ID by its creation time, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: The manifest
          content: {application/json: {schema: {$ref: "#/components/schemas/RecordingManifest"}}}
        "202": {description: The assembly has not finished within 15 s. Repeat the request at once}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRecording
      summary: Delete the recording of every call that has had this ID. A recorded call that has not ended, or still has an upload, gives 409
      responses:
        "200": {$ref: "#/components/responses/FileDeletion"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/recording/{revision}/{name}:
    parameters:
      - {$ref: "#/components/parameters/CallID"}
      - {name: revision, in: path, required: true, schema: {type: string}}
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: downloadRecordingMedia
      summary: Read a file of a manifest, or one range of it
      parameters:
        - {name: Range, in: header, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/MediaContent"}
        "206": {$ref: "#/components/responses/MediaContent"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/recording/start:
    parameters: [{$ref: "#/components/parameters/CallID"}]
    post:
      operationId: startRecording
      summary: Start recording the call, unless it is being recorded
      description: A direct call, an ended call, a 65th start and a deployment without SFUs or storage give 409.
      responses:
        "200": {$ref: "#/components/responses/Call"}
        default: {$ref: "#/components/responses/Error"}
  /v1/calls/{id}/recording/stop:
    parameters: [{$ref: "#/components/parameters/CallID"}]
    post:
      operationId: stopRecording
      summary: Stop recording the call. An ended call gives 409
      responses:
        "200": {$ref: "#/components/responses/Call"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      operationId: inspectCluster
      summary: Read this node's view of the nodes, shards and relays, with or without a quorum
      responses:
        "200":
          description: The cluster
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/freezes:
    get:
      operationId: summarizeFreezes
      summary: Sum the recent freezes by minute, region, relay, site, source and session
      parameters:
        - {$ref: "#/components/parameters/Tenant"}
        - {name: minutes, in: query, schema: {type: integer, minimum: 1, maximum: 60, default: 60}}
      responses:
        "200":
          description: The stored and open freezes that overlap that period
          content: {application/json: {schema: {$ref: "#/components/schemas/FreezeSummary"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/history:
    get:
      operationId: listSamples
      summary: List one sample a second since this node started, for at most 30 minutes
      parameters:
        - {name: after, in: query, description: Only later samples, schema: {type: string, format: date-time}}
      responses:
        "200":
          description: The samples, oldest first
          content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/nodes/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}]
    put:
      operationId: addNode
      summary: Add a signaling node, update its entry, or cancel its removal
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}
      responses:
        "202": {description: The change is committed. Replicas and leaders move until the cluster is balanced}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeNode
      summary: Move all replicas off a signaling node, running or not, and remove it
      description: After 25 s the response is 503 and the removal continues. Repeat the request to wait longer.
      responses:
        "204": {description: The node is not a member}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/nodes/{id}/drain:
    parameters: [{name: id, in: path, required: true, schema: {type: integer, format: int64, minimum: 1}}]
    put:
      operationId: startNodeDrain
      summary: Move the shard leaderships and sockets off a signaling node. A restart of the node ends the drain
      description: The node keeps its replicas. The response is 409 if no other node is ready.
      responses:
        "202": {description: The node is draining}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelNodeDrain
      summary: Let a draining signaling node take shards and sockets again
      responses:
        "202": {description: The node is not draining}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/shards/{id}/backup:
    parameters: [{name: id, in: path, required: true, schema: {type: integer, minimum: 0}}]
    post:
      operationId: backUpShard
      summary: Read a shard's whole state linearizably. It includes relay credentials
      responses:
        "200":
          description: The state
          content: {application/json: {schema: {$ref: "#/components/schemas/ShardBackup"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: restoreShard
      summary: Commit a backup to an empty shard. Its sessions skip every epoch that they may have used since
      description: It is idempotent. The response is 409 if the shard holds other sessions or events.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ShardBackup"}}}
      responses:
        "204": {description: The shard is restored}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/relays/{id}/drain:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    put:
      operationId: startDrain
      summary: Move all sessions off a relay. A restart of the relay ends the drain
      responses:
        "202": {description: The relay has confirmed the request}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelDrain
      summary: Let a draining relay take sessions again
      responses:
        "202": {description: The relay has confirmed the request}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/sfus/{id}/drain:
    parameters: [{name: id, in: path, required: true, schema: {type: string}}]
    put:
      operationId: startSFUDrain
      summary: Move all calls off an SFU. A restart of the SFU ends the drain
      responses:
        "202": {description: The SFU has confirmed the request}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelSFUDrain
      summary: Let a draining SFU take calls again
      responses:
        "202": {description: The SFU has confirmed the request}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer, description: A read-only key permits GET requests only}
  parameters:
    SessionID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/SessionID"}}
    Tenant: {name: tenant, in: query, description: "Only this tenant's. A key of a tenant implies it", schema: {$ref: "#/components/schemas/Tenant"}}
    CallID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/CallID"}}
  responses:
    FileContent:
      description: The content. The ETag is the file's SHA-256
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
    MediaContent:
      description: WebM or MP4. The ETag is the file's SHA-256
      content: {video/webm: {}, video/mp4: {}, audio/webm: {}}
    FileDeletion:
      description: The files have been deleted
      content: {application/json: {schema: {$ref: "#/components/schemas/FileDeletion"}}}
    Call:
      description: The call
      content: {application/json: {schema: {$ref: "#/components/schemas/CallRecord"}}}
    Invitations:
      description: The call and the tokens
      content: {application/json: {schema: {$ref: "#/components/schemas/Invitations"}}}
    Session:
      description: The session
      content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
    Error:
      description: 400, 401, 403, 404, 409, 429 or 503, in the order of the codes. The last two have a Retry-After header
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    SessionID: {type: string, maxLength: 128, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]*$"}
    Tenant: {type: string, maxLength: 32, pattern: "^[A-Za-z0-9][A-Za-z0-9-]*$", description: "A customer. The IDs of its sessions and calls start with its name in lower case and two underscores"}
    TokenLifetime: {type: integer, minimum: 1, maximum: 2592000, default: 86400}
    Role: {type: string, enum: [field, expert]}
    Subject: {type: string, maxLength: 128, description: The "sub" claim of a token. The registry keeps 128 bytes}
    Site: {type: string, maxLength: 128, description: The "site" claim of a token. Freezes are grouped by it}
    Status:
      type: string
      description: absent is degraded with a peer that is gone rather than cut off
      enum: [connecting, healthy, recovering, degraded, absent, paused, ended]
    Step: {type: string, enum: [wait, path_restart, relay_fallback, rejoin], description: The first join is a rejoin}
    Outcome: {type: string, enum: [open, recovered, timed_out, failed, superseded, cancelled]}
    PathKind: {type: string, enum: [direct, relay]}
    Reason:
      type: string
      description: Explains a status, or why an attempt began
      enum:
        - joining
        - video_stalled
        - file_stalled
        - heartbeat_stalled
        - decoder_stalled
        - capture_stalled
        - path_switch
        - peer_absent
        - connection_closed
        - admission_queued
        - registry_unavailable
        - storage_backpressure
        - user_paused
        - user_left
        - replaced
        - operator_ended
        - expired
        - unauthorized
        - lease_expired
        - fresh_evidence
        - closed
        - video_late
        - capture_frozen
        - audio_stalled
        - low_bandwidth
        - video_disabled
        - signaling_unreachable
        - registry_rolled_back
        - metered_uplink
        - player_stalled
        - audio_late
        - audio_dropped
        - relay_unavailable
        - speaker_stalled
        - publisher_stalled
        - viewers_stalled
        - uploads_pending
        - leg_idle
    Evidence:
      type: string
      description: The observation that justified a step, and any step skipped before it
      enum: [stall_detected, step_deadline_passed, peer_answers_on_signaling, peer_answers_on_spare_path,
        large_packets_lost, frames_not_decoded, relay_retired, new_instance, spare_path_verified]
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [invalid_argument, unauthenticated, forbidden, not_found, conflict, call_limit_reached, overloaded, unavailable]}
        message: {type: string}
    Token:
      type: object
      required: [token, expires_at]
      properties:
        token: {type: string}
        expires_at: {type: string, format: date-time}
    CreatedSession:
      type: object
      required: [session, urls, regional_urls, field_token, expert_token]
      properties:
        session: {$ref: "#/components/schemas/SessionSummary"}
        urls: {type: array, items: {type: string}, description: The WebSocket URLs that the signaling nodes advertise}
        regional_urls:
          type: array
          items: {type: string}
          description: The same, each with its region as the fragment if there are several. Peers then start at a near node
        field_token: {$ref: "#/components/schemas/Token"}
        expert_token: {$ref: "#/components/schemas/Token"}
    SessionSummary:
      type: object
      required: [id, status, epoch, created_at, freeze_count, frozen_ms, longest_freeze_ms]
      properties:
        invited_subjects: {type: array, items: {type: string}, description: The invited users who are neither peer}
        call_id: {$ref: "#/components/schemas/CallID"}
        tenant: {$ref: "#/components/schemas/Tenant"}
        id: {$ref: "#/components/schemas/SessionID"}
        status: {$ref: "#/components/schemas/Status"}
        reason: {$ref: "#/components/schemas/Reason"}
        epoch: {type: integer, format: int64, description: 0 until the first join is admitted}
        step: {$ref: "#/components/schemas/Step"}
        path_kind: {$ref: "#/components/schemas/PathKind"}
        capture_unverified: {type: boolean, description: Whether the field peer's camera may hang while the status stays healthy}
        created_at: {type: string, format: date-time}
        field_subject: {$ref: "#/components/schemas/Subject"}
        expert_subject: {$ref: "#/components/schemas/Subject"}
        site: {$ref: "#/components/schemas/Site"}
        freeze_count: {type: integer, format: int64, description: All recorded freezes. One in progress is not recorded}
        frozen_ms: {type: integer, format: int64, description: The sum of their durations}
        longest_freeze_ms: {type: integer, format: int64, description: The longest recorded or open freeze}
        latest_freeze: {$ref: "#/components/schemas/Freeze"}
    FreezeSummary:
      type: object
      description: Each list of groups has the 50 with the most frozen time, worst first
      required:
        [minutes, total, regions, relays, sites, sources, worst_calls, complete, missing_shard_count, missing_node_count,
         truncated_session_count, groups_truncated]
      properties:
        minutes: {type: array, items: {$ref: "#/components/schemas/FreezeMinute"}}
        total: {$ref: "#/components/schemas/FreezeFigures"}
        regions: {type: array, items: {$ref: "#/components/schemas/FreezeGroup"}}
        relays: {type: array, items: {$ref: "#/components/schemas/FreezeGroup"}}
        sites: {type: array, items: {$ref: "#/components/schemas/FreezeGroup"}}
        sources: {type: array, items: {$ref: "#/components/schemas/FreezeGroup"}}
        worst_calls:
          type: array
          description: The 10 sessions with the most frozen time in the period, and the 10 with the longest freezes
          items: {$ref: "#/components/schemas/FrozenCall"}
        complete: {type: boolean, description: False if any of the following fields is set}
        missing_shard_count: {type: integer, description: "Shards without a leader, or whose leader did not answer or is of an earlier release"}
        missing_node_count: {type: integer, description: "The leaders of those shards, and one for all that have none"}
        complete_since:
          type: string
          format: date-time
          description: Set if the deletion of ended sessions, or a restore, may have removed earlier freezes of the period
        truncated_session_count: {type: integer, format: int64, description: Sessions that have had more freezes in the period than the 64 that they keep}
        groups_truncated: {type: boolean, description: "A shard had over 2,048 groups of one kind, so the figures of a group are lower bounds"}
    FreezeMinute:
      type: object
      required: [time, regions]
      properties:
        time: {type: string, format: date-time}
        regions: {type: array, items: {$ref: "#/components/schemas/FreezeGroup"}}
    FreezeFigures:
      type: object
      required: [count, open_count, approximate_count, frozen_ms, longest_ms]
      properties:
        count: {type: integer, format: int64}
        open_count: {type: integer, format: int64, description: "Those in progress, which count with their duration so far"}
        approximate_count: {type: integer, format: int64, description: Those whose start or end was not observed}
        frozen_ms: {type: integer, format: int64}
        longest_ms: {type: integer, format: int64}
    FreezeGroup:
      allOf:
        - $ref: "#/components/schemas/FreezeFigures"
        - type: object
          required: [name, longest_session_id]
          properties:
            name: {type: string, description: Empty for the freezes without one}
            longest_session_id: {$ref: "#/components/schemas/SessionID"}
    FrozenCall:
      allOf:
        - $ref: "#/components/schemas/FreezeFigures"
        - type: object
          required: [session]
          properties:
            session: {$ref: "#/components/schemas/SessionSummary"}
    SessionPage:
      type: object
      required: [sessions]
      properties:
        sessions: {type: array, items: {$ref: "#/components/schemas/SessionSummary"}}
        next: {type: string, description: Absent on the last page}
    Session:
      allOf:
        - $ref: "#/components/schemas/SessionSummary"
        - $ref: "#/components/schemas/AttemptList"
        - $ref: "#/components/schemas/FreezeList"
        - $ref: "#/components/schemas/TransferList"
        - type: object
          required: [shard, peers, paths]
          properties:
            ended_at: {type: string, format: date-time}
            shard: {type: integer}
            peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
            paths: {type: array, items: {$ref: "#/components/schemas/Path"}}
    Record:
      type: object
      required: [protobuf]
      properties:
        protobuf: {type: string, format: byte, description: A galewright.registry.v1.Session}
    Peer:
      type: object
      description: status and reason are the peer's own report, absent once its lease has expired, the peer is unreachable or the session has ended
      required: [role, reachable, generation, video_paused, muted]
      properties:
        role: {$ref: "#/components/schemas/Role"}
        reachable: {type: boolean, description: Whether the peer was recently heard through signaling}
        node: {type: integer, format: int64, description: The node that holds the peer's socket}
        generation: {type: integer, format: int64, description: The number of instances of the role so far}
        status: {$ref: "#/components/schemas/Status"}
        reason: {$ref: "#/components/schemas/Reason"}
        video_paused: {type: boolean}
        muted: {type: boolean}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionRoundTrip"}, description: Nearest first}
    RegionRoundTrip:
      type: object
      description: A peer's own measurement
      required: [region, round_trip_ms]
      properties:
        region: {type: string}
        round_trip_ms: {type: integer}
    PathReference:
      type: object
      required: [id, kind]
      properties:
        id: {type: integer}
        kind: {$ref: "#/components/schemas/PathKind"}
        relay: {type: string}
    Path:
      allOf:
        - $ref: "#/components/schemas/PathReference"
        - type: object
          required: [in_use, active, retired]
          properties:
            in_use: {type: boolean, description: "False for a spare path, which carries only probes"}
            active: {type: boolean, description: Whether the path carried the most recent recovery}
            retired: {type: boolean, description: "Whether its relay is draining, dead or restarted"}
            relay_down: {type: boolean, description: Whether the answering node receives no reports from its relay}
    AttemptList:
      type: object
      required: [attempts]
      properties:
        attempts: {type: array, items: {$ref: "#/components/schemas/Attempt"}}
    Attempt:
      type: object
      required: [epoch, step, outcome, requester, started_at, created_paths]
      properties:
        epoch: {type: integer, format: int64}
        step: {$ref: "#/components/schemas/Step"}
        outcome: {$ref: "#/components/schemas/Outcome"}
        reason: {$ref: "#/components/schemas/Reason"}
        evidence: {$ref: "#/components/schemas/Evidence"}
        requester: {$ref: "#/components/schemas/Role"}
        started_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time}
        created_paths: {type: array, items: {$ref: "#/components/schemas/PathReference"}}
        used_path: {type: integer, description: The spare path that the attempt put in use}
        recovered_path: {type: integer, description: The path that carried the recovery}
    FreezeList:
      type: object
      required: [freezes]
      properties:
        freezes: {type: array, items: {$ref: "#/components/schemas/Freeze"}}
        absences: {type: array, items: {$ref: "#/components/schemas/Absence"}}
    Absence:
      type: object
      description: Over 15 s in which no program of the expert ran. It is no freeze, and is listed once the expert returns or the session ends
      required: [started_at, duration_ms]
      properties:
        started_at: {type: string, format: date-time}
        duration_ms: {type: integer, format: int64}
        approximate: {type: boolean, description: Its start may be wrong by more than 2 s}
    Freeze:
      type: object
      description: A gap of 1 s or more between the expert's pictures or, without video, a stall of other evidence
      required: [started_at, duration_ms, outcome, estimated]
      properties:
        id: {type: integer, format: int64, description: The record's number in its session. An open freeze and a record from before registry format 5 have none}
        revision: {type: integer, description: How often later observations have changed the record. Only an estimated one can change}
        started_at: {type: string, format: date-time}
        duration_ms: {type: integer, format: int64}
        cause: {$ref: "#/components/schemas/Reason"}
        source:
          type: string
          description: What went away
          enum: [field_offline, field_camera, expert_offline, expert_away, expert_handover, expert_display, relay_lost, direct_route_lost, poor_link]
        ended_by:
          type: string
          enum: [connection_returned, other_route, recovery_step, field_restarted, expert_returned, handover_completed, device_resumed, call_ended, expert_left]
        explanation: {type: string, description: source and ended_by as English sentences}
        outcome:
          type: string
          description: unfinished means that the call ended, or the expert left, before evidence returned
          enum: [open, recovered, unfinished]
        estimated: {type: boolean, description: Whether no single instance of the expert measured all of it}
        approximate: {type: boolean, description: Whether the start or the end may be wrong by more than 2 s}
        route_before: {$ref: "#/components/schemas/FreezeRoute"}
        route_after: {$ref: "#/components/schemas/FreezeRoute"}
    FreezeRoute:
      type: object
      properties:
        path_kind: {$ref: "#/components/schemas/PathKind"}
        field_uplink: {type: string, description: The field peer's network interface. Untrusted text}
        expert_uplink: {type: string, description: The expert's network interface. Untrusted text}
        relay_id: {type: string, description: The relay that carried the call before the freeze. Untrusted text}
    TransferList:
      type: object
      required: [transfers]
      properties:
        transfers: {type: array, items: {$ref: "#/components/schemas/Transfer"}}
    Transfer:
      type: object
      required: [id, sender, name, size_bytes, saved_bytes, sha256, state]
      properties:
        id: {type: string, pattern: "^[0-9]+$"}
        sender: {$ref: "#/components/schemas/Role"}
        name: {type: string, description: Untrusted text from the sender}
        original_name: {type: string, description: "The sender's name of the file, if it differs. Untrusted text"}
        mime_type: {type: string, description: Untrusted text from the sender}
        directory: {type: string, description: Relative and separated by slashes. Untrusted text from the sender}
        metadata: {type: string, format: byte, description: The sender's opaque bytes in base64}
        size_bytes: {type: integer, format: int64}
        saved_bytes: {type: integer, format: int64}
        sha256: {type: string, pattern: "^[0-9a-f]{64}$"}
        state: {type: string, enum: [active, finalizing, completed, failed, cancelled]}
        paused: {type: boolean, description: True while either user has paused an active transfer}
        failure: {type: string, description: Untrusted text from either peer}
        unconfirmed:
          type: boolean
          description: >-
            True if the transfer failed or was cancelled although its receiver may have the file.
            An outcome without this flag takes precedence, whichever came first
    Cluster:
      type: object
      required: [id, node, ready, balanced, format_version, nodes, shards, relays]
      properties:
        id: {type: string}
        node: {type: integer, format: int64, description: The node that answered}
        ready: {type: boolean, description: Whether that node has caught up and knows every shard's leader}
        balanced: {type: boolean, description: Whether all replicas and leaders are on their assigned nodes. Others may lead for a running node that cannot}
        format_version: {type: integer, description: The registry format in use. It rises once no node is outdated}
        incarnation: {type: string, description: Distinguishes a cluster from earlier ones with its ID}
        nodes: {type: array, items: {$ref: "#/components/schemas/SignalingNode"}}
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}}
        sfus: {type: array, items: {$ref: "#/components/schemas/SFU"}}
        region_problems:
          type: array
          items: {type: string}
          description: Why a cluster in several regions would not survive the loss of one
    Member:
      type: object
      required: [address]
      properties:
        address: {type: string, description: "host:port of the node's mesh listener"}
        zone: {type: string}
    SignalingNode:
      allOf:
        - $ref: "#/components/schemas/Member"
        - type: object
          required: [id, reachable, ready, outdated, draining, duplicated, leaving, leader_count, replica_count, socket_count]
          properties:
            id: {type: integer, format: int64}
            region: {type: string}
            url: {type: string}
            reachable: {type: boolean, description: "Whether the node answered within 750 ms, or 2 s among regions"}
            ready: {type: boolean, description: Whether its /readyz succeeds}
            not_ready_cause: {type: string}
            degraded: {type: boolean, description: "Peers find the node lossy or slow, so it sends them to the others"}
            outdated: {type: boolean, description: Whether its release lacks a registry format that the answering node has}
            draining: {type: boolean}
            duplicated: {type: boolean, description: Whether two running nodes use this ID}
            leaving: {type: boolean}
            leader_count: {type: integer}
            replica_count: {type: integer}
            socket_count: {type: integer}
    Shard:
      type: object
      required: [id, term, voters, learners]
      properties:
        id: {type: integer}
        leader: {type: integer, format: int64}
        term: {type: integer, format: int64}
        voters: {type: array, items: {type: integer, format: int64}}
        learners: {type: array, items: {type: integer, format: int64}}
        session_count: {type: integer, description: Sessions that have not ended. Absent if the leader did not answer}
    ShardBackup:
      type: object
      required: [snapshot]
      properties:
        snapshot: {type: string, format: byte, description: A galewright.registry.v1.Snapshot}
    Relay:
      type: object
      required: [id, state, egress_bps, egress_limit_bps, allocation_count, active_path_count, standby_path_count]
      properties:
        id: {type: string}
        region: {type: string}
        zone: {type: string}
        state: {type: string, enum: [up, suspect, draining, down]}
        degraded: {type: boolean, description: "With the state suspect: peers find the relay lossy or slow, so its calls are moved"}
        complaint_count: {type: integer, description: Sessions that have found it lossy or slow in the last 10 s}
        duplicate_address: {type: string, description: The host of a second relay that is refused for having this ID}
        egress_bps: {type: integer, format: int64, description: Bits per second}
        egress_limit_bps: {type: integer, format: int64}
        allocation_count: {type: integer}
        active_path_count: {type: integer}
        standby_path_count: {type: integer}
    History:
      type: object
      required: [samples]
      properties:
        samples: {type: array, items: {$ref: "#/components/schemas/Sample"}}
    Sample:
      type: object
      required: [time, missing_node_count, missing_shard_count, sessions, admission_queue, admission_rate]
      properties:
        time: {type: string, format: date-time}
        missing_node_count: {type: integer, description: Nodes that did not answer and are absent from the sums}
        missing_shard_count: {type: integer, description: Shards without an answering leader. The sums omit them}
        sessions: {type: object, additionalProperties: {type: integer}, description: Sessions by status}
        admission_queue: {type: object, additionalProperties: {type: integer}, description: Queued sessions by class}
        admission_rate: {type: number, description: Admissions per second since the previous sample}
    CallID: {type: string, maxLength: 64, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]*$"}
    ParticipantID: {type: string, maxLength: 32, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]*$"}
    Topology: {type: string, enum: [direct, auto, sfu], default: direct, description: "direct has two people, and sfu up to eight. auto is sfu, but direct while two are present; without SFUs it becomes direct"}
    NewParticipant:
      type: object
      required: [name, role]
      properties:
        id: {$ref: "#/components/schemas/ParticipantID"}
        name: {type: string, minLength: 1, maxLength: 64, description: At most 64 bytes without control characters}
        role: {$ref: "#/components/schemas/Role"}
        site: {$ref: "#/components/schemas/Site"}
    Participant:
      type: object
      required: [id, name, role, session_id]
      properties:
        id: {$ref: "#/components/schemas/ParticipantID"}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        session_id: {$ref: "#/components/schemas/SessionID"}
        standby_session_id: {$ref: "#/components/schemas/SessionID"}
        direct_session_id: {$ref: "#/components/schemas/SessionID"}
        joined_at: {type: string, format: date-time}
        left_at: {type: string, format: date-time}
        uploading: {type: boolean, description: Whether the participant has left and their files are still being stored}
        status: {$ref: "#/components/schemas/Status"}
        reason: {$ref: "#/components/schemas/Reason"}
    CallRecord:
      type: object
      required: [id, topology, end_to_end_encrypted, ended, created_at, participants, recording, has_recording]
      properties:
        tenant: {$ref: "#/components/schemas/Tenant"}
        id: {$ref: "#/components/schemas/CallID"}
        topology: {$ref: "#/components/schemas/Topology"}
        end_to_end_encrypted: {type: boolean, description: "Whether the video, speech and messages are at present. The files are only with the topology direct"}
        ended: {type: boolean, description: Whether every participant has left}
        recording: {type: boolean, description: Whether the call is being recorded}
        has_recording: {type: boolean, description: Whether a recording has ever been started}
        created_at: {type: string, format: date-time}
        region: {type: string}
        sfu: {type: string, description: "The ID of the SFU, once a participant has joined"}
        standby_sfu: {type: string, description: "The ID of the SFU that takes over if that one fails"}
        participants: {type: array, items: {$ref: "#/components/schemas/Participant"}, description: One who has left is listed until their session is deleted}
    RecordingManifest:
      type: object
      required: [call_id, revision, participants, tracks, chat, files]
      properties:
        call_id: {$ref: "#/components/schemas/CallID"}
        revision: {type: string, description: Changes when a segment is added}
        started_at: {type: string, format: date-time}
        ended_at: {type: string, format: date-time}
        participants: {type: array, items: {$ref: "#/components/schemas/RecordedParticipant"}}
        tracks: {type: array, items: {$ref: "#/components/schemas/RecordedTrack"}}
        chat: {type: array, items: {$ref: "#/components/schemas/ChatMessage"}}
        truncated: {type: boolean, description: Whether a limit of the assembly has omitted something}
        files: {type: array, items: {$ref: "#/components/schemas/Entry"}}
    TimeRange:
      type: object
      required: [start, end]
      properties:
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
    RecordedParticipant:
      type: object
      required: [id, name, role, joined_at, muted]
      properties:
        id: {$ref: "#/components/schemas/ParticipantID"}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        joined_at: {type: string, format: date-time}
        left_at: {type: string, format: date-time}
        muted: {type: array, items: {$ref: "#/components/schemas/TimeRange"}}
    ChatMessage:
      type: object
      required: [at, sender, text]
      properties:
        at: {type: string, format: date-time}
        sender: {$ref: "#/components/schemas/ParticipantID"}
        text: {type: string}
    RecordedTrack:
      type: object
      required: [id, label, publisher, media, intervals]
      properties:
        id: {type: integer, format: int64, description: 0 is the technician's first camera}
        label: {type: string}
        publisher: {type: string, description: "The participant of its first frame, or empty without one"}
        media: {type: array, items: {$ref: "#/components/schemas/RecordingMedia"}}
        intervals: {type: array, items: {$ref: "#/components/schemas/RecordingInterval"}}
    RecordingMedia:
      type: object
      required: [name, path, mime_type, size, sha256, started_at, ended_at, frame_count, speakers]
      properties:
        name: {type: string}
        path: {type: string, description: That of the download}
        mime_type: {type: string, enum: [video/webm, video/mp4, audio/webm]}
        size: {type: integer, format: int64}
        sha256: {type: string}
        started_at: {type: string, format: date-time, description: The capture time at the file's position 0}
        ended_at: {type: string, format: date-time}
        frame_count: {type: integer}
        speakers: {type: array, items: {type: string}, description: "The participant of each audio track. With several, a track with the conversation precedes theirs"}
    RecordingInterval:
      allOf:
        - {$ref: "#/components/schemas/TimeRange"}
        - {type: object, required: [state], properties: {state: {type: string, enum: [live, filled, paused, stopped, lost]}}}
    CallPage:
      type: object
      required: [calls]
      properties:
        calls: {type: array, items: {$ref: "#/components/schemas/CallRecord"}}
        next: {type: string, description: Absent on the last page}
    Invitations:
      type: object
      required: [call, tokens, urls, regional_urls]
      properties:
        call: {$ref: "#/components/schemas/CallRecord"}
        tokens: {type: object, additionalProperties: {$ref: "#/components/schemas/Token"}, description: By the ID of the participant}
        urls: {type: array, items: {type: string}}
        regional_urls: {type: array, items: {type: string}}
    SFU:
      type: object
      required: [id, state, call_count, leg_count, max_leg_count]
      properties:
        id: {type: string}
        region: {type: string}
        state: {type: string, enum: [up, draining, down]}
        call_count: {type: integer}
        leg_count: {type: integer}
        max_leg_count: {type: integer}
    FileID: {type: string, pattern: "^[0-9a-f]{16}$"}
    Entry:
      type: object
      description: A stored file
      required: [id, kind, call_id, name, size, sha256, sender, session_id, stored_at, key]
      properties:
        id: {$ref: "#/components/schemas/FileID"}
        kind: {type: string, description: file for one that a participant has sent. Other kinds may follow}
        call_id: {$ref: "#/components/schemas/CallID"}
        name: {type: string, description: The safe name}
        directory: {type: string, description: A relative path of safe names}
        original_name: {type: string, description: The sender's path if it differs. Untrusted text}
        mime_type: {type: string, description: As the sender states it}
        metadata: {type: string, format: byte}
        size: {type: integer, format: int64}
        sha256: {type: string}
        sender: {$ref: "#/components/schemas/Sender"}
        session_id: {$ref: "#/components/schemas/SessionID"}
        stored_at: {type: string, format: date-time}
        key: {type: string, description: The key of the content below the storage's prefix}
    Sender:
      type: object
      required: [id, name, role]
      properties:
        id: {$ref: "#/components/schemas/ParticipantID"}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
    FilePage:
      type: object
      required: [files]
      properties:
        files: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        next: {type: string, description: Absent on the last page}
    FileDeletion:
      type: object
      required: [deleted_count]
      properties:
        deleted_count: {type: integer}
    Usage:
      type: object
      description: In the session.ended of a session without a call, and of the last session of a call
      required: [duration_ms, join_count, participant_ms, relayed_bytes]
      properties:
        duration_ms: {type: integer, format: int64, description: From the first join to the last leave}
        join_count: {type: integer, description: The people who have joined. A reconnection is no join}
        participant_ms: {type: integer, format: int64, description: "The sum of their times from join to leave, outages included"}
        relayed_bytes: {$ref: "#/components/schemas/RelayedBytes"}
    RelayedBytes:
      type: object
      required: [total, no_direct_path, direct_path_failed, standby]
      properties:
        total: {type: integer, format: int64}
        no_direct_path: {type: integer, format: int64, description: On a relay path in use before any direct path has carried the session}
        direct_path_failed: {type: integer, format: int64, description: On a relay path in use after that}
        standby: {type: integer, format: int64, description: On spare paths}
    Event:
      type: object
      required: [id, type, timestamp, data]
      properties:
        id: {type: string, description: Equal in every delivery of the event}
        type:
          type: string
          enum: [session.degraded, session.recovered, session.restored, session.ended, freeze.recorded, freeze.revised, freeze.withdrawn,
            transfer.offered, transfer.completed, transfer.failed, transfer.cancelled, participant.joined, participant.left, call.ended,
            file.stored, recording.finished]
        timestamp: {type: string, format: date-time}
        data: {$ref: "#/components/schemas/EventData"}
    EventData:
      type: object
      required: [session_id, sequence, epoch]
      properties:
        usage: {$ref: "#/components/schemas/Usage"}
        tenant: {$ref: "#/components/schemas/Tenant"}
        session_id: {$ref: "#/components/schemas/SessionID"}
        sequence: {type: integer, format: int64, description: "Rises, with gaps, in the order of one session's events"}
        epoch: {type: integer, format: int64}
        reason: {$ref: "#/components/schemas/Reason"}
        call_id: {$ref: "#/components/schemas/CallID"}
        participant: {$ref: "#/components/schemas/Participant"}
        file_id: {$ref: "#/components/schemas/FileID"}
        degraded: {type: boolean, description: "With session.restored: whether the restored session counts as degraded"}
        transfer: {$ref: "#/components/schemas/Transfer"}
        freeze: {$ref: "#/components/schemas/Freeze"}
