#!/usr/bin/env bash
# A deposit follower continues after a restart of the ledger, although one of four validator APIs responds slowly.
# CONTROL=1 makes that API silent instead.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
build_tool blockproxy
start_devnet --gateways 0 --relayers 0 --explorer=false
mode=slow
[ "$CONTROL" != 1 ] || mode=silent
blockproxy $((BASE_PORT + 90)) $((BASE_PORT + 12)) "$mode" 2>proxy.log &
sed "s/:$((BASE_PORT + 12))'/:$((BASE_PORT + 90))'/" devnet/network.toml >client.toml
touch fault
proofrelay keys new payee.key --unencrypted >/dev/null
payee=$(proofrelay keys address payee.key --ledger kestrel)
send_deposit() { proofrelay send "$payee" "$1" uusd --key devnet/keys/alice.key --wait >/dev/null 2>&1 || fail_setup "send"; }
proofrelay deposits "$payee" --follow --json --network client.toml >deposits.json 2>error.json &
send_deposit 1111
wait_until 30 grep -q '"amount":"1111"' deposits.json || fail_setup "the follower lacks the first deposit"

proofrelay devnet down --dir devnet >/dev/null 2>&1
sleep 3
proofrelay devnet up --dir devnet >/dev/null 2>&1 || fail_setup "devnet up"
send_deposit 2222
start_seconds=$SECONDS
wait_until 120 grep -q '"amount":"2222"' deposits.json ||
  report_bug "the follower lacks a deposit $((SECONDS - start_seconds)) s after its block, although three of four validators serve it"
report_pass "the follower listed the deposit after $((SECONDS - start_seconds)) s"
