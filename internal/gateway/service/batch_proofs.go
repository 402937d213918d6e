package service

import (
	"context"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/gateway/watch"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// maxProofDownloads bounds the concurrent queries for evidence, which no client's quota pays for.
	maxProofDownloads = 32
	proofRetryDelay   = 250 * time.Millisecond
)

// batchProofs shows that a destination has not received a batch. It is immutable, and empty if there is a receipt.
type batchProofs struct {
	receiptProof, receiveState, receiveStateProof []byte
}

type batchProofKey struct {
	destination *mirror.Ledger
	height      uint64
	batchID     protocol.BatchID
}

// batchProofEntry has waiters until its download has ended, and proofs after it has succeeded.
type batchProofEntry struct {
	proofs  *batchProofs
	waiters map[*watch.Task]struct{}
}

// batchProofCache downloads the proofs of a batch once per block of its destination.
type batchProofCache struct {
	downloadSlots chan struct{}

	mutex   sync.Mutex
	entries map[batchProofKey]*batchProofEntry
}

func newBatchProofCache() *batchProofCache {
	return &batchProofCache{downloadSlots: make(chan struct{}, maxProofDownloads), entries: map[batchProofKey]*batchProofEntry{}}
}

// getProofs returns the proofs of batchID at header. Otherwise it returns nil, and schedules waiter once it should ask again.
func (c *batchProofCache) getProofs(destination *mirror.Ledger, header *upstream.Header, batchID protocol.BatchID, waiter *watch.Task) *batchProofs {
	key := batchProofKey{destination: destination, height: header.Height(), batchID: batchID}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.entries[key]
	if entry == nil {
		entry = &batchProofEntry{waiters: map[*watch.Task]struct{}{}}
		c.entries[key] = entry
		go c.fillEntry(key, entry)
	}
	if entry.proofs == nil {
		entry.waiters[waiter] = struct{}{}
	}
	return entry.proofs
}

func (c *batchProofCache) fillEntry(key batchProofKey, entry *batchProofEntry) {
	c.downloadSlots <- struct{}{}
	proofs := downloadBatchProofs(key)
	<-c.downloadSlots
	if proofs == nil {
		time.Sleep(proofRetryDelay)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.proofs = proofs; proofs == nil {
		delete(c.entries, key)
	}
	for waiter := range entry.waiters {
		waiter.Schedule()
	}
	entry.waiters = nil
}

// downloadBatchProofs returns nil after a failure, and if the ledger has a later block than key's.
func downloadBatchProofs(key batchProofKey) *batchProofs {
	source := key.destination.Source
	if source.GetTipHeight() != key.height {
		return nil
	}
	// The source's lifetime and timeout end a query without a client.
	receipt, err := source.ProveState(context.Background(), protocol.BuildReceiptKey(key.batchID), key.height)
	if err != nil || receipt.Header.Height() != key.height {
		return nil
	}
	if receipt.Value != nil {
		return new(batchProofs)
	}
	state, err := source.ProveState(context.Background(), protocol.BuildReceiveStateKey(key.batchID.StreamID), key.height)
	if err != nil || state.Header.Height() != key.height {
		return nil
	}
	return &batchProofs{receiptProof: receipt.Proof, receiveState: state.Value, receiveStateProof: state.Proof}
}

// removeObsolete removes the proofs of blocks that are no longer the latest.
func (c *batchProofCache) removeObsolete() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, entry := range c.entries {
		if entry.proofs != nil && key.height < key.destination.Source.GetTipHeight() {
			delete(c.entries, key)
		}
	}
}
