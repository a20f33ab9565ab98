# One relay on each node with the label galewright/relay=true.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: relay
spec:
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: 1}
  minReadySeconds: 5
  selector:
    matchLabels: {app.kubernetes.io/name: galewright-relay}
  template:
    metadata:
      labels: {app.kubernetes.io/name: galewright-relay}
    spec:
      nodeSelector: {galewright/relay: "true"}
      # TURN needs 16,384 UDP ports on one address, and the peers' real source addresses. A Service gives neither.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Longer than drain-timeout.
      terminationGracePeriodSeconds: 130
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: relay
          image: galewright
          args:
            - relay
            - --config=/etc/galewright/config.yaml
            - --id=$(NODE_NAME)
            - --listen=$(HOST_IP):3478
            - --listen-admin=$(HOST_IP):7404
            # A pod cannot see the public address of a node behind a NAT, so it comes from DNS.
            - --advertise=$(NODE_NAME).relay.example.com
            - --tls-hostname=$(NODE_NAME).relay.example.com
          env:
            - name: NODE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: HOST_IP
              valueFrom:
                fieldRef: {fieldPath: status.hostIP}
            # The ConfigMap exists only if the cluster spans regions; see docs/regions.md.
            - name: GALEWRIGHT_REGION
              valueFrom:
                configMapKeyRef: {name: region, key: name, optional: true}
          ports:
            - {name: turn-udp, containerPort: 3478, protocol: UDP}
            - {name: turn-tcp, containerPort: 3478, protocol: TCP}
            - {name: turn-tls, containerPort: 5349}
            - {name: admin, containerPort: 7404}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /livez}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: admin, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          # No CPU limit: throttling would freeze video.
          resources:
            requests: {cpu: "2", memory: 512Mi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/galewright, readOnly: true}
            - {name: public-tls, mountPath: /etc/public-tls, readOnly: true}
      volumes:
        - name: config
          secret: {secretName: relay, defaultMode: 0440}
        - name: public-tls
          secret: {secretName: relay-tls, defaultMode: 0440}
