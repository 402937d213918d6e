# The custody service's cancellation skips a ledger on which it cannot pay a fee

- **Found by:** a developer (a model), as the remainder of [the cancel on each paying ledger](custody-cancels-unknown-id-only-on-home-ledger.md).
- **How it shows:** The service answers `cancelled`. The hot wallet later gets funds on the other ledger, and an SDK pays the ID from there.
- **Cause:** A cancel needs a fee, and the SDKs' IDs are per ledger.
- **Status:** Open. Waiting for funds would keep every cancellation of a wallet with one funded ledger pending. The SDKs could read the other ledger as commands do, which was not tried.
- **Test:** `TestKnownBugCancelledIDIsPaidFromALedgerThatHadNoFunds`, an expected failure.
