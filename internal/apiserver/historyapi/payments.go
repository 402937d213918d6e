package historyapi

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

// GetPayments is not implemented yet.
func (s *Service) GetPayments(context.Context, *connect.Request[proofrelayv1.GetPaymentsRequest]) (*connect.Response[proofrelayv1.GetPaymentsResponse], error) {
	return nil, connect.NewError(connect.CodeUnimplemented, errors.ErrUnsupported)
}

// GetPaymentEvents is not implemented yet.
func (s *Service) GetPaymentEvents(context.Context, *connect.Request[proofrelayv1.GetPaymentEventsRequest]) (*connect.Response[proofrelayv1.GetPaymentEventsResponse], error) {
	return nil, connect.NewError(connect.CodeUnimplemented, errors.ErrUnsupported)
}
