#!/usr/bin/env bash
# Usage: fuzz.sh FUZZ_TIME JOB_COUNT
# Runs go test once per fuzz target, because it accepts only one. A failing input is saved under its
# package's testdata/fuzz/.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly fuzz_time=$1 job_count=$2

git grep --untracked --only-matching --extended-regexp '^func Fuzz[A-Za-z0-9_]*' -- '*_test.go' |
  while IFS=': ' read -r file _ target; do
    echo "./$(dirname "$file") -fuzz=^$target\$"
  done |
  xargs -t -L 1 -P "$job_count" go test -run '^$' -fuzztime "$fuzz_time" -fuzzminimizetime 10x -parallel 2
