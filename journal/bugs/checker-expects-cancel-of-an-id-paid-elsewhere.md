# The promise checker expected `cancelled` for an ID that the other ledger had paid

- **Found by:** CI, once.
- **How it showed:** `status of 7bb17eff… is unknown, expected cancelled`, and the missing proof of that status.
- **Cause:** The record shows that one key had cancelled the ID on Osprey and paid it on Kestrel. [`status` no longer calls such an ID unpaid](../one-text-one-payment.md), but the checker
  still judged each ledger alone. It samples few transactions, so most runs had no such case.
- **Fix:** The checker requires `unknown` exactly if `status` got the signed bytes, and the ID is cancelled or refunded on one ledger and paid on the other. Every other expectation is unchanged.
