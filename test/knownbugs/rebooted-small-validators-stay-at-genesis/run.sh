#!/usr/bin/env bash
# Promise V21: a validator that is more than 3 heights behind catches up again.
# Kestrel validator 0 has power 100 of 103 in the genesis. The others are killed 0.5 s before genesis_time, and start
# 5 s later without set-lease, as after a reboot. With CONTROL=1, they keep that file.
# shellcheck source=/dev/null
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
pids=()
start_validator() {
  proofrelay validator --config "devnet/kestrel/validator/$1/validator.toml" >>"$1.log" 2>&1 &
  pids[$1]=$!
}
for index in 0 1 2 3; do start_validator $index; done

kill_time_ms=$((1000 * genesis_seconds - 500))
while (($(date +%s%3N) < kill_time_ms)); do sleep 0.02; done
kill -KILL "${pids[@]:1}"
sleep 5
expected_height=$(get_height 0)
((CONTROL == 1)) || rm -f devnet/kestrel/validator/[123]/data/set-lease
for index in 1 2 3; do start_validator $index; done
((expected_height > 3)) || fail_setup "validator 0 is at height $expected_height"
wait_until 60 has_height 1 "$expected_height" && report_pass "validator 1 has caught up"
grep WARN 1.log | tail -n 2 | cut -c1-400
report_bug "60 s after the restart, with every validator running, the heights are $(for index in 0 1 2 3; do get_height $index; done | xargs)"
