package ledger

import (
	"fmt"
	"math"
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// This file has every rule in which version 1 differs, other than the layout in channel/version1.go. Blocks and
// snapshots of release 0.1.0 must replay and load, so each root and decision of validity must equal that release's.

// Limits of a version 1 block.
const (
	// MaxBlockTransactions bounds user transactions, and separately the packets of the delivered
	// batches and those of the settled batches.
	MaxBlockTransactions = 1_500_000
	// MaxLaneBytes bounds the envelopes and bodies of each lane, inline or not.
	MaxLaneBytes = 384 << 20
)

var version1Limits = BlockLimits{
	MaxTransactions:     MaxBlockTransactions,
	MaxSignatures:       MaxBlockTransactions + MaxBlockGovernanceOperations*protocol.MaxValidators,
	MaxBundleBytes:      MaxLaneBytes,
	MaxDeliveredPackets: MaxBlockTransactions,
	MaxDeliveryBytes:    MaxLaneBytes,
	MaxSettledPackets:   MaxBlockTransactions,

	maxListedTransactions: MaxBlockTransactions,
	maxEnvelopeBytes:      MaxLaneBytes,
	maxExecuted:           quota{math.MaxInt32, math.MaxInt32, math.MaxInt32, math.MaxInt32, math.MaxInt32},
	freeSkippedBytes:      math.MaxInt32,
	freeSkippedSignatures: math.MaxInt32,
}

func (m *metadata) isVersion1() bool { return m.active.Version == protocol.Version1 }

// hasVersion1Encoding reports whether the metadata has nothing that release 0.1.0 cannot store.
func (m *metadata) hasVersion1Encoding() bool {
	return m.isVersion1() && m.scheduledUpgrade == Upgrade{} && m.client.ActivationHeight() == 0
}

// getDepositMultiplier returns 0 in version 1, whose channels have no deposit.
func (m *metadata) getDepositMultiplier() uint64 {
	if m.isVersion1() {
		return 0
	}
	return m.table.Limits.ChannelDepositMultiplier
}

// checkVersion1Operation refuses an operation that a transaction without a network ID cannot carry.
func checkVersion1Operation(operation protocol.Operation) error {
	governance, isGovernance := operation.(*protocol.Governance)
	if operation.Kind() == protocol.OperationCloseChannel || (isGovernance && governance.Action > protocol.ActionUpgrade) {
		return protocol.Rejectf(protocol.CodeInvalidField, "operation", operation.Kind(),
			"needs protocol version 2, but the transaction has no network_id")
	}
	return nil
}

// checkSkippable returns why a block cannot hold transaction, which failed. No block holds an encoding of a later
// version: the previous release cannot decode it, so one proposer could split the validators during an upgrade.
// Version 1 also refuses an unknown denom, a low fee, and an ActionUpgrade that lacks its quorum.
func (m *metadata) checkSkippable(transaction *Transaction, failure error) error {
	if transaction.getVersion() > m.active.Version {
		return failure
	}
	if !m.isVersion1() {
		return nil
	}
	governance := transaction.getGovernance()
	if governance != nil && governance.Action == protocol.ActionUpgrade {
		return failure
	}
	if governance != nil {
		return nil
	}
	return m.checkFee(transaction, m.GetDebitKey(transaction).Denom)
}

// checkVersion1Delivery makes a batch of a shared stream wait for the upgrade. Until then an honest counterparty
// sends only close markers there, which do not expire.
func (m *metadata) checkVersion1Delivery(header *protocol.BatchHeader) error {
	if m.isVersion1() && protocol.IsSharedStream(header.StreamID) {
		return ErrUpgradePending
	}
	return nil
}

// checkVersion1Declines fails if the block at blockHeight would decline a packet of relay that is not refundable
// within protocol.MaxTimeout. Only version 1 allowed such a timeout, because it declined nothing. Exempting its
// batches from pauses and limits instead would let a hostile quorum bypass those.
func (m *metadata) checkVersion1Declines(channels channel.View, relay *Relay, blockHeight uint64) (err error) {
	if relay.Body == nil || m.isVersion1() || protocol.IsSharedStream(relay.Message.Batch.StreamID) {
		return nil
	}
	body := relay.Body
	maxTimeoutHeight := blockHeight + m.parameters.view.Schedule.CountBlocks(protocol.MaxTimeout)
	denoms := m.table.listInboundDenoms(body)
	// An unlisted denom freezes the client.
	if slices.Max(body.layout.TimeoutHeights) <= maxTimeoutHeight || slices.Contains(denoms, unlistedDenom) {
		return nil
	}
	denomStates := slices.Clone(m.denomStates)
	// The caller reports a batch that is not deliverable.
	_, _ = channels.PlanDelivery(relay.getIncomingBatch(), blockHeight, func(index int) bool {
		payment := &body.payments[index]
		denom := denoms[payment.denomOffset]
		isAdmitted := admitPayment(&m.table.Denoms[denom], &denomStates[denom].flow, payment)
		if !isAdmitted && body.layout.TimeoutHeights[index] > maxTimeoutHeight {
			err = ErrCreditBlocked
		}
		return isAdmitted
	})
	return err
}

// GetMaxDeclinedTimeoutHeight returns the proof height from which the next block refunds every packet of streamID
// that a receipt does not credit, or math.MaxUint64. It ends the packets that version 2 declined despite checkVersion1Declines.
func (m *metadata) GetMaxDeclinedTimeoutHeight(streamID uint64) uint64 {
	if m.active.Version < protocol.Version3 {
		return math.MaxUint64
	}
	destination := protocol.Schedule{BlockInterval: m.parameters.view.Counterparty.BlockInterval.Duration}
	return destination.GetMaxDeclinedTimeoutHeight(streamID, m.client.ActivationHeight())
}

// finishVersion1 executes a block whose relay messages precede its transactions.
func (x *Execution) finishVersion1(proposer protocol.Address, relays []*Relay) (*Result, error) {
	if err := x.applyRelays(relays); err != nil {
		return nil, err
	}
	if err := x.applyBundles(x.queuedBundles); err != nil {
		return nil, fmt.Errorf("block %d: %w", x.block.height, err)
	}
	x.block.finishVersion1Transactions(proposer)
	return x.block.finishBlock(proposer, relays), nil
}

// finishVersion1 builds a block whose relay messages precede its transactions.
func (b *ProposalBuilder) finishVersion1(proposer protocol.Address, relays []*Relay) {
	b.addRelays(relays)
	b.executeCandidates(b.queuedBundles)
	b.block.finishVersion1Transactions(proposer)
}

// finishVersion1Transactions pays the validators' whole share of the fees to the proposer.
func (e *execution) finishVersion1Transactions(proposer protocol.Address) {
	for _, sum := range e.distributeCharges() {
		e.creditAccount(proposer, sum.denom, sum.amount)
	}
}

// migrateToVersion2 converts the state at the end of the last version 1 block, or of a later genesis. The
// next block's transactions are then admitted and executed against a parent of their own version.
func (e *execution) migrateToVersion2() {
	e.channels.MigrateToVersion2()
	e.storeParameters()
}
