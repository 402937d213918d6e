# A saturated gateway took new watches, and ended the others

**Found by** a model that compared the documents with those of release 0.2.0.

**Symptom.** 0.2.0 promised that after 1 s of saturated processors new watches get `resource_exhausted`, all responses carry `Retry-After`, and existing watches
outlast a lag. None of the three held.

**Cause.** e75d40e replaced that rule by [a count and a yielding accept loop](gateway-overload.md), which sheds only new connections.

**Fix.** The rule is back, beside those two. It also refuses a new WebSocket, whose first watch is always accepted.
Heartbeats come every second, which is within the promised 15 s.

**Test.** `TestSaturatedGatewayRefusesNewWatchesAndKeepsOthersThroughALag`, which supplies the length of the run queue.

**Cost.** A wallet that this rule refuses has already cost a TLS handshake.
