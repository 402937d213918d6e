# Blocked handlers of one address held a whole memory budget

**Found by.** A developer (a model), in a [review of every route](../one-caller-review.md).

**Symptom.** In tests of the budget:

- One address filled a budget with requests whose handlers blocked, and every other address was refused. Received relay uploads did the same to theirs.
- A request with a list was refused although a heavier address held evictable memory.
- A full pool evicted an address with 36 bytes in one budget before one with 28 in each of three.

**Cause.** A running handler cannot be evicted. Only lists of over 16 elements were limited for that, and by the free bytes of one budget,
which ignored both eviction and the pool. Each budget of a pool weighed addresses by itself.

**Fix.** A budget counts the bytes that it cannot evict, and a pool counts each address across its budgets. An address may add a request only while it leaves
as much as it holds that way. That is checked at admission, after the upload, and before the first reservation for a response.

**Tests.** `internal/apiserver/admission/budget_test.go` and `TestReceivedUploadsOfOneAddressLeaveMemoryToOthers`.

**Cost.** One address's running requests get about half of a class, for both ledgers of a gateway together.
