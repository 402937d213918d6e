package explorer

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/explorer/overview"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *testNetwork) waitForBacklog(expectedCount float64) overviewResponse {
	n.t.Helper()
	return waitForDocument(n, "/api/overview", func(t *assert.CollectT, report overviewResponse) {
		backlog := report.Ledgers[0].Outbound.Backlog
		require.NotEmpty(t, backlog)
		assert.InDelta(t, expectedCount, backlog[len(backlog)-1][1], 0)
	})
}

func (n *testNetwork) listAllPayments(address, parameters string) (payments []payment) {
	n.t.Helper()
	for cursor := ""; ; {
		page := fetchJSON[addressResponse](n.t, n.url+"/api/addresses/"+address+"?cursor="+cursor+"&"+parameters, http.StatusOK)
		payments = append(payments, page.Payments...)
		if cursor = page.NextCursor; cursor == "" {
			return payments
		}
	}
}

func TestHistoryAndEarningsAreWholeAfterACrash(t *testing.T) {
	t.Parallel()
	const transferCount = 1050
	n := startWithoutRelayers(t)
	n.saveNumberedTransfers(transferCount)
	n.waitForBacklog(transferCount)
	incoming := fetchJSON[addressResponse](t, n.url+"/api/addresses/"+n.receiver, http.StatusOK)
	assert.True(t, incoming.IncomingTruncated)
	assert.Equal(t, client.StateSaved, incoming.Payments[0].State)
	assert.Equal(t, n.listAllPayments(n.sender, "limit=1000"), n.listAllPayments(n.receiver, "limit=77"))

	n.startProcesses(devnet.RoleRelayer)
	n.waitForBacklog(0)
	n.killProcesses(n.server)
	n.startProcesses(devnet.RoleGateway)
	waitForDocument(n, "/api/overview", func(t *assert.CollectT, report overviewResponse) {
		moved := protocol.NewAmount(transferCount * 1_500_010)
		assert.Contains(t, report.Backing, overview.Backing{Ledger: "kestrel", Denom: "uusd", Escrowed: moved, Vouchers: moved, Verdict: overview.VerdictBacked})
		assert.Len(t, report.Latest.Payments, overview.LatestPaymentCount)
		for _, ledger := range report.Ledgers {
			assert.EqualValues(t, 1, ledger.FirstHeight)
			require.Len(t, ledger.Relayers, 1)
			assert.Equal(t, protocol.NewAmount(transferCount*10), ledger.Relayers[0].Fees[0].Amount)
			relayer := fetchJSON[addressResponse](t, n.url+"/api/addresses/"+ledger.Relayers[0].Address, http.StatusOK)
			assert.Equal(t, relayer.Balances, ledger.Relayers[0].Fees)
			assert.EqualValues(t, 1, max(relayer.Coverage[0].FirstHeight, relayer.Coverage[1].FirstHeight))
		}
	})

	sent := n.listAllPayments(n.sender, "limit=1000")
	memos := make(map[string]bool)
	for _, row := range sent {
		memos[row.Memo] = true
		require.Equal(t, client.StateAcknowledged, row.State)
	}
	assert.Len(t, sent, transferCount)
	assert.Len(t, memos, transferCount)
	assert.ElementsMatch(t, sent, n.listAllPayments(n.receiver, "limit=77"))
	filtered := n.listAllPayments(n.sender, "limit=1&memo=order+7")
	require.Len(t, filtered, 1)
	assert.Equal(t, "order 7", filtered[0].Memo)
}

func TestReceiverPagesThroughCreditedRefundedAndWaitingTransfersInOrder(t *testing.T) {
	t.Parallel()
	n := startWithoutRelayers(t)
	n.saveExpiredTransfer()
	refundedID := n.saveExpiredTransfer()
	paused := protocol.DenomParameters{Name: "kestrel/ukes", Paused: true}
	n.executeGovernance(n.Osprey, &protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: paused})
	n.startProcesses(devnet.RoleRelayer)
	for range 3 {
		n.saveOnChannel(0, "ukes", 100_000)
		n.waitForDetail(n.saveOnChannel(0, "uusd", 100_000), "^the credit was proven")
	}
	n.waitForDetail(refundedID, "returned to the sender")
	n.waitForBacklog(3)
	waitForDocument(n, "/api/addresses/"+n.receiver, func(t *assert.CollectT, page addressResponse) {
		require.Len(t, page.Payments, 8)
		assert.Equal(t, client.StateAcknowledged, page.Payments[0].State)
	})
	expected := n.listAllPayments(n.sender, "")
	for _, limit := range []string{"1", "2", "4", "50"} {
		assert.Equal(t, expected, n.listAllPayments(n.receiver, "limit="+limit), "limit %s", limit)
	}
	assert.Len(t, n.listAllPayments(n.receiver, "limit=1&memo=expired"), 2)
}

func TestReceiverSeesARefundBesideAnUnsettledPacketOfItsBatch(t *testing.T) {
	t.Parallel()
	n := startWithoutRelayers(t)
	expired, declined := n.newTransfer("expired"), n.newTransfer("")
	declined.Denom = "ukes"
	declined.Receiver = n.LoadAccount(t, "alice").Address()
	expired.TimeoutHeight = 1
	// A block can end between the two transactions of one request, so the setup repeats until a pair shares a batch.
	var refundedID string
	pairCount := 0
	for sharesBatch := false; !sharesBatch; pairCount++ {
		require.Less(t, pairCount, 5, "no pair of transfers shares a batch")
		statuses := n.saveOperations(declined, expired)
		first, second := statuses[0], statuses[1]
		sharesBatch = first.Included.Height == second.Included.Height && first.StreamID == second.StreamID && first.BatchIndex == second.BatchIndex
		refundedID = second.ID.String()
	}
	paused := protocol.DenomParameters{Name: "kestrel/ukes", Paused: true}
	n.executeGovernance(n.Osprey, &protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: paused})
	n.startProcesses(devnet.RoleRelayer)
	n.waitForDetail(refundedID, "returned to the sender")
	n.waitForBacklog(float64(pairCount))
	waitForDocument(n, "/api/addresses/"+n.receiver, func(t *assert.CollectT, page addressResponse) {
		require.Len(t, page.Payments, pairCount)
		for _, row := range page.Payments {
			assert.Equal(t, client.StateRefunded, row.State)
		}
	})
}

func TestWaitingTransferNamesItsCause(t *testing.T) {
	t.Parallel()
	n := startWithoutRelayers(t)
	for range 3 {
		n.openOrderedChannel()
	}

	n.saveOnChannel(1, "uusd", 1)
	behindExpiredID := n.saveOnChannel(1, "uusd", 100_000)
	behindExpired := n.waitForDetail(behindExpiredID, "because sequence 0 of its ordered channel has expired, and waits for a relayer")
	assert.True(t, behindExpired.Packet.Refundable)
	assert.Zero(t, behindExpired.Packet.EstimatedTimeout)

	n.saveOnChannel(2, "uusd", 50_000)
	n.waitForDetail(n.saveOnChannel(2, "uusd", 100_000), "deliver it; refundable from osprey height 50000, about .*, if sequence 0 ")

	paused := protocol.DenomParameters{Name: "kestrel/ukes", MinimumFee: protocol.NewAmount(3), Paused: true}
	n.executeGovernance(n.Osprey, &protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: paused})
	declinedID := n.saveOnChannel(3, "ukes", 60_000)
	behindDeclinedID := n.saveOnChannel(3, "uusd", 100_000)
	n.startProcesses(devnet.RoleRelayer)
	n.waitForDetail(declinedID, `osprey declined it at height \d+, because its denom was paused there; refundable from osprey height 60000`)
	n.waitForDetail(behindDeclinedID, "osprey declined an earlier transfer of its ordered channel; refundable from osprey height 60000")
	waitForDocument(n, "/api/transactions/"+behindDeclinedID, func(t *assert.CollectT, behindDeclined transactionResponse) {
		require.NotNil(t, behindDeclined.Declined)
		require.NotZero(t, behindDeclined.Declined.RefundTime)
		assert.Contains(t, behindDeclined.Detail, "height 60000, about "+behindDeclined.Declined.RefundTime.Format(time.RFC3339))
	})
	assert.Equal(t, protocol.NewAmount(1_500_010), n.waitForDetail(behindExpiredID, "returned to the sender").Returned)

	// A voucher has a symbol only while its home ledger is reachable.
	waitForSymbols := func(expected map[string]bool) {
		waitForDocument(n, "/api/denoms", func(t *assert.CollectT, denoms map[string][]protocol.DenomStatus) {
			hasSymbol := make(map[string]bool)
			for _, denom := range slices.Concat(denoms["kestrel"], denoms["osprey"]) {
				hasSymbol[denom.Name] = denom.Symbol != ""
			}
			assert.Subset(t, hasSymbol, expected)
		})
	}
	waitForSymbols(map[string]bool{"kestrel/uusd": true, "osprey/uosp": true})
	n.killProcesses(n.ListValidators("osprey")...)
	assert.Equal(t, client.StateSaved, n.waitForDetail(declinedID, `osprey declined it at height \d+.* after it resumes`).State)
	undeliveredID := n.executeOperations(n.newTransfer("undelivered"))
	n.waitForDetail(undeliveredID, "may have been credited: this server cannot get the latest blocks of osprey")
	assert.Equal(t, client.StateSaved, n.waitForDetail(declinedID, "osprey declined it").State)
	waitForSymbols(map[string]bool{"kestrel/uusd": true, "osprey/uosp": false})
	var declinedIDs []string
	for _, listed := range n.listAllPayments(n.sender, "") {
		if listed.IsDeclined {
			declinedIDs = append(declinedIDs, listed.ID.String())
		}
	}
	assert.Equal(t, []string{behindDeclinedID, declinedID}, declinedIDs)
}

func TestInflowLimitIsTheCauseOnAnOrderedChannel(t *testing.T) {
	t.Parallel()
	n := startWithoutRelayers(t)
	n.openOrderedChannel()
	limit := protocol.FlowLimit{WindowSeconds: 3600, MaxInflow: protocol.NewAmount(2_000_000)}
	n.executeGovernance(n.Osprey, &protocol.Governance{
		Action: protocol.ActionUpdateDenom, Denom: protocol.DenomParameters{Name: "kestrel/uusd", FlowLimit: limit},
	})
	n.saveOnChannel(1, "uusd", 100_000)
	overLimitID, laterID := n.saveOnChannel(1, "uusd", 100_000), n.saveOnChannel(1, "uusd", 100_000)
	n.startProcesses(devnet.RoleRelayer)
	for id, expectedCause := range map[string]protocol.DeclineCause{overLimitID: protocol.DeclineOverLimit, laterID: protocol.DeclineOutOfOrder} {
		waitForDocument(n, "/api/transactions/"+id, func(t *assert.CollectT, declined transactionResponse) {
			require.NotNil(t, declined.Declined)
			assert.Equal(t, expectedCause, declined.Declined.Cause)
		})
	}
}

func TestReferenceOfAnExpiredTransactionIsNotIncluded(t *testing.T) {
	t.Parallel()
	n := startWithoutRelayers(t, useExplorerCommand)
	reference := n.signUnsentTransfer()
	assert.Equal(t, client.StateNotIncluded, n.waitForDetail(reference.String(), "^never executed").State)
	assert.Equal(t, client.StateUnknown, n.waitForDetail(reference.ID.String(), "does not prove that it failed").State)
}

func TestPrunedOutcomeIsNotReportedAsUnpaid(t *testing.T) {
	t.Parallel()
	n := startWithoutRelayers(t, useExplorerCommand, configureShortHistory)
	n.waitForBacklog(0)
	indexedID := n.executeOperations(n.newTransfer("indexed"))
	n.waitForDetail(indexedID, "^finalized")
	require.NoError(t, n.server.Stop())
	prunedID := n.executeOperations(n.newTransfer("pruned"))
	prunedHeight := n.waitUntilNextBlocksArePruned()

	n.startProcesses(devnet.RoleExplorer)
	assert.Equal(t, client.StateUndetermined, n.waitForDetail(indexedID, `may have been credited: no archive that this server reaches has the blocks of kestrel below height \d+`).State)
	assert.Equal(t, client.StateUnknown, n.waitForDetail(prunedID, `does not prove that it failed; no archive that this server reaches has the blocks of kestrel below height \d+`).State)
	assert.Greater(t, n.waitForBacklog(2).Latest.Coverage[0].FirstHeight, prunedHeight)
	n.startProcesses(devnet.RoleRelayer)
	n.waitForBacklog(0)
}

func TestExplorerCommandIsReadOnlyAndStartsWithoutLedgers(t *testing.T) {
	t.Parallel()
	n := createNetwork(t, useExplorerCommand)
	n.startProcesses(devnet.RoleExplorer)
	n.waitForDetail(protocol.Hash{}.String(), "cannot get the latest blocks of kestrel; .* of osprey$")
	assert.Len(t, fetchJSON[overviewResponse](t, n.url+"/api/overview", http.StatusOK).Warnings, 2)
	addressURL := n.url + "/api/addresses/" + n.sender
	assert.Equal(t, "ledger kestrel is unavailable to this server", fetchJSON[addressResponse](t, addressURL, http.StatusOK).BalancesError)

	for url, expectedField := range map[string]string{
		addressURL + "x":               "address",
		addressURL + "?limit=1001":     "limit",
		addressURL + "?cursor=x":       "cursor",
		addressURL + "?cursor=.x":      "cursor",
		addressURL + "?view=x":         "view",
		n.url + "/api/transactions/00": "id",
	} {
		assert.Contains(t, fetchJSON[map[string]string](t, url, http.StatusBadRequest)["error"], expectedField)
	}

	response, err := http.Post(n.url+"/v1/transactions", "application/json", strings.NewReader("{}"))
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusMethodNotAllowed, response.StatusCode)
	assert.Contains(t, response.Header.Get("Content-Security-Policy"), "default-src 'none'")
}
