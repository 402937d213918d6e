# A saturated gateway took new watches, and ended the others

**Found by** a model that compared the documents with those of release 0.2.0.

**Symptom.** 0.2.0 promised that after 1 s of saturated processors new watches get `resource_exhausted`, all responses carry `Retry-After`, and existing watches
outlast a lag. None of the three held.

**Cause.** e75d40e replaced that rule by [a count and a yielding accept loop](../gateway-overload.md), which sheds only new connections.

**Fix.** The rule is back, beside those two. It also refuses a new WebSocket, whose first watch is always accepted.
Heartbeats come every second, which is within the promised 15 s.

**Test.** `TestSaturatedGatewayRefusesItsHeaviestClientAndKeepsOthersThroughALag`, which supplies the length of the run queue.

**Cost.** A wallet that this rule refuses has already cost a TLS handshake. With 1,500 wallets/s at two one-core gateways for 36 s, on an overloaded machine,
simultaneous runs served 17,851 wallets with the rule and 18,295 without it, at a p99 of 15 and 16 s. Two consecutive runs served 26,540 and 35,117, at 29 and 22 s, under
different load from other processes. No wallet failed. Refusing before the handshake served 18,463, but gives no `resource_exhausted`.
On an idle machine, [the rule cost nothing measurable](../cost-of-bug-fixes.md).
