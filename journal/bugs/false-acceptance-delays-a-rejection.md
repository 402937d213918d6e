# A false acceptance keeps an invalid transaction waiting until its expiry: no bug

**Found by** independent testers (models): beside a lying validator, 9 of 12 invalid commands took over 30 s, and two channel
commands over 120 s.

**Run.** Four validators and no gateway. A proxy before one accepted every submission and dropped it. Of 24 `channel close` commands for
unknown channels, 11 exited with code 3 after 2 s, and 13 with code 6 (`not_included`) after 120 s, the default validity. Without
the proxy, 12 of 12 exited with code 3 at once. Beside a proxy that also claimed to pool every transaction, 12 of 12 did so within 3 s,
and four valid `channel open` commands took 1 s. So `confirmRejections` suffices to explain the slow channel commands. Retired keys were not tried.

**Why it stays.** The client cannot tell that acceptance from an honest one. A validator that alone has pooled the previous
sequence, or already has the block that funds the sender, accepts what a quorum rejects, and may execute it. Calling that
`rejected` would invite a second payment. The docs [allow](../../docs/exchange.md#what-is-verified) a dishonest endpoint to claim `pending`, the
expiry bounds the wait, and the answer is then proven.
