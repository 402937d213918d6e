#!/usr/bin/env bash
# Promises V34 and V23: a lost disk and leaked keys of a retired set do not make an honest validator serve another chain.
# Kestrel validator 1 stops just before genesis_time. Validator 0 retires, and its key later reports height 0 and signs a second chain.
# Validator 2 loses its disk, and validator 3 is paused while validator 1 starts. With CONTROL=1, validator 2 keeps its disk.
# shellcheck source=test/knownbugs/common.sh
. "$(dirname "$0")/../common.sh"
start_devnet --gateways 0 --relayers 0 --explorer=false
get_height() { curl -s -m 2 "http://127.0.0.1:$((BASE_PORT + 4 * $1 + 3))/metrics" | awk '$1 == "proofrelay_height" { value = $2 } END { printf "%d\n", value }'; }
# shellcheck disable=SC2317 # wait_until calls it.
has_height() { (($(get_height "$1") >= $2)); }
print_ledger() {
  local ledger_id=$1 interval=$2 denom=$3 first_index=$4 index port public_key
  printf 'address,denom,amount\n%s,%s,1000000\n' "$(proofrelay keys address devnet/keys/alice.key --ledger "$ledger_id")" "$denom" >"$ledger_id.csv"
  printf '[[ledgers]]\nid = "%s"\nblock_interval = "%s"\naccounts_csv = "%s.csv"\n' "$ledger_id" "$interval" "$ledger_id"
  printf 'denoms = [{ name = "%s", minimum_fee = 3 }]\n' "$denom"
  for index in $(seq "$first_index" $((first_index + 3))); do
    port=$((BASE_PORT + 4 * index))
    public_key=$(curl -s -m 5 -H 'Content-Type: application/json' -d '{}' "http://127.0.0.1:$port/proofrelay.v1.LedgerService/GetStatus" | jq -r .publicKey)
    printf '[[ledgers.validators]]\npublic_key = "%s"\npower = %d\n' "$public_key" $((index == 0 ? 100 : 1))
    printf 'api_url = "http://127.0.0.1:%d"\nconsensus_address = "127.0.0.1:%d"\npeer_address = "127.0.0.1:%d"\n' $port $((port + 1)) $((port + 2))
  done
}
ledgers=$(print_ledger kestrel 500ms uusd 0 && print_ledger osprey 1s uosp 4)
proofrelay devnet down --dir devnet >setup.log 2>&1 || fail_setup "devnet down"
genesis_seconds=$(($(date +%s) + 12))
printf 'version = 1\ngenesis_time = %s\n%s\n' "$(date -u -d "@$genesis_seconds" +%FT%TZ)" "$ledgers" >spec.toml
proofrelay genesis spec.toml --output network >setup.log 2>&1 || fail_setup "$(tail -n 2 setup.log)"
rm -r devnet/*/validator/*/data
cp network/{genesis.toml,network.toml,*.accounts} devnet/
for file in devnet/*/validator/*/validator.toml; do proofrelay validator init --config "$file" >setup.log 2>&1 || fail_setup "$(cat setup.log)"; done
pids=()
start_validator() {
  proofrelay validator --config "devnet/kestrel/validator/$1/validator.toml" >>"$1.log" 2>&1 &
  pids[$1]=$!
}
for index in 0 1 2 3; do start_validator $index; done

for index in 0 1 2 3; do proofrelay validator --config "devnet/osprey/validator/$index/validator.toml" >"osprey-$index.log" 2>&1 & done
call_api() { curl -s -m 3 -H 'Content-Type: application/json' -d "$3" "http://127.0.0.1:$((BASE_PORT + 4 * $1))/proofrelay.v1.LedgerService/$2"; }
get_header() { call_api "$1" GetHeader '{"height": 2}' | jq -er .header; }
stop_validator() { kill "${pids[$1]}" && wait "${pids[$1]}"; }
list_heights() { for index in 0 1 2 3; do get_height $index; done | xargs; }
directory=devnet/kestrel/validator

while (($(date +%s%3N) < 1000 * genesis_seconds - 2000)); do sleep 0.02; done
stop_validator 1
wait_until 30 has_height 3 4 || fail_setup "validator 3 has no blocks"
proofrelay relayer --endpoints validators --fee-receiver "$(proofrelay keys address devnet/keys/alice.key --ledger kestrel)" \
  --fee-receiver "$(proofrelay keys address devnet/keys/alice.key --ledger osprey)" >relayer.log 2>&1 &
relayer_pid=$!
{
  proofrelay governance propose validators --ledger kestrel --output proposal.toml \
    --remove "$(call_api 0 GetStatus '{}' | jq -r .publicKey)" --add "$(call_api 3 GetStatus '{}' | jq -r .publicKey):100" &&
    proofrelay governance approve proposal.toml --key $directory/0/validator.key --output approval &&
    timeout 60 proofrelay governance submit proposal.toml approval
} >governance.log 2>&1 || fail_setup "$(tail -n 2 governance.log relayer.log)"
kill "$relayer_pid"
stop_validator 0
sleep 32 # Retired keys stay secret for 30 s.
expected_header=$(get_header 3) || fail_setup "validator 3 serves no header"

stop_validator 2
((CONTROL == 1)) || rm -r $directory/2/data
kill -STOP "${pids[3]}"
# The holder of the leaked key runs the unchanged program, with an empty directory, so it reports height 0.
rm -r $directory/0/data
proofrelay validator init --config $directory/0/validator.toml
start_validator 0
start_validator 2
start_validator 1
wait_until 25 has_height 1 3
echo "heights: $(list_heights)"
for index in 1 2; do
  header=$(get_header $index) || continue
  [ "$header" != "$expected_header" ] || continue
  # A wallet with the published network file. The payment exists only on the second chain.
  timeout 20 proofrelay send "$(proofrelay keys address devnet/keys/bob.key --ledger kestrel)" 1000 uusd --key devnet/keys/alice.key --wait 2>&1 | tail -n 1
  report_bug "honest validator $index serves the retired key's header at height 2"
done
report_pass "no honest validator serves a second chain"
