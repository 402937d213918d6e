#!/usr/bin/env bash
# A payout on Osprey does not fail because a --store run on Kestrel is searching Osprey, even if a later run on Kestrel has
# replaced the .latest file. A round of a killed run makes that search last. CONTROL=1 leaves the later run out.
# shellcheck source=test/knownbugs/common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
start_devnet --gateways 0 --relayers 0 --explorer=false --block-intervals 500ms,4s
# Usage: pay_row ID LEDGER DENOM [FLAGS]
pay_row() {
  printf 'id,receiver,amount,denom\n%s,%s,%s,%s\n' "$1" "$(proofrelay keys address devnet/keys/bob.key --ledger "$2")" "$1" "$3" >"$1.csv"
  proofrelay payout "$1.csv" --key devnet/keys/alice.key "${@:4}" >"$1.log" 2>&1
}
pay_row 1 kestrel uusd --wait-timeout 60s || fail_setup "$(tail -n 1 1.log)"
pay_row 2 osprey uosp --wait-timeout 60s || fail_setup "$(tail -n 1 2.log)"
# Another host's run is killed between its announcement and its payment.
sed 's/^2,/5,/; s/,2,/,5,/' 2.csv >5.csv
XDG_STATE_HOME=$work_directory/other-state timeout -s KILL 2 proofrelay payout 5.csv --key devnet/keys/alice.key >5.log 2>&1
sleep 8
pay_row 3 kestrel uusd --store kestrel.db --wait-timeout 20s &
wait_until 15 grep -q 'may be pending' 3.log || fail_setup "the run on Kestrel does not wait"
# This run only reports the paid row.
[ "$CONTROL" = 1 ] || pay_row 1 kestrel uusd --wait-timeout 10s || fail_setup "$(tail -n 1 1.log)"
pay_row 4 osprey uosp --wait-timeout 15s
exit_code=$?
wait
[ "$exit_code" = 0 ] || [ "$exit_code" = 4 ] || report_bug "exit code $exit_code: $(tail -n 1 4.log)"
report_pass "the run on Osprey pays or waits (exit code $exit_code)"
