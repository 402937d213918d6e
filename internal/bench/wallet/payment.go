package wallet

import (
	"context"
	"crypto"
	"fmt"
	"io"
	"slices"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/tracker"
	"github.com/proofrelay/proofrelay/protocol"
)

// reportingSigner passes each transaction that it signs to report, because Pay returns none before it submits it.
type reportingSigner struct {
	crypto.Signer
	report func(protocol.SignedTransaction) error
}

// Sign implements crypto.Signer.
func (s reportingSigner) Sign(random io.Reader, signedBytes []byte, options crypto.SignerOpts) ([]byte, error) {
	signature, err := s.Signer.Sign(random, signedBytes, options)
	if err != nil {
		return nil, err
	}
	return signature, s.report(slices.Concat(signedBytes, signature))
}

func (w *wallet) makePayment(ctx context.Context, signer crypto.Signer, request client.TransferRequest) (status *client.Status, err error) {
	err = w.retryWhileUnavailable(ctx, func() (err error) {
		status, err = w.source.Pay(ctx, signer, request, client.WaitOptions{Until: client.StateCredited})
		return err
	})
	return status, err
}

// mergeResults returns the result of two wallets that made one payment. It has the later time, and an error unless both
// verified the same outcome of the same transaction.
func mergeResults(first, second *wallet) tracker.WalletResult {
	merged := first.result
	merged.WasRetried = merged.WasRetried || second.result.WasRetried
	if second.result.VerifiedAt.After(merged.VerifiedAt) {
		merged.VerifiedAt = second.result.VerifiedAt
	}
	if merged.Error == "" && (second.result.Error != "" || second.result.Outcome != merged.Outcome || second.executedID != first.executedID) {
		merged.Error = fmt.Sprintf("one payment ID gave %+v for transaction %s, and %+v for transaction %s",
			first.result, first.executedID, second.result, second.executedID)
	}
	return merged
}
