package remote

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/apiserver/apilimits"
	"github.com/proofrelay/proofrelay/internal/sdk/transport"
	"github.com/proofrelay/proofrelay/internal/trust"
)

// ListSetChanges returns the unverified changes that endpoint lists.
func ListSetChanges(ctx context.Context, endpoint *Endpoint) trust.SetChanges {
	return func(afterHeight uint64) ([][]byte, error) {
		page, err := endpoint.getSetChanges(ctx, afterHeight)
		if len(page.GetHeaders()) > apilimits.MaxValidatorSetChangesPerPage {
			return nil, fmt.Errorf("a page has %d set changes, which exceeds the limit", len(page.GetHeaders()))
		}
		return page.GetHeaders(), err
	}
}

// getSetChanges uses a gateway's socket only if that is open. A client without one already has a Connect connection.
func (e *Endpoint) getSetChanges(ctx context.Context, afterHeight uint64) (*proofrelayv1.ListValidatorSetChangesResponse, error) {
	if e.Socket != nil && e.Socket.IsOpen() {
		query := &proofrelayv1.ListSetChanges{LedgerId: e.URL[len(e.gatewayURL+"/"):], AfterHeight: afterHeight}
		request := &proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_ListSetChanges{ListSetChanges: query}}
		response, err := e.callSocket(ctx, ListSetChangesMethod.name, request)
		// A gateway of release 0.3.0 does not know the request.
		if !errors.Is(err, transport.ErrNoSocket) && connect.CodeOf(err) != connect.CodeInvalidArgument {
			return response.GetSetChanges(), err
		}
	}
	return ListSetChangesMethod.CallAt(ctx, e, &proofrelayv1.ListValidatorSetChangesRequest{AfterHeight: afterHeight})
}
