package index

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/fileio/disk"
	"github.com/proofrelay/proofrelay/internal/statement"
	"github.com/proofrelay/proofrelay/protocol"
)

// maxScannedChanges ends a page whose memo filter matches little, after a few milliseconds.
const maxScannedChanges = 20_000

// StatementQuery selects a page of an address's balance changes.
type StatementQuery struct {
	Address protocol.Address
	// A zero Last selects the latest height, and a zero First the lowest from which the rows are complete.
	Heights eventlog.HeightRange
	// StartTime is inclusive and EndTime exclusive. A zero time is no bound.
	StartTime, EndTime time.Time
	// Schedule is the ledger's. A query with a time bound needs it.
	Schedule protocol.Schedule
	// Memo, unless nil, selects the payments with exactly this memo, and their fees.
	Memo       *string
	Descending bool
	// Limit is the most rows of the page. With 0, NextCursor is that of the first row.
	Limit int
	// Cursor is a NextCursor, whose range replaces Heights, StartTime and EndTime.
	Cursor string
	// SkipsUnexplained selects heights across the settlements of ListUnexplainedSettlements too. The caller must prove
	// that those paid nothing to Address.
	SkipsUnexplained bool
}

// Row is one balance change. Its Fee is zero, since a fee is a row of its own. The TransactionID of a
// cross-ledger deposit is that of the other ledger, or zero if the source block is not indexed.
type Row struct {
	statement.Change
	Height uint64
	Time   time.Time
}

// StatementPage is the answer to a StatementQuery.
type StatementPage struct {
	Rows []Row
	// NextCursor is empty on the last page.
	NextCursor string
	// Heights is the range of all pages.
	Heights eventlog.HeightRange
	// OmitsVersion1Fees is set if Heights starts in version 1, whose events lack most fees.
	OmitsVersion1Fees bool
}

// statementCursor is the first row of a page. Its fields are exported for encoding/binary.
type statementCursor struct {
	// Origin is the result of computeCursorOrigin. In any other statement, the cursor would skip rows.
	Origin   cursorOrigin
	Heights  eventlog.HeightRange
	Position [changePositionSize]byte
	// SkippedRows is the number of rows of the change at Position that earlier pages have.
	SkippedRows uint8
}

type cursorOrigin [8]byte

// computeCursorOrigin returns a digest of the network, the ledger and address.
func (x *Index) computeCursorOrigin(address protocol.Address) cursorOrigin {
	digest := protocol.HashBytes(slices.Concat(x.networkID[:], address[:], []byte(x.ledgerID)))
	return cursorOrigin(digest[:])
}

func (c *statementCursor) encode() string {
	encoded, _ := binary.Append(nil, binary.BigEndian, c) // It fails only for a type of variable size.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func decodeStatementCursor(text string, origin cursorOrigin) (*statementCursor, error) {
	cursor := new(statementCursor)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && len(encoded) == binary.Size(cursor) {
		_, err = binary.Decode(encoded, binary.BigEndian, cursor)
		height := binary.BigEndian.Uint64(cursor.Position[:])
		if err == nil && cursor.Origin == origin && cursor.Heights.First > 0 && cursor.Heights.Contains(height) {
			return cursor, nil
		}
	}
	return nil, protocol.Rejectf(protocol.CodeInvalidField, "cursor", text, "expected the next_cursor of a page of this address")
}

// ReadStatement returns one page. It fails with eventlog.ErrPruned unless the index has every change of
// the selected heights.
func (x *Index) ReadStatement(query StatementQuery) (page *StatementPage, err error) {
	if err := cmp.Or(x.WriteTail(), x.counterparty.WriteTail()); err != nil {
		return nil, err
	}
	var cursor *statementCursor
	page = new(StatementPage)
	if query.Cursor == "" {
		page.Heights, err = x.resolveHeights(query)
	} else if cursor, err = decodeStatementCursor(query.Cursor, x.computeCursorOrigin(query.Address)); err == nil {
		page.Heights, err = x.resolveHeights(StatementQuery{Address: query.Address, Heights: cursor.Heights, SkipsUnexplained: query.SkipsUnexplained})
	}
	if err != nil || page.Heights.IsEmpty() {
		return page, err
	}
	if err := x.scanRows(query, cursor, page); err != nil {
		return nil, err
	}
	if err := x.completeRows(page.Rows); err != nil {
		return nil, err
	}
	// PruneBelow shrinks the coverage before it deletes a row, so this shows that the scan missed none.
	if !x.GetRanges().Contains(page.Heights.First) {
		return nil, x.describeMissingHeight(page.Heights.First)
	}
	first, err := x.readStamp(page.Heights.First)
	page.OmitsVersion1Fees = first.version == protocol.Version1
	return page, err
}

// resolveHeights returns the heights that query selects, which may be none.
func (x *Index) resolveHeights(query StatementQuery) (heights eventlog.HeightRange, err error) {
	lastHeight, err := x.findLastHeight(query)
	if err != nil {
		return heights, err
	}
	complete, err := x.findCompleteRange(&query, lastHeight)
	if err != nil {
		return heights, err
	}
	heights = eventlog.HeightRange{First: cmp.Or(query.Heights.First, complete.First), Last: complete.Last}
	errIncomplete := fmt.Errorf("part of the range is %w: ledger %s has every balance change only from height %d on",
		eventlog.ErrPruned, x.ledgerID, complete.First)
	if heights.First < complete.First {
		return heights, errIncomplete
	}
	// A time bound at or before the first complete block may select blocks that are missing.
	hasMissingPast := query.Heights.First == 0 && complete.First > 1
	searched := heights
	if !query.EndTime.IsZero() {
		endHeight, err := x.findBoundary(query.Schedule, searched, query.EndTime)
		if err != nil || (hasMissingPast && endHeight == complete.First) {
			return heights, cmp.Or(err, errIncomplete)
		}
		heights.Last = min(heights.Last, endHeight-1)
	}
	if !query.StartTime.IsZero() {
		heights.First, err = x.findBoundary(query.Schedule, searched, query.StartTime)
		if err != nil || (hasMissingPast && heights.First == complete.First) {
			return heights, cmp.Or(err, errIncomplete)
		}
	}
	return heights, nil
}

// findBoundary returns the first of heights that is not before instant, a statement's time bound, or heights.Last + 1.
func (x *Index) findBoundary(schedule protocol.Schedule, heights eventlog.HeightRange, instant time.Time) (uint64, error) {
	height, err := x.FindHeightByConsensusTime(heights, instant)
	if err != nil || height > heights.Last {
		return height, err
	}
	indexed, _ := x.GetRanges().FindRange(height) // Without it, reading the block's time fails.
	timeline := statement.Timeline{Schedule: schedule, FirstHeight: indexed.First, LastHeight: indexed.Last, GetTime: x.readStatementTime}
	return height, timeline.CheckBoundary(instant, height)
}

// findLastHeight returns query.Heights.Last, or the last height before query.EndTime if that is lower and indexed.
// Gaps after a period then do not affect it.
func (x *Index) findLastHeight(query StatementQuery) (uint64, error) {
	if query.EndTime.IsZero() {
		return query.Heights.Last, nil
	}
	selected := eventlog.HeightRange{First: query.Heights.First, Last: cmp.Or(query.Heights.Last, math.MaxUint64)}
	for _, indexed := range x.coverage.Load().ranges.Intersect(selected) {
		// A block's time is in the next header, which the last block of a range may lack.
		indexed.Last--
		endHeight, err := x.findBoundary(query.Schedule, indexed, query.EndTime)
		if err != nil || (endHeight > indexed.First && endHeight <= indexed.Last) {
			return endHeight - 1, err
		}
	}
	return query.Heights.Last, nil
}

// findCompleteRange returns the longest range up to lastHeight, or the latest height for 0, in which every
// balance change of query.Address is written.
func (x *Index) findCompleteRange(query *StatementQuery, lastHeight uint64) (eventlog.HeightRange, error) {
	covered := x.coverage.Load()
	if lastHeight == 0 {
		if len(covered.ranges) == 0 {
			return eventlog.HeightRange{First: 1}, nil
		}
		lastHeight = covered.ranges[len(covered.ranges)-1].Last
	}
	complete, isFound := covered.ranges.FindRange(lastHeight)
	if !isFound {
		return complete, x.describeMissingHeight(lastHeight)
	}
	if complete.Last = lastHeight; query.SkipsUnexplained {
		return complete, nil
	}
	for _, entry := range covered.unresolved {
		if complete.Contains(entry.Height) && !entry.hasChanges && statement.NeedsSentBatch(entry.Event, entry.Event.FeeReceiver == query.Address) {
			complete.First = entry.Height + 1
		}
	}
	return complete, nil
}

// scanRows sets page.Rows, without times and source transaction IDs, and page.NextCursor.
func (x *Index) scanRows(query StatementQuery, cursor *statementCursor, page *StatementPage) error {
	start := appendChangeBound(nil, &query.Address, page.Heights.First)
	end := appendChangeBound(nil, &query.Address, page.Heights.Last+1)
	scan := x.disk.Scan
	if query.Descending {
		scan = x.disk.ScanBackward
	}
	var cursorKey []byte
	if cursor != nil {
		cursorKey = slices.Concat(start[:changePrefixSize], cursor.Position[:])
		if query.Descending {
			end = slices.Concat(cursorKey, []byte{0})
		} else {
			start = cursorKey
		}
	}
	scannedCount := 0
	return scan(start, end, func(key, value []byte) (bool, error) {
		endPage := func(skippedRows int) (bool, error) {
			next := statementCursor{
				Origin: x.computeCursorOrigin(query.Address), Heights: page.Heights,
				Position: [changePositionSize]byte(key[changePrefixSize:]), SkippedRows: uint8(skippedRows),
			}
			page.NextCursor = next.encode()
			return false, nil
		}
		if scannedCount++; scannedCount > maxScannedChanges {
			return endPage(0)
		}
		changes, err := query.selectChanges(key, value)
		for index, change := range changes {
			if bytes.Equal(key, cursorKey) && index < int(cursor.SkippedRows) {
				continue
			}
			if len(page.Rows) == query.Limit {
				return endPage(index)
			}
			page.Rows = append(page.Rows, Row{Change: change, Height: getChangeHeight(key)})
		}
		return true, err
	})
}

// selectChanges returns the rows of one key of tableChange that match the query, in its order.
func (q *StatementQuery) selectChanges(key, value []byte) ([]statement.Change, error) {
	change := statement.Change{Address: q.Address, Kind: statement.Kind(key[len(key)-1])}
	if err := change.DecodeDetails(value); err != nil {
		return nil, fmt.Errorf("%w: balance change %x: %s", disk.ErrCorrupt, key, err.Error())
	}
	if q.Memo != nil && change.LacksTransfer() {
		return nil, fmt.Errorf("the memo of the refund at height %d is unknown, because the block that saved its transfer is %w",
			getChangeHeight(key), eventlog.ErrPruned)
	}
	if q.Memo != nil && (!change.IsPayment() || change.Memo != *q.Memo) {
		return nil, nil
	}
	changes := change.SplitFee()
	if q.Descending {
		slices.Reverse(changes)
	}
	return changes, nil
}

// completeRows sets each row's time, and the transaction ID of each cross-ledger deposit. A row can take two random
// reads, so a page that waited for them in turn would be slow once the index exceeds the page cache.
func (x *Index) completeRows(rows []Row) error {
	var groups [][]Row
	start := 0
	for end := 1; end <= len(rows); end++ {
		if end == len(rows) || rows[end].Height != rows[start].Height || rows[end].Origin.Batch != rows[start].Origin.Batch {
			groups = append(groups, rows[start:end])
			start = end
		}
	}
	return runInParallel(len(groups), func(index int) error { return x.completeRowGroup(groups[index]) })
}

// completeRowGroup is completeRows for rows that share their height and Origin.Batch.
func (x *Index) completeRowGroup(rows []Row) error {
	blockTime, err := x.readStatementTime(rows[0].Height)
	if err != nil {
		return err
	}
	var transactionIDs []byte
	if origin := rows[0].Origin; rows[0].HasOrigin() {
		transactionIDs, err = x.counterparty.disk.Get(encodeBatchKey(origin.SourceHeight, origin.Batch))
		if err != nil && !errors.Is(err, disk.ErrNotFound) {
			return err
		}
	}
	for index := range rows {
		row := &rows[index]
		row.Time = blockTime
		if offset := row.Origin.PacketIndex * protocol.HashSize; offset < len(transactionIDs) {
			row.TransactionID = protocol.Hash(transactionIDs[offset:])
		}
	}
	return nil
}

const (
	// maxSummedChanges bounds the work of SumChanges to a few seconds.
	maxSummedChanges = 10_000_000
	// changesPerStep take a few milliseconds.
	changesPerStep = 4096
)

// ChangeSum is the sum of an address's balance changes in a range.
type ChangeSum struct {
	Amounts statement.Balances
	// ErrUnexplained is an eventlog.ErrPruned if Amounts lacks what an unexplained settlement may have paid to the address.
	ErrUnexplained error
}

// SumChanges returns the sum of the balance changes of address at heights. It fails with eventlog.ErrPruned unless the
// index has all those blocks. After each step of at most changesPerStep it calls finishStep, which may wait, since no
// iterator is open then.
func (x *Index) SumChanges(address protocol.Address, heights eventlog.HeightRange, finishStep func(changeCount int) error) (ChangeSum, error) {
	sum := ChangeSum{Amounts: make(statement.Balances)}
	if heights.IsEmpty() {
		return sum, nil
	}
	if err := x.WriteTail(); err != nil {
		return sum, err
	}
	query := StatementQuery{Address: address, Heights: heights}
	_, sum.ErrUnexplained = x.resolveHeights(query)
	query.SkipsUnexplained = true
	if _, err := x.resolveHeights(query); err != nil {
		return sum, err
	}
	if first, err := x.readStamp(heights.First); err != nil || first.version == protocol.Version1 {
		return sum, cmp.Or(err, fmt.Errorf("the fees of height %d, of protocol version 1, are %w", heights.First, eventlog.ErrPruned))
	}
	var err error
	nextKey, end := appendChangeBound(nil, &address, heights.First), appendChangeBound(nil, &address, heights.Last+1)
	for totalCount := 0; nextKey != nil && err == nil; totalCount += changesPerStep {
		if totalCount >= maxSummedChanges {
			return sum, protocol.Rejectf(protocol.CodeInvalidField, "include_balances", true,
				"needs over %d balance changes; select a shorter range, or use the statement command", maxSummedChanges)
		}
		start, changeCount := nextKey, 0
		nextKey = nil
		err = x.disk.Scan(start, end, func(key, value []byte) (bool, error) {
			if changeCount == changesPerStep {
				nextKey = bytes.Clone(key)
				return false, nil
			}
			changeCount++
			changes, err := query.selectChanges(key, value)
			for index := range changes {
				amount, _ := new(big.Int).SetString(changes[index].FormatSignedAmount(), 10)
				sum.Amounts.ApplyChange(changes[index].Denom, amount)
			}
			return true, err
		})
		err = cmp.Or(err, finishStep(changeCount))
	}
	// PruneBelow shrinks the coverage before it deletes a row, so this shows that the scan missed none.
	if err == nil && !x.GetRanges().Contains(heights.First) {
		err = x.describeMissingHeight(heights.First)
	}
	return sum, err
}
