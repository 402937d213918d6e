#!/usr/bin/env bash
# Replaced validators signed a transfer, and only the gateway retains its blocks. The retired hosts are silent, and the customer's
# network file still lists them. `status` and `submit --wait` give `acknowledged` within 20 s.
# CONTROL=1 makes those hosts refuse connections.
# shellcheck disable=SC2317 # common.sh calls functions by name.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
get_public_key() { proofrelay keys show "devnet/kestrel/validator/$1/validator.key" --json | grep -oE '[0-9a-f]{64}'; }
get_height() { proofrelay balance "$address" --json | jq -e .height; }
is_pruned() {
  for index in 0 1 2 3 4 5 6; do
    curl -sf -H "Content-Type: application/json" -d {} "127.0.0.1:$((BASE_PORT + 4 * index))/proofrelay.v1.LedgerService/GetStatus" |
      jq -e "(.earliestHeight | tonumber) > $1" || return 1
  done
}
# Usage: change_set NAME APPROVER_COUNT FLAGS...
change_set() {
  {
    proofrelay governance propose validators --ledger kestrel "${@:3}" --output "$1.toml"
    for ((index = 0; index < $2; index++)); do
      proofrelay governance approve "$1.toml" --key "devnet/kestrel/validator/$index/validator.key" --output "$1.$index.approval"
    done
    proofrelay governance submit "$1.toml" "$1".*.approval --wait-timeout 40s
  } >change.log 2>&1 || fail_setup "set change $1: $(tail -n 1 change.log)"
}
start_devnet --validators 7 --relayers 1 --explorer=false --block-intervals 250ms,1s
proofrelay devnet down --dir devnet >/dev/null 2>&1
# 15s stands for a retention of days.
sed -i "s/^history_retention.*/history_retention = '15s'\nallow_history_loss = true/" devnet/kestrel/validator/*/validator.toml
proofrelay devnet up --dir devnet >devnet.log 2>&1 || fail_setup "devnet restart"
address=$(proofrelay keys address devnet/keys/alice.key --ledger kestrel)
# Validators 0 to 2 sign the blocks from here on, and are then replaced by 3 to 6.
change_set first 7 --remove "$(get_public_key 3)" --remove "$(get_public_key 4)" --remove "$(get_public_key 5)" --remove "$(get_public_key 6)"
replace_validators() {
  change_set second 3 --remove "$(get_public_key 0)" --remove "$(get_public_key 1)" --remove "$(get_public_key 2)" \
    --add "$(get_public_key 3)" --add "$(get_public_key 4)" --add "$(get_public_key 5)" --add "$(get_public_key 6)"
}
proofrelay transfer "$(proofrelay keys address devnet/keys/bob.key --ledger osprey)" 1 uusd --key devnet/keys/alice.key --sign-only order.tx >/dev/null
proofrelay submit order.tx --wait --wait-timeout 30s >submit.log 2>&1 || fail_setup "submit"
replace_validators
wait_until 90 is_pruned "$(get_height)" || fail_setup "the validators did not prune"
retired_pids=("$(get_pid kestrel/validator/0)" "$(get_pid kestrel/validator/1)" "$(get_pid kestrel/validator/2)")
clean_up_case() { kill -CONT "${retired_pids[@]}"; }
if [ "$CONTROL" = 1 ]; then kill -KILL "${retired_pids[@]}"; else kill -STOP "${retired_pids[@]}"; fi
sleep 5
run_command() { proofrelay "${@:2}" >/dev/null 2>>"$1.log"; echo $? >>"$1.codes"; }
for _ in 1 2 3 4 5 6 7 8; do
  run_command status status order.tx &
  run_command submit submit order.tx --wait --wait-timeout 20s &
  sleep 1
done
wait
status_count=$(grep -cvx 0 status.codes) submit_count=$(grep -cvx 0 submit.codes)
((status_count + submit_count == 0)) || report_bug "$submit_count of 8 runs of submit --wait did not end in 20 s, and $status_count of 8 of status failed:" \
  "$(grep -m 1 Error status.log | cut -c 1-400)"
report_pass "all 16 commands succeed"
