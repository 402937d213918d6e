package upstream

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/endpoints"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	// PaymentLookupBytes is what one payment ID adds to the size of a lookup, for the quota and the memory budget. It
	// covers the answers of several validators, and makes a full request count as eight queries.
	PaymentLookupBytes = 256
	// paymentUseBytes is the memory of one decoded PaymentUse.
	paymentUseBytes = 72
	// paymentLookupWaitMs lets a validator reach a height that the gateway has only just seen.
	paymentLookupWaitMs = 1000
)

// PaymentLookups is the validators' answer about a list of payment IDs. Nobody may modify it.
type PaymentLookups struct {
	Lookups []*trust.PaymentLookup
	// IsUnused has one element per ID.
	IsUnused []bool
}

// CollectPaymentLookups returns valid lookups of ids by members of the set that follows tip. For each ID, more than a
// third of the voting power agrees in them that it is unused at the height of tip or later, or that it is used.
func (s *Source) CollectPaymentLookups(
	ctx context.Context, sender protocol.Address, ids []protocol.PaymentID, tip *lightclient.Header,
) (*PaymentLookups, error) {
	query := &proofrelayv1.GetPaymentsRequest{Sender: sender[:], MinHeight: tip.Height(), WaitMs: paymentLookupWaitMs}
	for index := range ids {
		query.PaymentIds = append(query.PaymentIds, ids[index][:])
	}
	send := func(ctx context.Context, endpoint *remote.Endpoint) (*proofrelayv1.GetPaymentsResponse, error) {
		return unwrapResponse(endpoint.Service.GetPayments(ctx, connect.NewRequest(query)))
	}
	timing := endpoints.Timing{Size: len(ids) * PaymentLookupBytes}
	if !s.FollowsGateways() {
		timing.InitialCount = endpoints.CountOverOneThird(len(s.Endpoints()))
	}
	key := buildQueryKey("GetPayments", query, tip.Height())
	return shareAnswer(ctx, s, key, func(ctx context.Context) (_ *PaymentLookups, byteCount int, _ error) {
		s.requestCounts.WithLabelValues(key.method).Inc()
		required := protocol.PaymentAttestation{
			NetworkID: tip.Trailer.NetworkID, LedgerID: s.ID(), Sender: sender, Height: tip.Height(), PaymentIDs: ids,
		}
		tally := trust.NewPaymentTally(required, s.getNextValidators(tip))
		var lookups []*trust.PaymentLookup
		for response := range endpoints.Ask(ctx, s.pool.ListInOrder(nil), timing, send) {
			// A lookup of fewer IDs verifies for a client that has split its request, but is of no use to this one.
			offered := slices.DeleteFunc(response.Value.GetLookups(), func(lookup *trust.PaymentLookup) bool { return len(lookup.GetUses()) != len(ids) })
			if lookups = append(lookups, tally.AddLookups(0, offered)...); tally.IsComplete() {
				answer := &PaymentLookups{Lookups: lookups, IsUnused: make([]bool, len(ids))}
				for index := range ids {
					answer.IsUnused[index] = tally.IsUnused(index)
				}
				return answer, len(ids) * max(PaymentLookupBytes, len(lookups)*paymentUseBytes), nil
			}
		}
		return nil, len(ids) * PaymentLookupBytes, connect.NewError(connect.CodeUnavailable,
			fmt.Errorf("too few validators of ledger %s answer which payment IDs are used at height %d", s.ID(), tip.Height()))
	})
}

// getNextValidators returns the set that signs the block after header.
func (s *Source) getNextValidators(header *lightclient.Header) protocol.ValidatorSet {
	if header.ChangesValidators() {
		return header.NextValidators
	}
	return s.GetValidators(header)
}
