# One SFU on each node with the label galewright/sfu=true. Without such a node, calls have two people.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: sfu
spec:
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: 1}
  minReadySeconds: 5
  selector:
    matchLabels: {app.kubernetes.io/name: galewright-sfu}
  template:
    metadata:
      labels: {app.kubernetes.io/name: galewright-sfu}
    spec:
      nodeSelector: {galewright/sfu: "true"}
      # Each leg has its own UDP ports. Where peers cannot reach them, the leg uses a relay.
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
        - name: sfu
          image: galewright
          args:
            - sfu
            - --config=/etc/galewright/config.yaml
            - --id=$(NODE_NAME)
            - --listen-admin=$(HOST_IP):7406
          envFrom:
            - secretRef: {name: storage, optional: true}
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
            - {name: admin, containerPort: 7406}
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
            requests: {cpu: "4", memory: 1Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/galewright, readOnly: true}
      volumes:
        - name: config
          secret: {secretName: sfu, defaultMode: 0440}
