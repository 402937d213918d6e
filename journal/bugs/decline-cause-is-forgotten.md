# The cause of an old decline becomes unknown

No event says why a destination declined a transfer. The explorer, the gateway and both clients derive the cause from the destination's latest state,
which is the only one that validators prove. That state keeps 16 policy changes per denom. On an ordered channel it tells an inflow limit from an
uncredited predecessor only through the channel's end, and the refund closes the channel and deletes that end.

An independent tester (a model) reproduced both on a devnet: the explorer first shows `over_limit`, and later `unknown`. The second case is the normal
end of such a transfer. The state, the amount and the refund stay right.

None of these options was built, because each is too large for the last hour before a release:

| Option | Why it is not small |
|---|---|
| Put the cause in the delivery's event | It is a new ledger rule, and does not help blocks of versions 2 and 3. |
| Store the proven cause in the gateway's index when it indexes the delivery | It changes a stored format, and an index that is filled later still cannot get that state. |
| Replay the indexed governance transactions, and look up the predecessor's credit | It needs history without a gap, and a new proof form before a client can verify the result. |

The two expected failures are in `internal/explorer/known_bug_decline_test.go`.
