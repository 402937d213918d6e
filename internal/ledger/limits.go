package ledger

import (
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// Constants from which the limits of a version 2 block follow. N is BlockLimits.MaxTransactions.
const (
	// plainTransactionSize covers a payment with a memo of about 50 bytes. Larger transactions
	// share a further N * plainTransactionSize / 2 bytes.
	plainTransactionSize = 256
	// A block may have N/4 signatures beyond the first of each transaction, N/16 new tree entries, and N/2 payment IDs.
	transactionsPerExtraSignature = 4
	transactionsPerNewEntry       = 16
	transactionsPerPaymentID      = 2
	// Skipped transactions pay no fee. They may add 1/8 to the executed ones, and a constant that covers the
	// largest transaction.
	executedPerSkipped    = 8
	freeSkippedBytes      = 32 << 10
	freeSkippedSignatures = 256
	// A relay lane holds what its source can send in 3 of the longer block intervals, so that a backlog drains
	// while traffic continues at the limit.
	relayLaneIntervals  = 3
	minRelayLanePackets = 64 * protocol.MaxBatchPackets
	maxEnvelopeBytes    = 64 << 20
	// lengthPrefixSize bounds what a bundle adds to a transaction.
	lengthPrefixSize = 3
)

// A quota has one count for each resource that executed transactions use up. A plain payment uses only the
// first. The others are separate, so that heavy transactions cannot take the capacity of plain ones.
type quota [resourceCount]int

const (
	resourceTransactions = iota
	resourceExtraBytes
	resourceExtraSignatures
	// resourceNewEntries counts channels and account sequences. The other new state (an account, a replay ID, a
	// packet in flight) is bounded by the transactions and their bytes, on both ledgers.
	resourceNewEntries
	resourcePaymentIDs
	resourceCount
)

var resourceNames = [resourceCount]string{
	"transactions", "bytes beyond 256 per transaction", "signatures beyond one per transaction", "new channels and account sequences",
	"payment IDs",
}

// load is what transactions count toward the limits of a block.
type load struct {
	quota
	byteCount      int
	signatureCount int
}

func (t *Transaction) getLoad() load {
	weighed := load{
		quota:          quota{resourceTransactions: 1},
		byteCount:      len(t.Encoded) + lengthPrefixSize,
		signatureCount: t.SignatureCount(),
	}
	// Only a quorum can make a governance operation succeed, and no customer may keep it out of a block.
	if t.Kind == protocol.OperationGovernance {
		return weighed
	}
	weighed.quota[resourceExtraBytes] = max(0, weighed.byteCount-plainTransactionSize)
	weighed.quota[resourceExtraSignatures] = weighed.signatureCount - 1
	if t.Kind == protocol.OperationOpenChannel {
		weighed.quota[resourceNewEntries]++
	}
	if sequence := t.AccountSequence(); sequence != nil && sequence.Number == 0 {
		weighed.quota[resourceNewEntries]++
	}
	if t.PaymentKey() != nil {
		weighed.quota[resourcePaymentIDs] = 1
	}
	return weighed
}

// addLoad adds other, multiplied by sign.
func (l *load) addLoad(other load, sign int) {
	for resource, count := range other.quota {
		l.quota[resource] += sign * count
	}
	l.byteCount += sign * other.byteCount
	l.signatureCount += sign * other.signatureCount
}

// BlockLimits are the validity limits of one block that depend on the state.
type BlockLimits struct {
	// MaxTransactions bounds the executed transactions.
	MaxTransactions int
	// MaxSignatures and MaxBundleBytes bound all bundles together, skipped transactions included.
	MaxSignatures  int
	MaxBundleBytes int
	// MaxDeliveredPackets and MaxDeliveryBytes bound the RelayReceiveBatch messages with their bodies.
	MaxDeliveredPackets int
	MaxDeliveryBytes    int
	// MaxSettledPackets bounds the packets of the batches that the settlements are about.
	MaxSettledPackets int

	maxListedTransactions int
	maxEnvelopeBytes      int
	maxExecuted           quota
	freeSkippedBytes      int
	freeSkippedSignatures int
}

// Limits returns the limits of the next block.
func (s *State) Limits() BlockLimits {
	if s.isVersion1() {
		return version1Limits
	}
	rate := s.table.Limits.MaxTransactionsPerSecond
	hostInterval := s.parameters.view.Schedule.BlockInterval
	relayDuration := relayLaneIntervals * max(hostInterval, s.parameters.view.Counterparty.BlockInterval.Duration)
	count := countTransactions(rate, hostInterval)
	limits := BlockLimits{
		MaxTransactions:     count,
		MaxDeliveredPackets: max(minRelayLanePackets, countTransactions(s.client.MaxTransactionsPerSecond(), relayDuration)),
		MaxSettledPackets:   max(minRelayLanePackets, countTransactions(rate, relayDuration)),
		maxEnvelopeBytes:    maxEnvelopeBytes,
		// The lower bounds admit any one transaction.
		maxExecuted: quota{
			resourceTransactions:    count,
			resourceExtraBytes:      max(count*plainTransactionSize/2, protocol.MaxTransactionSize),
			resourceExtraSignatures: max(count/transactionsPerExtraSignature, protocol.MaxMultisigKeys),
			resourceNewEntries:      max(count/transactionsPerNewEntry, 2),
			resourcePaymentIDs:      max(count/transactionsPerPaymentID, 1),
		},
		freeSkippedBytes:      freeSkippedBytes,
		freeSkippedSignatures: freeSkippedSignatures,
	}
	if s.client.ActivationHeight() == 0 {
		limits.MaxDeliveredPackets = version1Limits.MaxDeliveredPackets
	}
	// A packet is about 130 bytes shorter than its transaction, which offsets the extra bytes.
	limits.MaxDeliveryBytes = limits.MaxDeliveredPackets * plainTransactionSize
	executedBytes := count*plainTransactionSize + limits.maxExecuted[resourceExtraBytes]
	limits.MaxBundleBytes = executedBytes + executedBytes/executedPerSkipped + freeSkippedBytes
	executedSignatures := count + limits.maxExecuted[resourceExtraSignatures]
	limits.MaxSignatures = executedSignatures + executedSignatures/executedPerSkipped + freeSkippedSignatures
	limits.maxListedTransactions = limits.MaxSignatures
	return limits
}

// countTransactions returns the transactions in duration at a rate per second, rounded up.
func countTransactions(rate uint64, duration time.Duration) int {
	return int((time.Duration(rate)*duration + time.Second - 1) / time.Second)
}

// Weights has one element for each resource of a block, in units of which a block holds BlockLimits.MaxTransactions.
type Weights [resourceCount]int

// These are indexes of Weights.
const (
	TransactionResource = resourceTransactions
	PaymentIDResource   = resourcePaymentIDs
	ResourceCount       = resourceCount
)

// Add adds other to w.
func (w *Weights) Add(other Weights) {
	for resource, weight := range other {
		w[resource] += weight
	}
}

// WeighResources returns what transaction takes of each resource, rounded up.
func (l *BlockLimits) WeighResources(transaction *Transaction) Weights {
	counts := transaction.getLoad().quota
	weights := Weights{resourceTransactions: counts[resourceTransactions]}
	for resource := resourceExtraBytes; resource < resourceCount; resource++ {
		if count := counts[resource]; count > 0 {
			weights[resource] = (count*l.MaxTransactions-1)/l.maxExecuted[resource] + 1
		}
	}
	return weights
}

// WeighTransaction returns the number of plain payments that take as large a part of a block as transaction
// takes of its scarcest resource, or as many signatures. It is at least 1.
func (l BlockLimits) WeighTransaction(transaction *Transaction) int {
	return transaction.CombineWeights(l.WeighResources(transaction))
}

// CombineWeights is BlockLimits.WeighTransaction for a caller that has the result of BlockLimits.WeighResources.
func (t *Transaction) CombineWeights(weights Weights) int {
	return max(t.SignatureCount(), slices.Max(weights[:]))
}

// findExceededResource returns a resource of which executed has too much, or -1.
func (l *BlockLimits) findExceededResource(executed *load) int {
	for resource, count := range executed.quota {
		if count > l.maxExecuted[resource] {
			return resource
		}
	}
	return -1
}

// blockLoad is the load of the bundles that a block has executed so far.
type blockLoad struct {
	executed load
	skipped  load
}

func (b *blockLoad) addOutcome(outcome bundleOutcome) {
	b.executed.addLoad(outcome.load, 1)
	for _, transaction := range outcome.iterateFailures {
		b.markSkipped(transaction)
	}
}

// markSkipped moves transaction from the executed load to the skipped load.
func (b *blockLoad) markSkipped(transaction *Transaction) {
	b.executed.addLoad(transaction.getLoad(), -1)
	b.skipped.addLoad(transaction.getLoad(), 1)
}

func (l *BlockLimits) computeSkipLimit(executed *load) (maxBytes, maxSignatures int) {
	return l.freeSkippedBytes + executed.byteCount/executedPerSkipped,
		l.freeSkippedSignatures + executed.signatureCount/executedPerSkipped
}

func (l *BlockLimits) exceedsSkipLimit(used *blockLoad) bool {
	maxBytes, maxSignatures := l.computeSkipLimit(&used.executed)
	return used.skipped.byteCount > maxBytes || used.skipped.signatureCount > maxSignatures
}

// checkLoad must pass after each bundle, so a validator can refuse a block at the first one that exceeds a limit.
func (l *BlockLimits) checkLoad(used *blockLoad) error {
	if resource := l.findExceededResource(&used.executed); resource >= 0 {
		return fmt.Errorf("it executes more than %d %s", l.maxExecuted[resource], resourceNames[resource])
	}
	if l.exceedsSkipLimit(used) {
		maxBytes, maxSignatures := l.computeSkipLimit(&used.executed)
		return fmt.Errorf("its skipped transactions have %d bytes and %d signatures, expected at most %d and %d",
			used.skipped.byteCount, used.skipped.signatureCount, maxBytes, maxSignatures)
	}
	return nil
}

// CheckItems checks the sizes and packet counts that items declare, so the caller may then fetch their bodies.
func (l BlockLimits) CheckItems(items *BlockItems) error {
	usage := blockUsage{limits: &l}
	for index, item := range items.Relays {
		message, err := protocol.DecodeRelayMessage(item.Envelope)
		bodySize := len(item.Body) + item.Reference.Size
		if err == nil && bodySize > message.Batch.PacketCount*protocol.MaxPacketSize {
			err = fmt.Errorf("body_size %d is too large for packet_count %d", bodySize, message.Batch.PacketCount)
		}
		if err == nil {
			weight := laneCounts{entryCount: message.Batch.PacketCount, byteCount: len(item.Envelope) + bodySize}
			err = usage.addCheckedItem(itemWeight{lane: getLane(message.Kind), laneCounts: weight})
		}
		if err != nil {
			return fmt.Errorf("item %d: %w", index, err)
		}
	}
	for index, item := range items.Bundles {
		weight := laneCounts{entryCount: 1, byteCount: len(item.Body) + item.Reference.Size}
		if err := usage.addCheckedItem(itemWeight{lane: transactionLane, laneCounts: weight}); err != nil {
			return fmt.Errorf("item %d: %w", len(items.Relays)+index, err)
		}
	}
	return nil
}
