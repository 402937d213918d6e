#!/usr/bin/env bash
# Regenerates testdata/version1.tar.gz: a devnet of release 0.1.0, killed with transfers in flight.
#
#   generate_version1.sh OLD_PROOFRELAY OLD_EXCHANGE
#
# The arguments are that release's cmd/proofrelay and examples/exchange. Every amount is a distinct power of
# ten, so a balance shows which payments it contains. The tests state the same amounts.
set -euo pipefail

usage="usage: $0 OLD_PROOFRELAY OLD_EXCHANGE"
proofrelay=$(realpath "${1:?$usage}")
exchange=$(realpath "${2:?$usage}")
archive=$(realpath "$(dirname "$0")")/testdata/version1.tar.gz
work_directory=$(mktemp -d)
cd "$work_directory"
trap 'jobs -p | xargs -r kill; "$proofrelay" devnet down >/dev/null; rm -rf "$work_directory"' EXIT
export PROOFRELAY_NETWORK=devnet/network.toml

get_address() { "$proofrelay" keys address "$1" --ledger "$2"; }

# submit_payment NAME STATE ARGUMENT... stores the signed bytes as NAME.tx and the last status as NAME.json.
submit_payment() {
  "$proofrelay" "${@:3}" --memo "$1" --sign-only "$1.tx" >/dev/null
  "$proofrelay" submit "$1.tx" --wait="$2" --json >"$1.json"
}

# kill_processes DIRECTORY... sends SIGKILL, so that nothing is flushed or closed.
kill_processes() {
  for directory in "$@"; do cat "$directory/process.pid"; done | xargs kill -KILL
  for directory in "$@"; do flock "$directory/process.pid" true; done
}

wait_for_log() { until grep -q "$1" exchange.log; do sleep 0.1; done; }

# Without a retention the history stays complete however old the archive is.
"$proofrelay" devnet up --validators 4 --relayers 1 --base-port 0 --block-intervals 500ms,1s --explorer=false >/dev/null
"$proofrelay" devnet down >/dev/null
sed -i "s/^history_retention.*/history_retention = '0s'/" devnet/*/validator/*/validator.toml
"$proofrelay" devnet up >/dev/null

alice=(--key devnet/keys/alice.key)
for name in carol dave hot; do "$proofrelay" keys new $name.key --unencrypted >/dev/null; done
carol_kestrel=$(get_address carol.key kestrel)
carol_osprey=$(get_address carol.key osprey)

# History.
"$proofrelay" send "$carol_kestrel" 7 uusd "${alice[@]}" --validity 1s --sign-only expired_unsubmitted.tx >/dev/null
for _ in 1 2; do "$proofrelay" channel open --ledger kestrel --ordered "${alice[@]}" >/dev/null; done
submit_payment acknowledged final transfer "$carol_osprey" 1 uusd "${alice[@]}"
"$proofrelay" deposits "$carol_osprey" | awk '/^Resume/ { print $NF }' >deposit_cursor
submit_payment ordered_acknowledged final transfer "$carol_osprey" 10 uusd --channel 1 "${alice[@]}"
submit_payment customer final send "$(get_address hot.key kestrel)" 5000 ukes "${alice[@]}"

mkfifo requests
"$exchange" -network devnet/network.toml -timeout 24h <requests 2>exchange.log &
exchange_pid=$!
exec 3>requests
request_withdrawal() {
  printf '{"id":"%s","receiver":"%s","denom":"ukes","amount":"%s"}\n' "$1" "$(get_address dave.key osprey)" "$2" >&3
}
request_withdrawal paid 1
wait_for_log 'credited:1\|acknowledged:1'

# In flight.
submit_payment credited credited transfer "$carol_kestrel" 1 uosp "${alice[@]}"
kill_processes devnet/relayer/honest/0
submit_payment unordered saved transfer "$carol_osprey" 100 uusd --timeout 24h "${alice[@]}"
submit_payment ordered saved transfer "$carol_osprey" 1000 uusd --channel 1 --timeout 24h "${alice[@]}"
submit_payment expired saved transfer "$carol_osprey" 10000 uusd --timeout 1s "${alice[@]}"
submit_payment ordered_expired saved transfer "$carol_osprey" 100000 uusd --channel 2 --timeout 1s "${alice[@]}"
submit_payment ordered_blocked saved transfer "$carol_osprey" 1000000 uusd --channel 2 --timeout 24h "${alice[@]}"
submit_payment reverse saved transfer "$carol_kestrel" 10 uosp --timeout 24h "${alice[@]}"
truncate --size 0 exchange.log
request_withdrawal open 10
wait_for_log 'saved:1'
until [[ $("$proofrelay" status "$(jq -r .id ordered_expired.json)" --json | jq .packet.refundable) == true ]]; do sleep 0.2; done
"$proofrelay" send "$carol_kestrel" 7 uusd "${alice[@]}" --validity 5m --sign-only unsubmitted.tx >/dev/null

kill -KILL $exchange_pid
wait $exchange_pid || true
kill_processes devnet/*/validator/*
rm requests exchange.log
find devnet -name 'process.*' -delete
tar --create --sort=name --owner=0 --group=0 --numeric-owner . | gzip -9 --no-name >"$archive"
