package rpc

import (
	"context"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/historyapi"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/ledger"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// ledgerService implements proofrelay.v1.LedgerService. Its methods other than GetStatus run only
// once the tip is ready.
type ledgerService struct {
	Options
	*historyapi.Service
	pins statePins
}

func (s *ledgerService) checkReady() error {
	if !s.Tip.IsReady() {
		return s.Tip.CheckHealth()
	}
	return nil
}

func (s *ledgerService) GetStatus(context.Context, *connect.Request[proofrelayv1.GetStatusRequest]) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
	response := &proofrelayv1.GetStatusResponse{
		LedgerId:  s.LedgerID,
		Version:   telemetry.GetVersion(),
		PublicKey: s.PrivateKey.PublicKey().String(),
		Ready:     s.Tip.IsReady(),
	}
	if reason := s.Tip.CheckHealth(); reason != nil {
		response.NotReadyReason = reason.Error()
	}
	if !response.Ready {
		response.NetworkId = s.NetworkID.String()
		return connect.NewResponse(response), nil
	}
	state := s.Tip.Latest().State
	response.Height = state.Height()
	identity := state.Parameters().Identity()
	response.NetworkId = identity.NetworkID.String()
	response.GenesisVersion = uint32(identity.GenesisVersion)
	response.ProtocolVersion = uint32(getBlockVersion(state))
	upgrade := getNextUpgrade(state)
	response.NextProtocolVersion = uint32(upgrade.Version)
	response.ActivationHeight = upgrade.ActivationHeight
	response.Parameters = state.LedgerParameters().Encode()
	retained, last := historyapi.ConvertRanges(s.Store.GetHistoryRanges().Intersect(eventlog.HeightRange{Last: state.Height()}), state.Height())
	response.RetainedRanges = retained
	response.EarliestHeight = last.First
	response.LightClient = describeLightClient(state)
	response.GovernanceSequence = state.GovernanceSequence()
	response.PooledTransactions = uint64(s.Mempool.CountTransactions())
	live := state.Channels().LiveCounts()
	response.LiveCommitments = uint64(live.Commitments)
	response.LivePackets = uint64(live.Packets)
	response.LiveReceipts = uint64(live.Receipts)
	for _, validator := range state.Validators() {
		response.Validators = append(response.Validators, &proofrelayv1.Validator{PublicKey: validator.PublicKey.String(), Power: validator.Power})
	}
	for _, denom := range state.LedgerParameters().Denoms {
		response.MinimumFees = append(response.MinimumFees, &proofrelayv1.Coin{Denom: denom.Name, Amount: denom.MinimumFee.String()})
	}
	return connect.NewResponse(response), nil
}

func (s *ledgerService) WaitForBlock(ctx context.Context, request *connect.Request[proofrelayv1.WaitForBlockRequest]) (*connect.Response[proofrelayv1.WaitForBlockResponse], error) {
	afterHeight := request.Msg.GetAfterHeight()
	if _, err := s.WaitForHeight(ctx, max(afterHeight, afterHeight+1), request.Msg.GetWaitMs()); err != nil {
		return nil, err
	}
	latest := s.Tip.Latest()
	return connect.NewResponse(&proofrelayv1.WaitForBlockResponse{Height: latest.Height, LightClient: describeLightClient(latest.State)}), nil
}

func describeLightClient(state *ledger.State) *proofrelayv1.LightClientState {
	client := state.Client()
	return &proofrelayv1.LightClientState{
		LatestHeight: client.LatestHeight(), Frozen: client.IsFrozen(), ValidatorsHash: client.ValidatorsHash().String(),
		RecoveryHeight: client.RecoveryHeight(),
	}
}

// getBlockVersion returns the protocol version of the block that produced state.
func getBlockVersion(state *ledger.State) protocol.Version {
	// State.Version is that of the next block, and an upgrade raises it by one.
	if state.Height() > 0 && state.Height() < state.ActivationHeight() {
		return state.Version() - 1
	}
	return state.Version()
}

// getNextUpgrade returns the upgrade that activates above the height of state, or zero.
func getNextUpgrade(state *ledger.State) ledger.Upgrade {
	if getBlockVersion(state) < state.Version() {
		return ledger.Upgrade{Version: state.Version(), ActivationHeight: state.ActivationHeight()}
	}
	if upgrade, isPending := state.ScheduledUpgrade(); isPending {
		return upgrade
	}
	return ledger.Upgrade{}
}
