package txbuild

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ed25519"
	"slices"

	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/internal/parallel"
	"github.com/proofrelay/proofrelay/protocol"
)

// SignTransaction is transaction.SignWith, except that ctx ends the wait for an external signer.
func SignTransaction(ctx context.Context, signer crypto.Signer, transaction *protocol.Transaction) (protocol.SignedTransaction, error) {
	signed, refusals, err := SignTransactions(ctx, signer, []*protocol.Transaction{transaction})
	if err != nil {
		return nil, err
	}
	return signed[0], refusals[0]
}

// SignTransactions returns, for each of transactions, its signed form with a verified signature, or the refusal of an
// external signer, which matches protocol.ErrSignerRefused. With an error it returns neither.
func SignTransactions(
	ctx context.Context, signer crypto.Signer, transactions []*protocol.Transaction,
) (signed []protocol.SignedTransaction, refusals []error, _ error) {
	if process, isExternal := signer.(*externalsigner.Process); isExternal {
		return signExternally(ctx, process, transactions)
	}
	signed = make([]protocol.SignedTransaction, len(transactions))
	failures := make([]error, len(transactions))
	sign := func(index int) { signed[index], failures[index] = transactions[index].SignWith(signer) }
	if _, isInMemory := signer.(ed25519.PrivateKey); isInMemory {
		parallel.ForEach(len(transactions), sign)
	} else { // Another signer need not be safe for concurrent use.
		for index := range transactions {
			if sign(index); failures[index] != nil {
				break
			}
		}
	}
	if err := cmp.Or(failures...); err != nil {
		return nil, nil, err
	}
	return signed, make([]error, len(transactions)), nil
}

func signExternally(
	ctx context.Context, process *externalsigner.Process, transactions []*protocol.Transaction,
) ([]protocol.SignedTransaction, []error, error) {
	publicKey, err := protocol.GetSignerKey(process)
	if err != nil {
		return nil, nil, err
	}
	messages := make([][]byte, len(transactions))
	for index, transaction := range transactions {
		transaction.Signer = publicKey
		messages[index] = transaction.AppendSignedBytes(nil)
	}
	signatures, refusals, err := process.SignMessages(ctx, messages)
	if err != nil {
		return nil, nil, err
	}
	signed := make([]protocol.SignedTransaction, len(transactions))
	for index, signature := range signatures {
		if refusals[index] == nil {
			signed[index] = slices.Concat(messages[index], signature)
		}
	}
	return signed, refusals, nil
}
