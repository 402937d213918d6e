#!/usr/bin/env bash
# payout refuses a row that exceeds the destination's inflow limit together with a transfer in flight from another file of its store.
# CONTROL=1 lists both rows in the second file.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
start_devnet --relayers 0
execute_proposal osprey flow-limit --denom kestrel/uusd --max-inflow 1000 || fail_setup "the flow limit"
payee=$(proofrelay keys address devnet/keys/bob.key --ledger osprey)
for id in 1 2; do printf 'id,receiver,amount,denom\n%s,%s,600,uusd\n' $id "$payee" >$id.csv; done
[ "$CONTROL" != 1 ] || tail -n 1 1.csv >>2.csv
for id in 1 2; do proofrelay payout $id.csv --key devnet/keys/alice.key --wait-timeout 10s 2>&1 | tee $id.log; done
grep -q '^id "1" *saved' 1.log || fail_setup "row 1 is not saved"
! grep -q '^id "2" *saved' 2.log || report_bug "1200 uusd are in flight under an inflow limit of 1000"
grep -q 'inflow quota' 2.log || fail_setup "row 2 is neither saved nor refused"
report_pass "row 2 is refused"
