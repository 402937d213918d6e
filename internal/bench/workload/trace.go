package workload

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/fileio/csvfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// traceColumns is the column order of a trace without a header row.
var traceColumns = []string{"offset_ms", "source", "channel", "sender", "receiver", "denom", "amount", "timeout_s"}

var errIterationStopped = errors.New("the consumer of the trace has stopped")

// OpenTrace validates the whole trace file at path and returns one shard of it. Rows are assigned to
// shards by sender, which keeps the order of each sender's transfers.
func OpenTrace(path string, definition *scenario.Scenario, shard Shard) (*Workload, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("trace %q is not a regular file; it is read twice", path)
	}
	workload := newWorkload()
	workload.PhaseNames = []string{""}
	workload.UsesWallets = definition.TraceClient.IsWallet()
	if definition.TraceClient == scenario.ClientOnline {
		workload.OnlineCount = shard.divideCount(definition.OnlineWallets)
	}
	workload.Transfers = workload.readTraceFile(path, shard)
	isEmpty := true
	for transfer, err := range workload.readTraceFile(path, Unsharded) {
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

func (w *Workload) readTraceFile(path string, shard Shard) iter.Seq2[Transfer, error] {
	return func(yield func(Transfer, error) bool) {
		var parser rowParser
		err := csvfile.ScanFile(path, csvfile.Schema{Required: traceColumns, AllowsNoHeader: true}, func(row csvfile.Row) error {
			transfer, err := parser.parseRow(row)
			transfer.IsWallet = w.UsesWallets
			transfer.OnlineCount = w.OnlineCount
			if err == nil && shard.hasSender(transfer.Sender) && !yield(transfer, nil) {
				return errIterationStopped
			}
			return err
		})
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(Transfer{}, err)
		}
	}
}

// rowParser parses the rows of one trace in order.
type rowParser struct {
	row            csvfile.Row
	previousOffset time.Duration
	// err is the first invalid cell.
	err error
}

func (p *rowParser) parseRow(row csvfile.Row) (Transfer, error) {
	p.row = row
	transfer := p.parseTransfer()
	if transfer.Offset < p.previousOffset {
		p.rejectCell("offset_ms", fmt.Sprintf("at least %d, because rows are sorted by offset", p.previousOffset.Milliseconds()))
	}
	p.previousOffset = transfer.Offset
	return transfer, p.err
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

func (p *rowParser) getCell(column string) string { return strings.ToLower(p.row.GetText(column)) }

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
	amount, err := p.row.ParseAmount("amount")
	if err != nil {
		p.rejectCell("amount", "a whole number of base units below 2^256")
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
