#!/usr/bin/env bash
# Promises P1, B1 and R10: one honest relayer finishes a saved transfer while another client at its address uploads unasked.
# That client calls only Kestrel, and the relayer delivers to Osprey. The control keeps 1,200 requests open, not 2,600.
# shellcheck source=/dev/null
. "$(dirname "$0")/../common.sh"
build_tool requestloop
start_devnet --gateways 1 --relayers 0 --block-intervals 2s,4s
gateway_url=$(grep -A1 '^gateways' devnet/network.toml | grep -o 'http://[0-9.:]*')
receiver=$(proofrelay keys address devnet/keys/bob.key --ledger osprey)
proofrelay relayer --fee-receiver "$(proofrelay keys address devnet/keys/bob.key --ledger kestrel)" --fee-receiver "$receiver" >relayer.log 2>&1 &
send_transfer() { proofrelay transfer "$receiver" 1000 uusd --key devnet/keys/alice.key --wait-timeout 30s "$@" 2>>transfer.log; }
send_transfer --wait=credited >/dev/null || fail_setup "the honest relayer delivers nothing"

concurrency=2600
[ "$CONTROL" != 1 ] || concurrency=1200
requestloop -concurrency "$concurrency" "$gateway_url/kestrel/proofrelay.v1.RelayService/SubmitRelay" >rate.log &
sleep 16
durations=()
for _ in 1 2 3 4 5; do
  start=$SECONDS
  send_transfer --wait=credited >/dev/null
  durations+=($((SECONDS - start)))
done
result="the waits for a credit, limited to 30 s, took ${durations[*]} s beside $(tail -n 1 rate.log)"
refusal_count=$(grep -c '"ledger":"osprey".*memory for concurrent requests' relayer.log)
((refusal_count == 0)) || report_bug "the honest relayer suspended Osprey's endpoint $refusal_count times; $result"
report_pass "$result"
