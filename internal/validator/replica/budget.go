package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/protocol"
)

// This file bounds the time that a proposer can make a validator spend after the slot.
//
// An honest proposal consists of bundles that every pool has verified, or that the proposer has announced
// during the slot. Any other bundle is unexpected. A valid block of those takes 2 cores about one block
// interval to verify, so a validator prevotes nil before it fetches them. That is no validity rule: a nil
// prevote is always safe, and a block that the others commit is applied (journal/proposal-budget.md).
// An honest proposer's pool knows what the voters have, and offers no more than they accept. Its builder adds the copies
// of replacements, which a voter derives from its own pool.
const (
	// A proposer that withholds a body loses its round after minFetchTimeout, plus fetchTimePerByte for
	// each byte of the block's bodies.
	minFetchTimeout  = time.Second
	fetchTimePerByte = 10 * time.Nanosecond
)

// maxShortageUnexpectedBytes replaces the limit during a disk shortage, and announcing a bundle then does not make it expected.
// A proposer could otherwise fill the disks with payments of its own. It has room for a governance operation in transit.
const maxShortageUnexpectedBytes = protocol.MaxTransactionSize + binary.MaxVarintLen32

// maxCopyAllowanceMultiple bounds what the copies of replacements add to the limit. Verifying more would take longer than a round.
const maxCopyAllowanceMultiple = 2

var errUnexpectedBundles = errors.New("too many bundles were neither pooled nor announced in time")

// proposalFailures counts the earlier proposals for the next height, none of which was committed.
// Each count relaxes a limit, so that a slow or restarted validator still reaches a decision.
type proposalFailures struct {
	fetchTimeoutCount int
	// checkedCount includes the accepted ones, so that a limit ends in the same round at all validators.
	checkedCount int
}

func (f proposalFailures) computeFetchTimeout(items *ledger.BlockItems) time.Duration {
	timeout := minFetchTimeout + time.Duration(sumBodySizes(items.Relays)+sumBodySizes(items.Bundles))*fetchTimePerByte
	return time.Duration(1+f.fetchTimeoutCount) * timeout
}

// limitsUnexpectedBundles is true until as many rounds have failed as there can be Byzantine proposers.
// A version 1 proposer announces nothing, and may send pooled bodies inline.
func (f proposalFailures) limitsUnexpectedBundles(parent *ledger.State) bool {
	return parent.Version() != protocol.Version1 && f.checkedCount < countByzantineProposers(parent)
}

// countByzantineProposers assumes equal voting power. It decides only how many rounds a limit lasts.
func countByzantineProposers(parent *ledger.State) int { return (len(parent.Validators()) - 1) / 3 }

func sumBodySizes(items []protocol.BlockItem) (byteCount int) {
	for _, item := range items {
		byteCount += len(item.Body) + item.Reference.Size
	}
	return byteCount
}

func (r *Replica) sumUnpooledSizes(bundles []protocol.BlockItem) int {
	return sumBodySizes(slices.DeleteFunc(slices.Clone(bundles), func(item protocol.BlockItem) bool {
		return r.options.Bodies.IsPooled(item.Reference)
	}))
}

// sumDistinctPooledSizes counts a repeated bundle once, because only the execution would refuse the repetitions.
func (r *Replica) sumDistinctPooledSizes(bundles []protocol.BlockItem) (byteCount int) {
	isCounted := make(map[protocol.BodyReference]bool, len(bundles))
	for _, item := range bundles {
		if !isCounted[item.Reference] && r.options.Bodies.IsPooled(item.Reference) {
			isCounted[item.Reference] = true
			byteCount += item.Reference.Size
		}
	}
	return byteCount
}

func (r *Replica) hasDiskShortage() bool {
	return r.options.HasDiskShortage != nil && r.options.HasDiskShortage()
}

// checkUnexpectedBundles judges by the sizes that the items declare.
func (r *Replica) checkUnexpectedBundles(
	parent *ledger.State, bundles []protocol.BlockItem, proposer protocol.Address,
) error {
	unexpectedBytes := r.sumUnpooledSizes(bundles)
	maxBytes, hasShortage := r.maxUnexpectedBytes, r.hasDiskShortage()
	if hasShortage {
		maxBytes = maxShortageUnexpectedBytes
	}
	// Only pooled bundles raise the limit, because the proposer alone decides what it announces.
	maxBytes += r.sumDistinctPooledSizes(bundles) / bodies.PooledPerUnexpectedByte
	if unexpectedBytes > maxBytes && !hasShortage {
		bundles = bundles[r.prefix.Load().countExecuted(parent, proposer, bundles):]
		unexpectedBytes = r.sumUnpooledSizes(bundles)
	}
	if unexpectedBytes > maxBytes {
		maxBytes += min(r.adoptCopies(parent, bundles), maxCopyAllowanceMultiple*r.maxUnexpectedBytes)
		unexpectedBytes = r.sumUnpooledSizes(bundles)
	}
	if unexpectedBytes > maxBytes {
		return fmt.Errorf("%w: they have %d bytes, expected at most %d", errUnexpectedBundles, unexpectedBytes, maxBytes)
	}
	return nil
}

// adoptCopies builds the copies that the pool's replacements require, and caches those that are among bundles, which then count
// as pooled. It returns the size of the others. An honest proposer has similar ones if it has selected other replacements.
func (r *Replica) adoptCopies(parent *ledger.State, bundles []protocol.BlockItem) (unmatchedBytes int) {
	replacements := r.options.Mempool.ListReplacements()
	if len(replacements) == 0 {
		return 0
	}
	isProposed := make(map[protocol.BodyReference]bool, len(bundles))
	for _, item := range bundles {
		isProposed[item.Reference] = true
	}
	for _, copied := range parent.ListCopies(r.options.Mempool.ListCandidates(), replacements) {
		if isProposed[copied.Reference] {
			r.options.Bodies.AddBundle(copied)
		} else {
			unmatchedBytes += copied.Reference.Size
		}
	}
	return unmatchedBytes
}

// selectForPrefixStep returns the first bundles whose unpooled part reaches half the limit, or all of them.
// Work on an announcement then counts as it progresses, and ends soon after the proposal is rejected.
func (r *Replica) selectForPrefixStep(bundles []protocol.BlockItem) []protocol.BlockItem {
	remainingBytes := r.maxUnexpectedBytes / 2
	for index := range bundles {
		if remainingBytes -= r.sumUnpooledSizes(bundles[index : index+1]); remainingBytes <= 0 {
			return bundles[:index+1]
		}
	}
	return bundles
}
