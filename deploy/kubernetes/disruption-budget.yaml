# One budget spans all zones: a restarting replica needs 3 of its 4 peers.
# Relays have none, because a node drain does not evict the pods of a DaemonSet.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: signaling
spec:
  maxUnavailable: 1
  # A pod that is not ready may still be a voter of most of its shards.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app.kubernetes.io/name: galewright-signaling}
