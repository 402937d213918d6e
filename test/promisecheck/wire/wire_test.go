package wire

import (
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

type testVectors struct {
	SourceBlock struct {
		BlockHash hexBytes `json:"block_hash"`
		Header    hexBytes
		Events    []struct {
			Kind uint8
			Body hexBytes
		}
		Validators []struct {
			PublicKey hexBytes `json:"public_key"`
		}
	} `json:"source_block"`
	BalanceProof struct {
		Address     string
		Proof, Root hexBytes
	} `json:"balance_proof"`
	validators []ed25519.PublicKey
	events     []Event
}

func loadVectors(t *testing.T) (vectors testVectors) {
	encoded, err := os.ReadFile("../../../docs/test-vectors.json")
	if err == nil {
		err = json.Unmarshal(encoded, &vectors)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, validator := range vectors.SourceBlock.Validators {
		vectors.validators = append(vectors.validators, ed25519.PublicKey(validator.PublicKey))
	}
	for _, event := range vectors.SourceBlock.Events {
		vectors.events = append(vectors.events, Event{Kind: event.Kind, Body: event.Body})
	}
	return vectors
}

func invertBit(encoded []byte, index int) []byte {
	altered := slices.Clone(encoded)
	altered[index] ^= 1
	return altered
}

func TestAlteredHeaderNeverVerifiesAsAnotherHeader(t *testing.T) {
	vectors := loadVectors(t)
	encoded := vectors.SourceBlock.Header
	expected, err := VerifyHeader(encoded, "kestrel", vectors.validators)
	if err != nil || expected.Hash != Hash(vectors.SourceBlock.BlockHash) || expected.EventsRoot != ComputeEventsRoot(vectors.events) {
		t.Fatalf("the vector gives %+v, %v", expected, err)
	}
	for index := range encoded {
		// One invalid signature leaves a quorum, and thus the same header.
		if header, err := VerifyHeader(invertBit(encoded, index), "kestrel", vectors.validators); err == nil && header != expected {
			t.Errorf("altering byte %d gives the verified header %+v", index, header)
		}
		if _, err := VerifyHeader(encoded[:index], "kestrel", vectors.validators); err == nil {
			t.Errorf("the first %d bytes verify", index)
		}
	}
	largerSet := slices.Concat(vectors.validators, []ed25519.PublicKey{DeriveKey("a").Public, DeriveKey("b").Public})
	if _, err := VerifyHeader(encoded, "kestrel", largerSet); err == nil {
		t.Error("the signatures of at most two thirds verify")
	}
}

func TestAlteredBalanceProofIsRejected(t *testing.T) {
	vectors := loadVectors(t)
	block, err := DecodeBlock(Header{}, vectors.events)
	if err != nil {
		t.Fatal(err)
	}
	packet, proof, root := block.Batches[0].Packets[0], vectors.BalanceProof.Proof, Hash(vectors.BalanceProof.Root)
	if address := packet.Receiver.FormatBech32("osprey"); address != vectors.BalanceProof.Address {
		t.Fatalf("the receiver is %s, expected %s", address, vectors.BalanceProof.Address)
	}
	denoms := []string{"uosp", "kestrel/ukes", "kestrel/uusd"}
	if balances, err := VerifyBalances(proof, root, packet.Receiver, denoms); err != nil || balances["kestrel/uusd"] != packet.Amount {
		t.Fatalf("the vector gives %v, %v, expected %v kestrel/uusd", balances, err, packet.Amount)
	}
	for index := range proof {
		if _, err := VerifyBalances(invertBit(proof, index), root, packet.Receiver, denoms); err == nil {
			t.Errorf("the proof verifies with byte %d altered", index)
		}
	}
}
