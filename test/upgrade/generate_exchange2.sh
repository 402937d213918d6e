#!/usr/bin/env bash
# Regenerates testdata/exchange2.tar.gz: a devnet of release 0.2.0 with the database of that release's example exchange.
#
#   generate_exchange2.sh OLD_PROOFRELAY OLD_EXCHANGE
#
# The exchange has credited 5000 ukes, and a deposit of 70 follows its cursor. The ID of each withdrawal says what became of it.
# Every amount is a distinct power of ten, so a balance shows which payments it contains.
# shellcheck source-path=SCRIPTDIR source=generate_common.sh
exchange=$(realpath "${2:?usage: $0 OLD_PROOFRELAY OLD_EXCHANGE}") || exit
archive_name=exchange2.tar.gz
. "$(dirname "$0")/generate_common.sh"

deposit() { "$proofrelay" send "$("$proofrelay" keys address hot.key --ledger kestrel)" "$1" ukes --key devnet/keys/alice.key --memo customer --wait >/dev/null; }

# run_exchange ID AMOUNT LEDGER FILTER requests a withdrawal to dave on LEDGER, and repeats that until the report passes the jq FILTER.
run_exchange() {
  local request
  request=$(printf '{"id":"%s","receiver":"%s","denom":"ukes","amount":"%s"}' "$1" "$("$proofrelay" keys address dave.key --ledger "$3")" "$2")
  until "$exchange" -report | jq --exit-status "$4" >/dev/null; do
    timeout --signal KILL 5 "$exchange" -network devnet/network.toml -timeout 24h -validity 5s <<<"$request" || true
  done
}

"$proofrelay" devnet up --validators 1 --relayers 1 --gateways 0 --base-port 0 --block-intervals 500ms,500ms --explorer=false >/dev/null
restart_with_retention 0s
for name in dave hot; do "$proofrelay" keys new $name.key --unencrypted >/dev/null; done
deposit 5000
run_exchange paid 1 osprey '.closed_withdrawals.paid.outcome == "paid"'
run_exchange invalid 1000 kestrel '.closed_withdrawals.invalid'

# The database lacks this payment, as after its restore from a backup.
cp exchange.db backup.db
run_exchange forgotten 100 osprey '.closed_withdrawals.forgotten.outcome == "paid"'
mv backup.db exchange.db

kill_processes devnet/relayer/honest/0
run_exchange saved 10 osprey '.open_withdrawals.saved.saved'
deposit 70

"$proofrelay" devnet down >/dev/null
write_archive
