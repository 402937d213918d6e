#!/usr/bin/env bash
# Usage: build-release.sh VERSION OS/ARCHITECTURE...
# Writes one archive per platform, and SHA256SUMS, to dist/.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly version=$1
shift
# The manual, and every path that it links to.
readonly documentation_paths=(README.md CHANGELOG.md .golangci.yml deploy docs examples journal proto scenarios
  internal/custody/openapi.yaml internal/explorer/web/api.d.ts sdk/typescript test/knownbugs)

# The archives hold copies of Go packages, which a concurrent "go list ./..." would find inside the module.
staging_directory=$(mktemp -d)
trap 'rm -r "$staging_directory"' EXIT

rm -rf dist
mkdir dist
for platform in "$@"; do
  name=proofrelay-$version-${platform/\//-}
  mkdir -p "$staging_directory/$name"
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
    go build -trimpath -ldflags -s -o "$staging_directory/$name/" ./cmd/...
  tar --exclude node_modules --exclude dist -cf - "${documentation_paths[@]}" | tar -C "$staging_directory/$name" -xf -
  tar -C "$staging_directory" -czf "dist/$name.tar.gz" "$name"
done

cd dist
shasum -a 256 proofrelay-*.tar.gz | tee SHA256SUMS
