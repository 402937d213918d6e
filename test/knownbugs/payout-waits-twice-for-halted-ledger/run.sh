#!/usr/bin/env bash
# With --ledger, payout waits at most once until the other ledger counts as halted (22 s with 4 s blocks), and then pays.
# CONTROL=1 deletes the .latest files.
# shellcheck source=test/knownbugs/common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
start_devnet --gateways 0 --relayers 0 --explorer=false --block-intervals 500ms,4s
# Usage: pay_row ID LEDGER DENOM [FLAGS]
pay_row() {
  printf 'id,receiver,amount,denom\n%s,%s,%s,%s\n' "$1" "$(proofrelay keys address devnet/keys/bob.key --ledger "$2")" "$1" "$3" >"$1.csv"
  proofrelay payout "$1.csv" --key devnet/keys/alice.key "${@:4}" >"$1.log" 2>&1
}
pay_row 2 osprey uosp --store osprey.db --wait-timeout 60s || fail_setup "$(tail -n 1 2.log)"
# Another host's run is killed between its announcement and its payment.
sed 's/^2,/5,/; s/,2,/,5,/' 2.csv >5.csv
XDG_STATE_HOME=$work_directory/other-state timeout -s KILL 2 proofrelay payout 5.csv --key devnet/keys/alice.key >5.log 2>&1
sleep 8
kill -KILL "$(get_pid osprey/validator/2)" "$(get_pid osprey/validator/3)"
[ "$CONTROL" != 1 ] || find state -name '*.latest' -delete
start_time=$SECONDS
pay_row 3 kestrel uusd --store kestrel.db --ledger kestrel --wait-timeout 40s
exit_code=$?
duration=$((SECONDS - start_time))
cat 3.log
grep -q 'may be pending' 3.log || fail_setup "no round is pending on Osprey"
wait_count=$(grep -c 'Waiting for the other ledger' 3.log)
[ "$exit_code" = 0 ] || report_bug "exit code $exit_code after $duration s and $wait_count waits for the halted ledger"
report_pass "the row is paid after $duration s"
