apiVersion: v1
kind: Namespace
metadata:
  name: galewright
  labels:
    # Relays need hostNetwork. Everything else meets the level "restricted".
    pod-security.kubernetes.io/enforce: privileged
