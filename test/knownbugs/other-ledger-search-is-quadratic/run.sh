#!/usr/bin/env bash
# A key pays from both ledgers with one intact --store each. A run must not compare each new ID with each earlier payment,
# at least after the steps that its message advises. CONTROL=1 uses the default stores.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
export XDG_STATE_HOME=$work_directory/state
start_devnet --validators 1 --relayers 0
# Usage: run_payout LEDGER DENOM FIRST_ID [FLAGS]
run_payout() {
  local flags=("${@:4}") payee
  [ "$CONTROL" = 1 ] || flags+=(--store "$1.db")
  payee=$(proofrelay keys address devnet/keys/bob.key --ledger "$1")
  { echo id,receiver,amount,denom && seq -f "w%.0f,$payee,1,$2" "$3" $(($3 + 7199)); } >"$3.csv"
  time proofrelay payout "$3.csv" --key devnet/keys/alice.key --wait-timeout 150s "${flags[@]}" || fail_setup "payout $*"
}
run_payout osprey uosp 10000
run_payout kestrel uusd 20000
run_payout osprey uosp 10000
run_payout kestrel uusd 30000 --first-height 5 --ledger kestrel 2>last.log
cat last.log
! grep -q Comparing last.log || report_bug "each new ID is compared with each payment on osprey, after a rerun of its file and with --first-height"
report_pass "no long search"
