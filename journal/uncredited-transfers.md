# Finding a waiting or refunded transfer from its receiver

## Problem

An address's page listed its balance changes, and a transfer that is not credited changes no balance of its receiver.
Release 0.2.0 also read the newest 64 unsettled batches. In a relayer outage an older transfer left the page, and a
refunded one was never on it.

## Options

Only the third was built.

1. Read more batches. A page's cost then grows with the outage, and refunds stay missing.
2. Write a key by receiver for every transfer. That is a fourth random key per transfer, written while wallets wait for
   the block, and nearly all of them are obsolete 12 s later. An index of 0.2.0 would need a migration.
3. Write a key only for a transfer that is uncredited when its delivery is overdue. The explorer's background loop does
   that, with a coverage record of its own. A search reads uncovered blocks directly, within a budget per page. An index
   of 0.2.0 is one with no covered block, so it needs no migration.

A search deletes the key of a transfer that was credited late. The page merges both lists by time, with one cursor each.
The background loop reads each batch and its delivery once more. That cost was not measured under load.

## Measurements

One run on a busy machine, with one validator per ledger and 300 and 600 ms blocks. Release 0.2.0 indexed 20,002 waiting
transfers, and the new code then opened that index. Times are medians of 11 consecutive requests.

| Receiver's page | 0.2.0 | New |
|---|---|---|
| 2 transfers, behind 20,000 others | 0 found, 50 ms | 2 found, 50 ms |
| 10,000 transfers, `limit=1000` | 500 found on all pages, 50 ms per page | 10,000 found, 57 ms per page |

Every address page took about 50 ms in both versions, so the run does not resolve the search's own cost.

## Memos

The command line escaped whatever `strconv.IsPrint` refuses, which includes every space but U+0020 and all joiners. The
page had a second rule. Both now use `protocol.EscapeText`, the page through `display_memo`. Other rejected values keep
`%q`, because an invisible character can be why an address is invalid. The CSV formula guard had relied on those escapes,
and now skips such characters itself.
