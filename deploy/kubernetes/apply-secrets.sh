#!/usr/bin/env bash
# Uploads the output of "galewright generate" or "galewright rotate". Running pods reload it.
set -euo pipefail
cd "$(dirname "$0")"

for node_name in signaling-101 relay-1 sfu-1; do
  kubectl create secret generic "${node_name%-*}" --from-file "nodes/$node_name" --dry-run=client --output yaml |
    kubectl apply --namespace galewright --server-side --filename -
done
