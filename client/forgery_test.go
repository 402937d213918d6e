package client_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func (n *testNetwork) commitValidatorSet(validators protocol.ValidatorSet) {
	n.Kestrel.CommitGovernance(protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: validators})
	n.Kestrel.CommitEmptyBlocks(2)
}

// The network file lists 2 gateways and 21 validators. The honest gateway and 20 honest validators contradict the
// forged block before the Byzantine validator is asked.
func TestOneGatewayAndOneValidatorForgeNoDeposit(t *testing.T) {
	for name, isValidatorByzantine := range map[string]bool{"control with only the gateway": false, "with the validator": true} {
		t.Run(name, func(t *testing.T) {
			options := ledgertest.Options{ValidatorCount: 21}
			n := startNetworkWith(t, options)
			n.commitValidatorSet(n.Kestrel.DeriveValidators(21, 21))
			n.Osprey.CommitRelays(n.Osprey.FetchHeader(2)) // The retired keys may leak from here on.

			fork := ledgertest.NewPair(t, options).Kestrel
			fork.CommitEmptyBlocks(2)
			commitDeposit(fork)
			lying := n.startMockGateway()
			honest := n.startMockGateway()
			lying.kestrel.ledger = fork
			if isValidatorByzantine {
				n.kestrel.validators[20].ledger = fork
			}
			publishBlocksTo(slices.Concat(n.listValidators(), lying.listServers(), honest.listServers()))
			n.openGatewayClient(lying, honest)

			deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
			require.NoError(t, err)
			require.Empty(t, deposits, "deposits that the ledger never executed")
		})
	}
}

// Three of seven validators retire, so the leaked keys are no quorum and cannot sign any header.
func TestOneGatewayAndOneValidatorForgeNoNonInclusion(t *testing.T) {
	n := startNetworkOfSize(t, 7)
	lying := n.startMockGateway()
	n.publishFirstBlocks()
	publishBlocksTo(lying.listServers())

	n.commitValidatorSet(n.Kestrel.DeriveValidators(3, 7))
	reference := n.commitTransfer(7)
	n.RelayUntilIdle()
	publishBlocksTo(slices.Concat(n.kestrel.validators[1:], n.osprey.validators)) // Validator 0 repeats its old tip.

	attested := protocol.NonInclusion{
		NetworkID: n.config.NetworkID, LedgerID: "kestrel", TransactionID: reference.ID, FirstHeight: 1, LastHeight: reference.ValidUntilHeight,
	}
	for _, retired := range n.Kestrel.DeriveValidators(0, 3) {
		signature := n.Kestrel.GetValidatorKey(retired.PublicKey).Sign(attested.GetSignedBytes())
		lying.attestations = append(lying.attestations, &proofrelayv1.NonInclusionStatement{
			FirstHeight: 1, LastHeight: attested.LastHeight,
			Signature: &proofrelayv1.NonInclusion{PublicKey: retired.PublicKey.String(), Signature: signature[:], ProtocolVersion: 2},
		})
	}
	injectFault(lying.listServers(), editResponses(func(response *proofrelayv1.GetTransactionResponse) {
		response.LastHeight = attested.LastHeight
	}))
	n.openGatewayClient(lying)
	require.Equal(t, client.StateAcknowledged, n.getStatus(reference).State)
}

// No key leaks. The gateway serves the source as of the inclusion, and the destination after the receipt is pruned.
func TestOnlyGatewayCannotMakeAPaidTransferRefundable(t *testing.T) {
	n := startNetworkOfSize(t, 4)
	lying := n.startMockGateway()
	n.config.Ledgers[0].Endpoints = nil
	n.config.Ledgers[1].Endpoints = nil
	reference := n.commitTransfer(7, setTimeoutHeight(2))
	lying.kestrel.publishBlocks()
	n.RelayUntilIdle()
	require.EqualValues(t, 7, n.Osprey.GetBalance(receiver, "kestrel/ukes"))
	lying.osprey.publishBlocks()
	injectFault(lying.listServers(), hideBatchEvents)
	n.openGatewayClient(lying)

	status := n.getStatus(reference)
	require.False(t, status.Refundable)
	require.Equal(t, client.StateUndetermined, status.State)
	require.ErrorIs(t, status.Cause, client.ErrUnavailable)
}

func TestProcessesOfOneOperatorForgeNoDeposit(t *testing.T) {
	n := startNetwork(t)
	n.commitValidatorSet(n.Kestrel.DeriveValidators(4, 4))
	n.Osprey.CommitEmptyBlocks(1)
	fork := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	fork.CommitEmptyBlocks(2)
	commitDeposit(fork)
	processes := []*mockGateway{n.startMockGateway(), n.startMockGateway()}
	for _, process := range processes {
		process.kestrel.ledger = fork
		publishBlocksTo(process.listServers())
	}
	n.publishBlocks()
	n.config.Gateways = []string{strings.Join(n.config.Gateways, " ")}
	n.openGatewayClient(processes...)

	deposits, err := collectDeposits(n.ctx, n.kestrel, client.Cursor{})
	require.NoError(t, err)
	require.Empty(t, deposits)
}

// Every endpoint is stale, so the retired set is confirmed. Its leaked keys cannot sign the missing header.
func TestAttestationsNeedAConfirmedHeaderAtTheEndOfTheWindow(t *testing.T) {
	n := startNetwork(t)
	n.publishFirstBlocks()
	reference := n.commitTransfer(7)
	for index, validator := range n.kestrel.validators[:2] {
		injectFault(n.kestrel.validators[index:index+1], serveAttestation(validator.key, protocol.NonInclusion{
			NetworkID: n.config.NetworkID, LedgerID: "kestrel", TransactionID: reference.ID, FirstHeight: 1, LastHeight: reference.ValidUntilHeight,
		}))
	}
	require.Equal(t, client.StateUnknown, n.getStatus(reference).State)
}

// A relayer receives two thirds of a transfer's fee, so a forged minimum fee would pay the forger.
func TestUnconfirmedTipCannotRaiseTheDefaultFee(t *testing.T) {
	n := startNetwork(t)
	n.commitValidatorSet(n.Kestrel.DeriveValidators(4, 4))
	n.Osprey.CommitEmptyBlocks(1)
	forgedFee := protocol.NewAmount(1_000_000)
	fork := ledgertest.NewPair(t, ledgertest.Options{}).Kestrel
	fork.UpdateDenom("uusd", func(denom *protocol.DenomParameters) { denom.MinimumFee = forgedFee })
	n.kestrel.validators[0].ledger = fork
	n.publishBlocks()
	injectFault(n.kestrel.validators[1:], failWithCode(connect.CodeUnavailable))

	request := newTransferRequest()
	transfer, err := n.kestrel.sdk.BuildTransfer(n.ctx, request)
	require.Nil(t, transfer)
	require.ErrorIs(t, err, client.ErrUnavailable)

	request.Fee = forgedFee
	_, err = n.kestrel.sdk.SignTransfer(n.ctx, senderKey, request)
	require.NoError(t, err, "the caller's own fee needs no confirmation")
}
