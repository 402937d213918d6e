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
	vectorsPath      = "../../docs/test-vectors.json"
	encodingPagePath = "../../docs/encoding.md"
)

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsPath)

type jsonObject = map[string]any

func signExampleTransfer(f fixture) protocol.SignedTransaction {
	transfer := f.Kestrel.BuildTransfer(2_500_000)
	transfer.Denom, transfer.Fee, transfer.Memo = "uusd", protocol.NewAmount(10), "order 7"
	return f.Kestrel.SignOperation(0, transfer)
}

// The vectors include the roots of executed blocks, so this test also fails on any change that
// would make validators of two versions disagree.
func TestPublishedVectorsMatchImplementation(t *testing.T) {
	f := fixture{Pair: ledgertest.NewPair(t, ledgertest.Options{AccountCount: 40}), t: t}
	transaction, senderKey := signExampleTransfer(f), ledgertest.DeriveAccountKey(0)
	sent := f.Kestrel.CommitTransactions(transaction, f.Kestrel.SignOperation(2, f.Kestrel.BuildTransfer(1)), f.Kestrel.SignOperation(3, f.Kestrel.BuildTransfer(2)))
	delivery := f.fetchDelivery(protocol.BatchID{})
	received := f.Osprey.CommitRelays(delivery)
	seed := senderKey.Seed()

	actual, err := json.MarshalIndent(jsonObject{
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
		"commitment_proof":     describeProof(t, sent, protocol.BuildCommitmentKey(protocol.BatchID{})),
		"receipt_proof":        describeProof(t, received, protocol.BuildReceiptKey(protocol.BatchID{})),
		"absent_receipt_proof": describeProof(t, received, protocol.BuildReceiptKey(protocol.BatchID{BatchIndex: 1})),
		"balance_proof": jsonObject{
			"root":     received.Trailer.BalancesRoot,
			"address":  protocol.FormatAddress(f.Osprey.ID, receiverAddress),
			"balances": received.State.GetBalances(receiverAddress),
			"proof":    hex.EncodeToString(received.State.ProveBalances(receiverAddress)),
		},
		"source_block": describeBlock(sent),
	}, "", "  ")
	require.NoError(t, err)
	if *updateVectors {
		require.NoError(t, os.WriteFile(vectorsPath, append(actual, '\n'), 0o644))
	}
	published, err := os.ReadFile(vectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(published), string(actual))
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
	transaction := signExampleTransfer(newFixture(t))
	require.Equal(t, hex.EncodeToString(transaction.SignedBytes()), documented.String())
	require.Contains(t, string(page), transaction.ID().String())
}
