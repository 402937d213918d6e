# The idle relayer's request limit failed by chance

**Found by** a developer (a model), in 2 of 1,075 runs.

**Cause.** Fork checks follow at random intervals of 6 to 18 s. A run's count had a mean of 1,206 and a limit of 1,220, about three standard deviations away.
The count includes three parts of each `WaitForListings` response, so the relayer really sends about 700 requests.

**Fix.** The same limit applies to the mean of five runs. By an independent tester's estimate (a model's), a steady rise of 15 requests still fails, and one of 10 less often than before.

**Test.** `TestIdleRelayerKeepsLightClientsCurrentWithFewRequests` in `internal/relayer`.
