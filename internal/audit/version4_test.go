package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// buildPaymentHistory returns a history in which Kestrel credits one payment, refunds another and cancels a third.
func buildPaymentHistory(t *testing.T) history {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	source := pair.Kestrel
	expiring := source.BuildPayment(7)
	expiring.TimeoutHeight = 1
	source.CommitTransactions(source.SignPayment(0, "credited", source.BuildPayment(5)), source.SignPayment(0, "refunded", expiring))
	pair.RelayUntilIdle()
	source.CommitTransactions(source.SignPayment(0, "cancelled", source.BuildCancel()))
	return recordHistory(t, pair)
}

func TestEachViolationOfVersion4IsReported(t *testing.T) {
	require.Empty(t, buildPaymentHistory(t).runAudit(t, [2]uint64{}).Violations)
	require.Empty(t, buildPaymentHistory(t).runAudit(t, [2]uint64{2, 0}).Violations)
	getPayment := func(h history, eventIndex int) *protocol.RecordedPayment {
		return &listEvents[*protocol.PaymentsRecorded](h[kestrel]...)[eventIndex].Payments[0]
	}
	getPaid := func(h history) *protocol.SettlementsPaid {
		return listEvents[*protocol.SettlementsPaid](h[kestrel]...)[0]
	}
	for expectedPattern, mutate := range map[string]func(h history){
		`P2 .* uses payment ID .* again`:            func(h history) { getPayment(h, 1).PaymentID = getPayment(h, 0).PaymentID },
		`P2 .* 1 payment IDs are used by no`:        func(h history) { getPayment(h, 0).Kind = protocol.OperationSend },
		`P2 .* the cancel .* uses no payment ID`:    func(h history) { getPayment(h, 1).TransactionID[0]++ },
		`P3 .* the held fees of ukes`:               func(h history) { getPayment(h, 1).Cancel.Fee = protocol.NewAmount(1) },
		`P3 .* misstates 1 credits .* lists 1`:      func(h history) { getPaid(h).Payments[0].Account[0]++ },
		`P3 .* misstates 1 credits .* lists 0`:      func(h history) { getPaid(h).Payments[1].Fee = protocol.NewAmount(99) },
		`P3 .* misstates 2 credits`:                 func(h history) { getPaid(h).Payments = nil },
		`P2 .* refunds packet 1 of batch .* twice`:  func(h history) { getPaid(h).Payments[1] = getPaid(h).Payments[0] },
		`P2 .* light client accepted protocol_root`: func(h history) { listEvents[*protocol.RootsVerified](h[osprey]...)[0].Roots[0].ProtocolRoot[0]++ },
	} {
		recorded := buildPaymentHistory(t)
		mutate(recorded)
		require.Regexp(t, expectedPattern, fmt.Sprint(recorded.runAudit(t, [2]uint64{}).Violations))
	}
}

func TestRootHistoryKeepsOnlyTheRootsThatALightClientCanAccept(t *testing.T) {
	const headerCount = 3 * protocol.MaxRetainedRoots
	checker := NewChecker(Start{LedgerID: "kestrel"}, Start{LedgerID: "osprey"})
	history := &checker.ledgers[kestrel].rootHistory
	for height := uint64(1); height <= headerCount; height++ {
		checker.recordRoot(kestrel, height, protocol.Hash{byte(height)})
		root, isKnown := history.acceptHeight(height)
		require.True(t, isKnown)
		require.Equal(t, protocol.Hash{byte(height)}, root)
	}
	require.Len(t, history.roots, protocol.MaxRetainedRoots+1)
}
