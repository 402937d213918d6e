package ledger

import "fmt"

// A transaction sees the state before the block's first one, less the costs of its own sender's earlier
// transactions. What other transactions create (a Send's credit, a channel, a recovered client) is usable
// from the next block. Senders are thus independent, and bundles run in two passes:
//
//  1. chargeTransaction decides and debits, in parallel across senders and in order for each.
//  2. recordTransaction assigns sequences and channel IDs, in block order.
//
// Governance operations cost nothing and depend on each other, so the second pass decides them. An
// outflow limit also couples the senders, so bundles that could reach one run both passes per transaction.

// charge is a transaction that waits for the first pass.
type charge struct {
	transaction *Transaction
	failure     *error
}

// bundleOutcome is an executed bundle.
type bundleOutcome struct {
	*Bundle
	failures     []error // by transaction index; nil for a success
	failureCount int
}

// iterateFailures yields each failed transaction with its index.
func (o bundleOutcome) iterateFailures(yield func(int, *Transaction) bool) {
	for index := 0; o.failureCount > 0 && index < len(o.failures); index++ {
		if o.failures[index] != nil && !yield(index, &o.Transactions[index]) {
			return
		}
	}
}

func (o bundleOutcome) iterateSuccesses(yield func(*Transaction) bool) {
	for index, failure := range o.failures {
		if failure == nil && !yield(&o.Transactions[index]) {
			return
		}
	}
}

// applyBundles executes bundles. Dividing a block's bundles over several calls changes no result, and neither
// does removing transactions that fail.
//
// With stopsAtSkipLimit it returns at the first failure that makes the block invalid, with an incomplete last outcome
// that includeOutcome refuses. The second pass verifies approvals serially, so an invalid block would otherwise
// cost far more than a valid one can.
func (e *execution) applyBundles(bundles []*Bundle, stopsAtSkipLimit bool) []bundleOutcome {
	outcomes := make([]bundleOutcome, len(bundles))
	for index, bundle := range bundles {
		outcomes[index] = bundleOutcome{Bundle: bundle, failures: make([]error, len(bundle.Transactions))}
	}
	isSerial := e.canExceedOutflow(bundles)
	if !isSerial {
		e.reserveCharges(bundles)
		e.chargeInParallel(outcomes)
	}
	// This counts the rest of the current bundle as executed. A later failure only adds to the skipped load and
	// lowers its limit, so stopping refuses no block that includeOutcome would accept.
	optimisticLoad := e.load
	for outcomeIndex := range outcomes {
		outcome := &outcomes[outcomeIndex]
		optimisticLoad.executed.addLoad(outcome.load, 1)
		for index, failure := range outcome.failures {
			if isSerial {
				failure = e.chargeTransaction(&e.shards[outcome.shardIndexes[index]], &outcome.Transactions[index])
			}
			if failure == nil {
				failure = e.recordTransaction(&outcome.Transactions[index])
			}
			if failure == nil {
				continue
			}
			outcome.failures[index] = failure
			outcome.failureCount++
			optimisticLoad.markSkipped(&outcome.Transactions[index])
			if stopsAtSkipLimit && e.limits.exceedsSkipLimit(&optimisticLoad) {
				return outcomes[:outcomeIndex+1]
			}
		}
	}
	e.unhashedOutcomes = append(e.unhashedOutcomes, outcomes...)
	return outcomes
}

func (e *execution) chargeInParallel(outcomes []bundleOutcome) {
	for _, outcome := range outcomes {
		for index, shardIndex := range outcome.shardIndexes {
			shard := &e.shards[shardIndex]
			shard.charges = append(shard.charges, charge{transaction: &outcome.Transactions[index], failure: &outcome.failures[index]})
		}
	}
	e.runShards()
}

// includeOutcome makes an executed bundle, with its failed transactions, part of the block. If it fails, the block
// cannot hold that bundle, and nothing more has changed.
func (e *execution) includeOutcome(outcome bundleOutcome) error {
	for index, transaction := range outcome.iterateFailures {
		if err := e.checkSkippable(transaction, outcome.failures[index]); err != nil {
			return fmt.Errorf("transaction %s: %w", transaction.ID, err)
		}
	}
	used := e.load
	used.addOutcome(outcome)
	if err := e.limits.checkLoad(&used); err != nil {
		return err
	}
	e.load = used
	for index, transaction := range outcome.iterateFailures {
		e.skipped = append(e.skipped, SkippedTransaction{ID: transaction.ID, Reason: outcome.failures[index]})
	}
	return nil
}

// reserveCharges sizes the queues exactly: growing them would allocate five times as much.
func (e *execution) reserveCharges(bundles []*Bundle) {
	var counts [shardCount]int
	for _, bundle := range bundles {
		for index, count := range bundle.shardSizes {
			counts[index] += int(count)
		}
	}
	for index, count := range counts {
		e.shards[index].charges = make([]charge, 0, count)
	}
}
