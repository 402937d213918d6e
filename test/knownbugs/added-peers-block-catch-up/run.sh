#!/usr/bin/env bash
# A ledger grows from 7 to 21 validators in one pass. CONTROL=1 adds only one.
# shellcheck source=/dev/null disable=SC2154,SC2317
. "$(dirname "$0")/../common.sh"
start_devnet --validators 7 --gateways 0 --relayers 0 --explorer=false --block-intervals 500ms,2s
config=devnet/kestrel/validator/0/validator.toml
added_count=14
[ "$CONTROL" != 1 ] || added_count=1
is_ready() { curl -sS --fail-with-body "http://$(sed -n "s/^metrics_address = '\(.*\)'/\1/p" $config)/readyz"; }

# Step 2 of "Add or replace a validator". The new validators start only in step 3.
for ((index = 0; index < added_count; index++)); do
  public_key=$(proofrelay keys new "new-$index.key" --unencrypted --json | jq -er .public_key) || fail_setup "keys new"
  printf "\n[[peers]]\npublic_key = '%s'\nconsensus_address = '127.0.0.1:%d'\npeer_address = '127.0.0.1:%d'\n" \
    "$public_key" $((BASE_PORT + 70 + 2 * index)) $((BASE_PORT + 71 + 2 * index)) >>$config
done
kill "$(get_pid kestrel/validator/0)"
flock devnet/kestrel/validator/0/process.pid true
sleep 3
proofrelay validator --config $config >validator.log 2>&1 &
wait_until 60 is_ready && report_pass "the restarted validator is ready"
grep 'no quorum' validator.log | tail -n 1
report_bug "the restarted validator is not ready after 60 s, although the other 6 members run: $(is_ready 2>/dev/null)"
