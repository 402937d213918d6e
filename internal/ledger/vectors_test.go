package ledger_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	vectorsPath         = "../../docs/test-vectors.json"
	version1VectorsPath = "testdata/release-0.1.0-vectors.json"
	encodingPagePath    = "../../docs/encoding.md"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsPath)

type jsonObject = map[string]any

func signExampleTransfer(f fixture) protocol.SignedTransaction {
	transfer := f.Kestrel.BuildTransfer(2_500_000)
	transfer.Denom = "uusd"
	transfer.Fee = protocol.NewAmount(10)
	transfer.Memo = "order 7"
	return f.Kestrel.SignOperation(0, transfer)
}

// buildCommonVectors returns the vectors that both versions have, from block 1 of each ledger.
func buildCommonVectors(t *testing.T, version protocol.Version) (fixture, jsonObject) {
	f := fixture{Pair: ledgertest.NewPair(t, ledgertest.Options{Version: version, AccountCount: 40}), t: t}
	id := f.getFirstBatchID()
	transaction := signExampleTransfer(f)
	senderKey := ledgertest.DeriveAccountKey(0)
	sent := f.Kestrel.CommitTransactions(transaction, f.Kestrel.SignOperation(2, f.Kestrel.BuildTransfer(1)), f.Kestrel.SignOperation(3, f.Kestrel.BuildTransfer(2)))
	delivery := f.fetchDelivery(id)
	received := f.Osprey.CommitRelays(delivery)
	seed := senderKey.Seed()

	return f, jsonObject{
		"transfer": jsonObject{
			"seed":         hex.EncodeToString(seed[:]),
			"public_key":   senderKey.PublicKey(),
			"sender":       protocol.FormatAddress(f.Kestrel.ID, senderAddress),
			"receiver":     protocol.FormatAddress(f.Osprey.ID, receiverAddress),
			"signed_bytes": hex.EncodeToString(transaction.SignedBytes()),
			"transaction":  hex.EncodeToString(transaction),
			"id":           transaction.ID(),
		},
		"batch": jsonObject{
			"body":          hex.EncodeToString(delivery.Body.Encoded),
			"packets_root":  delivery.Message.Batch.PacketsRoot,
			"header":        hex.EncodeToString(protocol.AppendBatchHeader(nil, &delivery.Message.Batch)),
			"receive_batch": hex.EncodeToString(delivery.Envelope),
		},
		"commitment_proof":     describeProof(t, sent, protocol.BuildCommitmentKey(id)),
		"receipt_proof":        describeProof(t, received, protocol.BuildReceiptKey(id)),
		"absent_receipt_proof": describeProof(t, received, protocol.BuildReceiptKey(protocol.BatchID{StreamID: id.StreamID, BatchIndex: 1})),
		"balance_proof": jsonObject{
			"root":     received.Trailer.BalancesRoot,
			"address":  protocol.FormatAddress(f.Osprey.ID, receiverAddress),
			"balances": received.State.GetBalances(receiverAddress),
			"proof":    hex.EncodeToString(received.State.ProveBalances(receiverAddress)),
		},
		"source_block": describeBlock(sent),
	}
}

func requireVectors(t *testing.T, path string, vectors jsonObject) {
	actual, err := json.MarshalIndent(vectors, "", "  ")
	require.NoError(t, err)
	if *updateVectors && path == vectorsPath {
		require.NoError(t, os.WriteFile(path, append(actual, '\n'), 0o644))
	}
	published, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(published), string(actual))
}

func TestVersion1VectorsAreUnchanged(t *testing.T) {
	_, vectors := buildCommonVectors(t, protocol.Version1)
	requireVectors(t, version1VectorsPath, vectors)
}

// The vectors include the roots of executed blocks, so this test also fails on any change that
// would make validators of two releases disagree.
func TestPublishedVectorsMatchImplementation(t *testing.T) {
	f, vectors := buildCommonVectors(t, protocol.Version2)
	sent := f.Kestrel.GetBlock(1)
	id := sent.Block.Bundles[0].Transactions[0].ID
	vectors["network"] = jsonObject{
		"network_id":      f.Kestrel.Parameters.NetworkID,
		"genesis_version": protocol.Version2,
		"ledgers":         []jsonObject{describeLedger(f.Kestrel), describeLedger(f.Osprey)},
	}
	vectors["parameters_proof"] = describeProof(t, sent, protocol.BuildParametersKey())
	vectors["destination_block"] = describeBlock(f.Osprey.GetBlock(1))
	vectors["multisig"] = describeMultisig(t, f.Kestrel)
	statement := protocol.NonInclusion{NetworkID: f.Kestrel.Parameters.NetworkID, LedgerID: f.Kestrel.ID, TransactionID: id, FirstHeight: 2, LastHeight: 150}
	vectors["non_inclusion"] = jsonObject{
		"first_height": statement.FirstHeight,
		"last_height":  statement.LastHeight,
		"signed_bytes": hex.EncodeToString(statement.GetSignedBytes()),
	}

	block := f.Kestrel.BuildRelayBlock(f.fetchAcknowledgement(f.getFirstBatchID()))
	operations := map[string]protocol.SignedTransaction{
		"send":              f.Kestrel.SignOperation(0, &protocol.Send{Payment: f.Kestrel.BuildTransfer(5).Payment}),
		"open_channel":      f.Kestrel.SignOperation(0, buildOpenChannel(f.Kestrel)),
		"update_validators": f.Kestrel.SignOperation(0, f.Kestrel.BuildGovernance(protocol.ActionUpdateValidators, f.Kestrel.DeriveValidators(1, 4), 0)),
	}
	block.Bundles = append(block.Bundles, f.Kestrel.BuildBundle(operations["send"], operations["open_channel"], operations["update_validators"]))
	vectors["settlement_block"] = describeBlock(f.Kestrel.CommitBlock(block))
	operations["close_channel"] = f.Kestrel.SignOperation(0, buildCloseChannel(1))
	operations["list_denom"] = f.Kestrel.SignOperation(0, f.Kestrel.Approve(buildListing("ueur")))
	vectors["set_change_block"] = describeBlock(f.Kestrel.CommitTransactions(operations["close_channel"], operations["list_denom"]))
	for _, name := range []string{"settlement_block", "set_change_block"} {
		vectors[name].(jsonObject)["validators"] = sent.State.Validators() // The new set signs from height 4.
	}
	// These two need version 3.
	operations["sequenced_transfer"] = signSequenced(f.Kestrel, 5)
	operations["expiring_freeze_client"] = signFreeze(f.Kestrel, 1000)
	transactions := jsonObject{}
	for name, transaction := range operations {
		transactions[name] = jsonObject{"transaction": hex.EncodeToString(transaction), "id": transaction.ID()}
	}
	vectors["operations"] = transactions

	proof := f.Kestrel.ProveTransaction(1, id)
	proofs := jsonObject{
		"send":  hex.EncodeToString(f.Kestrel.ProveTransaction(2, operations["send"].ID()).Encode()),
		"saved": hex.EncodeToString(proof.Encode()),
	}
	f.Osprey.ProveCredit(proof, 1, f.getFirstBatchID())
	proofs["credited"] = hex.EncodeToString(proof.Encode())
	f.Kestrel.ProveSettlement(proof, 2, f.getFirstBatchID())
	proofs["acknowledged"] = hex.EncodeToString(proof.Encode())
	vectors["transfer_proofs"] = proofs
	vectors["sequence_proofs"] = describeSequenceProofs(t)
	vectors["payments"] = describePayments(t)
	vectors["governance"] = describeGovernance(t)
	requireVectors(t, vectorsPath, vectors)
}

// describeSequenceProofs proves an account's sequence, and the absence of a lower and of a higher address.
func describeSequenceProofs(t *testing.T) (proofs []jsonObject) {
	host := newFixtureAt(t, protocol.Version3).Kestrel
	block := host.CommitTransactions(signSequenced(host, 0))
	for _, address := range []protocol.Address{senderAddress, {}, {0xff, 0xff}} {
		proofs = append(proofs, describeProof(t, block, protocol.BuildAccountSequenceKey(address)))
	}
	return proofs
}

func describeLedger(host *ledgertest.Ledger) jsonObject {
	return jsonObject{
		"id":         host.ID,
		"chain_id":   host.Parameters.Identity().ChainID(),
		"validators": host.State().Validators(),
		"parameters": host.State().LedgerParameters(),
	}
}

func describeMultisig(t *testing.T, host *ledgertest.Ledger) jsonObject {
	account := newTreasury(t, host)
	transaction := account.signOperation(account.buildTransfer(), &protocol.AccountSequence{Number: 5, ValidFromHeight: 1})
	var seeds []string
	for _, key := range account.keys {
		seed := key.Seed()
		seeds = append(seeds, hex.EncodeToString(seed[:]))
	}
	return jsonObject{
		"seeds":        seeds,
		"account":      account.MultisigAccount,
		"address":      protocol.FormatAddress(host.ID, account.Address()),
		"signed_bytes": hex.EncodeToString(transaction.SignedBytes()),
		"transaction":  hex.EncodeToString(transaction),
		"id":           transaction.ID(),
	}
}

func describeProof(t *testing.T, block *ledgertest.FinalizedBlock, key []byte) jsonObject {
	value, proof, err := block.State.Channels().ProveKey(key)
	require.NoError(t, err)
	return jsonObject{"root": block.Trailer.ProtocolRoot, "key": hex.EncodeToString(key), "value": hex.EncodeToString(value), "proof": hex.EncodeToString(proof)}
}

func describeBlock(block *ledgertest.FinalizedBlock) jsonObject {
	var events []jsonObject
	for _, event := range block.Events {
		events = append(events, jsonObject{"kind": event.Kind, "body": hex.EncodeToString(event.Body)})
	}
	return jsonObject{
		"validators": block.State.Validators(),
		"header":     hex.EncodeToString(block.Header.Encode()),
		"block_hash": block.Header.Hash(),
		"events":     events,
	}
}

func TestWorkedExampleMatchesImplementation(t *testing.T) {
	page, err := os.ReadFile(encodingPagePath)
	require.NoError(t, err)
	var documented strings.Builder
	for _, match := range regexp.MustCompile(`(?m)^([0-9a-f ]+)# `).FindAllStringSubmatch(string(page), -1) {
		documented.WriteString(strings.ReplaceAll(match[1], " ", ""))
	}
	transaction := signExampleTransfer(newFixtureAt(t, protocol.Version2))
	require.Equal(t, hex.EncodeToString(transaction.SignedBytes()), documented.String())
	require.Contains(t, string(page), transaction.ID().String())
}
