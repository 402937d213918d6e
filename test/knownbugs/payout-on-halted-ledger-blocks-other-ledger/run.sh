#!/usr/bin/env bash
# Protocol version 2. Kestrel halts while a payout run on it waits. A run of the same key on Osprey, with --ledger osprey and
# its own --store, must still pay. CONTROL=1 starts no run on Kestrel. Takes up to 4 minutes.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
mkdir release && git -C "$checkout" archive 62c73d3 | tar -x -C release
go build -C release -trimpath -o "$work_directory/old/" ./cmd/proofrelay || fail_setup "0.2.0 does not build"
PATH=$work_directory/old:$PATH start_devnet --gateways 0 --relayers 0 --explorer=false --block-intervals 1s,2s
# Usage: write_row ID LEDGER DENOM
write_row() {
  printf 'id,receiver,amount,denom\n%s,%s,%s,%s\n' "$1" "$(proofrelay keys address devnet/keys/bob.key --ledger "$2")" "$1" "$3" >"$1.csv"
}
write_row 1 osprey uosp && write_row 2 kestrel uusd && write_row 3 osprey uosp
proofrelay payout 1.csv --key devnet/keys/alice.key --store osprey.db --history ignore >1.log 2>&1 || fail_setup "$(tail -n 1 1.log)"
if [ "$CONTROL" != 1 ]; then
  proofrelay payout 2.csv --key devnet/keys/alice.key --store kestrel.db >2.log 2>&1 &
  wait_until 20 grep -q Waiting 2.log || fail_setup "the run on Kestrel does not wait"
fi
kill "$(get_pid kestrel/validator/0)" "$(get_pid kestrel/validator/1)"
sleep 5
proofrelay payout 3.csv --key devnet/keys/alice.key --store osprey.db --ledger osprey --wait-timeout 200s >3.log 2>&1
exit_code=$?
cut -c 1-160 3.log | uniq -c
[ "$exit_code" = 0 ] || report_bug "the run on Osprey ends with exit code $exit_code"
report_pass "the run on Osprey has paid after $SECONDS s"
