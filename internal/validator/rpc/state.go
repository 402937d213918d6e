package rpc

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver"
	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/ledger/channel"
	"github.com/proofrelay/proofrelay/protocol"
)

// minHeightWaitMilliseconds covers the time by which one validator publishes a block after another.
const minHeightWaitMilliseconds = 1000

// channelReadBytes is the charge for describing a channel, which costs far more CPU than its size suggests.
const channelReadBytes = 1024

func (s *ledgerService) GetBalances(ctx context.Context, request *connect.Request[proofrelayv1.GetBalancesRequest]) (*connect.Response[proofrelayv1.GetBalancesResponse], error) {
	address, err := protocol.ParseAddress("address", s.LedgerID, request.Msg.GetAddress())
	if err != nil {
		return nil, err
	}
	if _, err := s.WaitForHeight(ctx, request.Msg.GetMinHeight(), minHeightWaitMilliseconds); err != nil {
		return nil, err
	}
	if err := s.CheckFinalized(1); err != nil {
		return nil, err
	}
	latest := s.Tip.Latest()
	response := &proofrelayv1.GetBalancesResponse{Height: latest.Height, Header: latest.SignedHeader, Proof: latest.State.ProveBalances(address)}
	for _, coin := range latest.State.GetBalances(address) {
		response.Balances = append(response.Balances, &proofrelayv1.Coin{Denom: coin.Denom, Amount: coin.Amount.String()})
	}
	return connect.NewResponse(response), nil
}

func (s *ledgerService) GetStateProof(_ context.Context, request *connect.Request[proofrelayv1.GetStateProofRequest]) (*connect.Response[proofrelayv1.GetStateProofResponse], error) {
	key := request.Msg.GetKey()
	if len(key) == 0 || len(key) > apilimits.MaxStateKeyBytes {
		return nil, protocol.Rejectf(protocol.CodeInvalidField, "key", "", "has %d bytes, expected 1 to %d", len(key), apilimits.MaxStateKeyBytes)
	}
	if err := s.CheckFinalized(1); err != nil {
		return nil, err
	}
	latest := s.Tip.Latest()
	value, proof, err := latest.State.Channels().ProveKey(key)
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&proofrelayv1.GetStateProofResponse{
		Height: latest.Height, Value: value, Header: latest.SignedHeader, Proof: proof, FeeClass: uint32(s.Mempool.EstimateFeeClass()),
	}), nil
}

func (s *ledgerService) ListChannels(ctx context.Context, request *connect.Request[proofrelayv1.ListChannelsRequest]) (*connect.Response[proofrelayv1.ListChannelsResponse], error) {
	limit := cmp.Or(request.Msg.GetLimit(), apilimits.MaxChannelsPerPage)
	if err := apiserver.CheckLimit("limit", limit, apilimits.MaxChannelsPerPage); err != nil {
		return nil, err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	channels := s.Tip.Latest().State.Channels()
	response := &proofrelayv1.ListChannelsResponse{NextChannelId: channels.NextChannelID()}
	for outgoing := range channels.Channels(request.Msg.GetFirstChannelId()) {
		response.Channels = append(response.Channels, s.describeChannel(channels, outgoing))
		if len(response.Channels) == int(limit) {
			break
		}
	}
	admission.ChargeReadBytes(ctx, channelReadBytes*int64(len(response.Channels)))
	return connect.NewResponse(response), nil
}

func (s *ledgerService) describeChannel(channels *channel.State, outgoing channel.Channel) *proofrelayv1.Channel {
	streamID := channels.GetStreamID(&outgoing)
	stream, _ := channels.GetSendState(streamID)
	description := &proofrelayv1.Channel{
		ChannelId:      outgoing.ID,
		Ordered:        outgoing.Ordered,
		Shared:         outgoing.Shared,
		NextSequence:   outgoing.NextSequence,
		StreamId:       streamID,
		NextBatchIndex: stream.NextBatchIndex,
		SettledBelow:   stream.SettledBelow,
	}
	if outgoing.Opener != (protocol.Address{}) {
		description.Opener = protocol.FormatAddress(s.LedgerID, outgoing.Opener)
	}
	if deposit := outgoing.Deposit; !deposit.Amount.IsZero() {
		description.Deposit = &proofrelayv1.Coin{Denom: deposit.Denom, Amount: deposit.Amount.String()}
	}
	if outgoing.IsClosed() {
		description.ClosedAt = &outgoing.ClosedAt
	}
	return description
}
