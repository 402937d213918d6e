package admission

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
)

const (
	// maxConcurrentBuilds bounds the large responses of a class that are being built or encoded, and so cannot be
	// evicted. One address gets half of it.
	maxConcurrentBuilds = 4
	// largeResponseBytes is the size above which encoding a response needs one of those slots.
	largeResponseBytes = 64 << 10
	// elementBytes is charged for each element of a request's lists, which may have only 2 bytes on the wire. It pays
	// for the decoded element and its result. RequestOverheadBytes covers the first freeElementCount.
	elementBytes     = 512
	freeElementCount = 16
)

// mutatingProcedures have taken effect once their response exists, so a refusal would be a wrong answer. Their
// responses have one small element for each element of the request.
var mutatingProcedures = []string{
	proofrelayv1connect.LedgerServiceSubmitTransactionsProcedure,
	proofrelayv1connect.GatewayServiceConfirmSubmissionsProcedure,
	proofrelayv1connect.RelayServiceOfferRelayProcedure,
	proofrelayv1connect.RelayServiceSubmitRelayProcedure,
}

// BeginBuild waits until the request may build a large response from data in memory, which it then may until that
// response is encoded. The handler must not wait for anything afterwards. Unlike BeginRead, it has no byte rate and
// never waits for a disk. It does nothing outside WrapHandler.
func BeginBuild(ctx context.Context) error {
	r, isAdmitted := ctx.Value(requestStateKey{}).(*requestState)
	if !isAdmitted || r.heldSlots != nil {
		return nil
	}
	return r.acquireSlots(ctx, r.quota.buildSlots, r.buildSlots, func() {})
}

// ChargeResponses is a Connect interceptor. It charges the request's list elements before the handler runs. Before a
// query's response is encoded, it charges the part that the handler has not reserved, such as a cached value.
func ChargeResponses(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		r, isAdmitted := ctx.Value(requestStateKey{}).(*requestState)
		if !isAdmitted {
			return next(ctx, request)
		}
		// Uploads were evictable at the time of each other's admission, and can all end at once.
		if err := r.checkPinnedBytes(); err != nil {
			return nil, err
		}
		if err := r.chargeElements(request.Any().(proto.Message)); err != nil {
			return nil, err
		}
		response, err := next(ctx, request)
		if err != nil || slices.Contains(mutatingProcedures, request.Spec().Procedure) {
			return response, err
		}
		if err := r.chargeResponse(ctx, int64(proto.Size(response.Any().(proto.Message)))); err != nil {
			return nil, err
		}
		return response, nil
	}
}

func (r *requestState) chargeElements(request proto.Message) error {
	elementCount := -freeElementCount
	for field, value := range request.ProtoReflect().Range {
		if field.IsList() {
			elementCount += value.List().Len()
		}
	}
	if elementCount <= 0 || r.class.HandlerLimitsUploads {
		return nil
	}
	return r.prepayBytes(int64(elementCount) * elementBytes)
}

func (r *requestState) chargeResponse(ctx context.Context, byteCount int64) error {
	unpaidBytes := min(byteCount*r.copyCount, r.class.MemoryBytes/2) - r.prepaidBytes
	if unpaidBytes <= 0 {
		return nil
	}
	if byteCount > largeResponseBytes {
		if err := BeginBuild(ctx); err != nil {
			return err
		}
	}
	return r.prepayBytes(unpaidBytes)
}

func (r *requestState) prepayBytes(byteCount int64) error {
	if err := r.reserveBytes(byteCount); err != nil {
		return err
	}
	r.prepaidBytes += byteCount
	return nil
}
