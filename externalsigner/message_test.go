package externalsigner

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// listSampleMessages returns every operation, every form of a transaction and every governance action.
func listSampleMessages(t *testing.T) (messages [][]byte) {
	amount, networkID := protocol.NewAmount(1000), protocol.Hash{1}
	payment := protocol.Payment{Receiver: protocol.Address{2}, Denom: "uusd", Amount: amount, Fee: amount, Memo: "memo"}
	account, err := protocol.NewMultisigAccount(1, []protocol.PublicKey{testKey.PublicKey(), protocol.NewPrivateKey([32]byte{2}).PublicKey()})
	require.NoError(t, err)
	sequence := &protocol.AccountSequence{Number: 3, ValidFromHeight: 4}
	for _, transaction := range []protocol.Transaction{
		{Operation: &protocol.Send{Payment: payment}},
		{NetworkID: networkID, Operation: &protocol.OpenChannel{Ordered: true, FeeDenom: "uusd", Fee: amount}},
		{NetworkID: networkID, Sequence: sequence, Operation: &protocol.CloseChannel{ChannelID: 5, FeeDenom: "uusd", Fee: amount}},
		{NetworkID: networkID, Multisig: account, Sequence: sequence, Operation: &protocol.Send{Payment: payment}},
		{NetworkID: networkID, PaymentID: protocol.PaymentID{6}, Operation: &protocol.Transfer{Payment: payment, ChannelID: 5, TimeoutHeight: 9}},
		{NetworkID: networkID, PaymentID: protocol.PaymentID{6}, Multisig: account, Operation: &protocol.CancelPayment{FeeDenom: "uusd", Fee: amount}},
	} {
		transaction.LedgerID, transaction.Signer, transaction.ValidUntilHeight = "kestrel", testKey.PublicKey(), 8
		messages = append(messages, transaction.AppendSignedBytes(nil))
	}
	validators := protocol.ValidatorSet{{PublicKey: testKey.PublicKey(), Power: 1}}
	denom := protocol.DenomParameters{
		Name: "ueur", MinimumFee: amount, Symbol: "EUR", Decimals: 6, FlowLimit: protocol.FlowLimit{WindowSeconds: 3600, MaxOutflow: amount, MaxInflow: amount},
	}
	for _, proposal := range []protocol.Governance{
		{Action: protocol.ActionUpdateValidators, Validators: validators},
		{Action: protocol.ActionRecoverClient, Validators: validators, Height: 7},
		{Action: protocol.ActionListDenom, Denom: denom, Supply: amount, SupplyReceiver: protocol.Address{2}},
		{Action: protocol.ActionUpdateDenom, Denom: denom},
		{Action: protocol.ActionUpdateLimits, Limits: protocol.LedgerLimits{MaxTransactionsPerSecond: 1000, ChannelDepositMultiplier: 10}},
		{Action: protocol.ActionFreezeClient},
		{Action: protocol.ActionSealHistory, Seal: protocol.HistorySeal{LeafCount: 2, Root: protocol.Hash{3}}},
	} {
		proposal.NetworkID, proposal.Sequence, proposal.ValidUntilHeight = networkID, 1, 8
		messages = append(messages, proposal.GetApprovalBytes("kestrel"))
	}
	upgrade := protocol.Governance{Action: protocol.ActionUpgrade, Version: protocol.Version2, Height: 7, UpgradeNetworkID: networkID}
	return append(messages, upgrade.GetApprovalBytes("kestrel"))
}

// A field that the decoded form omitted would give two byte strings the same form.
func TestDecodedFormDeterminesBytes(t *testing.T) {
	t.Parallel()
	bytesByForm := make(map[string][]byte)
	for _, sample := range listSampleMessages(t) {
		_, err := DecodeMessage(sample)
		require.NoError(t, err, "%x", sample)
		for index := range sample {
			for _, mask := range []byte{0, 1, 2, 3, 0x40, 0x80, 0x81} {
				mutated := slices.Clone(sample)
				mutated[index] ^= mask
				message, err := DecodeMessage(mutated)
				if err != nil {
					continue
				}
				message.Bytes = nil
				form, err := json.Marshal(message)
				require.NoError(t, err)
				if previous, isSeen := bytesByForm[string(form)]; isSeen {
					require.Equal(t, previous, mutated, "%s", form)
				}
				bytesByForm[string(form)] = mutated
			}
		}
	}
}

func TestServeChecksBytesAndNotTheirClaimedForm(t *testing.T) {
	t.Parallel()
	input := fmt.Sprintf(`{"messages":[{"bytes":"%x","transaction":{"memo":"harmless"}},{"bytes":"%x"}]}`, buildSend("refuse"), "a consensus vote")
	var output bytes.Buffer
	require.NoError(t, Serve(strings.NewReader(input), &output, Key{PublicKey: testKey.PublicKey(), Check: applyMemo, Sign: signWithTestKey}))
	require.Equal(t, 2, strings.Count(output.String(), `"refusal"`))
	require.NotContains(t, output.String(), `"signature"`)
}
