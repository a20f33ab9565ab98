#!/usr/bin/env bash
# Builds one archive per target, and SHA256SUMS.
# Usage: [TARGETS="linux/amd64 ..."] scripts/release.sh VERSION [OUTPUT_DIRECTORY]
set -euo pipefail

version=${1:-}
if [[ ! $version =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.-]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY], with a VERSION such as v1.2.3" >&2
  exit 2
fi
repository=$(cd "$(dirname "$0")/.." && pwd)
output_directory=${2:-$repository/dist}
mkdir -p "$output_directory"
output_directory=$(cd "$output_directory" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
cd "$repository"

# Prints the license files of Go and of every module that is linked into the binary.
print_licenses() {
  local template='{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}'
  { echo "go $(go env GOROOT)" && go list -deps -f "$template" ./cmd/galewright; } | sort -u |
    while read -r module directory; do
      printf '\n===== %s =====\n\n' "$module"
      find "$directory/" -maxdepth 1 -type f \( -iname 'licen[sc]e*' -o -iname 'copying*' -o -iname 'notice*' \) -exec cat {} +
    done
}

archives=()
for target in ${TARGETS:-linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64}; do
  export CGO_ENABLED=0 GOOS=${target%/*} GOARCH=${target#*/}
  name=galewright-$version-$GOOS-$GOARCH
  content_directory=$staging_directory/$name
  go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$content_directory/" ./cmd/galewright
  # Only tracked files are packed, which excludes generated keys and downloaded traces.
  git ls-files -z README.md CHANGELOG.md 'LICENSE*' docs deploy scenarios | tar --null -T - -cf - | tar -C "$content_directory" -xf -
  print_licenses >"$content_directory/THIRD_PARTY_LICENSES.txt"
  if [[ $GOOS == windows ]]; then
    archive=$name.zip
    (cd "$staging_directory" && zip -qr --filesync "$output_directory/$archive" "$name")
  else
    archive=$name.tar.gz
    tar -C "$staging_directory" -czf "$output_directory/$archive" "$name"
  fi
  archives+=("$archive")
done
cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
