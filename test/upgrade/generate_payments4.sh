#!/usr/bin/env bash
# Regenerates testdata/payments4.tar.gz: a devnet of release 0.4.0 on which IDs are paid and cancelled in both spellings, with
# the payout store and the .signed file that this release wrote.
#
#   generate_payments4.sh OLD_PROOFRELAY
#
# Every amount is a distinct power of ten, so a balance shows which payments it contains.
# shellcheck source-path=SCRIPTDIR source=generate_common.sh
archive_name=payments4.tar.gz
. "$(dirname "$0")/generate_common.sh"
export XDG_STATE_HOME=$work_directory

run_as_bob() { "$proofrelay" "$@" --key devnet/keys/bob.key; }

# run_row ID AMOUNT [FLAG...] writes ID.csv, and runs it.
run_row() {
  printf 'id,receiver,amount,denom\n%s,%s,%s,uusd\n' "$1" "$carol" "$2" >"$1.csv"
  run_as_bob payout "$1.csv" "${@:3}"
}

# expect_exit CODE COMMAND...
expect_exit() {
  local exit_code=0
  "${@:2}" || exit_code=$?
  [ "$exit_code" = "$1" ]
}

"$proofrelay" devnet up --validators 1 --relayers 1 --gateways 1 --base-port 0 --block-intervals 2s,500ms --explorer=false >/dev/null
"$proofrelay" keys new carol.key --unencrypted >/dev/null
carol=$("$proofrelay" keys address carol.key --ledger kestrel)

# A late cancel has used the spelling that did not pay. The store has the second row as cancelled.
run_row PAID-ROW 1
expect_exit 14 run_as_bob cancel --ledger kestrel --id PAID-ROW
run_as_bob send "$carol" 10 uusd --id PAID-EXACT
expect_exit 14 run_as_bob cancel --ledger kestrel --id PAID-EXACT
expect_exit 5 run_row PAID-EXACT 10
run_row UNCLAIMED 100

# These are cancelled in both spellings, only in the exact one, and only in the normalized one.
run_as_bob cancel --ledger kestrel --id CANCELLED
run_as_bob cancel --ledger kestrel --id CANCELLED-EXACT --sign-only cancel.tx
"$proofrelay" submit cancel.tx
run_as_bob cancel --ledger kestrel --id cancelled-normalized
for id in CANCELLED CANCELLED-EXACT CANCELLED-NORMALIZED; do expect_exit 5 run_row "$id" 1000; done

# The store has both rows as signed. The first has executed, and the second is lost with the validator's pool.
run_as_bob send "$carol" 1 ukes --wait
expect_exit 4 run_row EXECUTED 10000 --wait-timeout 1s
run_as_bob send "$carol" 1 ukes --wait
expect_exit 4 run_row PENDING 100000 --wait-timeout 500ms
kill_processes devnet/gateway/0 devnet/kestrel/validator/0

"$proofrelay" devnet down >/dev/null
write_retention 0s
write_archive
