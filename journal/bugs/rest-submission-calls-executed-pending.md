# REST answers `pending` for an executed transaction

**Found by** an independent tester (a model), by reading.

**Symptom.** A repeated `POST /v1/transactions` of an acknowledged transfer gave the state `pending`.

**Cause.** The handler gave that state for every result without a rejection.

**Fix.** It describes an indexed transaction as `GET` does. The status stays 202.

**Test.** The first REST case of `TestGatewayOnRealValidators`.
