#!/usr/bin/env bash
# Usage: run.sh [NAME...]
# Runs the named expected failures, or all, JOB_COUNT at a time, and prints whether each still shows its bug.
# It fails only if the Go tests do not compile.
set -euo pipefail
cd "$(dirname "$0")/../.."

# Each job has 100 ports, below those that devnet.ReservePorts selects.
export FIRST_PORT=${FIRST_PORT:-15000}
export LOG_DIRECTORY=$PWD/reports/known-bugs
export TIMEOUT_SECONDS=600

# Usage: run_go_test NAME. Its exit codes are those of a script.
run_go_test() {
  local path output exit_code=0
  path=$(grep -rl --include='known_bug*_test.go' "^func $1(" .)
  output=$(go test -tags knownbugs -count 1 -timeout "${TIMEOUT_SECONDS}s" -run "^$1\$" -v "$(dirname "$path")" 2>&1) || exit_code=2
  echo "$output"
  [[ $output != *'--- SKIP'* ]] || return 2
  [[ $exit_code == 0 || $output != *BUG:* ]] || return 1
  return "$exit_code"
}

run_case() {
  local name=$1 log_path=$LOG_DIRECTORY/$1.log exit_code=0
  if [[ $name == TestKnownBug* ]]; then
    run_go_test "$name" >"$log_path" 2>&1 || exit_code=$?
  else
    BASE_PORT=$((FIRST_PORT + 100 * ${JOB_INDEX:?})) timeout --kill-after 30 "$TIMEOUT_SECONDS" \
      "test/knownbugs/$name/run.sh" . >"$log_path" 2>&1 </dev/null || exit_code=$?
  fi
  case $exit_code in
    0) echo "not shown: $name" ;;
    1) echo "still shows: $name: $(grep -o 'BUG:.*' "$log_path" | tail -n 1 | cut -c 6-200)" ;;
    *) printf 'setup failed or timed out: %s\n%s\n' "$name" "$(tail -n 20 "$log_path" | sed 's/^/  | /')" ;;
  esac
}

list_cases() {
  find test/knownbugs -mindepth 2 -name run.sh | cut -d / -f 3 | sort
  grep -rho --include='known_bug*_test.go' '^func TestKnownBug\w*' . | cut -d ' ' -f 2 | sort
}

export -f run_case run_go_test
mapfile -t names < <(list_cases)
(($# > 0)) || set -- "${names[@]}"
go vet -tags knownbugs ./...
mkdir -p "$LOG_DIRECTORY"
# shellcheck disable=SC2016 # The inner shell expands $0.
printf '%s\n' "$@" | xargs -P "${JOB_COUNT:-2}" -n 1 --process-slot-var=JOB_INDEX bash -c 'run_case "$0"' |
  tee "$LOG_DIRECTORY/results.txt"
echo "$(grep -c '^still shows' "$LOG_DIRECTORY/results.txt") of $# known bugs still show; the logs are in $LOG_DIRECTORY"
