# A wallet that loses every gateway watches two validators

## Symptom

Simulation seed 3 failed in the [final recorded check](../final-recorded-check-of-release-0.4.0.md). All gateways crashed for 1.6 s just after a wallet had submitted. It verified its credit after 10.1 s,
but made 39 requests, and the limit is 33.

## Cause

The wallet replaced its watch by one at a validator. A validator sends no receipt, so the receipt timeout started a probe at a second validator. That probe's answer came before the deadline, so both watches
stayed. When the block arrived, each looked up the batch and its proofs.

## Status

No fix was tried. The second submission is useful, but its watch could end once it has answered. `TestKnownBugWalletWithoutGatewaysWatchesTwoValidators` shows the bug.
