package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// Indexes of the ledgers in a history and in Report.Ledgers.
const (
	kestrel = iota
	osprey
)

// history holds each ledger's blocks from height 1. A test may modify their events.
type history [2][]*client.Block

func recordHistory(t require.TestingT, pair *ledgertest.Pair) (recorded history) {
	for index, source := range []*ledgertest.Ledger{pair.Kestrel, pair.Osprey} {
		for height := range source.Height() {
			finalized := source.GetBlock(height + 1)
			block := &client.Block{Header: finalized.Header}
			for _, encoded := range finalized.Events {
				event, err := protocol.DecodeEvent(encoded.Kind, append([]byte{}, encoded.Body...))
				require.NoError(t, err)
				block.Events = append(block.Events, event)
			}
			recorded[index] = append(recorded[index], block)
		}
	}
	return recorded
}

// runAudit checks the history from the given heights.
func (h history) runAudit(t require.TestingT, startHeights [2]uint64) *Report {
	report, err := checkStreams(h.buildStreams(startHeights))
	require.NoError(t, err)
	return report
}

func (h history) buildStreams(startHeights [2]uint64) (streams [2]*blockStream) {
	for index, ledgerID := range []string{"kestrel", "osprey"} {
		remaining := h[index][max(startHeights[index], 1)-1:]
		streams[index] = &blockStream{
			Start:      Start{LedgerID: ledgerID, Height: startHeights[index]},
			schedule:   protocol.Schedule{BlockInterval: protocol.MaxTimeout / maxTimeoutBlocks},
			lastHeight: uint64(len(h[index])),
			waitForTip: func(uint64) (uint64, error) { return uint64(len(h[index])), nil },
			readMaxProofHeight: func(firstHeight, lastHeight uint64) (height uint64, _ error) {
				for _, block := range h[index][firstHeight-1 : lastHeight] {
					height = max(height, findProofHeight(block.Events))
				}
				return height, nil
			},
			readBlock: func() (block *client.Block, err error) {
				if len(remaining) == 0 {
					return nil, fmt.Errorf("read past the tip of %s", ledgerID)
				}
				block = remaining[0]
				remaining = remaining[1:]
				return block, nil
			},
		}
	}
	return streams
}

// listEvents returns the events of type E in blocks.
func listEvents[E protocol.Event](blocks ...*client.Block) (events []E) {
	for _, block := range blocks {
		for _, event := range block.Events {
			if typed, ok := event.(E); ok {
				events = append(events, typed)
			}
		}
	}
	return events
}

func (h history) getTip(ledgerIndex int) *client.Block { return h[ledgerIndex][len(h[ledgerIndex])-1] }

func (h history) addToTip(ledgerIndex int, event protocol.Event) {
	tip := h.getTip(ledgerIndex)
	tip.Events = append([]protocol.Event{event}, tip.Events...)
}

func getSummary(block *client.Block) *protocol.BlockSummary {
	return listEvents[*protocol.BlockSummary](block)[0]
}

func signTransfer(source *ledgertest.Ledger, channelID, timeoutHeight uint64) protocol.SignedTransaction {
	transfer := source.BuildTransfer(100)
	transfer.ChannelID = channelID
	transfer.TimeoutHeight = timeoutHeight
	return source.SignOperation(0, transfer)
}

func openOrderedChannel(source *ledgertest.Ledger) {
	open := &protocol.OpenChannel{Ordered: true, FeeDenom: source.Parameters.Denoms[0].Name, Fee: protocol.NewAmount(ledgertest.MinimumFee)}
	source.CommitTransactions(source.SignOperation(0, open))
}

// returnVouchers commits a transfer of the counterparty's first denom, which is skipped if unfunded.
func returnVouchers(source *ledgertest.Ledger, timeoutHeight uint64) {
	transfer := source.BuildTransfer(90)
	transfer.Denom = protocol.FormatVoucherDenom(source.Counterparty.ID, source.Counterparty.Parameters.Denoms[0].Name)
	transfer.TimeoutHeight = timeoutHeight
	source.CommitTransactions(source.SignOperation(1, transfer))
}

// buildLifecycle returns a history in which Kestrel sends three batches of two packets. The first is
// credited, the second has one credit and one refund, and the third is credited on an ordered
// channel. Osprey then returns vouchers, and both ledgers end with an empty block.
func buildLifecycle(t *testing.T) history {
	t.Helper()
	const distantHeight = 1000
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	sendBatch := func(channelID, secondTimeoutHeight uint64) {
		pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, channelID, distantHeight), signTransfer(pair.Kestrel, channelID, secondTimeoutHeight))
		pair.RelayUntilIdle()
	}
	sendBatch(0, distantHeight)
	sendBatch(0, pair.Osprey.Height()+1)
	openOrderedChannel(pair.Kestrel)
	sendBatch(1, distantHeight)
	returnVouchers(pair.Osprey, distantHeight)
	pair.RelayUntilIdle()
	pair.Kestrel.CommitEmptyBlocks(1)
	pair.Osprey.CommitEmptyBlocks(1)
	return recordHistory(t, pair)
}
