# Evident mistakes and display units

An independent tester (a model) found three ways to lose or misread money with release 0.3.0. A swapped amount and fee paid 2,000 USD
in fees. A payment to the all-zero address was credited. After governance changed the decimals of a denom on its home ledger,
1,500 USD arrived as 0.15 USD. No speed was measured for any option below.

## Mistakes

A consensus rule could not be confirmed away, and a user may have a reason for a high fee, so the rule is in the SDK, in
`client/unusual.go`. A limit relative to the amount alone would refuse every small payment, and one relative to the minimum fee alone
would refuse a large payment that bids for priority. A fee must therefore exceed both. With a minimum fee of 0, every fee of a cancel
would exceed both, so that minimum counts as 1.

The rule runs when a transaction is built, and not when a request is parsed. Otherwise a repeated `Pay` would report a payment as
invalid that an earlier, confirmed call has made.

A member of a k-of-n account signs offline, and so knows only the minimum fees of the genesis. The unsigned file could carry the current
minimum, but the builder whom the member checks would choose it. The member passes `--minimum-fees` or confirms instead.

## Display units

Each ledger stores its own symbol and decimals for a token. A second proposal for the voucher would leave the ledgers different between
the two, and for good if the other ledger's validators do not approve. Sending the unit through the bridge would change consensus.
Programs therefore ignore the stored copy and ask the home ledger. The cost is one more query when a voucher is displayed, and a wait of
up to two seconds, followed by base units only, while the home ledger is down. A balance proof holds one ledger's parameters, so
`verify` shows vouchers in base units. No command or file takes amounts in display units, so no unit affects what is paid.
