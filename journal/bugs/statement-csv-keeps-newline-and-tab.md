# `statement --csv` kept a memo's newlines and tabs

**Found by** an independent tester (a model).

**Symptom.** A memo with a newline, followed by text in the form of a row, looked like a deposit to `grep`, `awk` and a terminal.

**Cause.** The CSV cell used the escape function for multi-line messages.

**Fix.** It uses `protocol.EscapeText` with no exceptions. The other outputs of a memo already quoted it.

**Test.** `TestCSVRowOfAMultilineMemoIsOneLine` in `internal/cli/querycmd`.
