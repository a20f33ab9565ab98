#!/usr/bin/env bash
# Restarts the signaling pods one at a time, each only while all are ready.
set -euo pipefail

selection=(--namespace galewright --selector app.kubernetes.io/name=galewright-signaling)

wait_until_all_ready() {
  kubectl wait pods "${selection[@]}" --for condition=Ready --timeout 10m >/dev/null
}

wait_until_all_ready
pods=$(kubectl get pods "${selection[@]}" --output name)
for pod in $pods; do
  kubectl delete --namespace galewright "$pod"
  kubectl wait --namespace galewright "$pod" --for create --timeout 1m
  wait_until_all_ready
done
