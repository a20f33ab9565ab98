# shellcheck shell=bash
# Functions for the benchmarks of production nodes with TLS on loopback addresses. They need Linux and curl.
# The caller sets galewright and node_count, and may set network, the first half of each address, and relay_settings.
network=${network:-127.77}

# start_cluster RELAY_COUNT SETTINGS enters a temporary directory, and returns when all nodes are ready.
# Each node gets $threads threads. The exit of the shell ends its jobs and removes the directory.
start_cluster() {
  directory=$(mktemp -d)
  trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$directory"' EXIT
  cd "$directory" || exit
  cat > cluster.yaml <<END
cluster-id: bench
signaling:
  settings: {data-dir: data, $2}
  nodes: [$(list_nodes 1 "$node_count")]
relay: {settings: {${relay_settings:-}}, nodes: [$(list_nodes 2 "$1")]}
END
  "$galewright" generate cluster.yaml &> generate.log || { cat generate.log >&2; exit 1; }
  signaling_pids=() relay_pids=()
  for id in $(seq "$node_count"); do start_node signaling "$id"; signaling_pids+=($!); done
  for id in $(seq "$1"); do start_node relay "$id"; relay_pids+=($!); done
  for id in $(seq "$node_count"); do fetch_admin "$id" /readyz --retry 30 --retry-delay 1 --retry-all-errors; done > /dev/null
}

list_nodes() { seq "$2" | awk -v subnet="$network.$1" '{printf "{id: %d, host: %s.%d},", $1, subnet, $1}'; }

# start_node KIND ID
start_node() { GOMAXPROCS=${threads:-} "$galewright" "$1" --config "nodes/$1-$2/config.yaml" 2>> "nodes/$1-$2/log" & }

# fetch_admin ID PATH [CURL_FLAG...]
fetch_admin() {
  curl --silent --fail --noproxy '*' --cacert operator/ca.pem \
    --header "Authorization: Bearer $(cat operator/admin-key.secret)" "https://$network.1.$1:7403$2" "${@:3}"
}

# sum_metric NAME counts 0 for a node that is down.
sum_metric() {
  for id in $(seq "$node_count"); do (fetch_admin "$id" /metrics | grep -F "$1" || true) & done |
    awk -v name="$1" '$1 == name {sum += $2} END {printf "%.2f", sum}'
}

# pin_processes CPU PID...
pin_processes() { for pid in "${@:2}"; do taskset --all-tasks --pid --cpu-list "$1" "$pid" > /dev/null; done; }

# start_busy_loops CPU COUNT takes CPU time from the nodes on that CPU, as other processes or a hypervisor would.
start_busy_loops() {
  busy_loop_pids=()
  for _ in $(seq "$2"); do taskset --cpu-list "$1" sh -c 'while :; do :; done' & busy_loop_pids+=($!); done
}

# sleep_until UNIX_TIME
sleep_until() { sleep "$(awk -v end="$1" -v now="$(date +%s.%N)" 'BEGIN {print (end > now ? end - now : 0)}')"; }
