# One rule for the current validator set

## Problem

Release 0.2.0 answered "which set is current" in four places, each differently. Tests with leaked retired keys showed:

- The SDKs took more than a third of either kind of endpoint, plus any second endpoint. One of two gateways and one of 21
  validators forged a deposit against 21 contradicting endpoints.
- Three of seven retired keys cannot sign a header, but with one stale validator they forged `not_included` for a paid transfer.
- A validator confirmed nothing. One peer's snapshot moved a wiped validator to a fork, where it attested that an executed
  payment was not included.

`internal/trust` now holds the rule without I/O. `testdata/cases.json` has 19 quorums and 6 sequences of claims that
the TypeScript client also runs.

## Decisions

**Operators.** A nested TOML array reads best, but changes `Network.Gateways` from `[]string`, which every program that builds a
network assigns. A separate `operators` key allows two lists to contradict each other. An entry is therefore a string of URLs.

**One gateway and one validator.** Read literally, "at least two of one kind" leaves that file with no quorum at all. Both
together count, which is no weaker than the file that lists only one of them.

**Voiding.** The old client met an unknown set by asking again up to three times, with 750 ms of sleeps that any forged header
could cause. The first design stored the time of the last change and dropped older claims, but a lagging party would repeat its
claim a moment later. The tracker stores the height of each set's highest signed change instead, and a lower claim of that set
never counts. The key includes the activation height, because a version 1 header of another network with the same keys would
otherwise void a set for good.

**A peer's claim.** A field in the tip query would break 0.2.0 peers, whose decoder is strict. A peer's latest header comes with its
events, which a peer lacks just after a snapshot. The claim is the set after the last change that the peer lists, which usually
takes one request with an empty answer, once per 30 s.

**Joining consensus** was a second way in, found by reading the code. A wiped validator accepts connections from the genesis keys, and
two thirds of those could report height 0 and feed it a fork through consensus. Unconfigured peers now count toward the tip only if
the local set is confirmed. Refusing a download also created a new danger: three wiped validators of four are a quorum at height 0.
A validly signed but unconfirmed block therefore keeps a validator out of consensus.

**The pinned header** confirms only its ancestors. Treating its set as current would be faster, but a pin left in a service file
would later make a retired set current. Trusting a peer that serves the pinned header is unsound, since anyone can copy it.

## Cost

A TypeScript wallet with four gateways made 5 requests before and after. With one gateway and validators it went from 6 to 8, because
its quorum is now two validators per ledger. Block sync verifies each commit twice.

## Related false answers

- **Refundable.** Reading the source after the destination orders the requests, but not the states that a gateway serves. The
  commitment must now be of a source height that the destination's light client had not passed. That costs one request for a
  block summary, and only when the receipt is missing.
- **Statement periods.** The gateways converted times, and the SDK checked only that the range was not too narrow, with half a block
  interval of tolerance. Checking both sides with that tolerance would still let a gateway move a block across midnight, which is a slot.
  The SDK now searches verified headers, estimating heights from the interval: 3 headers per bound among a million blocks without stalls.
  A block's time is the median of one commit, so two endpoints can still differ by the spread of honest votes.
- **REST with an ID alone** cannot know the ledger or the window. Ruling out the other ledger kept existing callers working, but a
  `valid_until_height` that was too low still gave `not_included` for a transfer that was paid afterwards. That state now needs the signed bytes.
- **A used sequence** does not show which transaction used it. It only ends the window, and the earlier heights still need attestations.

## Gaps that a later reading found

- **The default fee.** Go signs for an unconfirmed tip, so that one endpoint suffices. With the others unreachable, retired keys made
  it sign a forged minimum fee of 1,000,000, of which relayers get two thirds. Requiring a quorum for all signing would stop wallets
  in an outage. Only a fee above the last confirmed one, or that of the network file, now needs one.
- **Any unconfirmed block** kept a validator out of consensus, also an old one or one of a retired set. One peer could so halt a ledger that
  needed that validator's vote. Only the local set's next block now does.
- **Upstreams.** `explorer` and `--upstream` counted each URL as an operator, so one operator's two processes were a quorum.
