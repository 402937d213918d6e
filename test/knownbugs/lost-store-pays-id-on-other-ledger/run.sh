#!/usr/bin/env bash
# The store of a paid row is lost, and the row's denom is edited to one of the other ledger. The row must be refused.
# CONTROL=1 keeps the store.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
start_devnet --validators 1
payee=$(proofrelay keys address devnet/keys/bob.key --ledger osprey)
pay_row() {
  printf 'id,receiver,amount,denom\n17,%s,1000,%s\n' "$payee" "$1" >rows.csv
  proofrelay payout rows.csv --key devnet/keys/alice.key --wait-timeout 60s
}
pay_row uusd || fail_setup "the first run failed"
[ "$CONTROL" = 1 ] || rm -r "$XDG_STATE_HOME"
pay_row uosp
exit_code=$?
[ $exit_code != 0 ] || report_bug "id 17 is paid on both ledgers"
[ $exit_code = 3 ] || fail_setup "the second run has exit code $exit_code"
report_pass "the edited row is refused"
