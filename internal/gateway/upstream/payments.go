package upstream

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// PaymentLookupBytes is what one payment ID adds to the size of a lookup, for the quota and the memory budget. It
	// covers the answers of several validators, and makes a full request count as eight queries.
	PaymentLookupBytes = 256
	// paymentLookupWaitMs lets a validator reach a height that the gateway has only just seen.
	paymentLookupWaitMs = 1000
)

// CollectPaymentLookups returns valid lookups of ids by members of the set that follows tip. For each ID, more than a
// third of the voting power agrees in them that it is unused at the height of tip or later, or that it is used.
func (s *Source) CollectPaymentLookups(
	ctx context.Context, sender protocol.Address, ids []protocol.PaymentID, tip *lightclient.Header,
) ([]*trust.PaymentLookup, error) {
	query := &proofrelayv1.GetPaymentsRequest{Sender: sender[:], MinHeight: tip.Height(), WaitMs: paymentLookupWaitMs}
	for index := range ids {
		query.PaymentIds = append(query.PaymentIds, ids[index][:])
	}
	send := func(ctx context.Context, endpoint *client.Endpoint) (*proofrelayv1.GetPaymentsResponse, error) {
		return unwrapResponse(endpoint.Service.GetPayments(ctx, connect.NewRequest(query)))
	}
	timing := endpoints.Timing{Size: len(ids) * PaymentLookupBytes}
	if !s.FollowsGateways() {
		timing.InitialCount = endpoints.CountOverOneThird(len(s.Endpoints()))
	}
	key := buildQueryKey("GetPayments", query, tip.Height())
	return shareAnswer(ctx, s, key, func(ctx context.Context) (lookups []*trust.PaymentLookup, byteCount int, _ error) {
		s.requestCounts.WithLabelValues(key.method).Inc()
		required := protocol.PaymentAttestation{
			NetworkID: tip.Trailer.NetworkID, LedgerID: s.ID(), Sender: sender, Height: tip.Height(), PaymentIDs: ids,
		}
		tally := trust.NewPaymentTally(required, s.getNextValidators(tip))
		var refusing []*client.Endpoint
		for response := range endpoints.Ask(ctx, s.pool.ListInOrder(nil), timing, send) {
			if connect.CodeOf(response.Err) == connect.CodeFailedPrecondition {
				if refusing = append(refusing, response.Endpoint); s.IsQuorum(refusing) {
					return nil, 0, connect.NewError(connect.CodeFailedPrecondition,
						fmt.Errorf("ledger %s has not activated protocol version 4, which payment IDs need", s.ID()))
				}
			}
			if lookups = append(lookups, tally.AddLookups(0, response.Value.GetLookups())...); tally.IsComplete() {
				return lookups, len(ids) * max(PaymentLookupBytes, len(lookups)*paymentUseBytes), nil
			}
		}
		return nil, len(ids) * PaymentLookupBytes, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("too few validators of ledger %s answer which payment IDs are used at height %d", s.ID(), tip.Height()))
	})
}

// paymentUseBytes is the memory of one decoded PaymentUse.
const paymentUseBytes = 72

// getNextValidators returns the set that signs the block after header.
func (s *Source) getNextValidators(header *lightclient.Header) protocol.ValidatorSet {
	if header.ChangesValidators() {
		return header.NextValidators
	}
	return s.GetValidators(header)
}
