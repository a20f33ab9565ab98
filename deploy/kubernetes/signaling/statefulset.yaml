# The signaling nodes of one zone. The registry spreads replicas by the zones in
# cluster.yaml, so each pod must stay in a known zone.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: signaling
spec:
  serviceName: mesh
  replicas: 4
  # The bootstrap waits for all members, and no pod is ready before it.
  podManagementPolicy: Parallel
  # RollingUpdate would stop one pod in every zone at once. Use restart-signaling.sh.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: galewright-signaling}
  template:
    metadata:
      labels: {app.kubernetes.io/name: galewright-signaling}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: galewright-signaling}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: signaling
          image: galewright
          args: [signaling, --config=/etc/galewright/config.yaml]
          envFrom:
            - secretRef: {name: storage, optional: true}
          env:
            - name: GALEWRIGHT_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            # The ConfigMap exists only if the cluster spans regions; see docs/regions.md.
            - name: GALEWRIGHT_REGION
              valueFrom:
                configMapKeyRef: {name: region, key: name, optional: true}
          ports:
            - {name: peers, containerPort: 7400}
            - {name: mesh, containerPort: 7401}
            - {name: relay-control, containerPort: 7402}
            - {name: sfu-control, containerPort: 7405}
            - {name: admin, containerPort: 7403}
          # A pod becomes ready, and counts for the disruption budget, only once it has caught up.
          # A restart cannot help while it waits for other pods, so the threshold is one day.
          startupProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /readyz}
            periodSeconds: 2
            failureThreshold: 43200
          # Not /readyz: it fails on all pods while most of them are down, which would empty the Services.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /livez}
            periodSeconds: 2
            timeoutSeconds: 2
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /livez}
            timeoutSeconds: 5
            failureThreshold: 6
          lifecycle:
            # The load balancer must drop this pod before its peers are told to reconnect.
            preStop:
              sleep: {seconds: 10}
          # No CPU limit: throttling would delay heartbeats and cause elections.
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          # No subPath, which would not receive rotated keys.
          volumeMounts:
            - {name: config, mountPath: /etc/galewright, readOnly: true}
            - {name: public-tls, mountPath: /etc/public-tls, readOnly: true}
            - {name: data, mountPath: /var/lib/galewright}
      volumes:
        - name: config
          secret: {secretName: signaling, defaultMode: 0440}
        - name: public-tls
          secret: {secretName: signaling-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
