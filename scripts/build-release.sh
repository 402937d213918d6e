#!/usr/bin/env bash
# Usage: build-release.sh VERSION LINKER_FLAGS OS/ARCHITECTURE...
# Writes one archive per platform, and SHA256SUMS, to dist/.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly version=$1 linker_flags=$2
shift 2

rm -rf dist
for platform in "$@"; do
  name=proofrelay-$version-${platform/\//-}
  mkdir -p "dist/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -trimpath -ldflags "-s $linker_flags" -o "dist/$name/" ./cmd/...
  cp -R README.md CHANGELOG.md deploy docs proto scenarios "dist/$name"
  tar -C dist -czf "dist/$name.tar.gz" "$name"
  rm -r "dist/$name"
done

cd dist
shasum -a 256 proofrelay-*.tar.gz | tee SHA256SUMS
