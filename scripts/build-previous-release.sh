#!/usr/bin/env bash
# Builds the previous release from the git history into DIRECTORY, for the upgrade tests: galewright,
# the browser tests' testbed with that release's call page, and today's test peer on that release's SDK.
# Usage: scripts/build-previous-release.sh [DIRECTORY]
#
# Without DIRECTORY it only checks that the checkout has that release.
set -euo pipefail
commit=a457f88
output_directory=${1:+$(realpath -m "$1")}
cd "$(dirname "$0")/.."

if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
  echo "The upgrade tests build commit $commit, which this checkout lacks." \
    "Use a git clone with its history; 'git fetch --unshallow' completes a shallow one." >&2
  exit 1
fi
[[ -n $output_directory ]] || exit 0
mkdir -p "$output_directory"
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git archive "$commit" | tar -x -C "$source_directory"
cp -r test/deployment/upgradepeer "$source_directory/test/deployment/"
go build -C "$source_directory" -buildvcs=false -o "$output_directory/" \
  ./cmd/galewright ./internal/harness/testbed ./test/deployment/upgradepeer
