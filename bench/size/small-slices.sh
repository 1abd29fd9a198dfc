#!/usr/bin/env bash
# Builds a program whose builders ask for slices of so many bytes, and that is otherwise the product.
# With it, small events make as many slices, grants and parcels as production's large ones. See slices.yaml.
#
#   bench/size/small-slices.sh BYTES PROGRAM
set -euo pipefail
source=$PWD/internal/proto/timing/timing.go work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
sed "s/^func BuilderSliceBytes(.*/func BuilderSliceBytes(int) int { return $1 }/" "$source" >"$work/timing.go"
grep -q "return $1 }" "$work/timing.go"
echo "{\"Replace\": {\"$source\": \"$work/timing.go\"}}" >"$work/overlay.json"
go build -overlay "$work/overlay.json" -o "$2" ./cmd/kestrel
