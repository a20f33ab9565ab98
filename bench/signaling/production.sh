#!/usr/bin/env bash
# Runs the driver against production nodes with TLS on loopback addresses, and prints the nodes' CPU
# and memory in the steady phase, and their elections from then on. Needs Linux and curl.
# Each node gets $THREADS threads, by default 4. With $PIN_FROM set, each is instead pinned to one
# CPU after the joins, from that number up; run the script under taskset on the other CPUs.
# Sessions join at $JOIN_RATE a second, and the steady phase starts $SETTLE_SECONDS after the last.
# With $PROFILE set, it writes profiles of the first node to $PROFILE.cpu and $PROFILE.heap.
#
# Usage: production.sh GALEWRIGHT DRIVER NODES SESSIONS [DRIVER_FLAG...]
set -euo pipefail
galewright=$(realpath "$1") driver=$(realpath "$2") node_count=$3 session_count=$4
shift 4
admission_rate=2000 join_rate=${JOIN_RATE:-1000} settle_seconds=${SETTLE_SECONDS:-30} steady_seconds=20 relay_count=$((session_count / 5000 + 2))
# A process has two descriptors for each of its sessions.
driver_count=$(((session_count + 8999) / 9000))

source "$(dirname "$0")/cluster.sh"
[[ ${PIN_FROM:-} ]] || threads=${THREADS:-4}
start_cluster "$relay_count" "shards: $((2 * node_count)), admission-rate: $admission_rate"

steady_at=$(($(date +%s) + session_count / join_rate + settle_seconds)) drivers=()
for index in $(seq "$driver_count"); do
  "$driver" -cluster "$(seq -s, -f 'wss://127.77.1.%g:7400' "$node_count")" -ca-file operator/ca.pem \
    -token-key "$(cat operator/token-key.id)=operator/token-key.secret" -sessions $((session_count / driver_count)) \
    -join-rate $((join_rate / driver_count)) -steady-at "$steady_at" -steady "$((steady_seconds + 3))s" \
    -admin-url https://127.77.1.1:7403 -api-key-file operator/admin-key.secret "$@" > "driver-$index.log" 2>&1 &
  drivers+=($!)
done

if [[ ${PIN_FROM:-} ]]; then
  sleep_until $((steady_at - 5))
  for index in "${!signaling_pids[@]}"; do pin_processes $((PIN_FROM + index)) "${signaling_pids[index]}"; done
fi
sleep_until "$steady_at"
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
