package lightclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// deliveredTransfer is a transfer from Kestrel whose batch Osprey took at deliveryHeight.
type deliveredTransfer struct {
	pair           *provenPair
	saved          lightclient.TransferProof
	batchID        protocol.BatchID
	deliveryHeight uint64
}

// deliverTransfer sends a batch of operations, and returns the first.
func (p *provenPair) deliverTransfer(t *testing.T, operations ...*protocol.Transfer) deliveredTransfer {
	var transactions []protocol.SignedTransaction
	for _, operation := range operations {
		transactions = append(transactions, p.Kestrel.SignOperation(0, operation))
	}
	sent := ledgertest.DecodeEvents[*protocol.BatchSent](t, p.Kestrel.CommitTransactions(transactions...))[0]
	p.Osprey.CommitRelays(p.Osprey.ListPendingRelays()...)
	saved := p.Kestrel.ProveTransaction(p.Kestrel.Height(), transactions[0].ID())
	return deliveredTransfer{pair: p, saved: *saved, batchID: sent.Batch.BatchID, deliveryHeight: p.Osprey.Height()}
}

func (d deliveredTransfer) proveDecline(historyHeight uint64) *lightclient.TransferProof {
	d.saved.Decline = d.pair.Osprey.ProveDecline(d.deliveryHeight, d.batchID, historyHeight)
	return &d.saved
}

func (p *provenPair) setInboundPolicy(isPaused bool, limit protocol.FlowLimit) {
	p.Osprey.UpdateDenom("kestrel/ukes", func(denom *protocol.DenomParameters) {
		denom.Paused = isPaused
		denom.FlowLimit = limit
	})
}

func TestDeclineProofShowsTheCauseAfterGovernanceRemovedIt(t *testing.T) {
	pair := newProvenPair(t, 4, 0)
	source := pair.Kestrel
	source.CommitTransactions(source.SignOperation(0, &protocol.OpenChannel{Ordered: true, FeeDenom: "ukes", Fee: pair.transfer.Fee}))
	source.CommitGovernance(protocol.Governance{
		Action: protocol.ActionListDenom, Denom: protocol.DenomParameters{Name: "ueur"},
		Supply: protocol.NewAmount(1000), SupplyReceiver: ledgertest.DeriveAccountKey(0).Address(),
	})
	unlisted := source.BuildTransfer(100)
	unlisted.Denom = "ueur"
	ordered := source.BuildTransfer(100)
	ordered.ChannelID = 1
	getCause := func(delivered deliveredTransfer) protocol.DeclineCause {
		proven, err := pair.verifyProof(delivered.proveDecline(pair.Osprey.Height()).Encode())
		require.NoError(t, err)
		decline := proven.Decline.Describe(delivered.deliveryHeight+5, time.Minute)
		require.Equal(t, delivered.deliveryHeight, decline.Height)
		require.Equal(t, 5*time.Minute, decline.RefundTime.Sub(proven.Decline.Header.CommitTime()))
		return decline.Cause
	}

	declined := map[protocol.DeclineCause]deliveredTransfer{protocol.DeclineUnlisted: pair.deliverTransfer(t, unlisted)}
	require.Equal(t, protocol.DeclineUnlisted, getCause(declined[protocol.DeclineUnlisted]))
	pair.setInboundPolicy(true, protocol.FlowLimit{})
	declined[protocol.DeclinePaused] = pair.deliverTransfer(t, ordered)
	pair.setInboundPolicy(false, protocol.FlowLimit{WindowSeconds: 60, MaxInflow: protocol.NewAmount(1)})
	declined[protocol.DeclineOverLimit] = pair.deliverTransfer(t, pair.transfer)
	declined[protocol.DeclineUnknown] = pair.deliverTransfer(t, ordered)
	pair.setInboundPolicy(false, protocol.FlowLimit{})
	declined[protocol.DeclineOutOfOrder] = pair.deliverTransfer(t, ordered)
	pair.Osprey.CommitGovernance(protocol.Governance{Action: protocol.ActionListDenom, Denom: protocol.DenomParameters{Name: "kestrel/ueur"}})
	for expected, delivered := range declined {
		require.Equal(t, expected, getCause(delivered))
	}

	for index := range protocol.MaxInboundChanges {
		pair.setInboundPolicy(index%2 == 0, protocol.FlowLimit{})
	}
	require.Equal(t, protocol.DeclineUnknown, getCause(declined[protocol.DeclineOverLimit]), "the history no longer reaches it")
}

func TestDeclineProofNeedsAnUnexpiredUncreditedPacketAndALaterHistory(t *testing.T) {
	pair := newProvenPair(t, 4, 0)
	credited := pair.deliverTransfer(t, pair.transfer)
	expiring := pair.Kestrel.BuildTransfer(1)
	expiring.TimeoutHeight = pair.Osprey.Height() + 1
	expired := pair.deliverTransfer(t, expiring, pair.transfer)
	pair.setInboundPolicy(true, protocol.FlowLimit{})
	declined := pair.deliverTransfer(t, pair.transfer)
	height := declined.deliveryHeight

	otherBatch := credited.saved
	otherBatch.Decline = declined.proveDecline(height).Decline
	send := pair.Kestrel.ProveTransaction(1, pair.sendID)
	send.Decline = otherBatch.Decline
	falseHistory := declined.proveDecline(height)
	falseHistory.Decline.History = protocol.InboundHistory{}.Encode()
	for name, proof := range map[string]*lightclient.TransferProof{
		"credited":        credited.proveDecline(height),
		"expired":         expired.proveDecline(height),
		"earlier history": declined.proveDecline(height - 2),
		"false history":   falseHistory,
		"other batch":     &otherBatch,
		"send":            send,
	} {
		_, err := pair.verifyProof(proof.Encode())
		require.ErrorIs(t, err, lightclient.ErrInvalidProof, name)
	}
}
