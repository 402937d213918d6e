# An upgraded network's votes do not name the network

**Found by.** A model that read a caveat in the documentation.

**Symptom.** On a network that started at version 1, a vote at version 3 also verifies under another network ID.

**Cause.** A vote signs CometBFT's chain ID, which was the bare ledger ID in version 1. The block's trailer names the network, so a header does not transfer, but a vote does.

**Open.** No fix was built. CometBFT cannot change a chain ID, and the signature checks of consensus, synchronization and all light clients would have to switch at one height.
It matters only if one key signs on two such networks with one ledger ID.

**Test.** `TestKnownBugUpgradedVoteIsValidOnAnotherNetwork`.
