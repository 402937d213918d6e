# A gateway answered 4,097 transactions with a retryable error

- **Found by** an independent tester (a model). The answer was `unavailable`, and blamed the validators.
- **Cause.** The gateway checked only the request's size, and took the validators' `invalid_argument` for no answer.
- **Fix.** It checks the count first, and answers `invalid_argument`.
- **Test.** `TestTransactionCountAboveTheLimitIsAnInvalidArgument`.
