#!/usr/bin/env bash
# docs/cli.md of release 0.3.0, "Statements": without --from, a statement lists the retained rows, and has exit code 10 if the first blocks are pruned.
# The validators delete their oldest blocks of protocol version 4 before the only gateway starts. CONTROL=1 passes --from.
# shellcheck disable=SC2317 # common.sh calls functions by name.
# shellcheck source=test/knownbugs/common.sh
. "$(dirname "$0")/../common.sh"
is_pruned() {
  for offset in 0 4 8 12; do
    curl -sf "127.0.0.1:$((BASE_PORT + offset))/archive/archive.json" | jq -e '.blocks[0][0] > 1' || return 1
  done
}
has_row() {
  proofrelay statement "$address" --network client.toml "$@" >statement.log 2>&1
  exit_code=$?
  grep -q '+5000 uusd' statement.log
}
start_devnet --gateways 0 --relayers 0 --explorer=false --block-intervals 200ms,1s
# 10s stands for a retention of days.
sed -i "s/^history_retention.*/history_retention = '10s'\nallow_history_loss = true/" devnet/kestrel/validator/*/validator.toml
{ proofrelay devnet down --dir devnet && proofrelay devnet up --dir devnet; } >devnet.log 2>&1 || fail_setup "devnet restart"
wait_until 150 is_pruned || fail_setup "the validators did not prune"
{ echo "gateways = ['http://127.0.0.1:$((BASE_PORT + 60))']" && sed '/^gateways/d; /^endpoints = \[/,/\]/d' devnet/network.toml; } >client.toml
proofrelay gateway --dir gateway --listen "127.0.0.1:$((BASE_PORT + 60))" 2>gateway.log &
wait_until 30 curl -sf "127.0.0.1:$((BASE_PORT + 60))/readyz" || fail_setup "the gateway is not ready"
first_height=$(curl -sf -H "Content-Type: application/json" -d {} "127.0.0.1:$BASE_PORT/proofrelay.v1.LedgerService/GetStatus" | jq -r .height)
proofrelay keys new hot.key --unencrypted >/dev/null
address=$(proofrelay keys address hot.key --ledger kestrel)
proofrelay send "$address" 5000 uusd --key devnet/keys/alice.key --wait >/dev/null 2>&1 || fail_setup "send"
wait_until 20 has_row --from "$first_height" || fail_setup "the statement with --from: $(tail -n 1 statement.log)"
if [ "$CONTROL" != 1 ]; then
  if ! wait_until 20 has_row; then
    failure="exit code $exit_code and no row: $(tail -n 1 statement.log)"
    named_height=$(sed -n 's/.*pass --from \([0-9]*\).*/\1/p' statement.log)
    has_row --from "${named_height:-1}" || fail_setup "the error names no usable --from: $failure"
    report_bug "$failure"
  fi
fi
report_pass "the statement lists the row"
