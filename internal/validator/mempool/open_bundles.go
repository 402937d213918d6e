package mempool

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
	"github.com/proofrelay/proofrelay/protocol"
)

// A proposer orders whole bundles (order.go), so a validator keeps one open bundle per fee class and bundleKind. All of them
// are sealed together, the higher classes first. A transaction with an account sequence joins no higher class than its
// predecessor has. A bundle therefore never depends on one of a lower class or on a later one, and no sender can lower the
// rank of other senders' transactions.

const feeClassCount = int(protocol.MaxFeeClass) + 1

// bundleKind separates the common transactions from those that need a scarcer resource. A proposer that has used one up must
// repack each bundle that needs it, and the voters must then fetch and verify that bundle's other transactions again.
type bundleKind int

const (
	plainBundle bundleKind = iota
	paymentIDBundle
	// generalBundle also has all transactions with an account sequence, which keeps them in order.
	generalBundle
	bundleKindCount
)

func selectBundleKind(transaction *ledger.Transaction, weights ledger.Weights) bundleKind {
	weights[ledger.TransactionResource], weights[ledger.PaymentIDResource] = 0, 0
	switch {
	case weights != ledger.Weights{} || transaction.AccountSequence() != nil:
		return generalBundle
	case transaction.PaymentKey() != nil:
		return paymentIDBundle
	default:
		return plainBundle
	}
}

// openBundles collects accepted transactions until they are sealed. Pool.mutex guards it.
type openBundles struct {
	// entries is in the order of sealing. An unused one is nil.
	entries [feeClassCount * int(bundleKindCount)]*entry
	// These are totals over entries.
	transactionCount, byteCount, weight int
}

// listEntries returns the entries that are in use, in the order of sealing.
func (o *openBundles) listEntries() []*entry {
	return slices.DeleteFunc(slices.Clone(o.entries[:]), func(open *entry) bool { return open == nil })
}

// The methods below require p.mutex.

// selectOpenEntry returns the open entry for transaction, which has weights.
func (p *Pool) selectOpenEntry(transaction *ledger.Transaction, weights ledger.Weights) *entry {
	feeClass := p.reservations.getEffectiveFeeClass(transaction)
	index := int(protocol.MaxFeeClass-feeClass)*int(bundleKindCount) + int(selectBundleKind(transaction, weights))
	if p.open.entries[index] == nil {
		p.open.entries[index] = &entry{origin: p.local, feeClass: feeClass}
	}
	return p.open.entries[index]
}

// getEffectiveFeeClass returns the fee class of transaction, or that of its pooled predecessor if that is lower.
func (r *reservations) getEffectiveFeeClass(transaction *ledger.Transaction) protocol.FeeClass {
	feeClass := r.state.GetFeeClass(transaction)
	if feeClass > 0 && transaction.AccountSequence() != nil && r.findPayment(transaction) == nil {
		if predecessor := r.lastSequences[transaction.Sender].holder; predecessor != nil {
			return min(feeClass, predecessor.feeClass)
		}
	}
	return feeClass
}

// appendTransaction adds transaction, of the given weight, to the entry open.
func (o *openBundles) appendTransaction(open *entry, transaction *ledger.Transaction, weight int) {
	byteCount := getBundledSize(transaction.Encoded)
	open.transactions = append(open.transactions, *transaction)
	open.byteCount += byteCount
	open.weight += weight
	o.transactionCount++
	o.byteCount += byteCount
	o.weight += weight
}

// sealOpenBundles pools and broadcasts the open bundles that are not empty, and appends them to sealed. The caller
// passes the result to storeBundles after unlocking.
func (p *Pool) sealOpenBundles(sealed []*ledger.Bundle) []*ledger.Bundle {
	for _, closed := range p.open.entries {
		if closed != nil && len(closed.transactions) > 0 {
			sealed = append(sealed, p.sealEntry(closed))
		}
	}
	p.open = openBundles{}
	return sealed
}

func (p *Pool) sealEntry(closed *entry) *ledger.Bundle {
	bundle, err := ledger.NewBundle(slices.Clone(closed.transactions)) // The copy has no spare capacity.
	if err != nil {
		panic("mempool: an open bundle exceeds the limits that finishSubmission enforces: " + err.Error())
	}
	closed.bundle = bundle
	closed.transactions = bundle.Transactions
	// A peer that received the same request may have sent an identical bundle.
	if identical := p.entries[bundle.Reference.Digest]; identical != nil {
		bundle = identical.bundle
	} else {
		p.addEntry(closed)
	}
	p.options.Mesh.Broadcast(peer.TypeBundle, encodeBundleMessage(bundle.Body))
	p.metrics.bundles.WithLabelValues("sealed").Inc()
	return bundle
}
