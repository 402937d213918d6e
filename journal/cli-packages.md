# One package for each command group

## Problem

`internal/cli` was one package of 7,800 lines. Its `application` type had over 100 methods, so every command could
reach every other, and a reader could not tell which parts were shared.

## Options

Only the chosen option was built.

| Option | Result |
|---|---|
| Each package embeds the shared type in its own `application` | The smallest change, but each package would again have a type that is only a list of functions. |
| One package for each command | Most commands share flags and checks with their neighbors, so nearly everything would be exported. |
| **One package for each group, with functions that take the shared `console.Application`** | The imports show what each group uses. |

## Method

A program listed every identifier with its definition, by `go/types`. The references between files gave the groups, and
showed four shared parts besides `console`: `tracking`, `denomtable`, `approvalfile` and `ledgerstatus`. The same list
decided which names to export, so a name is exported only if another package or an exported signature uses it.

Exporting a field of a report would add it to the JSON output. The program therefore listed each field that it exported,
and none belongs to a report. The `--help` output of all 78 commands stayed byte-identical, and the scripts of
`internal/cli/testdata` passed unchanged.

## What remains

`multisigcmd`, `payoutcmd` and `querycmd` import flags and checks from `paymentcmd`, which so exports about 30 names.
