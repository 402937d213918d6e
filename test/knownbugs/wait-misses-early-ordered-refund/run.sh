#!/usr/bin/env bash
# A wait returns once its transfer has a final state. Packet 0 of an ordered channel is declined and times out, so
# packet 1 is refunded long before its own timeout. CONTROL=1 gives packet 1 a short timeout too.
# shellcheck source=test/knownbugs/common.sh disable=SC2317 # wait_until calls the functions.
. "$(dirname "$0")/../common.sh"
start_devnet --gateways 0 --relayers 1 --explorer=false

# Usage: transfer_tokens DESTINATION_LEDGER AMOUNT DENOM FLAGS...
transfer_tokens() {
  timeout 60 proofrelay transfer "$(proofrelay keys address devnet/keys/alice.key --ledger "$1")" "${@:2}" --key devnet/keys/alice.key
}

has_state() { [ "$(proofrelay status "$1" --json | tail -n 1 | jq -r .state)" = "$2" ]; }

channel_id=$(proofrelay channel open --ledger kestrel --ordered --key devnet/keys/alice.key --json | tail -n 1 | jq -r .channel_id)
second_timeout=1h
[ "$CONTROL" != 1 ] || second_timeout=20s
{
  transfer_tokens osprey 10 uusd --channel "$channel_id" --timeout "$second_timeout" --sign-only second.tx &&
    transfer_tokens osprey 10 uusd --channel "$channel_id" --timeout 20s --sign-only first.tx &&
    execute_proposal osprey pause --denom kestrel/uusd &&
    proofrelay submit first.tx --wait=saved
} >setup.log 2>&1 || fail_setup "$(tail -n 1 setup.log governance.log)"
proofrelay submit second.tx --wait=final --wait-timeout 10m >wait.log 2>&1 &
wait_pid=$!
wait_until 60 has_state second.tx refunded || fail_setup "packet 1 is not refunded"
refund_seconds=$SECONDS
has_exited() { ! kill -0 "$wait_pid"; }
wait_until 20 has_exited
delay=$((SECONDS - refund_seconds))
grep -E '^ *[0-9.]+s ' wait.log | cut -c1-160
((delay > 10)) || report_pass "the wait ended $delay s after status showed the refund"
report_bug "the wait continued for at least $delay s after status showed the refund"
