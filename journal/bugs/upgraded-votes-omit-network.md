# An upgraded network's votes do not name the network

**Found by.** A model that read a caveat in the documentation.

**Symptom.** On a network that started at version 1, a vote at version 3 also verifies under another network ID.

**Cause.** A vote signs CometBFT's chain ID, which was the bare ledger ID in version 1. The block's trailer names the network, so a header does not transfer, but a vote does.

**Open.** It matters only if one key signs on two such networks with one ledger ID.

| Option | Result |
|---|---|
| Switch the chain ID at one height | Tried on a test chain. CometBFT refuses the first new block with `wrong signature`, because it checks the previous commit under the new ID. |
| Any other change of the signed bytes | Wallets of 0.2.0 verify every precommit under the bare ledger ID, and must keep working on version 3. A precommit that they accept fails this test. |
| A tag of the network in the timestamp's last 20 bits | Not built. CometBFT would still accept an untagged vote inside a commit. Peers that refuse that vote could then never complete the height. |

**Test.** `TestKnownBugUpgradedVoteIsValidOnAnotherNetwork`.

**With protocol version 4.** Nothing was built. That version keeps headers valid as they are, so the signed bytes of a precommit stay, and the first two options fail as before.

## Why no fix is possible within protocol version 4

A vote signs six values: the chain ID, its type, height, round, block ID and timestamp. Versions 1 to 4 fix the chain ID of such a network, and the other ledger's light client executes that rule,
so a precommit under any other bytes stops the bridge. Those versions also accept every timestamp.

Take a nil vote of a shared key on one network. The key's honest process on the other network can produce the same six values, and Ed25519 is deterministic, so the two votes are the same bytes.
No receiver can refuse one and accept the other. New processes could avoid each other's timestamps, but a validator of any released version signs every timestamp, and its votes must count.

A fix therefore needs a protocol version that requires the tag, and a CometBFT that checks it inside commits, or a new genesis. The signer cannot prevent the trigger either: two hosts with copies of
one key share no state. Rotating the shared keys by governance ends the exposure on one network without any of that.
