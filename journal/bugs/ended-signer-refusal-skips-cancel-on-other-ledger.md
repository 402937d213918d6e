# A refusal of the signer that had ended made a cancellation skip the other ledger

- **Found by:** an independent tester (a model), against [the cancel on each paying ledger](custody-cancels-unknown-id-only-on-home-ledger.md), before its release.
- **How it showed:** The signer of a key without a home ledger refused everything for 6 s. The service then cancelled an ID on Kestrel only, answered `cancelled`, and an SDK paid it on Osprey.
- **Cause:** The task remembered each refused fee for ever, and skipped a ledger whose fees were all refused.
- **Fix:** It forgets the refusals when its first cancel has executed, and so asks the signer again.
- **Test:** `TestService/a_refusal_that_has_ended_skips_no_ledger`.
- **Cost:** One more request to a signer that really refuses that fee.
- **Remainder:** By reading, refusals that begin after the first cancel still skip the ledger, because they look like a policy. That is [listed](cancellation-skips-ledger-without-fee.md).
