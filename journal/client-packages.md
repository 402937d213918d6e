# The SDK is a facade over layered internal packages

## Problem

Package `client` had 13,000 lines, and `client.Ledger` had about 200 methods. Any of them could reach any field, so nothing
showed that, for example, the retry code does not depend on transfer statuses. The gateway, the relayer and `internal/migrate`
imported the package, so it exported functions that no user should call, such as `VerifyHeaderForRelay`, and functions whose
results had internal types.

The refactoring had to keep every documented name, and `go doc ./client` had to stay a complete reference.

## Options

Only the chosen ones were built.

**Where the methods go.** A Go method must be in the package of its type.

| Option | Result |
|---|---|
| Move the package, and alias `Ledger` | The same large package under another name. `go doc` shows no method of an alias. |
| One type for each layer, which embeds the one below | The top type again has every method, and each layer needs its own `Counterparty`. |
| **Functions that take a `*chain.Ledger`** | Chosen. The layers above verified reads had one field of state between them, the registry of sequenced waits. That became `txwait.Submitter`. |

**How `client` exposes data types** such as `Status` and `PaymentRequest`.

| Option | Result |
|---|---|
| Its own structs, with conversions | Every call copies, and `RefreshTransfers` updates statuses in place. A field that one conversion omits is a silent bug. |
| Plain aliases | `go doc ./client Status` prints one line. |
| **Aliases whose comments list the fields and methods** | Chosen. `TestCommentsMatchInternalPackages` generates the comments, and fails if they are outdated. |

An alias exposes every exported method of its type. So the mutators of `Status` are functions of `txstatus`, and not methods.
`Endpoint` has many members that only the SDK needs, so it is a wrapper, like `Client` and `Ledger`.

**How the command line gets from a `*client.Ledger` to the internal one.** An exported method would be public API, and a
function variable that `client` sets at initialization would take `any`. `client.Ledger` instead embeds `chain.Handle`, whose
only method is unexported. `chain.Unwrap` is thus type-checked, and unusable outside the module.

## Result

[The architecture](../docs/architecture.md#the-go-sdk) lists the packages. `client` has about 700 lines of code, and the
rest is comments. The largest package, `chain`, has 3,300 lines, and its `Ledger` still has 130 methods. It was not split
further because its parts call each other: confirming a header of a retired set reads the archive, and the archive's anchor
is a state entry under a confirmed header.

Ten methods left the public API. Release 0.3.0 had `IsQuorum`, `VerifyHeaderForRelay` and `VerifyHeaderSignatures`, which no
guide named. The others were never released.

Most tests stayed in `client`. They use the public API against one harness of mock validators, and so cover the facade too.

## What went wrong

A program based on `go/types` moved the declarations, exported the names that crossed a package boundary, and turned methods
into functions. Two of its renames were wrong:

- Exporting the field `accumulator` of the proven anchor shadowed `Accumulator` of the embedded `archive.Anchor`. The types
  differed, so that failed to compile. With equal types it would have changed the behavior silently, so the program then
  checked every selector for shadowing.
- It renamed words in comments too, and so capitalized parameters that had the name of an exported field. A comparison with
  the original comments restored them.

## Speed

The benchmarks of `client` ran on the commits before and after the split, alternately, on an overloaded machine.

| Benchmark | Runs | Before | After |
|---|---|---|---|
| `BenchmarkGetStatuses`, 20,000 transfers, old code first | 3 | 116 to 118 ms | 133 to 152 ms |
| The same with 30 iterations, new code first | 5 | 105 to 125 ms | 99 to 118 ms |
| `BenchmarkNewWallets`, CPU time per wallet | 3 | 1.28 to 1.46 ms | 1.29 to 1.47 ms |
| `BenchmarkGetBalances`, allocations | 3 | 2,283 to 2,291 | 2,283 to 2,290 |

The first row looked like a regression, but had fewer than 11 iterations per run. The longer runs do not show it, and their
user CPU times were 7.0 to 7.4 s before and 6.8 to 7.3 s after.
