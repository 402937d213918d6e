#!/usr/bin/env bash
# shellcheck disable=SC2317 # common.sh calls functions by name.
# A TypeScript wait for a saved transfer outlasts a relayer outage that is longer than the retention, as the Go wait does.
# CONTROL=1 keeps the default retention. SDK_CHECKOUT selects another release of the TypeScript client.
# shellcheck source-path=SCRIPTDIR source=../common.sh
. "$(dirname "$0")/../common.sh"
sdk_checkout=${SDK_CHECKOUT:-$checkout}
mkdir -p package/sdk && cp "$sdk_checkout"/{package.json,package-lock.json,tsconfig.json} package/ && cp -r "$sdk_checkout/sdk/typescript" package/sdk/
(cd package && npm ci --ignore-scripts && node_modules/.bin/esbuild sdk/typescript/src/index.ts --bundle --format=esm --outfile=../client.mjs) \
  >npm.log 2>&1 || fail_setup "the TypeScript client does not build"
cp "$case_directory/wait.mjs" .
start_devnet --gateways 2 --relayers 0 --explorer=false
if [ "$CONTROL" != 1 ]; then
  proofrelay devnet down --dir devnet >/dev/null 2>&1
  # 15s stands for any retention below the longest timeout of 30 days.
  sed -i "s/^history_retention.*/history_retention = '15s'/" devnet/*/validator/*/validator.toml
  sed -i "s/arguments = \['gateway',/& '--retention', '15s',/" devnet/devnet.toml
  proofrelay devnet up --dir devnet >/dev/null 2>&1 || fail_setup "devnet up"
fi
get_address() { proofrelay keys address devnet/keys/bob.key --ledger "$1"; }
proofrelay transfer "$(get_address osprey)" 1000 uusd --key devnet/keys/alice.key --timeout 1h --sign-only order.tx >/dev/null 2>&1 || fail_setup "transfer"
node wait.mjs >typescript.txt 2>&1 &
typescript_pid=$!
proofrelay submit order.tx --wait --wait-timeout 220s --json >go.json 2>&1 &
go_pid=$!
wait_until 130 test -s typescript.txt
echo "before the relayer starts: $(proofrelay status order.tx --json | jq -r .state)"
proofrelay relayer --metrics-address "127.0.0.1:$((BASE_PORT + 80))" --fee-receiver "$(get_address kestrel)" \
  --fee-receiver "$(get_address osprey)" 2>relayer.log &
wait "$typescript_pid" "$go_pid"
[ "$(jq -r .state go.json)" = acknowledged ] || fail_setup "the Go wait gives $(cat go.json)"
[ "$(cat typescript.txt)" = acknowledged ] || report_bug "the Go wait gives acknowledged, and the TypeScript wait gives $(cat typescript.txt)"
report_pass "both waits give acknowledged"
