package ledger_test

import (
	"encoding/hex"
	"testing"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/protocol"
)

// describePayments returns the vectors of version 4, which belong to a network that began with that version.
func describePayments(t *testing.T) jsonObject {
	f := newFixtureAt(t, protocol.Version4)
	host := f.Kestrel
	account := newFundedTreasury(t, host)
	shared := host.BuildTransaction(&protocol.CancelPayment{FeeDenom: nativeDenom, Fee: protocol.NewAmount(3 * ledgertest.MinimumFee)})
	shared.PaymentID = protocol.DerivePaymentID("sweep 1")
	shared.Sequence = &protocol.AccountSequence{ValidFromHeight: 1}
	identifiers := []string{"17", "Weiß", "order 7", "sweep 1"}
	signed := []protocol.SignedTransaction{
		host.SignPayment(0, identifiers[0], host.BuildPayment(5)),
		host.SignPayment(0, identifiers[1], &protocol.Send{Payment: host.BuildPayment(6).Payment}),
		host.SignPayment(0, identifiers[2], host.BuildCancel()),
		account.signTransaction(shared),
	}
	block := host.CommitTransactions(signed...)
	var transactions []jsonObject
	for index, transaction := range block.Block.Bundles[0].Transactions {
		transactions = append(transactions, jsonObject{
			"identifier":  identifiers[index],
			"payment_id":  transaction.PaymentID(),
			"sender":      protocol.FormatAddress(host.ID, transaction.Sender),
			"transaction": hex.EncodeToString(transaction.Encoded),
			"id":          transaction.ID,
			"record":      hex.EncodeToString(new(paymentlog.NewRecord(*transaction.PaymentKey(), host.Height()))[:]),
		})
	}
	f.Osprey.CommitEmptyBlocks(1)
	f.sendBatch(0, 1)
	f.Osprey.CommitRelays(f.Osprey.ListPendingRelays()...)
	settlement := host.CommitRelays(host.ListPendingRelays()...)
	attestation := protocol.PaymentAttestation{
		NetworkID: host.Parameters.NetworkID, LedgerID: host.ID, Sender: senderAddress, Height: block.State.Height(),
		PaymentIDs: []protocol.PaymentID{protocol.DerivePaymentID("17"), protocol.DerivePaymentID("18")}, IsUsed: []bool{true, false},
	}
	return jsonObject{
		"network": jsonObject{
			"network_id":      host.Parameters.NetworkID,
			"genesis_version": protocol.Version2,
			"ledgers":         []jsonObject{describeLedger(f.Kestrel), describeLedger(f.Osprey)},
		},
		"transactions": transactions,
		"block":        describeBlock(block),
		"log_proof":    describeProof(t, block, protocol.BuildPaymentLogKey()),
		"settlement": jsonObject{
			"block":              describeBlock(settlement),
			"light_client_proof": describeProof(t, settlement, protocol.BuildLightClientKey()),
			"accumulator_proof":  describeProof(t, settlement, protocol.BuildBlockAccumulatorKey()),
			"block_hashes":       []protocol.Hash{host.GetBlock(1).Header.Hash(), host.GetBlock(2).Header.Hash(), host.GetBlock(3).Header.Hash()},
		},
		"attestation": jsonObject{
			"sender":       protocol.FormatAddress(host.ID, senderAddress),
			"height":       attestation.Height,
			"payment_ids":  attestation.PaymentIDs,
			"used":         attestation.IsUsed,
			"signed_bytes": hex.EncodeToString(attestation.GetSignedBytes()),
		},
	}
}
