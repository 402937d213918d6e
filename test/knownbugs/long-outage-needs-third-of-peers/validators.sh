# shellcheck shell=bash
# Functions that control the Kestrel validators of the devnet. The first argument is a validator's index.
get_directory() { echo "$PWD/devnet/kestrel/validator/$1"; }
call_api() { curl -s -m 25 -H 'Content-Type: application/json' -d "$3" "http://127.0.0.1:$((BASE_PORT + 4 * $1))/proofrelay.v1.LedgerService/$2"; }
get_metric() { curl -s -m 2 "http://127.0.0.1:$((BASE_PORT + 4 * $1 + 3))/metrics" | awk -v name="proofrelay_$2" '$1 == name { value = $2 } END { printf "%d\n", value }'; }
get_key() { call_api "$1" GetStatus '{}' | jq -r .publicKey; }
has_height() { (($(get_metric "$1" height) >= $2)); }
is_stopped() { ! ps -o stat= -L -p "$(get_pid "kestrel/validator/$1")" | grep -qv Z; }

kill_validators() {
  local index
  for index; do kill -KILL "$(get_pid "kestrel/validator/$index")"; done
  for index; do wait_until 20 is_stopped "$index" || fail_setup "validator $index does not stop"; done
} 2>/dev/null

start_validators() {
  local index directory
  for index; do
    directory=$(get_directory "$index")
    proofrelay validator --config "$directory/validator.toml" >>"$directory/process.log" 2>&1 &
    echo $! >"$directory/process.pid"
  done
}

# Usage: approve_set_change PROPOSE_FLAGS... Writes change.toml and every validator's approval.
approve_set_change() {
  local directory
  proofrelay governance propose validators --ledger kestrel "$@" --output change.toml || return 1
  for directory in devnet/kestrel/validator/*; do
    proofrelay governance approve change.toml --key "$directory/validator.key" --output "${directory##*/}.approval" || return 1
  done
} >>governance.log 2>&1
