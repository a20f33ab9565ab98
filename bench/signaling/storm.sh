#!/usr/bin/env bash
# Runs storm.yaml against five production nodes that share CPU number NODE_CPU with $BUSY_LOOP_COUNT busy loops, and prints
# its report and the connections that the nodes accepted. Run it under taskset on four other CPUs, in its own namespaces:
#
#   taskset -c 1-4 unshare --user --map-root-user --net --mount storm.sh GALEWRIGHT rejoin|cold-restart 0 [LOADTEST_FLAG...]
#
# cold-restart also stops all nodes for 10 s, which the goals in storm.yaml do not allow for. Select a count of busy loops
# at which the first two goals, which precede the fault, are just met. $PEER_PROGRAM may be another release for the peers.
set -euo pipefail
galewright=$(realpath "$1") peer_program=$(realpath "${PEER_PROGRAM:-$1}") scenario=$(realpath "$(dirname "$0")/storm.yaml")
fault=$2 node_cpu=$3
shift 3
# A relay has no peers on loopback addresses, so the namespace gets the range for benchmarks (RFC 2544).
node_count=5 worker_count=3 threads=1 network=198.18 relay_settings="trusted-network: 198.18.0.0/16"
[[ $(ip -o link | wc -l) == 1 ]] || { echo "the network namespace is not empty" >&2; exit 2; }
# A private /dev/shm holds the markers by which a node tells a restart from a reboot.
[[ $(readlink /proc/self/ns/mnt) != "$(readlink "/proc/$PPID/ns/mnt")" ]] || { echo "the mount namespace is shared" >&2; exit 2; }
mount -t tmpfs markers /dev/shm
ip link set lo up && ip address add "$network.0.1/16" dev lo

source "$(dirname "$0")/cluster.sh"
start_cluster 3 "admission-rate: 400"
start_at=$(($(date +%s) + 20))
GALEWRIGHT_LOADTEST_SECRET=$(head -c 16 /dev/urandom | base64)
export GALEWRIGHT_LOADTEST_SECRET SSL_CERT_FILE=$PWD/operator/ca.pem
"$peer_program" loadtest "$scenario" --cluster "$(seq -s, -f "wss://$network.1.%g:7400" "$node_count")" \
  --token-key "$(cat operator/token-key.id)=operator/token-key.secret" \
  --admin-url "$(seq -s, -f "https://$network.1.%g:7403" "$node_count")" --api-key-file operator/admin-key.secret --ca-file operator/ca.pem \
  --signaling-network "$network.1.0/24" --relay-network "$network.2.0/24" --listen "$network.0.1:22500" --workers "$worker_count" \
  --byte-scale 0.01 --skip-peer-sync --start-at "$(date --utc --date "@$start_at" +%FT%TZ)" "$@" &
loadtest_pid=$!
for id in $(seq "$worker_count"); do
  GOMAXPROCS=2 "$peer_program" loadtest join worker "$network.0.1:22500" --address "$network.3.$id" --data-dir . &> "worker-$id.log" &
done

# count_connections includes a few hundred of relays, of the mesh and of the admin API.
count_connections() { awk '$1 == "Tcp:" && $7 ~ /^[0-9]/ {print $7}' /proc/net/snmp; }

sleep_until "$start_at"
pin_processes "$node_cpu" "${signaling_pids[@]}"
start_busy_loops "$node_cpu" "${BUSY_LOOP_COUNT:-18}"
sleep_until $((start_at + 30))
connection_count=$(count_connections)
if [[ $fault == cold-restart ]]; then
  kill -KILL "${signaling_pids[@]}"
  mount -t tmpfs markers /dev/shm
  sleep_until $((start_at + 40))
  for id in $(seq "$node_count"); do start_node signaling "$id"; pin_processes "$node_cpu" $!; done
fi
sleep_until $((start_at + 90))
connection_count=$(($(count_connections) - connection_count))
kill "${busy_loop_pids[@]}"
wait "$loadtest_pid" || echo "the load test exited with status $?"
echo "connections accepted after the fault: $connection_count"
