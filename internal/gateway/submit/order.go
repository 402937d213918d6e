package submit

import "slices"

func countByGroup(transactions []*transaction) map[orderGroup]int {
	groupSizes := make(map[orderGroup]int, len(transactions))
	for _, member := range transactions {
		groupSizes[member.group]++
	}
	return groupSizes
}

// hasOrder reports whether any orderGroup has several of transactions.
func hasOrder(transactions []*transaction) bool {
	return len(countByGroup(transactions)) < len(transactions)
}

// selectMaxHeight returns the max_height of a resubmission, or nil if transactions have no order. A block above
// knownHeight may have skipped an orderGroup's first transaction and executed its second. Only the validator can
// exclude such a block, because the gateway may lag, or be paused just before it sends.
func selectMaxHeight(transactions []*transaction, knownHeight uint64) *uint64 {
	if !hasOrder(transactions) {
		return nil
	}
	return &knownHeight
}

// markSeparated sets isSeparated of the transactions of one resubmission. The caller holds s.mutex.
func markSeparated(transactions []*transaction, decisions map[*transaction]Result) {
	hasAcceptedPredecessor := make(map[orderGroup]bool)
	for _, sent := range transactions {
		result, isDecided := decisions[sent]
		isAccepted := isDecided && result.Rejection == nil
		sent.isSeparated = !isAccepted && hasAcceptedPredecessor[sent.group]
		if isAccepted && len(sent.group.submission.Results) > 1 {
			hasAcceptedPredecessor[sent.group] = true
		}
	}
}

// omitSeparated returns pending without the separated transactions whose predecessor may still be pooled. A validator
// that has the predecessor would put only them in a new bundle, and bundles have no order.
func (s *Submitter) omitSeparated(pending []*transaction) []*transaction {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.ContainsFunc(pending, func(candidate *transaction) bool { return candidate.isSeparated }) {
		return pending
	}
	var kept []*transaction
	hasPooledPredecessor := make(map[orderGroup]bool)
	for _, candidate := range pending {
		if candidate.isSeparated && hasPooledPredecessor[candidate.group] {
			continue
		}
		if !candidate.isSeparated && candidate.lastFailure == nil {
			hasPooledPredecessor[candidate.group] = true
		}
		kept = append(kept, candidate)
	}
	return kept
}
