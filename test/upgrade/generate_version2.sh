#!/usr/bin/env bash
# Regenerates testdata/version2.tar.gz: a devnet of release 0.2.0, killed with transfers in flight. Osprey has
# approved version 3 too early, so its validators have already stopped before the activation.
#
#   generate_version2.sh OLD_PROOFRELAY
#
# Every amount is a distinct power of ten, so a balance shows which payments it contains.
archive_name=version2.tar.gz
# shellcheck source=test/upgrade/generate_common.sh
source "$(dirname "$0")/generate_common.sh"

"$proofrelay" devnet up --validators 4 --relayers 1 --gateways 1 --base-port 0 --block-intervals 500ms,1s --explorer=false >/dev/null
# A validator writes a checkpoint within half of its retention, and so before it prunes.
restart_with_retention 60s
"$proofrelay" keys new carol.key --unencrypted >/dev/null
carol_kestrel=$("$proofrelay" keys address carol.key --ledger kestrel)
carol_osprey=$("$proofrelay" keys address carol.key --ledger osprey)

# History, with 1,001 of an inflow quota of 1,500 used.
"$proofrelay" governance propose flow-limit --ledger osprey --denom kestrel/ukes --max-inflow 1500 --output limit.toml >/dev/null
approve_proposal osprey limit
"$proofrelay" governance submit limit.toml limit-*.approval >/dev/null
"$proofrelay" channel open --ledger kestrel --ordered --key devnet/keys/alice.key >/dev/null
submit_payment limited final transfer "$carol_osprey" 1000 ukes
submit_payment acknowledged final transfer "$carol_osprey" 1 uusd --channel 1
printf 'id,receiver,amount,denom\npaid,%s,10,uusd\n' "$carol_osprey" >payout.csv
"$proofrelay" payout payout.csv --key devnet/keys/bob.key >/dev/null

# A k-of-n account has executed sequence 0, and signed sequence 1.
account=$("$proofrelay" multisig create devnet/keys/{alice,bob}.key --threshold 2 --output account.toml | grep -oE 'kestrel1\w+')
submit_payment funding final send "$account" 1000 ukes
for sequence in 0 1; do
  "$proofrelay" multisig build send "$carol_kestrel" $((10 ** sequence)) ukes --account account.toml --sequence $sequence --output unsigned
  for name in alice bob; do "$proofrelay" multisig sign unsigned --key devnet/keys/$name.key --output $name.signature; done
  "$proofrelay" multisig combine unsigned ./*.signature --output sequence$sequence.tx
  rm unsigned ./*.signature
done >/dev/null
"$proofrelay" submit sequence0.tx >/dev/null

# One validator of each ledger must have a checkpoint, with the used quota.
for ledger in kestrel osprey; do
  until compgen -G "devnet/$ledger/validator/*/data/ledger/checkpoints/*.checkpoint" >/dev/null; do sleep 0.5; done
done
# Without a retention the history stays complete however old the archive is.
restart_with_retention 0s

# In flight.
submit_payment declined saved transfer "$carol_osprey" 10000 ukes --timeout 20s
submit_payment credited credited transfer "$carol_osprey" 100 uusd
kill_processes devnet/relayer/honest/0
submit_payment unordered saved transfer "$carol_osprey" 1000 uusd --timeout 24h
submit_payment ordered saved transfer "$carol_osprey" 10000 uusd --channel 1 --timeout 24h
submit_payment expired saved transfer "$carol_osprey" 100000 uusd --timeout 1s
submit_payment reverse saved transfer "$carol_kestrel" 1 uosp --timeout 24h
"$proofrelay" transfer "$carol_osprey" 1000000 uusd --key devnet/keys/alice.key --validity 5m --timeout 24h --sign-only unsubmitted.tx >/dev/null

# That release proposes no upgrade beyond its own version, but executes one.
"$proofrelay" governance propose freeze --ledger osprey --output upgrade.toml >/dev/null
sed -i "s/^action.*/action = 'upgrade'\nupgrade_version = 3/" upgrade.toml
approve_proposal osprey upgrade
"$proofrelay" governance submit upgrade.toml upgrade-*.approval --wait-timeout 5s >/dev/null || true
grep -q 'install a newer release' devnet/osprey/validator/*/process.log

kill_processes devnet/*/validator/* devnet/gateway/*
rm ./*.approval limit.toml upgrade.toml
write_archive
