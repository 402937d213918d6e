package upstream

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// balanceInterval is the least time between two requests that are not full. Reads in between share one, so
	// the validators' cost does not grow with the number of wallets, and a read on an idle gateway does not wait.
	balanceInterval = 50 * time.Millisecond
	// maxCoalescedAddresses keeps an answer near 1 MB, which arrives well within the hedge delay.
	maxCoalescedAddresses = 1024
	// maxSplitAddresses of the largest proofs, which have about 144 kB each, fit apilimits.MaxResponseBytes.
	maxSplitAddresses = 256
	// Anyone can enlarge the proofs near an address, and the validators pace the gateway's bytes for all its wallets. So
	// a client gets proofs above typicalProofBytes only at largeProofBytesPerSecond, after a burst of maxProofDebt.
	typicalProofBytes        = 2 << 10
	largeProofBytesPerSecond = 16 << 20
	maxProofDebt             = time.Second
)

// BalanceProof is the verified balances of one account.
type BalanceProof struct {
	Header   *Header
	Proof    []byte
	Balances []lightclient.Balance
}

// BalancePage is the verified balances of several accounts at one height, in the order of the request.
type BalancePage struct {
	Header   *Header
	Proofs   [][]byte
	balances [][]lightclient.Balance
}

// balanceBatch has one callback for each address.
type balanceBatch struct {
	addresses [][]byte
	callbacks []func(BalanceProof, error)
	minHeight uint64
}

type balanceQueue struct {
	mutex sync.Mutex
	// open is the batch that still takes addresses, or nil.
	open *balanceBatch
	// sendTime is when the newest batch is, or was, due.
	sendTime time.Time
	// debtEndTimes holds, for each client, the time at which it has paid for its large proofs.
	debtEndTimes *simplelru.LRU[netip.Addr, time.Time]
}

func (q *balanceQueue) chargeLargeProof(clientAddress netip.Addr, byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	endTime, _ := q.debtEndTimes.Peek(clientAddress)
	debt := max(time.Until(endTime), 0) + time.Duration(byteCount)*time.Second/largeProofBytesPerSecond
	q.debtEndTimes.Add(clientAddress, time.Now().Add(debt))
}

// RequestBalances passes the balances of address at minHeight or later to deliver, which must not block. One goroutine
// calls all functions of a request, so the wallets of a block need none of their own.
func (s *Source) RequestBalances(clientAddress netip.Addr, address protocol.Address, minHeight uint64, deliver func(BalanceProof, error)) {
	s.balances.mutex.Lock()
	defer s.balances.mutex.Unlock()
	if endTime, hasDebt := s.balances.debtEndTimes.Peek(clientAddress); hasDebt && time.Until(endTime) > maxProofDebt {
		cause := fmt.Errorf("balance proofs above %d bytes exceed %d bytes/s per address", typicalProofBytes, largeProofBytesPerSecond)
		go deliver(BalanceProof{}, admission.NewRetryError(cause, max(time.Until(endTime)-maxProofDebt, quotaRetryDelay)))
		return
	}
	batch := s.balances.open
	if batch == nil || len(batch.addresses) == maxCoalescedAddresses {
		batch = new(balanceBatch)
		s.balances.open = batch
		delay := min(max(time.Until(s.balances.sendTime)+balanceInterval, 0), balanceInterval)
		s.balances.sendTime = time.Now().Add(delay)
		time.AfterFunc(delay, func() { s.sendBalanceBatch(batch) })
	}
	batch.addresses = append(batch.addresses, address[:])
	batch.minHeight = max(batch.minHeight, minHeight)
	batch.callbacks = append(batch.callbacks, func(proven BalanceProof, err error) {
		if len(proven.Proof) > typicalProofBytes {
			s.balances.chargeLargeProof(clientAddress, len(proven.Proof))
		}
		deliver(proven, err)
	})
}

func (s *Source) sendBalanceBatch(batch *balanceBatch) {
	s.balances.mutex.Lock()
	if s.balances.open == batch {
		s.balances.open = nil
	}
	s.balances.mutex.Unlock()
	s.answerBalanceBatch(batch)
}

// answerBalanceBatch splits batch if its proofs exceed the size of a response. Each wallet gets the header of its own part.
func (s *Source) answerBalanceBatch(batch *balanceBatch) {
	ctx, cancel := context.WithTimeout(s.lifetime, requestTimeout)
	defer cancel()
	send := s.newBalancesRequest(&proofrelayv1.GetBalanceProofsRequest{Addresses: batch.addresses, SinglePage: true}, batch.minHeight)
	page, err := callUpstream(ctx, s, "GetBalances", func(ctx context.Context, endpoint *remote.Endpoint) (*BalancePage, error) {
		page, err := send(ctx, endpoint)
		if len(batch.addresses) > maxSplitAddresses && remote.ExceedsSizeLimit(err) {
			return nil, nil // Every other endpoint would build the same page in vain.
		}
		return page, err
	})
	if page == nil && err == nil {
		for start := 0; start < len(batch.addresses); start += maxSplitAddresses {
			end := min(start+maxSplitAddresses, len(batch.addresses))
			go s.answerBalanceBatch(&balanceBatch{addresses: batch.addresses[start:end], callbacks: batch.callbacks[start:end], minHeight: batch.minHeight})
		}
		return
	}
	for index, deliver := range batch.callbacks {
		if err != nil {
			deliver(BalanceProof{}, err)
		} else {
			deliver(BalanceProof{Header: page.Header, Proof: page.Proofs[index], Balances: page.balances[index]}, nil)
		}
	}
}

// ProveBalancePage answers query, whose addresses must have the right size. Without a height in query, the
// page is of tipHeight or later.
func (s *Source) ProveBalancePage(
	ctx context.Context,
	query *proofrelayv1.GetBalanceProofsRequest,
	tipHeight uint64,
) (*BalancePage, error) {
	minHeight := cmp.Or(query.GetHeight(), tipHeight)
	key := buildQueryKey("GetBalanceProofs", query, minHeight)
	return shareAnswer(ctx, s, key, func(ctx context.Context) (*BalancePage, int, error) {
		page, err := callUpstream(ctx, s, key.method, s.newBalancesRequest(query, minHeight))
		if err != nil {
			return nil, 0, err
		}
		return page, page.CountBytes(), nil
	})
}

// CountBytes returns the size of the proofs.
func (p *BalancePage) CountBytes() (byteCount int) {
	for _, proof := range p.Proofs {
		byteCount += len(proof)
	}
	return byteCount
}

func (s *Source) newBalancesRequest(
	query *proofrelayv1.GetBalanceProofsRequest, minHeight uint64,
) endpoints.SendFunc[*remote.Endpoint, *BalancePage] {
	return func(ctx context.Context, endpoint *remote.Endpoint) (*BalancePage, error) {
		// Anyone can enlarge proofs by payments, so only the validators' own size limit applies.
		answer, err := unwrapResponse(endpoint.BlockService.GetBalanceProofs(ctx, connect.NewRequest(query)))
		if err != nil {
			return nil, err
		}
		header, err := s.resolveHeader(ctx, endpoint, answer.GetHeight(), answer.GetHeader())
		if err != nil {
			return nil, err
		}
		addresses := query.GetAddresses()
		page := &BalancePage{Header: header, Proofs: answer.GetProofs(), balances: make([][]lightclient.Balance, len(addresses))}
		if len(page.Proofs) != len(addresses) || header.Height() != cmp.Or(query.GetHeight(), header.Height()) {
			return nil, fmt.Errorf("%d proofs at height %d do not answer the request", len(page.Proofs), header.Height())
		}
		for index, address := range addresses {
			page.balances[index], err = lightclient.VerifyBalances(
				header.Trailer.BalancesRoot,
				protocol.Address(address),
				page.Proofs[index],
			)
			if err != nil {
				return nil, err
			}
		}
		return page, checkMinHeight(header.Height(), minHeight)
	}
}
