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
	} `json:"source_block"`
	BalanceProof struct {
		Address     string
		Proof, Root hexBytes
	} `json:"balance_proof"`
	Network struct {
		NetworkID hexBytes `json:"network_id"`
		Ledgers   []struct {
			ID         string
			Validators []struct {
				PublicKey hexBytes `json:"public_key"`
			}
		}
	}
	Transfer       struct{ ID hexBytes }
	TransferProofs map[string]hexBytes `json:"transfer_proofs"`
	ledgers        []Ledger
	events         []Event
}

func loadVectors(t *testing.T) (vectors testVectors) {
	encoded, err := os.ReadFile("../../../docs/test-vectors.json")
	if err == nil {
		err = json.Unmarshal(encoded, &vectors)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, listed := range vectors.Network.Ledgers {
		ledger := Ledger{NetworkID: Hash(vectors.Network.NetworkID), ID: listed.ID}
		for _, validator := range listed.Validators {
			ledger.Validators = append(ledger.Validators, ed25519.PublicKey(validator.PublicKey))
		}
		vectors.ledgers = append(vectors.ledgers, ledger)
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
	expected, err := vectors.ledgers[0].VerifyHeader(encoded)
	if err != nil || expected.Hash != Hash(vectors.SourceBlock.BlockHash) || expected.EventsRoot != ComputeEventsRoot(vectors.events) {
		t.Fatalf("the vector gives %+v, %v", expected, err)
	}
	for index := range encoded {
		// One invalid signature leaves a quorum, and thus the same header.
		if header, err := vectors.ledgers[0].VerifyHeader(invertBit(encoded, index)); err == nil && header != expected {
			t.Errorf("altering byte %d gives the verified header %+v", index, header)
		}
		if _, err := vectors.ledgers[0].VerifyHeader(encoded[:index]); err == nil {
			t.Errorf("the first %d bytes verify", index)
		}
	}
	otherNetwork := vectors.ledgers[0]
	otherNetwork.NetworkID[0]++
	if _, err := otherNetwork.VerifyHeader(encoded); err == nil {
		t.Error("the header verifies on another network")
	}
	largerSet := vectors.ledgers[0]
	largerSet.Validators = slices.Concat(largerSet.Validators, []ed25519.PublicKey{DeriveKey("a").Public, DeriveKey("b").Public})
	if _, err := largerSet.VerifyHeader(encoded); err == nil {
		t.Error("the signatures of at most two thirds verify")
	}
}

func TestAlteredBalanceProofIsRejected(t *testing.T) {
	vectors := loadVectors(t)
	block, err := DecodeBlock(Header{}, vectors.events)
	if err != nil {
		t.Fatal(err)
	}
	packet := block.Batches[0].Packets[0]
	proof := vectors.BalanceProof.Proof
	root := Hash(vectors.BalanceProof.Root)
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

func TestAlteredTransferProofNeverShowsAnotherResult(t *testing.T) {
	vectors := loadVectors(t)
	verifyProof := func(encoded []byte) (TransferProof, error) {
		return VerifyTransferProof(encoded, vectors.ledgers[0].VerifyHeader, vectors.ledgers[1].VerifyHeader)
	}
	states := map[string]string{"send": StateExecuted, "saved": StateSaved, "credited": StateCredited, "acknowledged": StateAcknowledged}
	for name, state := range states {
		encoded := vectors.TransferProofs[name]
		expected, err := verifyProof(encoded)
		if err != nil || expected.State != state || name != "send" && expected.ID != Hash(vectors.Transfer.ID) {
			t.Fatalf("the vector %s gives %+v, %v", name, expected, err)
		}
		for index := range encoded {
			if proof, err := verifyProof(invertBit(encoded, index)); err == nil && proof != expected {
				t.Errorf("altering byte %d of %s gives the verified proof %+v", index, name, proof)
			}
		}
	}
}
