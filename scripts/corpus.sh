#!/usr/bin/env bash
# Runs the held-out set of the link corpus, and prints the mean and the worst 5% of each family.
# Usage: scripts/corpus.sh TRACE_DIRECTORY [BASELINE [TEST_FLAG...]]
#
# The results stay in bin/corpus.json. Pass a copy of that file as BASELINE to fail if a family has become worse.
set -euo pipefail
trace_directory=$(realpath "${1:?usage: scripts/corpus.sh TRACE_DIRECTORY [BASELINE [TEST_FLAG...]]}")
baseline=${2:+$(realpath "$2")}
cd "$(dirname "$0")/.."
mkdir -p bin
go test -C internal/peer/engine/dataplane -run 'TestCorpus$' -timeout 0 -corpus 300 -held-out -traces "$trace_directory" \
  -corpus-output "$PWD/bin/corpus.json" -corpus-baseline "$baseline" "${@:3}"
