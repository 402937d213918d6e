#!/usr/bin/env bash
# `relayer --once` must exit if a pause holds a version 1 batch with credit_blocked. CONTROL=1 omits the pause.
# shellcheck source=/dev/null
. "$(dirname "$0")/../common.sh"
build_tool version1
version1 -base-port "$BASE_PORT" || fail_setup "the devnet's files were not written"
for config in devnet/*/validator/*/validator.toml; do
  (cd devnet && exec proofrelay validator --config "${config#devnet/}") >"$config.log" 2>&1 &
done
alice=$(proofrelay keys address devnet/keys/alice.key --ledger kestrel)
bob=$(proofrelay keys address devnet/keys/bob.key --ledger osprey)
{ wait_until 40 proofrelay balance "$alice" && wait_until 20 proofrelay balance "$bob"; } || fail_setup "the ledgers did not start"

proofrelay transfer "$bob" 5000 uusd --key devnet/keys/alice.key --timeout-height 9223372036854775807 --wait=saved --wait-timeout 30s \
  >transfer.txt 2>transfer.log || fail_setup "transfer: $(tail -n 1 transfer.log)"
for ledger in kestrel osprey kestrel osprey; do
  execute_proposal "$ledger" upgrade || fail_setup "$(tail -n 1 governance.log)"
  sleep 3
done
[ "$CONTROL" = 1 ] || execute_proposal osprey pause --denom kestrel/uusd || fail_setup "$(tail -n 1 governance.log)"

timeout 40 proofrelay relayer --once --fee-receiver "$alice" --fee-receiver "$bob" >relayer.log 2>&1
exit_code=$?
[ $exit_code = 124 ] || report_pass "relayer --once exited with code $exit_code"
proofrelay status "$(awk '$1 == "id" { print $2 }' transfer.txt)" | grep '^state'
report_bug "relayer --once still ran after 40 s; $(grep -c credit_blocked relayer.log) log lines name credit_blocked"
