#!/usr/bin/env bash
# shellcheck disable=SC2317 # common.sh calls functions by name.
# On a pruned network a new exchange database credits the deposits that arrive while it runs.
# One of four validators is paused, so requests to it time out. CONTROL=1 leaves it running.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
go build -C "$checkout" -trimpath -o "$work_directory/bin/" ./examples/exchange || fail_setup "exchange does not build"
start_devnet --gateways 0 --explorer=false --relayers 0
resume_devnet() { proofrelay devnet up --dir devnet >/dev/null 2>&1 || fail_setup "devnet up"; }
proofrelay devnet down --dir devnet >/dev/null 2>&1
# 20s stands for the default retention of 7 days.
sed -i "s/^history_retention.*/history_retention = '20s'/" devnet/kestrel/validator/*/validator.toml
resume_devnet
proofrelay keys new hot.key --unencrypted >/dev/null
hot_address=$(proofrelay keys address hot.key --ledger kestrel)
have_validators_pruned() {
  proofrelay deposits "$hot_address" --cursor 5
  [ $? = 8 ]
}
wait_until 100 have_validators_pruned || fail_setup "the validators did not prune"
paused_pid=$(get_pid kestrel/validator/3)
clean_up_case() { kill -CONT "$paused_pid"; }
[ "$CONTROL" = 1 ] || kill -STOP "$paused_pid"
exchange -network "$PROOFRELAY_NETWORK" </dev/null 2>exchange.log &
sleep 2
proofrelay send "$hot_address" 5000 uusd --key devnet/keys/alice.key --memo "customer 7" --wait >/dev/null 2>&1 || fail_setup "send"
SECONDS=0
wait_until 60 grep -q 'crediting deposits' exchange.log ||
  report_bug "the deposit is not credited after $SECONDS s with 3 of 4 validators running"
report_pass "the deposit is credited after $SECONDS s"
