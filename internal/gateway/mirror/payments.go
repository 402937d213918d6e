package mirror

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"github.com/proofrelay/proofrelay/internal/apiserver/admission"
	"github.com/proofrelay/proofrelay/internal/eventlog"
	"github.com/proofrelay/proofrelay/internal/gateway/upstream"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// PaymentUse says what became of one payment ID.
type PaymentUse struct {
	// Record is nil if the ID is unused. Proof shows it under the header of the block that executed its transaction.
	Record *protocol.RecordedPayment
	Proof  *protocol.EntryProof
	// For an unused ID, Lookups are those of more than a third of the set that follows Header, at its height or later.
	Lookups []*trust.PaymentLookup
	Header  *upstream.Header
}

// FindPayment asks the upstreams which block used the payment id of sender, and finds its entry in the index. It needs
// the context of an admitted request that holds no read slot.
func (l *Ledger) FindPayment(ctx context.Context, sender protocol.Address, id protocol.PaymentID) (*PaymentUse, error) {
	if err := l.Follower.CheckCurrent(); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	tip := l.Source.GetTipHeader()
	answer, err := l.Source.CollectPaymentLookups(ctx, sender, []protocol.PaymentID{id}, tip.Header)
	if err != nil {
		return nil, err
	}
	isUsed := func(lookup *trust.PaymentLookup) bool { return lookup.GetUses()[0].GetUsed() }
	if answer.IsUnused[0] {
		isUncounted := func(lookup *trust.PaymentLookup) bool { return isUsed(lookup) || lookup.GetHeight() < tip.Height() }
		return &PaymentUse{Lookups: slices.DeleteFunc(slices.Clone(answer.Lookups), isUncounted), Header: tip}, nil
	}
	// At least one of these heights is an honest validator's.
	var heights []uint64
	for _, lookup := range answer.Lookups {
		if height := lookup.GetUses()[0].GetHeight(); isUsed(lookup) && height != 0 {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	var failure error
	for _, height := range slices.Compact(heights) {
		use, err := l.findRecord(ctx, height, sender, id)
		if use != nil {
			return use, nil
		}
		failure = cmp.Or(failure, err)
	}
	code := connect.CodeOutOfRange
	if connect.CodeOf(failure) == connect.CodeUnavailable {
		code = connect.CodeUnavailable
	}
	return nil, connect.NewError(code, fmt.Errorf("validators of ledger %s attest that payment ID %s is used, but the gateway "+
		"lacks the block that proves its payment; do not pay it under another ID", l.ID(), id))
}

// findRecord returns nil unless the block at height used id.
func (l *Ledger) findRecord(ctx context.Context, height uint64, sender protocol.Address, id protocol.PaymentID) (*PaymentUse, error) {
	if err := cmp.Or(l.WaitForIndex(ctx, height), l.CheckCopied(eventlog.HeightRange{First: height, Last: height})); err != nil {
		return nil, err
	}
	if err := admission.BeginRead(ctx); err != nil {
		return nil, err
	}
	defer admission.EndRead(ctx)
	infos, err := l.Index.ListEvents(height)
	for eventIndex, info := range infos {
		if info.Kind != protocol.EventPaymentsRecorded {
			continue
		}
		admission.ChargeReadBytes(ctx, int64(info.BodySize))
		record, proof, err := l.Index.ProvePayment(eventlog.EventPosition{Height: height, EventIndex: eventIndex}, sender, id)
		if err != nil {
			return nil, err
		}
		if record != nil {
			return &PaymentUse{Record: record, Proof: proof}, nil
		}
	}
	return nil, err
}

// ProveUpgradeAt returns the value of protocol.BuildVersionKey after the block at height, with its proof. Both are nil if
// the upstreams are past that block or slow, since a wallet must not wait for what it can also request by itself.
func (l *Ledger) ProveUpgradeAt(ctx context.Context, height uint64) (value, proof []byte) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	state, err := l.proveSharedState(ctx, protocol.BuildVersionKey(), height)
	if err != nil || state.Header.Height() != height || state.Value == nil {
		return nil, nil
	}
	return state.Value, state.Proof
}
