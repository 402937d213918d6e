#!/usr/bin/env bash
# A ledger resumes by itself once more than two thirds of its voting power are back.
# Voting powers are 25, 25, 25, 6, 6, 6, 6. Validator 2 misses three blocks, validators 3 to 6 fail, and validator 2 returns 30 s later.
# CONTROL=1 keeps validator 3 running.
# shellcheck source=/dev/null
. "$(dirname "$0")/../common.sh"
. "${case_directory:?}/validators.sh"
start_devnet --validators 7 --gateways 0 --relayers 1 --explorer=false --block-intervals 1s,2s
flags=()
for index in {0..6}; do flags+=(--add "$(get_key "$index"):$((index < 3 ? 25 : 6))"); done
approve_set_change "${flags[@]}" || fail_setup "$(tail -n 1 governance.log)"
timeout 60 proofrelay governance submit change.toml ./*.approval >>governance.log 2>&1 || fail_setup "$(tail -n 1 governance.log)"
wait_until 30 has_height 0 $(($(get_metric 0 height) + 3)) || fail_setup "the new set does not advance"

kill_validators 2
wait_until 30 has_height 0 $(($(get_metric 0 height) + 3)) || fail_setup "the ledger does not advance without validator 2"
kill_validators 4 5 6
[ "$CONTROL" = 1 ] || kill_validators 3
sleep 30
stall_height=$(get_metric 0 height)
start_validators 2
wait_until 50 has_height 0 $((stall_height + 2)) && report_pass "the ledger resumed"
for index in 0 1 2; do echo "validator $index: height $(get_metric "$index" height), $(get_metric "$index" peers_connected) peers"; done
tail -n 1 "$(get_directory 2)/process.log"
report_bug "the ledger stayed at height $stall_height with voting power 75 of 99 running and connected"
