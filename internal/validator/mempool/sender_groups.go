package mempool

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/protocol"
)

// A gateway may send one request to several validators, which may accept different subsets of it. Bundles have no
// order, so a block may take a sender's transactions of that request from only one of the subsets.

// senderGroup is the transactions of one sender in one request of an entry.
type senderGroup struct {
	// digest is the hash chain of their IDs.
	digest protocol.Hash
}

// getGroup returns the group of the transaction id, or nil if e lacks it. It requires Pool.mutex.
func (e *entry) getGroup(id protocol.Hash) *senderGroup {
	if e.groups != nil {
		return e.groups[id]
	}
	e.groups = make(map[protocol.Hash]*senderGroup, len(e.transactions))
	var groupsBySender map[protocol.Address]*senderGroup
	for index := range e.transactions {
		if index == 0 || !e.continuations.IsSet(index) {
			groupsBySender = make(map[protocol.Address]*senderGroup)
		}
		transaction := &e.transactions[index]
		group := groupsBySender[transaction.Sender]
		if group == nil {
			group = new(senderGroup)
			groupsBySender[transaction.Sender] = group
		}
		group.digest = protocol.HashBytes(slices.Concat(group.digest[:], transaction.ID[:]))
		e.groups[transaction.ID] = group
	}
	return e.groups[id]
}

// findConflicting returns the indexes of the transactions of checked whose group overlaps a different group that
// another entry has reserved. The reserved group has priority, because a draft may already have executed it.
func (r *reservations) findConflicting(checked *entry) (indexes []int) {
	isConflicting := make(map[*senderGroup]bool)
	for index := range checked.transactions {
		id := checked.transactions[index].ID
		if holder := r.findHolder(id); holder != nil {
			if reserved := holder.getGroup(id); reserved != nil && reserved.digest != checked.getGroup(id).digest {
				isConflicting[checked.getGroup(id)] = true
			}
		}
	}
	if len(isConflicting) == 0 {
		return nil
	}
	for index := range checked.transactions {
		if isConflicting[checked.getGroup(checked.transactions[index].ID)] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// excludeConflicting treats the transactions at indexes as overtaken until the next call of markOvertaken.
func (e *entry) excludeConflicting(checks []stateCheck, indexes []int) {
	for _, index := range indexes {
		if e.excluded == nil {
			e.excluded = protocol.NewBitmap(len(checks))
		}
		e.excluded.Set(index)
		checks[index].isOvertaken = true
	}
}

// findSeparated returns the IDs of the new transactions whose sender has a pooled transaction in request, or a
// later one that is executed. A new bundle omits those duplicates, so no proposer could restore the order.
func (r *reservations) findSeparated(request []ledger.Transaction) map[protocol.Hash]bool {
	isRefused := make(map[protocol.Address]bool)
	for index := range request {
		if r.findHolder(request[index].ID) != nil {
			isRefused[request[index].Sender] = true
		}
	}
	isSeparated := make(map[protocol.Hash]bool)
	for index := len(request) - 1; index >= 0; index-- {
		transaction := &request[index]
		if r.state.HasExecuted(transaction.ID, transaction.ValidUntilHeight) {
			isRefused[transaction.Sender] = true
		} else if isRefused[transaction.Sender] && r.findHolder(transaction.ID) == nil {
			isSeparated[transaction.ID] = true
		}
	}
	return isSeparated
}
