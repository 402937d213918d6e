#!/usr/bin/env bash
# Regenerates testdata/version3.tar.gz: a devnet of release 0.3.0, killed with transfers in flight. The validators
# have pruned, so the history of each ledger has three parts: blocks that only the gateway holds, a gap that no node
# holds, and recent blocks. coverage.json lists the gateway's ranges. The script needs curl and jq.
#
#   generate_version3.sh OLD_PROOFRELAY
#
# Every amount is a distinct power of ten, so a balance shows which payments it contains.
archive_name=version3.tar.gz
# shellcheck source=test/upgrade/generate_common.sh
source "$(dirname "$0")/generate_common.sh"

# call_procedure ADDRESS PATH calls a procedure with an empty request.
call_procedure() {
  curl --silent --fail --noproxy '*' --header 'Content-Type: application/json' --data '{}' "http://$1/$2"
}

# get_status_field LEDGER INDEX FIELD prints a field of a validator's status.
get_status_field() {
  local address
  address=$(grep -A5 "^name = '$1/validator/$2'" devnet/devnet.toml | sed -n "s/^api_address = '\(.*\)'/\1/p")
  call_procedure "$address" proofrelay.v1.LedgerService/GetStatus | jq -r ".$3"
}

"$proofrelay" devnet up --validators 4 --relayers 1 --gateways 1 --base-port 0 --block-intervals 500ms,1s --explorer=false >/dev/null
restart_with_retention 30s
"$proofrelay" keys new carol.key --unencrypted >/dev/null
carol_kestrel=$("$proofrelay" keys address carol.key --ledger kestrel)
carol_osprey=$("$proofrelay" keys address carol.key --ledger osprey)
gateway_address=$(sed -n "s|.*'--listen', '\([^']*\)'.*|\1|p" devnet/devnet.toml)

# Blocks that only the gateway will hold.
"$proofrelay" channel open --ledger kestrel --ordered --key devnet/keys/alice.key >/dev/null
submit_payment archived final transfer "$carol_osprey" 1 uusd
submit_payment archived_ordered final transfer "$carol_osprey" 10 uusd --channel 1
submit_payment archived_send final send "$carol_kestrel" 1 ukes
sleep 2
kill_processes devnet/gateway/0

# The gap. Two transfers that are saved in it stay unsettled, so the gateway copies their batches from the state.
submit_payment pruned final transfer "$carol_osprey" 100 uusd
kill_processes devnet/relayer/honest/0
submit_payment copied saved transfer "$carol_osprey" 1000 uusd --timeout 24h
submit_payment copied_expired saved transfer "$carol_osprey" 10000 uusd --timeout 1s
declare -A gap_heights
for ledger in kestrel osprey; do gap_heights[$ledger]=$(get_status_field $ledger 0 height); done
for ledger in kestrel osprey; do
  for index in 0 1 2 3; do
    until (($(get_status_field $ledger $index earliestHeight) > gap_heights[$ledger])); do sleep 0.5; done
  done
done

# `devnet up` would also start the relayer.
(cd devnet && exec "$proofrelay" gateway --network gateway/0/network.toml --dir gateway/0/data --listen "$gateway_address" &>gateway/0/process.log) &
gateway_pid=$!
until curl --silent --fail --noproxy '*' --output /dev/null "http://$gateway_address/readyz"; do sleep 0.5; done

# Recent blocks, with transfers in flight.
submit_payment unordered saved transfer "$carol_osprey" 100000 uusd --timeout 24h
submit_payment ordered saved transfer "$carol_osprey" 1000000 uusd --channel 1 --timeout 24h
submit_payment expired saved transfer "$carol_osprey" 10000000 uusd --timeout 1s
submit_payment reverse saved transfer "$carol_kestrel" 1 uosp --timeout 24h
submit_payment recent_send final send "$carol_kestrel" 10 ukes
sleep 2
call_procedure "$gateway_address" proofrelay.v1.GatewayService/GetCoverage >coverage.json
jq --exit-status '[.ledgers[].ranges | length] == [2, 2]' coverage.json >/dev/null

kill_processes devnet/*/validator/*
kill -KILL $gateway_pid
wait $gateway_pid 2>/dev/null || true
# Without a retention the validators prune nothing more, however old the archive is.
write_retention 0s
write_archive
