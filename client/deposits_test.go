package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// collectDeposits returns the deposits to receiver from cursor to the ledger's latest block.
func collectDeposits(
	ctx context.Context, ledger *testLedger, cursor client.Cursor,
) (deposits []client.Deposit, err error) {
	for page, err := range ledger.sdk.FollowDeposits(ctx, receiver, cursor) {
		if deposits = append(deposits, page.Deposits...); err != nil || page.Height == ledger.Height() {
			return deposits, err
		}
	}
	panic("FollowDeposits ended without an error")
}

// commitDeposits commits three Kestrel blocks, which also hold payments that are not deposits to
// receiver, and returns those that are.
func (n *testNetwork) commitDeposits() []client.Deposit {
	n.Kestrel.DateVotesLikeNextHeader()
	credited := n.Osprey.BuildTransfer(1)
	expired := n.Osprey.BuildTransfer(2)
	unrelated := n.Osprey.BuildTransfer(3)
	credited.Memo, expired.TimeoutHeight, unrelated.Receiver = "customer 7", 1, senderKey.Address()
	transfers := []protocol.SignedTransaction{
		n.Osprey.SignOperation(0, credited), n.Osprey.SignOperation(0, expired),
		n.Osprey.SignOperation(1, unrelated), n.Osprey.SignOperation(0, credited),
	}
	n.Osprey.CommitTransactions(transfers...)
	n.RelayOnce()

	send := &protocol.Send{Payment: n.Kestrel.BuildTransfer(4).Payment}
	fromOther := n.Kestrel.SignOperation(0, send)
	fromReceiver := n.Kestrel.SignOperation(1, send)
	unfunded := n.Kestrel.SignOperation(99, send)
	n.Kestrel.CommitTransactions(fromReceiver, unfunded, fromOther)
	n.Kestrel.CommitEmptyBlocks(1)

	origin := n.kestrel.sdk.NewCursor(0).Origin
	first := client.Deposit{
		ID: n.formatTransferDepositID(0), Cursor: client.Cursor{Height: 1, Index: 1, Origin: origin},
		Kind: protocol.OperationTransfer, SourceLedgerID: "osprey",
		Sender: senderKey.Address(), Denom: "osprey/uosp", Amount: credited.Amount, Memo: credited.Memo,
		Receiver: receiver, Time: n.Kestrel.GetBlock(1).Header.CommitTime(), TransactionID: transfers[0].ID(),
	}
	second := first
	second.ID = n.formatTransferDepositID(3)
	second.Cursor.Index = 2
	second.Sequence = 3
	second.TransactionID = transfers[3].ID()
	return []client.Deposit{first, second, {
		ID: "kestrel:" + fromOther.ID().String(), Cursor: client.Cursor{Height: 2, Index: 1, Origin: origin},
		Kind: protocol.OperationSend, SourceLedgerID: "kestrel",
		Sender: senderKey.Address(), Denom: "ukes", Amount: send.Amount, SendFee: send.Fee, TransactionID: fromOther.ID(),
		Receiver: receiver, Time: n.Kestrel.GetBlock(2).Header.CommitTime(),
	}}
}

// formatTransferDepositID returns the documented ID of a packet of the batch that Kestrel's first block received.
func (n *testNetwork) formatTransferDepositID(packetIndex int) string {
	for _, encoded := range n.Kestrel.GetBlock(1).Events {
		event, _ := protocol.DecodeEvent(encoded.Kind, encoded.Body)
		if received, ok := event.(*protocol.BatchReceived); ok {
			digest := sha256.Sum256(protocol.AppendBatchHeader(nil, &received.Batch))
			return fmt.Sprintf("kestrel:%x:%d", digest[:20], packetIndex)
		}
	}
	panic("block 1 received no batch")
}

func TestDepositIDIsUniqueAndIndependentOfTheQuery(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	receiverByID := make(map[string]protocol.Address)
	depositCount := 0
	for page, err := range n.kestrel.sdk.ReadDepositsToSet(n.ctx, client.NewAddressSet(receiver, senderKey.Address()), client.Cursor{}, 3) {
		require.NoError(t, err)
		for _, deposit := range page.Deposits {
			receiverByID[deposit.ID] = deposit.Receiver
			depositCount++
		}
	}
	require.Equal(t, len(expected)+1, depositCount)
	require.Len(t, receiverByID, depositCount)
	for _, deposit := range expected {
		require.Equal(t, receiver, receiverByID[deposit.ID])
	}
}

func TestEachCursorResumesAfterItsDeposit(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()

	var cursor client.Cursor
	for index, deposit := range expected {
		deposits, err := collectDeposits(n.ctx, n.kestrel, cursor)
		require.NoError(t, err)
		require.Equal(t, expected[index:], deposits)
		stored, err := deposit.Cursor.MarshalText()
		require.NoError(t, err)
		require.NoError(t, cursor.UnmarshalText(stored))
	}
	deposits, err := collectDeposits(n.ctx, n.kestrel, cursor)
	require.NoError(t, err)
	require.Empty(t, deposits)
}

func TestParseCursor(t *testing.T) {
	for text, expected := range map[string]client.Cursor{"41:2": {Height: 41, Index: 2}, "41\r\n": {Height: 41}} {
		cursor, err := client.ParseCursor(text)
		require.NoError(t, err)
		require.Equal(t, expected, cursor)
	}
	for _, text := range []string{"", "41:", "-1", "1:2:3", "18446744073709551616"} {
		_, err := client.ParseCursor(text)
		require.ErrorContains(t, err, "expected HEIGHT:INDEX")
	}
}

func TestOneHonestValidatorSufficesForCompleteDeposits(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()

	type page = proofrelayv1.GetBlockEventsResponse
	for name, edit := range map[string]func(*page){
		"omitted block":    func(p *page) { p.Blocks = slices.Delete(p.Blocks, 1, 2) },
		"repeated block":   func(p *page) { p.Blocks[1] = p.Blocks[0] },
		"renumbered block": func(p *page) { p.Blocks, p.Blocks[1].Height = p.Blocks[1:2], 1 },
		"omitted event":    func(p *page) { p.Blocks[0].Events = p.Blocks[0].Events[1:] },
		"repeated event":   func(p *page) { p.Blocks[0].Events = append(p.Blocks[0].Events, p.Blocks[0].Events[0]) },
		"replayed events":  func(p *page) { p.Blocks[2].Events = p.Blocks[0].Events },
		"omitted body":     func(p *page) { removeBody(p.Blocks[0].Events[0]) },
		"other kind":       func(p *page) { removeBody(p.Blocks[0].Events[0]).Kind = uint32(protocol.EventBatchSent) },
		"overflowing kind": func(p *page) { removeBody(p.Blocks[0].Events[0]).Kind += 256 },
	} {
		injectFault(n.kestrel.validators[:3], editResponses(edit))
		n.openClient()
		deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
		require.NoError(t, err, name)
		require.Equal(t, expected, deposits, name)
	}
}

func removeBody(event *proofrelayv1.Event) *proofrelayv1.Event {
	bodyHash := protocol.HashBytes(event.GetBody())
	event.Body = nil
	event.BodyHash = bodyHash[:]
	return event
}

func TestPrunedHistoryIsAnErrorAndNeverAGap(t *testing.T) {
	n := startVersion3Network(t)
	expected := n.commitDeposits()
	pruneHistory(n.kestrel.validators[:3], 1)
	n.publishBlocks()

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, expected, deposits, "one validator retains every block")

	injectFault(n.kestrel.validators[3:], failWithCode(connect.CodeOutOfRange))
	deposits, err = collectDeposits(n.ctx, n.kestrel, expected[0].Cursor)
	require.ErrorIs(t, err, client.ErrHistoryPruned)
	require.Empty(t, deposits)
}

func TestDepositsResumeAfterAnOutage(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	injectFault(n.kestrel.validators[:1], failWithCode(connect.CodeOutOfRange))
	injectFault(n.kestrel.validators[1:], failWithCode(connect.CodeUnavailable))
	time.AfterFunc(300*time.Millisecond, func() { injectFault(n.kestrel.validators[2:], nil) })

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, expected, deposits)
}

func TestFollowerLeavesAValidatorThatThrottlesABacklog(t *testing.T) {
	const blockCount = 100
	n := startNetwork(t)
	n.Kestrel.CommitEmptyBlocks(blockCount)
	n.publishBlocks()
	throttling := n.kestrel.validators[:1]
	injectFault(throttling, editResponses(func(page *proofrelayv1.GetBlockEventsResponse) { page.Blocks = page.Blocks[:1] }))

	_, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Less(t, countRequests(throttling), blockCount/2)
}

func TestFollowEventsDropsKindsThatWereNotRequested(t *testing.T) {
	n := startNetwork(t)
	n.commitTransfer(7)
	n.publishBlocks()
	injectFault(n.kestrel.validators, editResponses(func(page *proofrelayv1.GetBlockEventsResponse) {
		page.Blocks[0].Events[0].Body = n.Kestrel.GetBlock(1).Events[0].Body
	}))

	for block, err := range n.kestrel.sdk.FollowEvents(n.ctx, 1, protocol.EventBlockSummary) {
		require.NoError(t, err)
		require.Len(t, block.Events, 1)
		break
	}
}

func TestCursorOfAnAddressSetSurvivesAChangeOfTheSet(t *testing.T) {
	n := startNetwork(t)
	n.commitDeposits()
	n.publishBlocks()
	listFirstPage := func(receivers *client.AddressSet, cursor client.Cursor) (positions []string) {
		for page, err := range n.kestrel.sdk.FollowDepositsToSet(n.ctx, receivers, cursor) {
			require.NoError(t, err)
			for _, deposit := range page.Deposits {
				require.True(t, receivers.Contains(deposit.Receiver))
				require.NotZero(t, deposit.TransactionID)
				positions = append(positions, fmt.Sprintf("%d:%d sequence %d", deposit.Cursor.Height, deposit.Cursor.Index, deposit.Sequence))
			}
			break
		}
		return positions
	}
	receivers := client.NewAddressSet(senderKey.Address())
	require.Equal(t, []string{"1:1000000002 sequence 2"}, listFirstPage(receivers, client.Cursor{}))
	receivers.Add(receiver)
	cursor := n.kestrel.sdk.NewCursor(1)
	cursor.Index = 1_000_000_002
	require.Equal(t, []string{"1:1000000003 sequence 3"}, listFirstPage(receivers, cursor))
}

func TestCursorOfTheOtherFollowerIsRefused(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	receivers := client.NewAddressSet(receiver)
	for _, err := range n.kestrel.sdk.FollowDepositsToSet(n.ctx, receivers, expected[1].Cursor) {
		require.ErrorContains(t, err, "is of one address")
		break
	}
	for page, err := range n.kestrel.sdk.FollowDepositsToSet(n.ctx, receivers, client.Cursor{}) {
		require.NoError(t, err)
		_, err = collectDeposits(n.ctx, n.kestrel, page.Deposits[0].Cursor)
		require.ErrorContains(t, err, "is of a set of addresses")
		deposits, err := collectDeposits(n.ctx, n.kestrel, page.Cursor)
		require.NoError(t, err)
		require.Equal(t, expected[2:], deposits)
		break
	}
}

func TestUnreachableSourceCostsDepositsOnlyTheirTransactionIDs(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	injectFault(n.osprey.validators, failWithCode(connect.CodeUnavailable))
	expected[0].TransactionID = protocol.Hash{}
	expected[1].TransactionID = protocol.Hash{}

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, expected, deposits)
}

func TestFollowerOutlastsAnOutageOfTheOnlyArchive(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	pruneHistory(n.kestrel.validators[:3], 1)
	n.publishBlocks()
	var requestCount atomic.Int64
	injectFault(n.kestrel.validators[3:], withoutArchive(func(ctx context.Context, response proto.Message) error {
		if requestCount.Add(1) > 3 {
			return nil
		}
		return failWithCode(connect.CodeUnavailable)(ctx, response)
	}))

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, expected, deposits)
}

func TestCursorFarAboveTheTipIsRejected(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	_, err := collectDeposits(n.ctx, n.kestrel, n.kestrel.sdk.NewCursor(1<<40))
	require.ErrorContains(t, err, "is above height 1, the latest of ledger kestrel")
}

func TestEndpointThatSlowsDownGraduallyCannotRemoveTransactionIDs(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	// Each answer arrives within the hedge delay that the earlier ones have earned.
	for _, delayMilliseconds := range []int{800, 1200, 1700, 2300, 3100, 3700, 3700} {
		injectFault(n.osprey.validators[:1], func(ctx context.Context, response proto.Message) error {
			if _, isPage := response.(*proofrelayv1.GetBlockEventsResponse); !isPage {
				return nil
			}
			return delayResponses(time.Duration(delayMilliseconds)*time.Millisecond)(ctx, response)
		})
		_, err := n.osprey.sdk.GetEncodedBlocks(n.ctx, nil, 1, 1)
		require.NoError(t, err)
	}
	injectFault(n.osprey.validators[:1], withholdResponses)

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Equal(t, expected, deposits)
}

func TestCursorOfAnotherLedgerOrNetworkIsRejected(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	getStoredCursor := func(ledger *testLedger) (cursor client.Cursor) {
		for page, err := range ledger.sdk.ReadDeposits(n.ctx, receiver, client.Cursor{}, 1) {
			require.NoError(t, err)
			require.NoError(t, cursor.UnmarshalText([]byte(page.Cursor.String())))
		}
		return cursor
	}
	otherNetwork := *n.config
	otherNetwork.NetworkID[0]++
	otherClient, err := client.New(&otherNetwork)
	require.NoError(t, err)
	for _, cursor := range []client.Cursor{getStoredCursor(n.osprey), otherClient.Ledgers()[0].NewCursor(2)} {
		_, err := collectDeposits(n.ctx, n.kestrel, cursor)
		require.ErrorContains(t, err, "belongs to another ledger or network", cursor)
	}
	deposits, err := collectDeposits(n.ctx, n.kestrel, getStoredCursor(n.kestrel))
	require.NoError(t, err)
	require.Equal(t, expected[2:], deposits)
}

func TestCursorWithoutOriginIsRejectedWithItsReplacement(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	// Releases 0.2.0 and 0.3.0 printed these.
	for text, skippedCount := range map[string]int{"2:0": 2, "1:1": 1, "2:0@kestrel": 2} {
		cursor, err := client.ParseCursor(text)
		require.NoError(t, err)
		_, err = collectDeposits(n.ctx, n.kestrel, cursor)
		require.ErrorContains(t, err, "does not name its ledger and network", text)

		_, replacement, _ := strings.Cut(err.Error(), "replace it with ")
		require.NoError(t, cursor.UnmarshalText([]byte(replacement)))
		deposits, err := collectDeposits(n.ctx, n.kestrel, cursor)
		require.NoError(t, err)
		require.Equal(t, expected[skippedCount:], deposits)
	}
}

func TestCursorOfANetworkFileWithoutIDNamesItsNetwork(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	n.publishBlocks()
	newVersion1Cursor := func(genesisTime time.Time) client.Cursor {
		network := *n.config
		network.Version, network.NetworkID, network.GenesisVersion, network.GenesisTime = 1, protocol.Hash{}, 0, genesisTime
		sdk, err := client.New(&network)
		require.NoError(t, err)
		defer sdk.Close()
		return sdk.Ledgers()[0].NewCursor(2)
	}
	deposits, err := collectDeposits(n.ctx, n.kestrel, newVersion1Cursor(n.config.GenesisTime))
	require.NoError(t, err, "the cursor stays valid when the file gains its network ID")
	require.Equal(t, expected[2:], deposits)
	_, err = collectDeposits(n.ctx, n.kestrel, newVersion1Cursor(n.config.GenesisTime.Add(time.Second)))
	require.ErrorContains(t, err, "belongs to another ledger or network")
}
