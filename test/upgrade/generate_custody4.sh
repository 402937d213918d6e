#!/usr/bin/env bash
# Regenerates testdata/custody4.tar.gz: a devnet of release 0.4.0 with the database of that release's custody service, which was killed.
#
#   generate_custody4.sh OLD_PROOFRELAY FREE_PORT
#
# The ID of each withdrawal says what became of it. Every amount is a distinct power of ten, so a balance shows which payments it
# contains. events.json has the first page of events, and address.json the registration of a customer who has deposited 7 ukes.
# shellcheck source-path=SCRIPTDIR source=generate_common.sh
address=127.0.0.1:${2:?usage: $0 OLD_PROOFRELAY FREE_PORT}
archive_name=custody4.tar.gz
. "$(dirname "$0")/generate_common.sh"

get_address() { "$proofrelay" keys address "$1.key" --ledger "$2"; }
fund_address() { "$proofrelay" send "$@" --key devnet/keys/alice.key --wait >/dev/null; }
call_api() { curl --silent --request "$1" --header "Authorization: Bearer $(cat token)" "http://$address$2" --data "${3-}"; }

# wait_for_response FILTER METHOD PATH [BODY] repeats a request until its response passes the jq FILTER.
wait_for_response() {
  until [ "$(call_api "${@:2}" | jq "$1")" = true ]; do sleep 0.2; done
}

# put_withdrawal ID AMOUNT DENOM LEDGER FILTER pays dave on Osprey from LEDGER.
put_withdrawal() {
  wait_for_response "$5" PUT "/v1/withdrawals/$1" \
    "$(printf '{"ledger": "%s", "receiver": "%s", "denom": "%s", "amount": "%s"}' "$4" "$(get_address dave osprey)" "$3" "$2")"
}

"$proofrelay" devnet up --validators 1 --relayers 1 --gateways 0 --base-port 0 --block-intervals 300ms,1500ms --explorer=false >/dev/null
for name in dave hot seed; do "$proofrelay" keys new $name.key --unencrypted >/dev/null; done
printf 0123456789abcdef0123456789abcdef >token
cat >old.toml <<END
version = 1
network_file = "devnet/network.toml"
key_file = "hot.key"
token_file = "token"
listen_address = "$address"
deposits.seed_file = "seed.key"
withdrawals.validity = "4s"
withdrawals.limits = [{ledger = "kestrel", denom = "ukes", per_day = "1000000"}, {ledger = "osprey", denom = "uosp", per_day = "1000000"}]
END
"$proofrelay" custody --config old.toml 2>/dev/null &
service=$!
fund_address "$(get_address hot kestrel)" 900 ukes
wait_for_response .ready GET /v1/status
call_api POST /v1/addresses '{"ledger": "kestrel", "customer_id": "42"}' >address.json
fund_address "$(jq --raw-output .address address.json)" 7 ukes

put_withdrawal Paid 1 ukes kestrel '.state == "paid"'
wait_for_response '.state == "cancelled"' DELETE /v1/withdrawals/cancelled
put_withdrawal conflict 5 uosp osprey '.state == "pending"'
sleep 20 # Kestrel's height gets far ahead of Osprey's.
"$proofrelay" transfer "$(get_address dave osprey)" 10 ukes --key hot.key --id conflict --wait >/dev/null
wait_for_response '.state == "conflict"' GET /v1/withdrawals/conflict
kill_processes devnet/relayer/honest/0
put_withdrawal saved 100 ukes kestrel '.state == "saved"'
put_withdrawal pending 1000 ukes kestrel '.waiting_reason != null'
put_withdrawal Pending-2 10000 ukes kestrel '.waiting_reason != null'
put_withdrawal cancelling 5 uosp osprey '.waiting_reason != null'
wait_for_response .cancel_requested DELETE /v1/withdrawals/cancelling
call_api GET /v1/events >events.json

kill -KILL $service
wait $service || true
"$proofrelay" devnet down >/dev/null
write_archive
