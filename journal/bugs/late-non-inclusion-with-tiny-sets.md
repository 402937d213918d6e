# Late `not_included` with tiny validator sets: not reproduced

**Lead** of an independent tester (a model): 232 waits reported `not_included` over 30 s late.

**Run.** Eight concurrent `status --wait` for unsubmitted sends with `--validity 60s`, on devnets with one validator and one gateway,
two validators and none, and two of each. All 24 exited with code 6 after 60 or 61 s. No fault was injected. While gateways cannot
collect attestations, a wait's backoff of up to 48 s could still cause such a delay.
