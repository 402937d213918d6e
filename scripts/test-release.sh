#!/usr/bin/env bash
# Usage: test-release.sh VERSION
# Verifies the checksums in dist/, and the links in this platform's archive. Then runs its demo, outside the
# checkout and with an empty environment.
set -euo pipefail
cd "$(dirname "$0")/../dist"

readonly version=$1
name=proofrelay-$version-$(go env GOHOSTOS)-$(go env GOHOSTARCH)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

shasum -a 256 --check SHA256SUMS
tar -C "$work_directory" -xzf "$name.tar.gz"
go test -count 1 ../test/markdown -run TestEveryRelativeLinkResolves -link-root "$work_directory/$name"
cd "$work_directory/$name"
diff <(echo "proofrelay version $version") <(./proofrelay --version)
env -i ./proofrelay demo
