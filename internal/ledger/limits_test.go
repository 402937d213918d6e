package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

// newSlowLedger returns a ledger whose blocks execute up to 200 transactions.
func newSlowLedger(t *testing.T) *ledgertest.Ledger {
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 100, ChannelDepositMultiplier: 1000}
	return ledgertest.NewPair(t, ledgertest.Options{Limits: &limits}).Kestrel
}

func signRepeatedly(count int, sign func() protocol.SignedTransaction) []protocol.SignedTransaction {
	transactions := make([]protocol.SignedTransaction, count)
	for index := range transactions {
		transactions[index] = sign()
	}
	return transactions
}

func buildBlock(host *ledgertest.Ledger, bundles ...[]protocol.SignedTransaction) *ledger.Block {
	block := new(ledger.Block)
	for _, transactions := range bundles {
		block.Bundles = append(block.Bundles, host.BuildBundle(transactions...))
	}
	return block
}

func TestEachResourceIsBoundedAndItsFloodDisplacesNoPlainTransfer(t *testing.T) {
	host := newSlowLedger(t)
	account := newFundedTreasury(t, host)
	dust := host.BuildTransfer(1)
	dust.Memo = strings.Repeat("m", protocol.MaxMemoSize)
	dustSize := len(host.SignOperation(2, dust))
	for expectedError, testCase := range map[string]struct {
		maxCount int
		sign     func() protocol.SignedTransaction
	}{
		"more than 12 new channels": {12, func() protocol.SignedTransaction { return host.SignOperation(2, buildOpenChannel(host)) }},
		"more than 25600 bytes":     {25_600 / (dustSize + 3 - 256), func() protocol.SignedTransaction { return host.SignOperation(2, dust) }},
		"more than 100 payment IDs": {100, func() protocol.SignedTransaction { return signNewPayment(host) }},
		"more than 50 signatures":   {50, func() protocol.SignedTransaction { return account.signOperation(account.buildTransfer(), nil) }},
	} {
		flood := signRepeatedly(3*testCase.maxCount, testCase.sign)
		_, err := host.State().Execute(buildBlock(host, flood[:testCase.maxCount+1]))
		require.ErrorContains(t, err, expectedError)

		plain := signRepeatedly(20, func() protocol.SignedTransaction { return signTransfer(host, 0) })
		candidates := buildBlock(host, slices.Concat(flood, plain[:10]), plain[10:])
		require.GreaterOrEqual(t, testCase.maxCount*host.State().Limits().WeighTransaction(&candidates.Bundles[0].Transactions[0]), 200)
		require.Equal(t, 1, host.State().Limits().WeighTransaction(&candidates.Bundles[1].Transactions[0]))
		for _, expectedCount := range []int{testCase.maxCount + len(plain), testCase.maxCount, testCase.maxCount, 0} {
			block, _ := host.CommitProposal(candidates, ledger.ProposalOptions{})
			require.Equal(t, expectedCount, block.Counts.Transactions, expectedError)
		}
	}
}

func TestUsedUpResourceDefersOnlyItsUsersAndTheirSuccessors(t *testing.T) {
	host := newSlowLedger(t)
	signSequenced := func(accountIndex int, number uint64, operation protocol.Operation) protocol.SignedTransaction {
		transaction := host.BuildTransaction(operation)
		transaction.Sequence = &protocol.AccountSequence{Number: number, ValidFromHeight: 1}
		return transaction.Sign(ledgertest.DeriveAccountKey(accountIndex))
	}
	openings := signRepeatedly(12, func() protocol.SignedTransaction { return host.SignOperation(0, buildOpenChannel(host)) })
	block, _ := host.CommitProposal(buildBlock(host,
		[]protocol.SignedTransaction{signSequenced(1, 0, host.BuildTransfer(1))},
		append(openings, signSequenced(1, 1, host.BuildTransfer(1)), signSequenced(2, 0, host.BuildTransfer(1))),
		[]protocol.SignedTransaction{signTransfer(host, 0), signSequenced(2, 1, host.BuildTransfer(1))},
	), ledger.ProposalOptions{})
	require.Equal(t, ledger.Counts{Transactions: 11 + 3, SentPackets: 3}, block.Counts)
	require.Empty(t, block.Skipped, "a skipped successor would leave the pools with its bundle")
}

func TestFailingTransactionsTakeNoCapacityFromOthers(t *testing.T) {
	host := newSlowLedger(t)
	_, err := host.State().Execute(&ledger.Block{Bundles: []*ledger.Bundle{buildTransferBundle(host, 201, 0)}})
	require.ErrorContains(t, err, "more than 200 transactions")

	candidates := &ledger.Block{Bundles: []*ledger.Bundle{buildTransferBundle(host, 0, 300)}}
	for range 25 {
		candidates.Bundles = append(candidates.Bundles, buildTransferBundle(host, 10, 10), buildTransferBundle(host, 0, 10))
	}
	block, _ := host.CommitProposal(candidates, ledger.ProposalOptions{})
	require.Equal(t, 200, block.Counts.Transactions)
}

func TestSkippedTransactionsAreBoundedByTheExecutedOnes(t *testing.T) {
	host := newFixture(t).Kestrel
	unfunded := buildTransferBundle(host, 0, 200)
	_, err := host.State().Execute(&ledger.Block{Bundles: []*ledger.Bundle{unfunded}})
	require.ErrorContains(t, err, "expected at most 32768")
	require.Len(t, host.CommitBlock(&ledger.Block{Bundles: []*ledger.Bundle{buildTransferBundle(host, 400, 0), unfunded}}).Skipped, 200)

	block, proposal := host.CommitProposal(&ledger.Block{Bundles: []*ledger.Bundle{buildTransferBundle(host, 400, 400)}}, ledger.ProposalOptions{})
	require.Equal(t, 400, block.Counts.Transactions)
	require.Len(t, proposal.RepackedBundles, 1)
}

func TestForgedApprovalsCountAsSkippedSignatures(t *testing.T) {
	host := newFixture(t).Kestrel
	forged := host.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
	forged.Approvals = make([]protocol.Approval, protocol.MaxValidators)
	block := buildBlock(host, signRepeatedly(3, func() protocol.SignedTransaction { return host.SignOperation(0, forged) }))
	require.Equal(t, 303, block.Bundles[0].SignatureCount())
	_, err := host.State().Execute(block)
	require.ErrorContains(t, err, "303 signatures, expected at most 32768 and 256")
}

func TestInvalidBlockStopsVerifyingApprovalsAtTheSkipLimit(t *testing.T) {
	host := newFixture(t).Kestrel
	forged := host.Approve(&protocol.Governance{Action: protocol.ActionFreezeClient})
	forged.Approvals[len(forged.Approvals)-1].Signature[0] ^= 1
	const operationCount = 900
	block := buildBlock(host, signRepeatedly(operationCount, func() protocol.SignedTransaction {
		return host.SignOperation(0, forged)
	}))
	_, err := host.State().Execute(block)
	require.ErrorContains(t, err, "its skipped transactions have")
	// A block may skip 256 signatures, and one for every 8 that it executes.
	maxVerifiedCount := 256/(1+len(forged.Approvals)) + operationCount/9 + 1
	require.Positive(t, block.CountApprovalChecks())
	require.LessOrEqual(t, block.CountApprovalChecks(), maxVerifiedCount)
}

func TestDeclaredSizesAreCheckedBeforeAnyBodyIsFetched(t *testing.T) {
	runOnBothVersions(t, func(t *testing.T, f fixture) {
		limits := f.Kestrel.State().Limits()
		bundle := protocol.BlockItem{Kind: protocol.ItemBundle, Reference: protocol.BodyReference{Size: protocol.MaxBundleSize}}
		bundles := slices.Repeat([]protocol.BlockItem{bundle}, limits.MaxBundleBytes/protocol.MaxBundleSize+1)
		require.NoError(t, limits.CheckItems(&ledger.BlockItems{Bundles: bundles[1:]}))
		require.ErrorContains(t, limits.CheckItems(&ledger.BlockItems{Bundles: bundles}), "transaction lane")

		checkDeliveries := func(count, packetCount, bodySize int) error {
			message := protocol.RelayMessage{Kind: protocol.RelayReceiveBatch, Batch: protocol.BatchHeader{PacketCount: packetCount}}
			item := protocol.BlockItem{Envelope: message.Encode(), Reference: protocol.BodyReference{Size: bodySize}}
			return limits.CheckItems(&ledger.BlockItems{Relays: slices.Repeat([]protocol.BlockItem{item}, count)})
		}
		require.NoError(t, checkDeliveries(limits.MaxDeliveredPackets/1000, 1000, 1))
		require.ErrorContains(t, checkDeliveries(limits.MaxDeliveredPackets/1000+1, 1000, 1), "delivery lane")
		require.ErrorContains(t, checkDeliveries(limits.MaxDeliveryBytes/400_000+1, 1000, 400_000), "delivery lane")
		require.ErrorContains(t, checkDeliveries(1, 1, 1000), "too large for packet_count 1")
	})
}

func TestLargeDeliveriesAreProvenBeforeAnyBodyIsFetched(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{})
	host := pair.Kestrel
	pair.Osprey.CommitTransactions(pair.Osprey.SignOperation(0, pair.Osprey.BuildTransfer(5)))
	block := host.BuildRelayBlock(host.ListPendingRelays()...)
	header := block.Relays[0].BuildItem()
	delivery := block.Relays[1].BuildItem()
	delivery.Reference.Size = 17 << 20
	message := block.Relays[1].Message
	message.Batch.BatchIndex++
	forged := delivery
	forged.Envelope = message.Encode()
	checkDeliveries := func(relays ...protocol.BlockItem) error {
		return host.State().CheckDeliveries(&ledger.BlockItems{Relays: relays})
	}

	require.NoError(t, checkDeliveries(header, delivery))
	require.Equal(t, ledger.ReasonUnknownHeight, ledger.GetRelayReason(checkDeliveries(delivery)))
	require.Equal(t, ledger.ReasonInvalidProof, ledger.GetRelayReason(checkDeliveries(header, delivery, forged)))
	require.Equal(t, ledger.ReasonAlreadyReceived, ledger.GetRelayReason(checkDeliveries(header, delivery, delivery)))
	host.CommitBlock(block)
	require.Equal(t, ledger.ReasonAlreadyReceived, ledger.GetRelayReason(checkDeliveries(delivery)))
}

func TestDeliveryLaneFollowsTheCounterpartysRate(t *testing.T) {
	f := newFixture(t)
	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 300_000, ChannelDepositMultiplier: 1}
	f.Osprey.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateLimits, Limits: limits})
	f.Kestrel.CommitLatestHeader()
	require.Equal(t, 3_600_000, f.Osprey.State().Limits().MaxTransactions)
	require.Equal(t, 80_000, f.Kestrel.State().Limits().MaxTransactions)
	require.Equal(t, 3*3_600_000, f.Kestrel.State().Limits().MaxDeliveredPackets)
}
