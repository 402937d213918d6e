#!/usr/bin/env bash
# An upgraded network without relayers. A run on Kestrel, with --store, waits for its transfer. The first run with another
# --store on Osprey has a send, and must pay once its window has ended. CONTROL=1 starts no run on Kestrel. Takes up to 4 minutes.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
mkdir release && git -C "$checkout" archive 62c73d3 | tar -x -C release
go build -C release -trimpath -o "$work_directory/old/" ./cmd/proofrelay || fail_setup "0.2.0 does not build"
PATH=$work_directory/old:$PATH start_devnet --validators 1 --gateways 0 --relayers 0 --explorer=false --block-intervals 1s,2s
{ old/proofrelay devnet down && proofrelay devnet up; } >devnet.log 2>&1 || fail_setup "the upgrade of the devnet"
receiver=$(proofrelay keys address devnet/keys/bob.key --ledger osprey)
printf 'id,receiver,amount,denom\n1,%s,100,uusd\n' "$receiver" >1.csv
printf 'id,receiver,amount,denom\n2,%s,200,uosp\n' "$receiver" >2.csv
if [ "$CONTROL" != 1 ]; then
  proofrelay payout 1.csv --key devnet/keys/alice.key --store kestrel.db >1.log 2>&1 &
  wait_until 20 grep -q Waiting 1.log || fail_setup "the run on Kestrel does not wait"
fi
proofrelay payout 2.csv --key devnet/keys/alice.key --store osprey.db --wait-timeout 170s >2.log 2>&1
exit_code=$?
cut -c 1-160 2.log | uniq -c | tail -n 5
[ "$exit_code" != 0 ] || report_pass "the run on Osprey has paid after $SECONDS s"
start_time=$SECONDS
proofrelay payout 2.csv --key devnet/keys/alice.key --store osprey.db --wait-timeout 30s >rerun.log 2>&1
echo "the same command then ends with exit code $? after $((SECONDS - start_time)) s; the run on Kestrel: $(tail -n 1 1.log)"
report_bug "the run on Osprey ends with exit code $exit_code"
