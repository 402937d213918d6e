#!/usr/bin/env bash
# A journal of release 0.2.0 is imported, so its file can be continued.
# Release 0.2.0 pays two IDs that are equal only after case folding. The script then follows each error's advice.
# CONTROL=1 uses IDs that stay distinct. The checkout must contain commit 62c73d3.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
mkdir previous
git -C "$checkout" archive 62c73d3 | tar -x -C previous
go build -C previous -trimpath -o "$work_directory/bin/proofrelay-0.2.0" ./cmd/proofrelay || fail_setup "0.2.0 does not build"
start_devnet --validators 1 --relayers 0
payee=$(proofrelay keys address devnet/keys/bob.key --ledger kestrel)
second_id=Weiss-01
[ "$CONTROL" != 1 ] || second_id=Weise-01
printf 'id,receiver,amount,denom\nWeiß-01,%s,101,uusd\n%s,%s,102,uusd\n' "$payee" "$second_id" "$payee" >rows.csv
proofrelay-0.2.0 payout rows.csv --key devnet/keys/alice.key || fail_setup "the run of 0.2.0 failed"
echo "Braun-01,$payee,103,uusd" >>rows.csv
run_payout() { proofrelay payout rows.csv --key devnet/keys/alice.key --wait-timeout 60s "$@"; }
run_payout && report_pass "the new row is paid"
sed -i "s/^$second_id/$second_id-b/" rows.csv
run_payout || run_payout --store new.db || report_bug "the journal is refused, also with the new --store that the error advises"
report_pass "the new row is paid after the advised steps"
