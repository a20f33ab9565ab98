#!/usr/bin/env bash
# Runs the driver against production nodes with TLS on loopback addresses, and prints the nodes' CPU
# and memory in the steady phase, and their elections from then on. Needs Linux and curl.
# Each node gets $THREADS threads, by default 4. With $PIN_FROM set, each is instead pinned to one
# CPU after the joins, from that number up; run the script under taskset on the other CPUs.
# With $PROFILE set, it writes profiles of the first node to $PROFILE.cpu and $PROFILE.heap.
#
# Usage: production.sh GALEWRIGHT DRIVER NODES SESSIONS [DRIVER_FLAG...]
set -euo pipefail
galewright=$(realpath "$1") driver=$(realpath "$2") node_count=$3 session_count=$4
shift 4
admission_rate=2000 settle_seconds=30 steady_seconds=20 relay_count=$((session_count / 5000 + 2))
# A process has two descriptors for each of its sessions.
driver_count=$(((session_count + 8999) / 9000))

directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$directory"' EXIT
cd "$directory"

list_nodes() { seq "$2" | awk -v subnet="$1" '{printf "{id: %d, host: 127.77.%d.%d},", $1, subnet, $1}'; }
cat > cluster.yaml <<END
cluster-id: bench
signaling:
  settings: {data-dir: data, shards: $((2 * node_count)), admission-rate: $admission_rate}
  nodes: [$(list_nodes 1 "$node_count")]
relay: {nodes: [$(list_nodes 2 "$relay_count")]}
END
"$galewright" generate cluster.yaml &> /dev/null
[[ ${PIN_FROM:-} ]] || threads=${THREADS:-4}
signaling_pids=()
for node in nodes/*; do
  kind=${node#nodes/}
  GOMAXPROCS=${threads:-} "$galewright" "${kind%-*}" --config "$node/config.yaml" 2> "$node/log" &
  [[ $kind == relay-* ]] || signaling_pids+=($!)
done

fetch_admin() {
  curl --silent --fail --noproxy '*' --cacert operator/ca.pem \
    --header "Authorization: Bearer $(cat operator/admin-key.secret)" "https://127.77.1.$1:7403$2" "${@:3}"
}
sum_metric() {
  for id in $(seq "$node_count"); do fetch_admin "$id" /metrics; done |
    awk -v name="$1" '$1 == name {sum += $2} END {printf "%.2f", sum}'
}
for id in $(seq "$node_count"); do fetch_admin "$id" /readyz --retry 30 --retry-delay 1 --retry-all-errors; done > /dev/null

steady_at=$(($(date +%s) + session_count / (admission_rate / 2) + settle_seconds)) drivers=()
for index in $(seq "$driver_count"); do
  "$driver" -cluster "$(seq -s, -f 'wss://127.77.1.%g:7400' "$node_count")" -ca-file operator/ca.pem \
    -token-key "$(cat operator/token-key.id)=operator/token-key.secret" -sessions $((session_count / driver_count)) \
    -join-rate $((admission_rate / 2 / driver_count)) -steady-at "$steady_at" -steady "$((steady_seconds + 3))s" \
    -admin-url https://127.77.1.1:7403 -api-key-file operator/admin-key.secret "$@" > "driver-$index.log" 2>&1 &
  drivers+=($!)
done

if [[ ${PIN_FROM:-} ]]; then
  sleep $((steady_at - $(date +%s) - 5))
  for index in "${!signaling_pids[@]}"; do
    taskset --all-tasks --pid --cpu-list $((PIN_FROM + index)) "${signaling_pids[index]}" > /dev/null
  done
fi
sleep $((steady_at - $(date +%s)))
start_elections=$(sum_metric galewright_registry_elections_total)
started_at=$(date +%s.%N) start_cpu=$(sum_metric process_cpu_seconds_total)
if [[ ${PROFILE:-} ]]; then
  fetch_admin 1 "/debug/pprof/profile?seconds=$steady_seconds" > "$PROFILE.cpu"
  fetch_admin 1 /debug/pprof/heap > "$PROFILE.heap"
else
  sleep "$steady_seconds"
fi
ended_at=$(date +%s.%N) end_cpu=$(sum_metric process_cpu_seconds_total)
resident_bytes=$(sum_metric process_resident_memory_bytes)
wait "${drivers[@]}" || echo "a driver failed"
end_elections=$(sum_metric galewright_registry_elections_total)
cat driver-1.log
awk "BEGIN {
  cores = ($end_cpu - $start_cpu) / ($ended_at - $started_at)
  printf \"steady, per node: %.3f core, %.0f MB; %.1f us per session-second\n\",
    cores / $node_count, $resident_bytes / $node_count / 1e6, cores * 1e6 / $session_count
  printf \"elections: %d\n\", $end_elections - $start_elections
}"
