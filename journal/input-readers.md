# One reader per kind of input

## Problem

Release 0.1.0 misread input without a word:

| Input | Result | Cause |
|---|---|---|
| Accounts CSV with CR line endings and a fourth column | No accounts, exit 0 | The whole file was one header |
| `--channel 010` | Channel 8 | pflag parses with base 0 |
| A denom without `minimum_fee` | A permanent fee of 0 | Go's zero value |
| `Power = 2` after `power = 1` | 2 | go-toml matches fields in any case, but detects duplicates by exact spelling |

## Options

**Flags.** A custom flag type must be remembered at every new flag. `UseDecimalFlags` instead wraps each integer and duration
flag of the finished command tree, and one test walks that tree.

**TOML.** go-toml reports neither which keys were present, nor the key of a bare number that a text unmarshaler refuses.
Pointer fields would fix only the first. Decoding into a map loses line numbers and amounts above 2^63. The reader therefore
walks go-toml's syntax tree beside the Go type before it decodes. That API is marked unstable; the package's tests cover our use.

**CSV delimiter.** Counting characters is misled by titles and grouped digits. The required column names are known, so the
header is the first line that has them all under some delimiter. That also skips title rows, and creates a new risk: sorting
a sheet moves records above the header. A skipped line that looks like a record is an error.

**CSV quotes.** `the "cold" wallet` needs `LazyQuotes`, under which an unclosed quote absorbs every later row. Each record
with a quote is parsed again strictly, and only a bare quote within one line is forgiven.

**Digit groups.** `"1,000"` in a comma-separated file is a thousand. With another delimiter it may be one, as may `1.000`
anywhere, so both are refused. `1.5E+06` is refused, because a spreadsheet rounds when it writes an exponent.

## Results

About 380 generated variants of eleven kinds of file gave one silent misreading, of payout IDs (see [payout.md](payout.md)).
`genesis` on a million rows took 4.37 s, against 4.44 s in 0.1.0: one run each, on a shared 32-core machine.
