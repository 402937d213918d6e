#!/usr/bin/env bash
# Promise V21: a validator that is more than 3 heights behind catches up again.
# Kestrel validator 0 has power 100 of 103 in the genesis. The script runs a new ledger for each trigger:
# - reboot: the others are killed 0.5 s before genesis_time, and start 5 s later without set-lease. With CONTROL=1, they keep that file.
# - partition: until 8 s after genesis_time, the others reach only validator 0. With CONTROL=1, all links work from the start.
# shellcheck source=test/knownbugs/common.sh
. "$(dirname "$0")/../common.sh"
go build -C "$checkout" -trimpath -o "$work_directory/bin/" "$case_directory/linkproxy" || fail_setup "linkproxy does not build"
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
pids=()
create_genesis() {
  genesis_seconds=$(($(date +%s) + 12))
  printf 'version = 1\ngenesis_time = %s\n%s\n' "$(date -u -d "@$genesis_seconds" +%FT%TZ)" "$ledgers" >spec.toml
  rm -rf network devnet/*/validator/*/data
  proofrelay genesis spec.toml --output network >setup.log 2>&1 || fail_setup "$(tail -n 2 setup.log)"
  cp network/{genesis.toml,network.toml,*.accounts} devnet/
  for file in devnet/*/validator/*/validator.toml; do proofrelay validator init --config "$file" >setup.log 2>&1 || fail_setup "$(cat setup.log)"; done
}
start_validators() {
  local index
  for index in "$@"; do
    proofrelay validator --config "devnet/kestrel/validator/$index/validator.toml" >>"$index.log" 2>&1 &
    pids[index]=$!
  done
}
# Usage: sleep_until MILLISECONDS, relative to genesis_time.
sleep_until() { while (($(date +%s%3N) < 1000 * genesis_seconds + $1)); do sleep 0.02; done; }
stalls=()
# Usage: check_catch_up TRIGGER. Appends to stalls unless validator 1 reaches the height of validator 0, and stops all validators.
check_catch_up() {
  local expected_height
  expected_height=$(get_height 0)
  ((expected_height > 3)) || fail_setup "validator 0 is at height $expected_height"
  if ! wait_until 60 has_height 1 "$expected_height"; then
    grep WARN 1.log | tail -n 2 | cut -c1-400
    stalls+=("60 s after the $1, the heights are $(for index in 0 1 2 3; do get_height $index; done | xargs).")
  fi
  { kill -KILL "${pids[@]}" && wait "${pids[@]}"; } 2>/dev/null
}

create_genesis
start_validators 0 1 2 3
sleep_until -500
kill -KILL "${pids[@]:1}"
sleep 5
((CONTROL == 1)) || rm -f devnet/kestrel/validator/[123]/data/set-lease
start_validators 1 2 3
check_catch_up reboot

# The small validators reach each other's consensus and mesh ports through linkproxy, 50 ports higher.
ports=()
for index in 1 2 3; do
  for port in $((BASE_PORT + 4 * index + 1)) $((BASE_PORT + 4 * index + 2)); do
    ports+=("$port")
    sed -i "/^ *\[\[peers\]\]/,\$s/127.0.0.1:$port/127.0.0.1:$((port + 50))/" devnet/kestrel/validator/[123]/validator.toml
  done
done
create_genesis
if ((CONTROL == 1)); then linkproxy "${ports[@]}" & fi
start_validators 0 1 2 3
sleep_until 8000
wait_until 30 has_height 0 5
if ((CONTROL != 1)); then linkproxy "${ports[@]}" & fi
check_catch_up partition

((${#stalls[@]} == 0)) || report_bug "${stalls[*]}"
report_pass "validator 1 has caught up after both triggers"
