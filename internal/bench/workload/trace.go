package workload

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// traceColumns is the column order of a trace without a header row.
var traceColumns = []string{"offset_ms", "source", "channel", "sender", "receiver", "denom", "amount", "timeout_s"}

// OpenTrace validates the whole trace file at path and returns one shard of it. Rows are assigned to
// shards by sender, which keeps the order of each sender's transfers.
func OpenTrace(path string, client scenario.Client, shard Shard) (*Workload, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("trace %q is not a regular file; it is read twice", path)
	}
	workload := newWorkload()
	workload.PhaseNames = []string{""}
	workload.UsesWallets = client == scenario.ClientWallet
	workload.Transfers = readTraceFile(path, client, shard)
	isEmpty := true
	for transfer, err := range readTraceFile(path, client, Unsharded) {
		if err != nil {
			return nil, err
		}
		workload.Duration = transfer.Offset
		isEmpty = false
		if transfer.Channel == ChannelOwn && shard.hasSender(transfer.Sender) {
			workload.ChannelOwners[transfer.SourceIndex][transfer.Sender] = true
		}
		if transfer.Channel == ChannelOrdered {
			workload.UsesOrdered[transfer.SourceIndex] = true
		}
	}
	if isEmpty {
		return nil, fmt.Errorf("trace %q has no transfers", path)
	}
	return workload, nil
}

func readTraceFile(path string, client scenario.Client, shard Shard) iter.Seq2[Transfer, error] {
	return func(yield func(Transfer, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(Transfer{}, err)
			return
		}
		defer file.Close()
		err = scanTrace(file, func(transfer Transfer) bool {
			transfer.IsWallet = client == scenario.ClientWallet
			return !shard.hasSender(transfer.Sender) || yield(transfer, nil)
		})
		if err != nil {
			yield(Transfer{}, fmt.Errorf("%s: %w", path, err))
		}
	}
}

// scanTrace calls visit for each transfer in source, until visit returns false.
func scanTrace(source io.Reader, visit func(Transfer) bool) error {
	reader := csv.NewReader(textfile.NewReader(source))
	reader.FieldsPerRecord, reader.TrimLeadingSpace, reader.ReuseRecord = -1, true, true
	var parser rowParser
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		transfer, isTransfer, err := parser.parseRow(normalizeCells(cells))
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, err)
		}
		if isTransfer && !visit(transfer) {
			return nil
		}
	}
}

// normalizeCells removes surrounding space, letter case and trailing empty cells.
func normalizeCells(cells []string) []string {
	cellCount := 0
	for index, cell := range cells {
		if cells[index] = strings.ToLower(strings.TrimSpace(cell)); cells[index] != "" {
			cellCount = index + 1
		}
	}
	return cells[:cellCount]
}

// rowParser parses the rows of one trace in order.
type rowParser struct {
	// columns is nil before the first row that is not empty.
	columns        []string
	cells          []string
	previousOffset time.Duration
	// err is the first invalid cell.
	err error
}

// parseRow returns isTransfer false for the header row and for an empty row.
func (p *rowParser) parseRow(cells []string) (transfer Transfer, isTransfer bool, err error) {
	if len(cells) == 0 {
		return transfer, false, nil
	}
	if p.columns == nil {
		p.columns = traceColumns
		if slices.ContainsFunc(cells, isTraceColumn) {
			return transfer, false, p.parseHeader(cells)
		}
	}
	if len(cells) > len(p.columns) || slices.ContainsFunc(p.columns[len(cells):], isTraceColumn) {
		return transfer, false, fmt.Errorf("row has %d values, expected %d separated by commas: %.200q", len(cells), len(p.columns), strings.Join(p.columns, ","))
	}
	p.cells = cells
	transfer = p.parseTransfer()
	if transfer.Offset < p.previousOffset {
		p.rejectCell("offset_ms", fmt.Sprintf("at least %d, because rows are sorted by offset", p.previousOffset.Milliseconds()))
	}
	p.previousOffset = transfer.Offset
	return transfer, true, p.err
}

func isTraceColumn(name string) bool { return slices.Contains(traceColumns, name) }

func (p *rowParser) parseHeader(cells []string) error {
	for _, column := range traceColumns {
		if index := slices.Index(cells, column); index < 0 || slices.Contains(cells[index+1:], column) {
			return fmt.Errorf("header %.200q lacks the column %q, or repeats it", strings.Join(cells, ","), column)
		}
	}
	p.columns = slices.Clone(cells)
	return nil
}

func (p *rowParser) parseTransfer() Transfer {
	return Transfer{
		Offset:      p.parseDuration("offset_ms", time.Millisecond),
		SourceIndex: p.parseChoice("source", scenario.Ledgers[0].ID, scenario.Ledgers[1].ID),
		Channel:     Channel(p.parseChoice("channel", "unordered", "ordered", "own")),
		Sender:      p.parseAccountIndex("sender"),
		Receiver:    p.parseAccountIndex("receiver"),
		Denom:       p.parseDenom(),
		Amount:      p.parseAmount(),
		Timeout:     p.parseDuration("timeout_s", time.Second),
	}
}

func (p *rowParser) getCell(column string) string { return p.cells[slices.Index(p.columns, column)] }

func (p *rowParser) rejectCell(column, expected string) {
	if p.err == nil {
		p.err = fmt.Errorf("%s is %.100q, expected %s", column, p.getCell(column), expected)
	}
}

func (p *rowParser) parseDuration(column string, unit time.Duration) time.Duration {
	maximum := float64(scenario.MaxSeconds.Duration() / unit)
	value, err := strconv.ParseFloat(p.getCell(column), 64)
	if err == nil && value >= 0 && value <= maximum {
		return time.Duration(value * float64(unit))
	}
	p.rejectCell(column, fmt.Sprintf("a number from 0 to %.0f", maximum))
	return 0
}

func (p *rowParser) parseChoice(column string, choices ...string) int {
	index := slices.Index(choices, p.getCell(column))
	if index < 0 {
		p.rejectCell(column, strings.Join(choices, " or "))
	}
	return index
}

func (p *rowParser) parseAccountIndex(column string) uint64 {
	index, err := strconv.ParseUint(p.getCell(column), 10, 63)
	if err != nil {
		p.rejectCell(column, "an account index")
	}
	return index
}

func (p *rowParser) parseAmount() protocol.Amount {
	amount, err := protocol.ParseAmount("amount", p.getCell("amount"))
	if err != nil {
		p.rejectCell("amount", "a whole number of base units below 2^256, digits only")
	}
	return amount
}

func (p *rowParser) parseDenom() Denom {
	for homeIndex := range scenario.Ledgers {
		if index := slices.Index(scenario.Ledgers[homeIndex].Denoms, p.getCell("denom")); index >= 0 {
			return Denom{HomeIndex: uint8(homeIndex), Index: uint8(index)}
		}
	}
	p.rejectCell("denom", fmt.Sprintf("one of %q", slices.Concat(scenario.Ledgers[0].Denoms, scenario.Ledgers[1].Denoms)))
	return Denom{}
}
