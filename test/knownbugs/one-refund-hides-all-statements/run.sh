#!/usr/bin/env bash
# Carol's statement outlasts the refund of a transfer of alice's, whose saving block the gateway lacks.
# shellcheck source=test/knownbugs/common.sh disable=SC2317 # wait_until calls the functions.
. "$(dirname "$0")/../common.sh"
url=http://127.0.0.1:$((BASE_PORT + 90))

# Usage: is_pruned HEIGHT. Succeeds once no Kestrel validator retains HEIGHT.
is_pruned() {
  for offset in 0 4 8 12; do
    curl -sf -H "Content-Type: application/json" -d {} "127.0.0.1:$((BASE_PORT + offset))/proofrelay.v1.LedgerService/GetStatus" |
      jq -e "(.earliestHeight | tonumber) > $1" || return 1
  done
}
get_height() { curl -sf "$url/v1/ledgers" | jq ".ledgers[$1].height"; }
has_timed_out() { (($(get_height 1) > $(jq -r '[.. | .timeout_height? // empty][0]' <<<"$transfer") + 5)); }
get_changes() { curl -s "$url/v1/accounts/$carol/statement?first_height=$first_height" | jq -c 'if .rows then [.rows[].change] else . end'; }
has_deposit() { [ "$(get_changes)" = '["7"]' ]; }

start_devnet --gateways 0 --explorer=false --relayers 1
proofrelay devnet down --dir devnet >/dev/null
sed -i "s/^history_retention.*/history_retention = '15s'/" devnet/*/validator/*/validator.toml
proofrelay devnet up --dir devnet >devnet.log 2>&1 || fail_setup "devnet up: $(tail -n 1 devnet.log)"

# Osprey declines the transfer, whose timeout is longer than the validators' retention.
proofrelay transfer "$(proofrelay keys address devnet/keys/alice.key --ledger osprey)" 100 uwbtc --timeout 70s \
  --key devnet/keys/alice.key --sign-only declined.tx >/dev/null || fail_setup "signing"
[ "$CONTROL" = 1 ] || execute_proposal osprey pause --denom kestrel/uwbtc || fail_setup "$(tail -n 1 governance.log)"
transfer=$(proofrelay submit declined.tx --wait=saved --json) || fail_setup "transfer"
wait_until 60 is_pruned $(($(jq .included.height <<<"$transfer") + 10)) || fail_setup "the validators did not prune"

proofrelay gateway --dir gateway-data --listen "${url#http://}" >gateway.log 2>&1 &
wait_until 20 curl -sf "$url/readyz" || fail_setup "the gateway is not ready"
proofrelay keys new carol.key --unencrypted >/dev/null
carol=$(proofrelay keys address carol.key --ledger kestrel)
first_height=$(get_height 0)
proofrelay send "$carol" 7 uusd --key devnet/keys/bob.key --wait >/dev/null 2>&1 || fail_setup "send"
wait_until 10 has_deposit || fail_setup "before the refund: $(get_changes)"

wait_until 120 has_timed_out || fail_setup "Osprey did not pass the timeout"
has_deposit || report_bug "after alice's refund, carol's statement is $(get_changes)"
report_pass "carol's statement has her deposit"
