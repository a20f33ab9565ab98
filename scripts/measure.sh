#!/usr/bin/env bash
# Reruns the measurements and prints the freeze, speech and goodput tables. Needs Go and jq.
# Usage: scripts/measure.sh TRACE_DIRECTORY [LOADTEST_FLAG...]
#
# With --virtual-time the scenarios are simulated, which needs no idle machine. The reports stay in bin/measurements.
set -euo pipefail
trace_directory=$(cd "${1:?usage: scripts/measure.sh TRACE_DIRECTORY [LOADTEST_FLAG...]}" && pwd)
shift
cd "$(dirname "$0")/.."

# Each entry is a scenario and the scale at which it fits 16 cores.
scenarios=(
  regional-flap:0.04 regional-flap-two-uplinks:0.02 fault-classes:1 harsh-links:1 degraded-uplink:1
  recorded-uplinks:1 server-loss:0.02 uplink-loss-gap:1 relay-return:1 backup-bytes:1 file-two-uplinks:1 speech:1
)
output_directory=bin/measurements
rm -rf "$output_directory"
mkdir -p "$output_directory"
go build -o bin/galewright ./cmd/galewright

exit_code=0
reports=()
for entry in "${scenarios[@]}"; do
  name=${entry%:*}
  output=$output_directory/$name
  echo "Running $name" >&2
  bin/galewright loadtest "scenarios/$name.yaml" --scale "${entry#*:}" --byte-scale 0.02 --skip-peer-sync \
    --traces "$trace_directory" --report "$output.json" --html "$output.html" "$@" >"$output.txt" 2>&1 || {
    exit_code=$?
    tail -n 1 "$output.txt" >&2
  }
  if [[ -e $output.json ]]; then
    reports+=("$output.json")
  fi
done

echo "| Scenario | Scale | Metric | Sessions | Window (s) | Value | Bound | Result |"
echo "|---|---|---|---|---|---|---|---|"
jq -r '. as $report | .expectations[] | [
    $report.run.scenario, $report.run.scale, ([.stat, .metric, .link // empty] | join(" ")), .target,
    (.window_s | join("-")), (if .value == null then "infinite" else .value * 1000 | round / 1000 end),
    ([(.min // empty | "at least \(.)"), (.max // empty | "at most \(.)")] | join(", ")),
    (if $report.generator_overloaded then "INVALID" elif .passed then "met" else "MISSED" end)
  ] | "| \(join(" | ")) |"' "${reports[@]}" </dev/null

echo
go test ./internal/peer/engine/dataplane -run - -bench . -benchtime 1x -timeout 0 -traces "$trace_directory"
exit "$exit_code"
