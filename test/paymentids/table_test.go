// Package paymentids tests that one key and one text pay once, whichever two programs handle it.
package paymentids

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// testTimeout only ends a test that hangs.
	testTimeout = 8 * time.Minute
	// maxConcurrentCells bounds the number of processes.
	maxConcurrentCells = 64
)

type network struct {
	*devnettest.Network
	t   *testing.T
	ctx context.Context
	key protocol.PrivateKey
}

// firstState is what has become of the first program's transaction when the second program starts.
type firstState string

const (
	// statePending starts both programs at once, so that each signs before the next block.
	statePending   firstState = "pending"
	stateExecuted  firstState = "executed"
	stateCancelled firstState = "cancelled"
	stateRefunded  firstState = "refunded"
)

type cell struct {
	first, second call
	state         firstState
	payee         protocol.Address
}

func (c *cell) hasTwoSpellings() bool { return c.first.ID != strings.ToLower(c.first.ID) }

func isExclusive(p program) bool { return p == programPayout || p == programCustody }

// isPromised reports whether the programs promise to pay c at most once.
func (c *cell) isPromised() bool {
	first, second := c.first.program, c.second.program
	switch {
	case c.state == stateRefunded && first != programOldSDK && first != programOldPayout, c.state == stateCancelled && first == programPayout:
		return false // Only a signed file can have a timeout that passes so soon, and payout has no cancel.
	case c.first.LedgerID != c.second.LedgerID && c.state == statePending:
		return isExclusive(first) && isExclusive(second)
	case c.first.LedgerID != c.second.LedgerID:
		// The SDKs' IDs are per ledger, but the service cancels on both.
		return isExclusive(second) || second == programCommand || (c.state == stateCancelled && first == programCustody)
	case first == programOldPayout && c.hasTwoSpellings():
		return isExclusive(second) || (c.state != statePending && second != programOldSDK)
	default:
		return true
	}
}

func listCells(programs []program, custodyURLs [2]string) (cells []*cell) {
	denoms := map[string]string{"kestrel": "uusd", "osprey": "uosp"}
	for _, state := range []firstState{statePending, stateExecuted, stateCancelled, stateRefunded} {
		for _, ledgers := range [][2]string{{"kestrel", "kestrel"}, {"kestrel", "osprey"}, {"osprey", "kestrel"}} {
			for _, first := range append(slices.Clone(programs), programOldPayout) {
				for _, second := range programs {
					for _, prefix := range []string{"inv", "INV"} {
						c := &cell{state: state, payee: protocol.Address{1, byte(len(cells)), byte(len(cells) >> 8)}}
						id := strings.Join([]string{prefix, string(first), ledgers[0], string(state), string(second), ledgers[1], fmt.Sprint(len(cells))}, "_")
						newCall := func(p program, index int) call {
							ledgerID := ledgers[index]
							return call{program: p, LedgerID: ledgerID, ID: id, Receiver: protocol.FormatAddress(ledgerID, c.payee), Denom: denoms[ledgerID], custodyURL: custodyURLs[index]}
						}
						c.first, c.second = newCall(first, 0), newCall(second, 1)
						if c.first.IsCancel = state == stateCancelled; c.isPromised() {
							cells = append(cells, c)
						}
					}
				}
			}
		}
	}
	return cells
}

// refundTransfers makes each of calls as a transfer that times out while the relayer is stopped.
func (n *network) refundTransfers(calls []*call) {
	relayer := n.ListProcesses(devnet.RoleRelayer)[0]
	require.NoError(n.t, relayer.Kill())
	signed := make(map[*client.Ledger][]protocol.SignedTransaction)
	for _, ledger := range n.Client.Ledgers() {
		tip, err := ledger.Counterparty().GetTip(n.ctx)
		require.NoError(n.t, err)
		for _, c := range calls {
			if request := c.buildRequest(); c.LedgerID == ledger.ID() {
				request.Receiver, request.TimeoutHeight = protocol.FormatAddress(ledger.Counterparty().ID(), protocol.Address{2}), tip.Height()+1
				transaction, err := ledger.SignTransfer(n.ctx, n.key, request)
				require.NoError(n.t, err)
				signed[ledger] = append(signed[ledger], transaction)
			}
		}
		rejections, err := ledger.Submit(n.ctx, signed[ledger]...)
		require.NoError(n.t, err)
		require.Empty(n.t, slices.DeleteFunc(rejections, func(rejection error) bool { return rejection == nil }))
		_, err = ledger.Counterparty().WaitForBlock(n.ctx, tip.Height())
		require.NoError(n.t, err)
	}
	waitForAll := func(until client.State) {
		for ledger, transactions := range signed {
			for _, transaction := range transactions {
				status, err := ledger.SubmitAndWait(n.ctx, transaction, client.WaitOptions{Until: until})
				require.NoError(n.t, err)
				require.Equal(n.t, until, status.State)
			}
		}
	}
	waitForAll(client.StateSaved)
	require.NoError(n.t, relayer.Start())
	waitForAll(client.StateRefunded)
}

func TestEachPairOfProgramsPaysOneTextOnce(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	n := &network{t: t, ctx: ctx, Network: devnettest.Start(t, func(options *devnet.Options) {
		options.SetValidatorCount(1)
		options.GatewayCount = 1
		options.Ledgers[0].BlockInterval, options.Ledgers[1].BlockInterval = time.Second, time.Second
	})}
	n.key = n.LoadAccount(t, "alice")
	programs := []program{programCommand, programPayout, programCustody, programGo, programOldSDK}
	if _, err := os.Stat(tsxPath); err == nil || os.Getenv("CI") != "" {
		programs = append(programs, programTypeScript)
	} else {
		t.Log("the TypeScript client is left out; run npm ci")
	}
	cells := listCells(programs, [2]string{n.startCustody(), n.startCustody()})

	// Kestrel becomes the home ledger, and both services become ready.
	warmUp := []*call{new(cells[0].first), new(cells[0].second)}
	for index, c := range warmUp {
		c.program, c.ID, c.Receiver = programCustody, fmt.Sprint(index), protocol.FormatAddress("kestrel", protocol.Address{2})
	}
	n.runCalls(warmUp)

	var refunds []*call
	for _, c := range cells {
		if c.state == stateRefunded {
			refunds, c.first.answer = append(refunds, &c.first), answerUnpaid
		}
	}
	n.refundTransfers(refunds)
	for chunk := range slices.Chunk(cells, maxConcurrentCells) {
		var earlier, later []*call
		for _, c := range chunk {
			switch later = append(later, &c.second); c.state {
			case statePending:
				later = append(later, &c.first)
			case stateExecuted, stateCancelled:
				earlier = append(earlier, &c.first)
			}
		}
		n.runCalls(earlier)
		n.runCalls(later)
	}
	for _, c := range cells {
		n.checkCell(c)
	}
	t.Logf("%d cells", len(cells))
}

func (n *network) checkCell(c *cell) {
	paymentCount := 0
	for _, ledger := range n.Client.Ledgers() {
		balances, err := ledger.GetBalances(n.ctx, c.payee)
		require.NoError(n.t, err)
		for _, coin := range balances.Coins {
			if paymentCount++; coin.Amount != protocol.NewAmount(amount) {
				paymentCount++
			}
		}
	}
	answers := [2]answer{c.first.answer, c.second.answer}
	// A refusal is expected where the program cannot tell that the other transaction is its own payment.
	isSDK := c.second.program == programGo || c.second.program == programTypeScript
	isAmbiguous := c.hasTwoSpellings() && c.first.program == programOldPayout && isSDK
	hasClaim := c.hasTwoSpellings() && (isExclusive(c.first.program) || isExclusive(c.second.program))
	expectedCount, expected := 1, [][2]answer{{answerPaid, answerPaid}}
	switch {
	case c.state == stateCancelled && isAmbiguous:
		expectedCount, expected = 0, [][2]answer{{answerUnpaid, answerRefused}}
	case c.state == stateCancelled:
		expectedCount, expected = 0, [][2]answer{{answerUnpaid, answerUnpaid}}
	case c.state == stateRefunded: // That was a transfer, so its contents differ too.
		expectedCount, expected = 0, [][2]answer{{answerUnpaid, answerUnpaid}, {answerUnpaid, answerRefused}}
	case c.first.LedgerID != c.second.LedgerID && c.state == statePending:
		expected = [][2]answer{{answerPaid, answerRefused}, {answerRefused, answerPaid}}
	case c.first.LedgerID != c.second.LedgerID, isAmbiguous:
		expected = [][2]answer{{answerPaid, answerRefused}}
	case hasClaim && c.second.program == programOldSDK:
		expected = append(expected, [2]answer{answerPaid, answerRefused})
	case hasClaim && c.first.program == programOldSDK && c.state == statePending:
		expected = append(expected, [2]answer{answerRefused, answerPaid})
	}
	assert.Equal(n.t, expectedCount, paymentCount, "payments of %s", c.first.ID)
	assert.Contains(n.t, expected, answers, "answers for %s", c.first.ID)
}
