#!/usr/bin/env bash
# Regenerates testdata/payments3.tar.gz: a devnet of release 0.3.0 with the payout stores and the exchange database
# that this release wrote. Each has payments in every state.
#
#   generate_payments3.sh OLD_PROOFRELAY OLD_EXCHANGE
#
# Every amount is a distinct power of ten, so a balance shows which payments it contains.
# shellcheck source-path=SCRIPTDIR source=generate_common.sh
exchange=$(realpath "${2:?usage: $0 OLD_PROOFRELAY OLD_EXCHANGE}") || exit
archive_name=payments3.tar.gz
. "$(dirname "$0")/generate_common.sh"
export XDG_STATE_HOME=$work_directory

create_address() { "$proofrelay" keys new "$1.key" --unencrypted >/dev/null && "$proofrelay" keys address "$1.key" --ledger "$2"; }

# write_rows NAME ROW... writes NAME.csv.
write_rows() { printf '%s\n' id,receiver,amount,denom "${@:2}" >"$1.csv"; }

run_payout() { "$proofrelay" payout "$1.csv" --key devnet/keys/bob.key "${@:2}"; }

# wait_for_block returns right after a block of kestrel, so that nothing executes during the next second.
wait_for_block() { "$proofrelay" send "$hot" 1 uusd --key devnet/keys/alice.key --memo clock --wait >/dev/null; }

# sign_rows NAME ends a run after it has stored and announced its round, and before it submits that.
sign_rows() {
  wait_for_block
  { run_payout "$1" --ledger kestrel --wait-timeout 1s || true; } | grep -w signed
}

# run_exchange STATE AMOUNT requests a withdrawal whose ID is STATE, and kills the exchange once it has stored that state.
run_exchange() {
  "$exchange" -network devnet/network.toml -timeout 24h <<<"{\"id\":\"$1\",\"receiver\":\"$dave\",\"denom\":\"ukes\",\"amount\":\"$2\"}" &
  until grep -qsa "\"memo\":\"$1\",\"state\":\"$1\"" exchange.db; do sleep 0.01; done
  sleep 0.2
  kill -KILL $!
  wait $! || true
}

"$proofrelay" devnet up --validators 1 --relayers 1 --gateways 1 --base-port 0 --block-intervals 2s,2s --explorer=false >/dev/null
carol=$(create_address carol kestrel)
carol_osprey=$("$proofrelay" keys address carol.key --ledger osprey)
dave=$(create_address dave osprey)
hot=$(create_address hot kestrel)
"$proofrelay" send "$hot" 5000 ukes --key devnet/keys/alice.key --memo customer --wait >/dev/null

write_rows paid "007,$carol,1,uusd" "Straße,$carol_osprey,10,uusd"
run_payout paid
write_rows osprey "from-osprey,$carol_osprey,1,uosp"
run_payout osprey
"$proofrelay" send "$carol" 100 uusd --key devnet/keys/bob.key --wait >/dev/null
run_exchange paid 1

# The store has this row as signed, although it has executed.
write_rows executed "executed,$carol,1000,uusd"
sign_rows executed
store=$(echo proofrelay/payout/*/kestrel1*.db)
cp "$store" copy.db
run_payout executed
mv copy.db "$store"

kill -KILL "$(cat devnet/relayer/honest/0/process.pid)"
write_rows saved "saved,$carol_osprey,10000,uusd"
{ run_payout saved --wait-timeout 9s || true; } | grep -E '"saved"\s+saved'
run_exchange saved 10

# These two are never submitted.
write_rows signed "signed,$carol,100000,uusd"
sign_rows signed
wait_for_block
run_exchange signed 100

"$proofrelay" devnet down >/dev/null
write_retention 0s
# These name the temporary directory.
rm proofrelay/payout/*/*.latest
write_archive
