#!/usr/bin/env bash
# A deposit follower makes progress while its endpoints answer.
# It starts behind 60,000 payments, with three gateways behind one link of 2 Mbit/s. CONTROL=1 lists only one of them.
# Needs root and iproute2, and runs in its own network namespace.
unshare -n true || exit 2
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare -n "$0" "$@"
# shellcheck source=test/knownbugs/common.sh
. "$(dirname "$0")/../common.sh"
ip link set lo up mtu 1500 gso_max_size 3000 || fail_setup "ip link"
start_devnet --validators 1 --gateways 3 --relayers 0 --block-intervals 2s,2s
proofrelay keys new payee.key --unencrypted >/dev/null
payee=$(proofrelay keys address payee.key --ledger kestrel)
proofrelay keys list --seed payee.key --path "m/0'" --ledger kestrel --count 60000 | grep -o 'kestrel1[a-z0-9]*' |
  awk 'BEGIN { print "id,receiver,amount,denom,memo" } { print NR "," $1 ",1000,uusd,order " NR }' >rows.csv
{
  proofrelay payout rows.csv --key devnet/keys/bob.key --store payout.db --wait-timeout 90s &&
    proofrelay send "$payee" 1000 uusd --key devnet/keys/alice.key --wait
} >load.log 2>&1 || fail_setup "load: $(tail -n 1 load.log)"

{
  tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 2mbit &&
    tc qdisc add dev lo parent 1:1 bfifo limit 60000
} || fail_setup "tc"
gateway_count=3 gateway_urls=
[ "$CONTROL" != 1 ] || gateway_count=1
for gateway in $(sed -n '/^gateways/,/]/p' devnet/network.toml | grep -o '127.0.0.1:[0-9]*' | head -n $gateway_count); do
  gateway_urls+="'http://$gateway',"
  tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport "${gateway#*:}" 0xffff flowid 1:1 || fail_setup "tc filter"
done
sed -z "s|gateways = \[[^]]*\]|gateways = [$gateway_urls]|; s/endpoints = \[[^]]*\]/endpoints = []/g" devnet/network.toml >wallet.toml
start_seconds=$SECONDS
proofrelay deposits "$payee" --follow --network wallet.toml >follow.log 2>&1 &
wait_until 120 grep -q '1000 uusd' follow.log ||
  report_bug "no deposit after $((SECONDS - start_seconds)) s;$(tc -s class show dev lo | grep -o ' Sent [0-9]* bytes')"
report_pass "the deposit arrived after $((SECONDS - start_seconds)) s"
