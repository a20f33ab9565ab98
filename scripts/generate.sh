#!/usr/bin/env bash
# Regenerates the Go code of the given .proto files, or of all of them. Requires protoc.
set -euo pipefail
cd "$(dirname "$0")/.."
plugin=$(go tool -n protoc-gen-go-lite)
for schema in ${@:-$(find internal -name '*.proto')}; do
  protoc --plugin=protoc-gen-go-lite="$plugin" --go-lite_out=. \
    --go-lite_opt=paths=source_relative,features=marshal+unmarshal+size+clone+equal "$schema"
  # The generated decoders have a local variable "wire", which hides the package of that name.
  output=${schema%.proto}.pb.go
  if grep -q '/internal/wire"$' "$output"; then
    perl -pi -e 's/\bwire\b(?= uint64|, iNdEx| >> | & |\))/tag/g' "$output"
  fi
done
