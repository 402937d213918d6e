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
