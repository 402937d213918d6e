package client_test

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

var untilCredited = client.WaitOptions{Until: client.StateCredited}

// newPaymentRequest returns a transfer of 7 uusd to the wallet's receiver.
func (w *testWallet) newPaymentRequest(identifier string) client.TransferRequest {
	request := newTransferRequest()
	request.ID = identifier
	request.Receiver = protocol.FormatAddress("osprey", w.receiver)
	return request
}

func (w *testWallet) requireReceived(t *testing.T, expected uint64) {
	t.Helper()
	balances, err := w.source.Counterparty().GetBalances(w.ctx, w.receiver)
	require.NoError(t, err)
	require.Equal(t, protocol.NewAmount(expected), balances.GetAmount("kestrel/uusd"))
}

// singleUseSigner is unavailable after its first signature.
type singleUseSigner struct {
	crypto.Signer
	isUsed bool
}

func (s *singleUseSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if s.isUsed {
		return nil, protocol.ErrSignerUnavailable
	}
	s.isUsed = true
	return s.Signer.Sign(random, message, options)
}

func TestPaymentsOnDevnet(t *testing.T) {
	t.Parallel()
	n := startGatewayNetwork(t)
	signer := n.key.Signer()
	runParallel := func(name string, run func(t *testing.T, w *testWallet)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, n.openWallet(t, nil))
		})
	}

	runParallel("a repeated payment returns the first one", func(t *testing.T, w *testWallet) {
		request := w.newPaymentRequest(t.Name())
		first, err := w.source.Pay(w.ctx, signer, request, untilCredited)
		require.NoError(t, err)
		require.Equal(t, protocol.DerivePaymentID(request.ID), first.PaymentID)

		repeated, err := n.openWallet(t, nil).source.Pay(w.ctx, signer, request, untilCredited)
		require.NoError(t, err)
		require.Equal(t, first.ID, repeated.ID)
		require.True(t, repeated.State.HasReached(client.StateCredited))

		request.Memo = "another"
		winner, err := w.source.Pay(w.ctx, signer, request, untilCredited)
		require.ErrorIs(t, err, client.ErrPaymentConflict)
		require.Equal(t, first.ID, winner.ID)

		tooLate, err := w.source.CancelPayment(w.ctx, signer, client.CancelRequest{ID: request.ID, FeeDenom: "uusd"})
		require.NoError(t, err)
		require.Equal(t, first.ID, tooLate.ID)
		w.requireReceived(t, 7)
	})

	runParallel("racing wallets and validators' clients all get the winner", func(t *testing.T, w *testWallet) {
		ledgers := []*client.Ledger{w.source, n.openWallet(t, nil).source, n.Kestrel, n.openValidatorClient(t)}
		winners := make([]protocol.Hash, len(ledgers))
		var racers sync.WaitGroup
		for index, ledger := range ledgers {
			racers.Go(func() {
				status, err := ledger.Pay(w.ctx, signer, w.newPaymentRequest(t.Name()), untilCredited)
				assert.NoError(t, err)
				assert.True(t, status.State.HasReached(client.StateCredited))
				winners[index] = status.ID
			})
		}
		racers.Wait()
		for _, winner := range winners {
			require.Equal(t, winners[0], winner)
		}
		w.requireReceived(t, 7)
	})

	runParallel("a cancel ends the wait for a transaction that was never submitted", func(t *testing.T, w *testWallet) {
		request := w.newPaymentRequest(t.Name())
		signed, err := w.source.SignTransfer(w.ctx, n.key, request)
		require.NoError(t, err)
		reference, err := client.NewReference(signed)
		require.NoError(t, err)
		observed := make(chan *client.Status, 1)
		go func() {
			status, err := w.source.Wait(w.ctx, reference, untilCredited)
			assert.NoError(t, err)
			observed <- status
		}()
		cancel, err := n.Kestrel.CancelPayment(w.ctx, signer, client.CancelRequest{ID: request.ID, FeeDenom: "uusd"})
		require.NoError(t, err)
		require.Equal(t, client.StateCancelled, cancel.State)
		require.Equal(t, cancel.ID, (<-observed).ID)

		status, err := w.source.SubmitAndWait(w.ctx, signed, untilCredited)
		require.NoError(t, err)
		require.Equal(t, client.StateCancelled, status.State)
		w.requireReceived(t, 0)

		proof, err := w.source.GetProof(w.ctx, client.Reference{ID: cancel.ID})
		require.NoError(t, err)
		verified, err := proof.Verify(n.config)
		require.NoError(t, err)
		require.Equal(t, client.StateCancelled, verified.Status.State)
	})

	runParallel("a slow signer's first transactions are submitted before it signs the rest", func(t *testing.T, w *testWallet) {
		var requests []client.TransferRequest
		for index := range 20 {
			requests = append(requests, w.newPaymentRequest(fmt.Sprint("slow signer ", index)))
		}
		var signedCounts []int
		_, err := w.source.PayAll(w.ctx, struct{ crypto.Signer }{signer}, requests, client.PayAllOptions{
			Until: client.StateSaved,
			OnSigned: func(_ context.Context, indexes []int, _ []protocol.SignedTransaction) error {
				signedCounts = append(signedCounts, len(indexes))
				return nil
			},
		})
		require.NoError(t, err)
		require.Less(t, signedCounts[0], len(requests))
	})

	runParallel("an ID that differs from a paid one only in spelling never passes as that payment", func(t *testing.T, w *testWallet) {
		request := w.newPaymentRequest("ab")
		_, err := w.source.Pay(w.ctx, signer, request, untilCredited)
		require.NoError(t, err)
		request.ID = "aB"
		_, err = w.source.Pay(w.ctx, signer, request, untilCredited)
		require.ErrorIs(t, err, client.ErrPaymentConflict)
		_, err = w.source.CancelPayment(w.ctx, signer, client.CancelRequest{ID: request.ID, FeeDenom: "uusd"})
		require.ErrorIs(t, err, client.ErrPaymentConflict)
		_, err = w.source.FindPayment(w.ctx, n.key.Address(), request.ID)
		require.ErrorIs(t, err, client.ErrPaymentConflict)
		request.ExactID = true
		_, err = w.source.Pay(w.ctx, signer, request, untilCredited)
		require.NoError(t, err)
		w.requireReceived(t, 14)
	})

	runParallel("the cancel of one spelling never passes as that of another", func(t *testing.T, w *testWallet) {
		_, err := w.source.CancelPayment(w.ctx, signer, client.CancelRequest{ID: "Cd", FeeDenom: "uusd"})
		require.NoError(t, err)
		request := w.newPaymentRequest("cD")
		_, err = w.source.Pay(w.ctx, signer, request, untilCredited)
		require.ErrorIs(t, err, client.ErrPaymentConflict)
		request.ExactID = true
		_, err = w.source.Pay(w.ctx, signer, request, untilCredited)
		require.NoError(t, err)
		w.requireReceived(t, 7)
	})

	runParallel("payments in flight finish while the signer is unavailable", func(t *testing.T, w *testWallet) {
		loop := w.source.NewPaymentLoop(&singleUseSigner{Signer: signer})
		requests := []client.TransferRequest{w.newPaymentRequest(t.Name() + "/signed"), w.newPaymentRequest(t.Name() + "/unsigned")}
		_, err := loop.RunRound(w.ctx, requests[:1], client.StateAcknowledged)
		require.NoError(t, err)
		for isDone := false; !isDone; {
			results, err := loop.RunRound(w.ctx, requests, client.StateAcknowledged)
			if !errors.Is(err, client.ErrUnavailable) {
				require.ErrorIs(t, err, protocol.ErrSignerUnavailable)
			}
			require.NoError(t, w.ctx.Err())
			require.False(t, results[1].IsDone)
			isDone = results[0].IsDone
		}
		w.requireReceived(t, 7)
	})

	runParallel("an unfunded payment fails and leaves its ID unused", func(t *testing.T, w *testWallet) {
		status, err := w.source.Pay(w.ctx, protocol.GeneratePrivateKey().Signer(), w.newPaymentRequest(t.Name()), untilCredited)
		require.Equal(t, protocol.CodeInsufficientFunds, protocol.GetRejectionCode(err))
		require.NotZero(t, status.UnusedHeight)
	})

	runParallel("a used account sequence ends the payment", func(t *testing.T, w *testWallet) {
		request := w.newPaymentRequest(t.Name())
		request.Sequence = new(uint64(0))
		_, err := w.source.Pay(w.ctx, signer, request, untilCredited)
		require.NoError(t, err)
		request.ID += " again"
		_, err = w.source.Pay(w.ctx, signer, request, untilCredited)
		require.Equal(t, protocol.CodeWrongSequence, protocol.GetRejectionCode(err))
	})

	t.Run("a new wallet learns of the activation from its tips", func(t *testing.T) {
		t.Parallel()
		// A gateway omits the proof if a block arrives between its two queries, so not every wallet gets it.
		const walletCount = 8
		requestCount := 0
		for range walletCount {
			w := n.openWallet(t, nil)
			_, err := w.source.SignTransfer(w.ctx, n.key, w.newPaymentRequest(t.Name()))
			require.NoError(t, err)
			if slices.Contains(w.listMethods(), "GetStateProof") {
				requestCount++
			}
		}
		require.Less(t, requestCount, walletCount)
	})

	t.Run("two processes pay one list through a proxy that limits requests", func(t *testing.T) {
		t.Parallel()
		const paymentCount = 300
		w := n.openWallet(t, limitRequestSize(16<<10))
		requests := make([]client.TransferRequest, paymentCount)
		for index := range requests {
			requests[index] = w.newPaymentRequest(fmt.Sprint(t.Name(), index))
		}
		requests[0].Denom = "unlisted"
		var results [2][]client.PaymentResult
		var payers sync.WaitGroup
		for index, ledger := range []*client.Ledger{w.source, n.Kestrel} {
			payers.Go(func() {
				var err error
				results[index], err = ledger.PayAll(w.ctx, signer, requests, client.PayAllOptions{Until: client.StateCredited})
				assert.NoError(t, err)
			})
		}
		payers.Wait()
		require.Equal(t, protocol.CodeUnknownDenom, protocol.GetRejectionCode(results[0][0].Err))
		for index := 1; index < paymentCount; index++ {
			require.NoError(t, results[0][index].Err)
			require.Equal(t, results[0][index].Status.ID, results[1][index].Status.ID)
		}
		w.requireReceived(t, 7*(paymentCount-1))
	})

	t.Run("a gateway that moves every use to the genesis decides nothing", func(t *testing.T) {
		t.Parallel()
		w := n.openWallet(t, editGatewayResponses(func(response *proofrelayv1.GetPaymentsResponse) {
			for _, lookup := range response.GetLookups() {
				lookup.Uses[0].Height = 0
			}
		}))
		paid, err := n.Kestrel.Pay(w.ctx, signer, w.newPaymentRequest(t.Name()), untilCredited)
		require.NoError(t, err)
		found, err := w.source.FindPayment(w.ctx, n.key.Address(), t.Name())
		require.NoError(t, err)
		require.Equal(t, paid.ID, found.ID)
	})

	runParallel("a round ends with its context and keeps its transactions", func(t *testing.T, w *testWallet) {
		loop := w.source.NewPaymentLoop(signer)
		signedCount := 0
		ctx, interrupt := context.WithCancel(w.ctx)
		defer interrupt()
		loop.OnSigned = func(_ context.Context, indexes []int, _ []protocol.SignedTransaction) error {
			signedCount += len(indexes)
			interrupt()
			return nil
		}
		requests := []client.TransferRequest{w.newPaymentRequest(t.Name())}
		results, err := loop.RunRound(ctx, requests, client.StateCredited)
		require.ErrorIs(t, err, context.Canceled)
		for !results[0].IsDone {
			results, err = loop.RunRound(w.ctx, requests, client.StateCredited)
			require.NoError(t, err)
		}
		require.Equal(t, 1, signedCount)
		w.requireReceived(t, 7)
	})
}

// openValidatorClient returns Kestrel for a client that knows no gateway.
func (n *gatewayNetwork) openValidatorClient(t *testing.T) *client.Ledger {
	config, err := client.LoadNetwork(n.NetworkPath())
	require.NoError(t, err)
	config.Gateways, config.GatewayKeys = nil, nil
	opened, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened.Ledgers()[0]
}

// limitRequestSize answers a larger request with HTTP status 413, as a reverse proxy does.
func limitRequestSize(maxSize int64) gatewayFault {
	return func(request *http.Request, honest http.RoundTripper) (*http.Response, error) {
		if request.ContentLength <= maxSize {
			return honest.RoundTrip(request)
		}
		_ = request.Body.Close()
		recorder := httptest.NewRecorder()
		recorder.WriteHeader(http.StatusRequestEntityTooLarge)
		return recorder.Result(), nil
	}
}
