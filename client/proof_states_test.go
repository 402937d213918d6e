package client_test

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// The TypeScript client runs the cases of this directory too.
const proofStatesDirectory = "testdata/proof-states"

var updateProofStates = flag.Bool("update-proof-states", false, "rewrite "+proofStatesDirectory)

// provenState is what both SDKs derive from a proof. The state `invalid` means that the proof must be refused.
type provenState struct {
	State          client.State          `json:"state"`
	IncludedHeight uint64                `json:"included_height,omitempty"`
	OutcomeHeight  uint64                `json:"outcome_height,omitempty"`
	DeclineCause   protocol.DeclineCause `json:"decline_cause,omitempty"`
}

const stateInvalid client.State = "invalid"

type proofStateCase struct {
	Name     string      `json:"name"`
	Expected provenState `json:"expected"`
	// File is a proof file in hexadecimal.
	File string `json:"file"`
}

func TestProofsMapToTheSharedStates(t *testing.T) {
	networkPath, casesPath := filepath.Join(proofStatesDirectory, "network.toml"), filepath.Join(proofStatesDirectory, "cases.json")
	if *updateProofStates {
		pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
		encoded, err := json.MarshalIndent(buildProofStateCases(t, pair), "", "  ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(casesPath, append(encoded, '\n'), 0o644))
		require.NoError(t, describePair(pair).Save(networkPath))
	}
	network, err := client.LoadNetwork(networkPath)
	require.NoError(t, err)
	encoded, err := os.ReadFile(casesPath)
	require.NoError(t, err)
	var cases []proofStateCase
	require.NoError(t, json.Unmarshal(encoded, &cases))
	require.NotEmpty(t, cases)
	for _, test := range cases {
		file, err := hex.DecodeString(test.File)
		require.NoError(t, err)
		require.Equal(t, test.Expected, deriveProvenState(network, file), test.Name)
	}
}

func deriveProvenState(network *client.Network, file []byte) provenState {
	proof, err := client.DecodeProof(file)
	if err != nil {
		return provenState{State: stateInvalid}
	}
	verified, err := proof.Verify(network)
	if err != nil {
		return provenState{State: stateInvalid}
	}
	status := verified.Status
	derived := provenState{State: status.State, IncludedHeight: status.Included.Height, OutcomeHeight: cmp.Or(status.Settled.Height, status.Credited.Height)}
	if status.Decline != nil {
		derived.DeclineCause = status.Decline.Cause
	}
	return derived
}

func describePair(pair *ledgertest.Pair) *client.Network {
	identity := pair.Kestrel.Parameters.Identity()
	network := &client.Network{
		Version: 2, NetworkID: identity.NetworkID, GenesisVersion: identity.GenesisVersion,
		GenesisTime: time.Unix(0, 0).UTC(), Gateways: []string{"http://gateway.invalid"},
	}
	for _, host := range []*ledgertest.Ledger{pair.Kestrel, pair.Osprey} {
		network.Ledgers = append(network.Ledgers, client.LedgerConfig{
			ID: host.ID, BlockInterval: client.Duration{Duration: time.Second}, Validators: host.State().Validators(),
			Denoms: []client.Denom{{Name: host.Parameters.Denoms[0].Name, MinimumFee: protocol.NewAmount(ledgertest.MinimumFee)}},
		})
	}
	return network
}

// buildProofStateCases states each expected result by hand. Kestrel saves transfers at heights 1 and 3, and settles the first ones at 2.
func buildProofStateCases(t *testing.T, pair *ledgertest.Pair) (cases []proofStateCase) {
	source, destination := pair.Kestrel, pair.Osprey
	expiring := source.BuildTransfer(7)
	expiring.TimeoutHeight = 1
	paid, expired := source.SignOperation(0, source.BuildTransfer(100)), source.SignOperation(0, expiring)
	send := source.SignOperation(0, &protocol.Send{Payment: expiring.Payment})
	cancel := source.SignPayment(0, "invoice 7", source.BuildCancel())
	channel := source.SignOperation(0, &protocol.OpenChannel{FeeDenom: expiring.Denom, Fee: expiring.Fee})
	batchID := ledgertest.DecodeEvents[*protocol.BatchSent](t, source.CommitTransactions(paid, expired, send, cancel, channel))[0].Batch.BatchID
	pair.RelayUntilIdle()
	destination.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) { denom.Paused = true })
	declined := source.SignOperation(0, source.BuildTransfer(5))
	declinedBatchID := ledgertest.DecodeEvents[*protocol.BatchSent](t, source.CommitTransactions(declined))[0].Batch.BatchID
	destination.CommitRelays(destination.ListPendingRelays()...)

	type step func(*lightclient.TransferProof)
	addCredit := func(proof *lightclient.TransferProof) { destination.ProveCredit(proof, 1, batchID) }
	addSettlement := func(proof *lightclient.TransferProof) { source.ProveSettlement(proof, 2, batchID) }
	addDecline := func(proof *lightclient.TransferProof) {
		proof.Decline = destination.ProveDecline(destination.Height(), declinedBatchID, destination.Height())
	}
	addEarlyDecline := func(proof *lightclient.TransferProof) { proof.Decline = destination.ProveDecline(1, batchID, 1) }
	replaceOutcomeHeader := func(proof *lightclient.TransferProof) { proof.OutcomeHeader = proof.Header }
	addCase := func(name string, expected provenState, transaction protocol.SignedTransaction, steps ...step) {
		height := uint64(1)
		if transaction.ID() == declined.ID() {
			height = source.Height()
		}
		proof := &client.Proof{LedgerID: source.ID, Transfer: source.ProveTransaction(height, transaction.ID())}
		for _, applyStep := range steps {
			applyStep(proof.Transfer)
		}
		if expected.State != stateInvalid {
			expected.IncludedHeight = height
		}
		cases = append(cases, proofStateCase{Name: name, Expected: expected, File: hex.EncodeToString(proof.Encode())})
	}
	invalid := provenState{State: stateInvalid}
	addCase("a send", provenState{State: client.StateExecuted}, send)
	addCase("an operation without a payment", provenState{State: client.StateExecuted}, channel)
	addCase("a cancel", provenState{State: client.StateCancelled}, cancel)
	addCase("a transfer without an outcome", provenState{State: client.StateSaved}, paid)
	addCase("a credit", provenState{State: client.StateCredited, OutcomeHeight: 1}, paid, addCredit)
	addCase("an acknowledgement", provenState{State: client.StateAcknowledged, OutcomeHeight: 2}, paid, addSettlement)
	addCase("a refund in the same settlement", provenState{State: client.StateRefunded, OutcomeHeight: 2}, expired, addSettlement)
	addCase("a decline", provenState{State: client.StateSaved, DeclineCause: protocol.DeclinePaused}, declined, addDecline)
	addCase("a delivery that did not credit the packet", invalid, expired, addCredit)
	addCase("the credit of another batch", invalid, declined, addCredit)
	addCase("the settlement of another batch", invalid, declined, addSettlement)
	addCase("a send with an outcome", invalid, send, addCredit)
	addCase("a credit under a header of the source", invalid, paid, addCredit, replaceOutcomeHeader)
	addCase("the decline of another batch", invalid, paid, addDecline)
	addCase("a decline by the block that credited the packet", invalid, paid, addEarlyDecline)
	addCase("a decline after the timeout", invalid, expired, addEarlyDecline)
	return cases
}
