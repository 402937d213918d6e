package rpc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// A pinned block keeps its version of the state in memory. Pins are spaced in time and not counted
// per client, so at most pinLifetime/pinInterval exist and no client can displace another's.
const (
	pinLifetime = 24 * time.Second
	pinInterval = 3 * time.Second
)

// statePins keeps the blocks whose state clients are paging through.
type statePins struct {
	mutex       sync.Mutex
	blocks      []*chain.PublishedBlock // oldest first
	lastPinTime time.Time
}

// pinLatest returns the latest block, pinned for at least pinLifetime-pinInterval. It waits for up
// to pinInterval rather than return an older block.
func (p *statePins) pinLatest(ctx context.Context, tip *chain.Tip) (*chain.PublishedBlock, error) {
	minHeight := tip.Latest().Height
	for {
		block, delay := p.tryPin(tip, minHeight)
		if block != nil {
			return block, nil
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (p *statePins) tryPin(tip *chain.Tip, minHeight uint64) (pinned *chain.PublishedBlock, retryDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if retryDelay = pinInterval - time.Since(p.lastPinTime); retryDelay <= 0 {
		p.blocks = append(p.blocks, tip.Latest())
		p.lastPinTime = time.Now()
		time.AfterFunc(pinLifetime, p.removeOldest)
	}
	if newest := p.blocks[len(p.blocks)-1]; newest.Height >= minHeight {
		return newest, 0
	}
	return nil, retryDelay
}

func (p *statePins) removeOldest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blocks = slices.Delete(p.blocks, 0, 1)
}

func (p *statePins) findBlock(height uint64) *chain.PublishedBlock {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, block := range p.blocks {
		if block.Height == height {
			return block
		}
	}
	return nil
}

func (s *ledgerService) selectStateBlock(
	ctx context.Context, query *proofrelayv1.GetBalanceProofsRequest,
) (*chain.PublishedBlock, error) {
	height := query.GetHeight()
	if err := s.CheckFinalized(max(height, 1)); err != nil {
		return nil, err
	}
	if height == 0 && query.GetSinglePage() {
		return s.Tip.Latest(), nil
	}
	if height == 0 {
		return s.pins.pinLatest(ctx, s.Tip)
	}
	if block := cmp.Or(s.pins.findBlock(height), s.Tip.FindBlock(height)); block != nil {
		return block, nil
	}
	return nil, fmt.Errorf("the state at height %d is %w; start again with height 0", height, store.ErrPruned)
}

func (s *ledgerService) GetBalanceProofs(ctx context.Context, request *connect.Request[proofrelayv1.GetBalanceProofsRequest]) (*connect.Response[proofrelayv1.GetBalanceProofsResponse], error) {
	addresses := request.Msg.GetAddresses()
	if err := apiserver.CheckLimit("addresses", len(addresses), apilimits.MaxBalanceAddresses); err != nil {
		return nil, err
	}
	for index, address := range addresses {
		if expected := len(protocol.Address{}); len(address) != expected {
			field := fmt.Sprintf("addresses[%d]", index)
			return nil, protocol.Rejectf(protocol.CodeInvalidField, field, "", "has %d bytes, expected %d", len(address), expected)
		}
	}
	block, err := s.selectStateBlock(ctx, request.Msg)
	if err != nil {
		return nil, err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	response := &proofrelayv1.GetBalanceProofsResponse{Height: block.Height, Header: block.SignedHeader}
	for _, address := range addresses {
		proof := block.State.ProveBalances(protocol.Address(address))
		if err := admission.ReserveResponseBytes(ctx, int64(len(proof))); err != nil {
			return nil, err
		}
		response.Proofs = append(response.Proofs, proof)
	}
	return connect.NewResponse(response), nil
}
