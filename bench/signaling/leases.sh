#!/usr/bin/env bash
# Prints the share of sessions that keep their health lease on five production nodes with one thread each.
# The nodes share CPU number NODE_CPU after the joins; run the script under taskset on other CPUs.
#
#   starve  Busy loops, $BUSY_LOOP_COUNT of them (default 14), share that CPU too.
#   kill    A fifth of the sessions flap, and one node is killed as their links begin to return.
#
# Usage: leases.sh GALEWRIGHT DRIVER starve|kill NODE_CPU SESSIONS [DRIVER_FLAG...]
set -euo pipefail
galewright=$(realpath "$1") driver=$(realpath "$2") fault=$3 node_cpu=$4 session_count=$5
shift 5
node_count=5 threads=1 join_rate=300 steady_seconds=12
[[ $fault == kill ]] || steady_seconds=100

source "$(dirname "$0")/cluster.sh"
start_cluster 3 "shards: 10, admission-rate: 2000"
steady_at=$(($(date +%s) + session_count / join_rate + 12))
"$driver" -cluster "$(seq -s, -f 'wss://127.77.1.%g:7400' "$node_count")" -ca-file operator/ca.pem \
  -token-key "$(cat operator/token-key.id)=operator/token-key.secret" -sessions "$session_count" \
  -join-rate "$join_rate" -steady-at "$steady_at" -steady "${steady_seconds}s" -rounds 2 "$@" > driver.log 2>&1 &

sum_cpu_seconds() {
  for pid in "${signaling_pids[@]}"; do cat "/proc/$pid/stat"; done | awk -v rate="$(getconf CLK_TCK)" '{sum += $14 + $15} END {print sum / rate}'
}

# print_shares COUNT prints a line every 3 s.
print_shares() {
  local started_at previous_cpu cpu healthy_count
  started_at=$(date +%s.%N) previous_cpu=$(sum_cpu_seconds)
  for index in $(seq "$1"); do
    sleep_until "$(awk "BEGIN {printf \"%.2f\", $started_at + 3 * $index}")"
    cpu=$(sum_cpu_seconds) healthy_count=$(sum_metric 'galewright_sessions{status="healthy"}')
    awk "BEGIN {printf \"%3d s: %5.1f%% healthy, %.3f core\n\", 3 * $index, 100 * $healthy_count / $session_count, ($cpu - $previous_cpu) / 3}"
    previous_cpu=$cpu
  done
}

sleep_until "$steady_at"
pin_processes "$node_cpu" "${signaling_pids[@]}"
echo "before the fault" && print_shares 3
if [[ $fault == kill ]]; then
  sleep_until $((steady_at + steady_seconds + 5))
  kill -KILL "${signaling_pids[4]}" && unset 'signaling_pids[4]'
  echo "after the kill" && print_shares 6
  cat driver.log
else
  start_busy_loops "$node_cpu" "${BUSY_LOOP_COUNT:-14}"
  echo "with the busy loops" && print_shares 12
fi
