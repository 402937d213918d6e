package protocol_test

import (
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

var exampleNetworkID = protocol.Hash{9}

// buildMultisigTransaction returns a transaction of a 2-of-3 account, and the signatures of all three keys.
func buildMultisigTransaction(t testing.TB, operation protocol.Operation, sequence *protocol.AccountSequence) (*protocol.Transaction, []protocol.Approval) {
	keys := []protocol.PrivateKey{exampleKey, protocol.NewPrivateKey([32]byte{2}), protocol.NewPrivateKey([32]byte{3})}
	account, err := protocol.NewMultisigAccount(2, []protocol.PublicKey{keys[0].PublicKey(), keys[1].PublicKey(), keys[2].PublicKey()})
	require.NoError(t, err)
	transaction := buildTransaction(operation)
	transaction.NetworkID = exampleNetworkID
	transaction.Multisig = account
	transaction.Sequence = sequence
	approvals := make([]protocol.Approval, len(keys))
	for index, key := range keys {
		approvals[index], err = protocol.SignMessage(key.Signer(), transaction.AppendSignedBytes(nil))
		require.NoError(t, err)
	}
	return transaction, approvals
}

func TestOneKeyCannotSignTwiceForAMultisigAccount(t *testing.T) {
	transaction, approvals := buildMultisigTransaction(t, exampleOperations[0], nil)
	_, err := transaction.CombineSignatures([]protocol.Approval{approvals[0], approvals[0]})
	require.ErrorContains(t, err, "expected 2 from distinct keys")

	signed, err := transaction.CombineSignatures(approvals)
	require.NoError(t, err)
	signatures := signed[len(signed.SignedBytes()):]
	copy(signatures[len(signatures)/2:], signatures)
	_, err = protocol.DecodeTransaction(signed)
	require.ErrorContains(t, err, "key_index")

	lowered := *transaction.Multisig
	lowered.Threshold = 1
	require.NotEqual(t, transaction.Sender(), lowered.Address())
}

func TestSmallOrderKeysAreRefused(t *testing.T) {
	identityPoint := protocol.PublicKey{1}
	_, err := protocol.NewMultisigAccount(1, []protocol.PublicKey{identityPoint})
	require.ErrorContains(t, err, "small order")
	update := protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: protocol.ValidatorSet{{PublicKey: identityPoint, Power: 1}}}
	require.NoError(t, update.Validate(), "a version 1 block must replay")
	update.NetworkID = exampleNetworkID
	require.ErrorContains(t, update.Validate(), "small order")
}

func TestChainIDAndStatementsNameTheirNetwork(t *testing.T) {
	longID := strings.Repeat("a", protocol.MaxLedgerIDLength)
	chainIDs := map[string]bool{}
	statements := map[string]bool{}
	for _, networkID := range []protocol.Hash{{1}, {2}} {
		for _, ledgerID := range []string{longID, longID[1:]} {
			chainID := protocol.LedgerIdentity{NetworkID: networkID, LedgerID: ledgerID, GenesisVersion: protocol.Version2}.ChainID()
			require.LessOrEqual(t, len(chainID), 50)
			chainIDs[chainID] = true
			statements[string(protocol.NonInclusion{NetworkID: networkID, LedgerID: ledgerID}.GetSignedBytes())] = true
		}
	}
	require.Len(t, chainIDs, 4)
	require.Len(t, statements, 4)
}

func TestInvalidDenomParametersNameTheirField(t *testing.T) {
	for field, mutate := range map[string]func(*protocol.DenomParameters){
		"denom":          func(denom *protocol.DenomParameters) { denom.Name = "a/b/c" },
		"ledger_id":      func(denom *protocol.DenomParameters) { denom.Name = "/b" },
		"symbol":         func(denom *protocol.DenomParameters) { denom.Symbol = "=EUR" },
		"decimals":       func(denom *protocol.DenomParameters) { denom.Decimals = protocol.MaxDecimals + 1 },
		"window_seconds": func(denom *protocol.DenomParameters) { denom.FlowLimit.WindowSeconds = 0 },
	} {
		denom := exampleDenom
		mutate(&denom)
		var rejection *protocol.Rejection
		require.ErrorAs(t, denom.Validate(), &rejection)
		require.Equal(t, field, rejection.Field)
	}
}

func TestFormatAmountIsExact(t *testing.T) {
	for amount, expected := range map[uint64]string{0: "0 EUR", 1: "0.000001 EUR", 1_500_000: "1.5 EUR", 10_000_000: "10 EUR"} {
		require.Equal(t, expected, exampleDenom.FormatAmount(protocol.NewAmount(amount)))
	}
}

func TestAmountArithmeticMatchesBigIntegers(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for index := range 1000 {
		bigEndian := make([]byte, index%33)
		_, _ = random.Read(bigEndian)
		value := new(big.Int).SetBytes(bigEndian)
		amount, err := protocol.ParseAmount("amount", value.String())
		require.NoError(t, err)
		operand := max(1, random.Uint64()>>(index%64))
		bigOperand := new(big.Int).SetUint64(operand)

		quotient, remainder := amount.DivMod(operand)
		require.Equal(t, new(big.Int).Div(value, bigOperand).String(), quotient.String())
		require.Equal(t, new(big.Int).Mod(value, bigOperand).Uint64(), remainder)
		product, ok := amount.Mul(operand)
		require.Equal(t, ok, value.Mul(value, bigOperand).String() == product.String())
	}
}
