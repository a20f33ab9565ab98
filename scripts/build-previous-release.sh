#!/usr/bin/env bash
# Builds an earlier release from the git history into DIRECTORY, for the upgrade tests: galewright and its scenarios.
# By default that is the previous release. Each but the first also gets the browser tests' testbed with that release's
# call page, and today's test peer on that release's SDK.
# Usage: scripts/build-previous-release.sh [DIRECTORY [COMMIT]]
#
# Without DIRECTORY it only checks that the checkout has the history.
set -euo pipefail
first_commit=c525ea2
previous_commit=cea17701
commit=${2:-$previous_commit}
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
cp -r "$source_directory/scenarios" "$output_directory/"
packages=(./cmd/galewright)
if [[ $commit != "$first_commit" ]]; then
  cp -r test/deployment/upgradepeer "$source_directory/test/deployment/"
  packages+=(./internal/harness/testbed ./test/deployment/upgradepeer)
fi
# -trimpath lets the build cache serve a new source directory.
go build -C "$source_directory" -buildvcs=false -trimpath -o "$output_directory/" "${packages[@]}"
