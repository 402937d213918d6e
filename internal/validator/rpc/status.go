package rpc

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
)

const (
	maxWaitMilliseconds = 30_000
	// maxLongPolls leaves half of queryClass to other requests. Further polls wait overflowWait at
	// most, so their clients still see each block in time.
	maxLongPolls = 2048
	overflowWait = 100 * time.Millisecond
	// maxIndexLookups bounds the cores that a flood of history lookups can take from consensus.
	maxIndexLookups = 2
)

// ledgerService implements proofrelay.v1.LedgerService. Its methods other than GetStatus run only
// once the tip is ready.
type ledgerService struct {
	Options
	pins         statePins
	longPolls    *semaphore.Weighted
	indexLookups *semaphore.Weighted
}

func newLedgerService(options Options) *ledgerService {
	return &ledgerService{Options: options, longPolls: semaphore.NewWeighted(maxLongPolls), indexLookups: semaphore.NewWeighted(maxIndexLookups)}
}

func (s *ledgerService) GetStatus(context.Context, *connect.Request[proofrelayv1.GetStatusRequest]) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
	response := &proofrelayv1.GetStatusResponse{
		LedgerId:  s.LedgerID,
		Version:   telemetry.GetVersion(),
		PublicKey: s.PrivateKey.PublicKey().String(),
		Ready:     s.Tip.IsReady(),
	}
	if !response.Ready {
		return connect.NewResponse(response), nil
	}
	state := s.Tip.Latest().State
	response.Height = state.Height()
	response.EarliestHeight = s.Store.GetHistoryRange().First
	response.LightClient = describeLightClient(state)
	response.GovernanceSequence = state.GovernanceSequence()
	response.PooledTransactions = uint64(s.Mempool.CountTransactions())
	live := state.Channels().LiveCounts()
	response.LiveCommitments, response.LivePackets, response.LiveReceipts = uint64(live.Commitments), uint64(live.Packets), uint64(live.Receipts)
	for _, validator := range state.Validators() {
		response.Validators = append(response.Validators, &proofrelayv1.Validator{PublicKey: validator.PublicKey.String(), Power: validator.Power})
	}
	for _, denom := range state.Parameters().Denoms {
		response.MinimumFees = append(response.MinimumFees, &proofrelayv1.Coin{Denom: denom.Name, Amount: denom.MinimumFee.String()})
	}
	return connect.NewResponse(response), nil
}

func (s *ledgerService) WaitForBlock(ctx context.Context, request *connect.Request[proofrelayv1.WaitForBlockRequest]) (*connect.Response[proofrelayv1.WaitForBlockResponse], error) {
	afterHeight := request.Msg.GetAfterHeight()
	latest, err := s.waitForHeight(ctx, max(afterHeight, afterHeight+1), request.Msg.GetWaitMs())
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.WaitForBlockResponse{Height: latest.Height, LightClient: describeLightClient(latest.State)}), nil
}

// waitForHeight returns the latest block once it has reached height, or when waitMilliseconds have passed.
func (s *ledgerService) waitForHeight(ctx context.Context, height uint64, waitMilliseconds uint32) (*chain.Block, error) {
	if err := checkLimit("wait_ms", waitMilliseconds, maxWaitMilliseconds); err != nil {
		return nil, err
	}
	timeout := time.Duration(waitMilliseconds) * time.Millisecond
	if s.longPolls.TryAcquire(1) {
		defer s.longPolls.Release(1)
	} else {
		timeout = min(timeout, overflowWait)
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, _ = s.Tip.WaitForHeight(waitCtx, height) // Only the end of ctx itself is an error.
	return s.Tip.Latest(), ctx.Err()
}

func describeLightClient(state *ledger.State) *proofrelayv1.LightClientState {
	client := state.Client()
	return &proofrelayv1.LightClientState{
		LatestHeight: client.LatestHeight(), Frozen: client.IsFrozen(), ValidatorsHash: client.ValidatorsHash().String(),
		RecoveryHeight: client.RecoveryHeight(),
	}
}
