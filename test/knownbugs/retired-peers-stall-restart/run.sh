#!/usr/bin/env bash
# A ledger resumes by itself once more than two thirds of its voting power are back.
# Three of seven validators have retired and stopped, but are still in `peers`. One member fails, and another restarts.
# CONTROL=1 keeps one retired validator running.
# shellcheck source=/dev/null
. "$(dirname "$0")/../common.sh"
. "${case_directory:?}/../sync-quorum-ignores-voting-power/validators.sh"
start_devnet --validators 7 --gateways 0 --relayers 1 --explorer=false --block-intervals 1s,2s
flags=()
for index in 4 5 6; do flags+=(--remove "$(get_key "$index")"); done
approve_set_change "${flags[@]}" || fail_setup "$(tail -n 1 governance.log)"
timeout 60 proofrelay governance submit change.toml ./*.approval >>governance.log 2>&1 || fail_setup "$(tail -n 1 governance.log)"

kill_validators 3 4 5
[ "$CONTROL" = 1 ] || kill_validators 6
wait_until 30 has_height 2 $(($(get_metric 2 height) + 3)) || fail_setup "three of four members do not advance"
kill_validators 2
sleep 1
stall_height=$(get_metric 0 height)
start_validators 2
wait_until 40 has_height 0 $((stall_height + 2)) && report_pass "the ledger resumed"
grep 'configured peers' "$(get_directory 2)/process.log" | tail -n 1
report_bug "the ledger stayed at height $stall_height with three of four equal members running and connected"
