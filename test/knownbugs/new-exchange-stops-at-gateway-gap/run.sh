#!/usr/bin/env bash
# shellcheck disable=SC2317 # common.sh calls functions by name.
# A new exchange database credits a recent deposit, although the gateway's history has an older gap.
# CONTROL=1 does not stop the gateway.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
go build -C "$checkout" -trimpath -o "$work_directory/bin/" ./examples/exchange || fail_setup "exchange does not build"
start_devnet --gateways 1 --relayers 1 --explorer=false
sleep 3
proofrelay devnet down --dir devnet >/dev/null 2>&1
# 15s stands for the default retention of 7 days.
sed -i "s/^history_retention.*/history_retention = '15s'/" devnet/kestrel/validator/*/validator.toml
proofrelay devnet up --dir devnet >/dev/null 2>&1 || fail_setup "devnet up"
get_status() { curl -sf -H "Content-Type: application/json" -d {} "127.0.0.1:$((BASE_PORT + $1))/proofrelay.v1.LedgerService/GetStatus"; }
is_pruned() { for offset in 0 4 8 12; do get_status "$offset" | jq -e "(.earliestHeight | tonumber) > $1" || return 1; done; }
proofrelay keys new hot.key --unencrypted >/dev/null
hot_address=$(proofrelay keys address hot.key --ledger kestrel)

[ "$CONTROL" = 1 ] || kill -TERM "$(get_pid gateway/0)"
height=$(proofrelay balance "$hot_address" --json | jq -e .height) || fail_setup "balance"
wait_until 120 is_pruned $((height + 10)) || fail_setup "the validators did not prune"
proofrelay devnet up --dir devnet >/dev/null 2>&1 || fail_setup "devnet up"
proofrelay send "$hot_address" 5000 uusd --key devnet/keys/alice.key --wait >/dev/null 2>&1 || fail_setup "send"
sleep 10
for _ in 1 2; do
  timeout 20 exchange -network devnet/network.toml </dev/null >>exchange.log 2>&1
  exit_code=$?
  ! grep -q 'crediting deposits' exchange.log || report_pass "the deposit is credited"
done
report_bug "two runs credit nothing; the second has exit code $exit_code: $(tail -n 1 exchange.log)"
