#!/usr/bin/env bash
# Usage: fuzz.sh FUZZ_TIME
# Runs every fuzz target in turn, because go test accepts only one. A failing input is saved under
# its package's testdata/fuzz/.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly fuzz_time=$1

git grep --untracked --only-matching --extended-regexp '^func Fuzz[A-Za-z0-9_]*' -- '*_test.go' |
  while IFS=': ' read -r file _ target; do
    echo "$file: $target"
    go test -run '^$' -fuzz "^$target\$" -fuzztime "$fuzz_time" -fuzzminimizetime 10x -parallel 4 "./$(dirname "$file")"
  done
