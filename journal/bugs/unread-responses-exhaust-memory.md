# Unread HTTP/2 responses escaped every budget

- **Found by** an independent tester (a model). 384,000 requests for `//` with a flow-control window of 0 took a validator and a gateway past 4 GiB.
- **Cause.** Redirects, refusals and unknown paths had no lease and no progress deadline. An admitted request lost its lease when its handler returned, but net/http sends the last 4 KiB later.
- **Fix.** `admission.TrackDeliveries` wraps the whole server. A lease lasts until its stream is closed. Responses without a lease get the progress deadline and are counted;
  above 4,096, those of an address with over 16 are reset. An evicted stream cannot be reset once its handler has returned, or while its socket is not read, so its connection is closed
  if the stream is still open after 2 s.
- **Rejected.** A flush inside the handler adds a frame to every response, and still leaves the final frame unaccounted.
- **Tests.** `TestUnreadResponsesWithoutALeaseAreBoundedAndTimeOut`, `TestUnreadSmallResponseKeepsItsLeaseUntilItIsEvicted`. The same flood peaks at 0.58 GB on both.
- **Cost.** Two short-lived goroutines per HTTP/2 request. In a severe overload, some refusals are stream resets.
