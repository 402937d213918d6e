#!/usr/bin/env bash
# shellcheck disable=SC2317 # common.sh calls functions by name.
# A new exchange database on a pruned ledger credits a deposit, although one of four validator APIs answers no GetBlockEvents.
# CONTROL=1 forwards that method too.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
go build -C "$checkout" -trimpath -o "$work_directory/bin/" ./examples/exchange || fail_setup "exchange does not build"
build_tool blockproxy
start_devnet --gateways 0 --relayers 1 --explorer=false
proofrelay devnet down --dir devnet >/dev/null 2>&1
# 30s stands for the default retention of 7 days.
sed -i "s/^history_retention.*/history_retention = '30s'/" devnet/kestrel/validator/*/validator.toml
proofrelay devnet up --dir devnet >/dev/null 2>&1 || fail_setup "devnet up"
blockproxy $((BASE_PORT + 90)) $((BASE_PORT + 12)) silent 2>proxy.log &
sed "s/:$((BASE_PORT + 12))'/:$((BASE_PORT + 90))'/" devnet/network.toml >client.toml
proofrelay keys new hot.key --unencrypted >/dev/null
hot_address=$(proofrelay keys address hot.key --ledger kestrel)
is_pruned() {
  proofrelay deposits "$hot_address" --cursor "$1"
  [ $? = 8 ]
}
wait_until 100 is_pruned 20 || fail_setup "the validators did not prune"

[ "$CONTROL" = 1 ] || touch fault
exchange -network client.toml </dev/null >exchange.log 2>&1 &
exchange_pid=$!
sleep 2
height=$(proofrelay send "$hot_address" 5000 uusd --key devnet/keys/alice.key --wait --json 2>/dev/null | jq -e .included.height) || fail_setup "send"
start_seconds=$SECONDS
wait_until 120 grep -q 'crediting deposits' exchange.log && report_pass "the deposit is credited after $((SECONDS - start_seconds)) s"
kill -0 "$exchange_pid" || fail_setup "the exchange exited: $(tail -n 1 exchange.log)"
is_pruned "$height" >/dev/null 2>&1 && echo "block $height is now pruned"
report_bug "a deposit made while the exchange ran is not credited after $((SECONDS - start_seconds)) s; its log has $(wc -l <exchange.log) lines"
