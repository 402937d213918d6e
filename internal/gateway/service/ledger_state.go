package service

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/apiserver/historyapi"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/follow"
	"github.com/proofrelay/proofrelay/internal/gateway/mirror"
	"github.com/proofrelay/proofrelay/internal/telemetry"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetStatus implements LedgerService. The fields that no header proves are one upstream endpoint's.
func (s *Ledger) GetStatus(
	ctx context.Context, _ *connect.Request[proofrelayv1.GetStatusRequest],
) (*connect.Response[proofrelayv1.GetStatusResponse], error) {
	status, err := s.describeCurrentLedger(ctx)
	if err != nil {
		status = &proofrelayv1.GetStatusResponse{NotReadyReason: err.Error()}
	}
	status.LedgerId = s.ledger.ID()
	status.NetworkId = s.ledger.Source.Identity().NetworkID.String()
	status.Version = telemetry.GetVersion()
	return connect.NewResponse(status), nil
}

func (s *Ledger) describeCurrentLedger(ctx context.Context) (*proofrelayv1.GetStatusResponse, error) {
	if err := s.ledger.Follower.CheckCurrent(); err != nil {
		return nil, err
	}
	tip := s.ledger.Follower.GetTip()
	shared, err := s.ledger.Source.ForwardStatus(ctx, s.ledger.Source.GetTipHeight())
	if err != nil {
		return nil, err
	}
	status := proto.CloneOf(shared)
	ranges, last := historyapi.ConvertRanges(
		s.ledger.Index.GetRanges().Intersect(eventlog.HeightRange{Last: tip.Height}),
		tip.Height,
	)
	status.PublicKey = ""
	status.Height = tip.Height
	status.EarliestHeight = last.First
	status.RetainedRanges = ranges
	status.LightClient = s.describeLightClient(tip)
	return status, nil
}

func (s *Ledger) describeLightClient(tip *follow.Tip) *proofrelayv1.LightClientState {
	if tip.Summary == nil {
		return nil
	}
	return &proofrelayv1.LightClientState{
		LatestHeight:   tip.Summary.ClientHeight,
		Frozen:         tip.Summary.ClientFrozen,
		ValidatorsHash: tip.Summary.ClientValidatorsHash.String(),
		// A recovery sets the client's height, so a higher claim is false.
		RecoveryHeight: min(s.ledger.Follower.GetRecoveryHeight(), tip.Summary.ClientHeight),
	}
}

// WaitForBlock implements LedgerService.
func (s *Ledger) WaitForBlock(
	ctx context.Context, request *connect.Request[proofrelayv1.WaitForBlockRequest],
) (*connect.Response[proofrelayv1.WaitForBlockResponse], error) {
	afterHeight := request.Msg.GetAfterHeight()
	if _, err := s.WaitForHeight(ctx, max(afterHeight, afterHeight+1), request.Msg.GetWaitMs()); err != nil {
		return nil, err
	}
	tip := s.ledger.Follower.GetTip()
	response := &proofrelayv1.WaitForBlockResponse{Height: tip.Height, LightClient: s.describeLightClient(tip)}
	return connect.NewResponse(response), nil
}

// GetBalances implements LedgerService.
func (s *Ledger) GetBalances(
	ctx context.Context, request *connect.Request[proofrelayv1.GetBalancesRequest],
) (*connect.Response[proofrelayv1.GetBalancesResponse], error) {
	address, err := protocol.ParseAddress("address", s.ledger.ID(), request.Msg.GetAddress())
	if err != nil {
		return nil, err
	}
	balances, err := s.ledger.GetBalances(ctx, address, request.Msg.GetMinHeight())
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(DescribeBalances(balances)), nil
}

// DescribeBalances returns the API's form of balances.
func DescribeBalances(balances mirror.Balances) *proofrelayv1.GetBalancesResponse {
	response := &proofrelayv1.GetBalancesResponse{
		Height: balances.Header.Height(),
		Header: balances.Header.Encoded,
		Proof:  balances.Proof,
	}
	for _, coin := range balances.Coins {
		response.Balances = append(response.Balances, &proofrelayv1.Coin{Denom: coin.Denom, Amount: coin.Amount.String()})
	}
	return response
}

// GetBalanceProofs implements LedgerService.
func (s *Ledger) GetBalanceProofs(
	ctx context.Context, request *connect.Request[proofrelayv1.GetBalanceProofsRequest],
) (*connect.Response[proofrelayv1.GetBalanceProofsResponse], error) {
	for index, address := range request.Msg.GetAddresses() {
		if len(address) != protocol.AddressSize {
			return nil, protocol.Rejectf(protocol.CodeInvalidField, "addresses", "",
				"entry %d has %d bytes, expected %d", index, len(address), protocol.AddressSize)
		}
	}
	tipHeight, err := s.ledger.WaitForHeight(ctx, request.Msg.GetHeight())
	if err != nil {
		return nil, err
	}
	// The reservation precedes the download, so that concurrent requests cannot exceed the memory budget.
	const typicalProofBytes = 1536
	reservedBytes := int64(len(request.Msg.GetAddresses())) * typicalProofBytes
	if err := admission.ReserveResponseBytes(ctx, reservedBytes); err != nil {
		return nil, err
	}
	page, err := s.ledger.Source.ProveBalancePage(ctx, request.Msg, tipHeight)
	if err != nil {
		return nil, err
	}
	if excessBytes := int64(page.CountBytes()) - reservedBytes; excessBytes > 0 {
		if err := admission.ReserveResponseBytes(ctx, excessBytes); err != nil {
			return nil, err
		}
	}
	response := &proofrelayv1.GetBalanceProofsResponse{
		Height: page.Header.Height(),
		Header: page.Header.Encoded,
		Proofs: page.Proofs,
	}
	return connect.NewResponse(response), nil
}

// GetStateProof implements LedgerService.
func (s *Ledger) GetStateProof(
	ctx context.Context, request *connect.Request[proofrelayv1.GetStateProofRequest],
) (*connect.Response[proofrelayv1.GetStateProofResponse], error) {
	key := request.Msg.GetKey()
	if len(key) == 0 || len(key) > apilimits.MaxStateKeyBytes {
		return nil, protocol.Rejectf(
			protocol.CodeInvalidField,
			"key",
			"",
			"has %d bytes, expected 1 to %d",
			len(key),
			apilimits.MaxStateKeyBytes,
		)
	}
	tipHeight, err := s.ledger.WaitForHeight(ctx, 0)
	if err != nil {
		return nil, err
	}
	proven, err := s.ledger.Source.ProveState(ctx, key, tipHeight)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetStateProofResponse{
		Height: proven.Header.Height(), Header: proven.Header.Encoded, Value: proven.Value, Proof: proven.Proof,
		FeeClass: uint32(proven.FeeClass),
	}), nil
}

// ListChannels implements LedgerService.
func (s *Ledger) ListChannels(
	ctx context.Context, request *connect.Request[proofrelayv1.ListChannelsRequest],
) (*connect.Response[proofrelayv1.ListChannelsResponse], error) {
	if err := apiserver.CheckLimit("limit", request.Msg.GetLimit(), apilimits.MaxChannelsPerPage); err != nil {
		return nil, err
	}
	page, err := s.ledger.Source.ForwardChannels(ctx, request.Msg, s.ledger.Source.GetTipHeight())
	return connect.NewResponse(page), err
}
