# Through a lagging gateway, `submit` reported an executed transaction as rejected

- **Found by:** an independent tester (a model).
- **How it showed:** A repeated `submit` of a sequenced send exited with 3 and `wrong_sequence`, through a gateway that was 3 s behind.
- **Cause:** The gateway passed on the validators' rejection, and answered the lookup from its older tip.
- **Fix:** In both SDKs, a rejection that calls the sequence used never ends a wait. The wait ends when the use is proven, with the execution or with `not_included`.
  The rejection of a gap still ends it at once. Waiting for a newer block after every `wrong_sequence` would have cost that case up to 12 s.
- **Test:** `TestRejectionOfAUsedSequenceWaitsForTheBlockThatUsedIt`, which takes the rejection's text from the ledger.
- **Cost:** None.
- **Lead:** By reading, `obsolete_version` can be reported in the same way if the gateway's lag spans both the execution and an activation.
