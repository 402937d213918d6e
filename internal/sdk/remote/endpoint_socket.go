package remote

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/internal/sdk/transport"
)

// The requests of a wallet use the socket of a gateway. A validator has none, nor has a gateway behind a proxy that
// does not upgrade connections, so each request also has a Connect method.

func (e *Endpoint) callSocket(
	ctx context.Context, methodName string, request *proofrelayv1.WalletRequest,
) (last *proofrelayv1.WalletResponse, err error) {
	err = e.streamSocket(ctx, methodName, request, func(response *proofrelayv1.WalletResponse) error {
		last = response
		return nil
	})
	return last, err
}

func (e *Endpoint) streamSocket(
	ctx context.Context, methodName string, request *proofrelayv1.WalletRequest, visit func(*proofrelayv1.WalletResponse) error,
) error {
	if e.Socket == nil || e.Socket.IsUnsupported() {
		return transport.ErrNoSocket
	}
	e.reportRequest(methodName)
	return e.Socket.Stream(ctx, request, visit)
}

// GetTips asks a gateway for its unverified tips of both ledgers.
func (e *Endpoint) GetTips(ctx context.Context, query *proofrelayv1.GetTipsRequest) (*proofrelayv1.GetTipsResponse, error) {
	request := &proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_GetTips{GetTips: query}}
	response, err := e.callSocket(ctx, getTipsMethod.name, request)
	if errors.Is(err, transport.ErrNoSocket) {
		return getTipsMethod.CallAt(ctx, e, query)
	}
	return response.GetTips(), err
}

// GetBalances asks e for an unverified proof of balances.
func (e *Endpoint) GetBalances(
	ctx context.Context, query *proofrelayv1.GetBalancesRequest,
) (*proofrelayv1.GetBalancesResponse, error) {
	request := &proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_GetBalances{GetBalances: query}}
	response, err := e.callSocket(ctx, getBalancesMethod.name, request)
	if errors.Is(err, transport.ErrNoSocket) {
		return getBalancesMethod.CallAt(ctx, e, query)
	}
	return response.GetBalances(), err
}

// SubmitCopy ignores a rejection, which the watch of the transaction reports too.
func (e *Endpoint) SubmitCopy(ctx context.Context, ledgerID string, transaction []byte) error {
	submission := &proofrelayv1.SubmitTransaction{LedgerId: ledgerID, Transaction: transaction}
	request := &proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_Submit{Submit: submission}}
	_, err := e.callSocket(ctx, submitMethod.name, request)
	if errors.Is(err, transport.ErrNoSocket) {
		_, err = e.Submit(ctx, [][]byte{transaction})
	}
	return err
}

// WatchTransaction passes each update to visit, until the gateway ends the watch or either fails.
func (e *Endpoint) WatchTransaction(
	ctx context.Context, query *proofrelayv1.WatchTransactionRequest, visit func(*proofrelayv1.WatchTransactionResponse) error,
) error {
	request := &proofrelayv1.WalletRequest{Request: &proofrelayv1.WalletRequest_Watch{Watch: query}}
	err := e.streamSocket(ctx, watchMethod.name, request, func(response *proofrelayv1.WalletResponse) error {
		return visit(response.GetUpdate())
	})
	if !errors.Is(err, transport.ErrNoSocket) {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := watchMethod.newClient(e).CallServerStream(ctx, connect.NewRequest(query))
	if err != nil {
		return err
	}
	defer stream.Close()
	defer cancel() // Close would otherwise read until the gateway ends the stream.
	for stream.Receive() {
		if err := visit(stream.Msg()); err != nil {
			return err
		}
	}
	return stream.Err()
}
