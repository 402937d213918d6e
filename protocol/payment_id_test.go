package protocol_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

var examplePaymentID = protocol.DerivePaymentID("17")

// signPaymentExamples returns each operation that accepts a payment ID, for each kind of sender, with and without a sequence.
func signPaymentExamples(t testing.TB) map[*protocol.Transaction]protocol.SignedTransaction {
	examples := map[*protocol.Transaction]protocol.SignedTransaction{}
	for _, operation := range []protocol.Operation{
		&protocol.Transfer{Payment: examplePayment, TimeoutHeight: 9},
		&protocol.Send{Payment: examplePayment},
		&protocol.CancelPayment{FeeDenom: "ukes", Fee: protocol.NewAmount(6)},
	} {
		for _, sequence := range []*protocol.AccountSequence{nil, {Number: 300, ValidFromHeight: 7}} {
			single := buildTransaction(operation)
			single.NetworkID, single.Sequence, single.PaymentID = exampleNetworkID, sequence, examplePaymentID
			examples[single] = single.Sign(exampleKey)

			shared := *single
			shared.Signer = protocol.PublicKey{}
			shared.Multisig = &protocol.MultisigAccount{Threshold: 1, PublicKeys: []protocol.PublicKey{exampleKey.PublicKey()}}
			approval := protocol.Approval{PublicKey: exampleKey.PublicKey(), Signature: exampleKey.Sign(shared.AppendSignedBytes(nil))}
			signed, err := shared.CombineSignatures([]protocol.Approval{approval})
			require.NoError(t, err)
			examples[&shared] = signed
		}
	}
	return examples
}

func TestPaymentIDIsRequiredByACancelAndRefusedByOtherOperations(t *testing.T) {
	sign := func(id protocol.PaymentID, operation protocol.Operation) []byte {
		transaction := buildTransaction(operation)
		transaction.NetworkID, transaction.PaymentID = exampleNetworkID, id
		return transaction.Sign(exampleKey)
	}
	send := sign(examplePaymentID, &protocol.Send{Payment: examplePayment})
	for expectedError, encoded := range map[string][]byte{
		"cancel_payment needs a payment_id":      sign(protocol.PaymentID{}, &protocol.CancelPayment{FeeDenom: "ukes"}),
		"close_channel cannot have a payment_id": sign(examplePaymentID, &protocol.CloseChannel{ChannelID: 1, FeeDenom: "ukes"}),
		"payment_id: is zero":                    bytes.Replace(send, examplePaymentID[:], make([]byte, protocol.PaymentIDSize), 1),
	} {
		_, err := protocol.DecodeTransaction(encoded)
		require.ErrorContains(t, err, expectedError)
		require.Equal(t, protocol.CodeMalformed, protocol.GetRejectionCode(err))
	}
}
