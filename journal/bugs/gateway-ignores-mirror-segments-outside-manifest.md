# A gateway never restored its history from its own mirror

**Found by** an independent tester (a model).

**Symptom.** The gateway lost its disk, and the next periodic copy gave the mirror its short manifest. The mirror still verified from height 1, but the gateway never asked it for those blocks.

**Cause.** A gateway requested only heights that some manifest claims, and ignored a mirror whose manifest was damaged. Only validators asked for the rest.

**Fix.** After the claimed heights, a pass asks the mirrors for all that are still missing, before it may record an old gap. Nodes are not asked, because their manifests are exact.

**Test.** `TestGatewayCopiesBlocksThatTheManifestOfAMirrorOmits`.

**Cost.** While a gap stays open, each pass sends every mirror about 200 requests per window, and a window grows by a factor of 16. A silent mirror delays such a pass by about 45 s.
