# Behind a proxy, one client's flood is never paced

**Found by** an independent tester (a model).

**Symptom.** Through the supplied nginx configuration, one address sent `get_tips` on 200 sockets without a pause. A gateway on one core made 200,000 refusals per second, and served 0 of 20 balance reads of another address.

**Cause.** The intake rate pauses a connection's next read, and so exempted every forwarded request: a proxy's connection may carry another client next. A WebSocket kept that exemption, although it carries one client.

Reading found three more of this kind. Forwarded HTTP requests were not paced either. A pause applied to reads, and one TLS record can hold a thousand messages. At the limit of connections, all of a proxy's
connections counted as one client's, so a flood evicted the idle sockets of others.

**Fix.** A forwarded WebSocket has the limits of a direct one, and a pause also precedes each buffered message. A forwarded HTTP/1.1 request waits itself, before it is served, and its connection
counts as its client's.

**Test.** `TestBufferedMessagesOfAForwardedSocketWaitForTheIntakeRate`, `TestForwardedRequestsWaitForTheIntakeRateOfTheirOwnClient` and `TestConnectionLimitEvictsTheHeaviestClientOfAProxy`.
The tester's script now gets 20 of 20.

**Cost.** A forwarded request takes the lock of the connection table once more. Requests that a proxy forwards over HTTP/2 are still only refused above the request rate, and not delayed: no limit of connections would bound
the waiting ones. The supplied configuration uses HTTP/1.1.
