package senders

import (
	"context"
	"errors"
	"iter"
	"net/netip"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"github.com/proofrelay/proofrelay/internal/apiserver/membudget"
)

const (
	// uploadOverhead is what an upload costs, in memory and in bandwidth, before its first byte.
	uploadOverhead = 32 << 10
	// lowPriorityBytesPerSecond is shared by all PriorityLow uploads of one address.
	lowPriorityBytesPerSecond = 256 << 10
	// lowPriorityBurst exceeds the largest request.
	lowPriorityBurst = 16 << 20
	// maxThrottleDelay is how long a PriorityLow upload waits for bandwidth. A refusal takes as
	// long, because each retry refills the connection's receive buffer at the validator's cost.
	maxThrottleDelay = 4 * time.Second
	// maxLowPriorityUploads is how many of them one address may have waiting or in progress. Others are refused at once.
	maxLowPriorityUploads = 256
	// Above these numbers of an address's uploads of one priority, a connection may have only exemptUploads in progress.
	maxNewUploads         = 256
	maxEstablishedUploads = 1024
	exemptUploads         = 4
	// slowUploadAge is the age at which an unfinished upload yields to any requested one.
	slowUploadAge = 500 * time.Millisecond
)

// Errors of an UploadBudget. Both are retryable.
var (
	ErrThrottled       = errors.New("the bandwidth for unrequested uploads from this address is exhausted; call OfferRelay first, on the same connection")
	ErrMemoryExhausted = errors.New("the memory for relay uploads is exhausted")
)

// UploadBudget bounds the memory of all uploads in progress and the bandwidth of PriorityLow ones.
// It charges bytes as they arrive, so a slow upload holds no more than it has sent.
type UploadBudget struct {
	limiters *lru.Cache[netip.Addr, *rate.Limiter]
	memory   *membudget.Budget
	// uploadLimits is indexed by Priority.
	uploadLimits [PriorityEstablished + 1]*WaitLimit
}

// Upload is one request's share of an UploadBudget.
type Upload struct {
	Sender *Sender
	// Priority is the sender's priority when the upload started.
	Priority Priority

	budget        *UploadBudget
	lease         *membudget.Lease
	receivedBytes atomic.Int64
}

// NewUploadBudget returns a budget of maxBytes.
func NewUploadBudget(maxBytes int) *UploadBudget {
	return &UploadBudget{
		limiters: newCache[netip.Addr, *rate.Limiter](),
		memory:   membudget.New(int64(maxBytes), selectVictim),
		uploadLimits: [...]*WaitLimit{
			PriorityLow:         NewWaitLimit(maxLowPriorityUploads, 0),
			PriorityNew:         NewWaitLimit(maxNewUploads, exemptUploads),
			PriorityEstablished: NewWaitLimit(maxEstablishedUploads, exemptUploads),
		},
	}
}

// StartUpload admits a request before its body is read. The budget calls abort, which must not
// block, when it gives the upload's memory to another. The caller must close the result.
func (b *UploadBudget) StartUpload(ctx context.Context, sender *Sender, abort func()) (*Upload, error) {
	priority := sender.GetPriority()
	if !b.uploadLimits[priority].TryAcquire(sender) {
		if priority == PriorityLow {
			return nil, ErrThrottled
		}
		return nil, ErrMemoryExhausted
	}
	if priority == PriorityLow {
		if err := b.waitForBandwidth(ctx, sender); err != nil {
			b.uploadLimits[priority].Release(sender)
			return nil, err
		}
	}
	upload := &Upload{Sender: sender, Priority: priority, budget: b, lease: b.memory.NewLease(sender.id.Address, int(priority), abort)}
	if !upload.lease.ReserveBytes(uploadOverhead) {
		upload.Close()
		return nil, ErrMemoryExhausted
	}
	upload.lease.SetEvictable(true)
	return upload, nil
}

func (b *UploadBudget) waitForBandwidth(ctx context.Context, sender *Sender) error {
	ctx, cancel := context.WithTimeout(ctx, maxThrottleDelay)
	defer cancel()
	if b.getLimiter(sender).WaitN(ctx, uploadOverhead) != nil {
		<-ctx.Done()
		return ErrThrottled
	}
	return nil
}

func (b *UploadBudget) getLimiter(sender *Sender) *rate.Limiter {
	return getOrCreate(b.limiters, sender.id.Address, func() *rate.Limiter {
		return rate.NewLimiter(lowPriorityBytesPerSecond, lowPriorityBurst)
	})
}

// ChargeBytes accounts for byteCount received bytes. If the budget is full, it aborts unfinished
// uploads that have a lower priority or are slow, and fails if there are none.
func (u *Upload) ChargeBytes(byteCount int) error {
	if !u.lease.ReserveBytes(int64(byteCount)) {
		return ErrMemoryExhausted
	}
	u.receivedBytes.Add(int64(byteCount))
	return nil
}

// selectVictim returns the largest of the lowest-priority uploads that yield to requester, or nil.
func selectVictim(requester membudget.Usage, _ int64, candidates iter.Seq[membudget.Usage]) *membudget.Lease {
	var victim membudget.Usage
	now := time.Now()
	for other := range candidates {
		isSlow := now.Sub(other.EvictableSince) > slowUploadAge && requester.Priority != int(PriorityLow)
		if other.Priority >= requester.Priority && !isSlow {
			continue
		}
		if victim.Lease == nil || other.Priority < victim.Priority || (other.Priority == victim.Priority && other.Bytes > victim.Bytes) {
			victim = other
		}
	}
	return victim.Lease
}

// FinishReceiving records that the whole body has arrived. The upload can no longer be aborted.
// It fails if the received uploads of the sender's address, which may wait in a Queue, already have their share.
func (u *Upload) FinishReceiving() error {
	if u.lease.SetEvictable(false); !u.lease.IsWithinPinnedShare() {
		return ErrMemoryExhausted
	}
	return nil
}

// Close must be called once. It releases the upload's memory. The bytes of a PriorityLow upload delay the next ones.
func (u *Upload) Close() {
	u.lease.Release()
	u.budget.uploadLimits[u.Priority].Release(u.Sender)
	if u.Priority == PriorityLow {
		u.budget.getLimiter(u.Sender).ReserveN(time.Now(), int(min(u.receivedBytes.Load(), lowPriorityBurst)))
	}
}
