package recorder

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"reflect"
	"testing"

	"github.com/proofrelay/proofrelay/test/promisecheck/cluster"
	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

func TestBlockAboveTheResponseLimitIsRecordedWhole(t *testing.T) {
	l, served := loadVectorBlock(t)
	block, err := l.queryBlock(t.Context(), serveOversizedBlock(t, served), served.Height)
	requireNoError(t, err)
	expected, err := wire.DecodeBlock(block.Header, served.Events)
	requireNoError(t, err)
	if len(block.Inclusions) == 0 || !reflect.DeepEqual(block, expected) {
		t.Errorf("queryBlock returned %+v, expected %+v", block, expected)
	}
}

func TestOmittedBodiesAreFetchedWithinTheIndexLimit(t *testing.T) {
	var served blockEvents
	for index := range 40 {
		served.Events = append(served.Events, wire.Event{Kind: wire.EventSends, Body: []byte{byte(index)}})
	}
	block := omitBodies(served)
	requireNoError(t, fetchOmittedBodies(t.Context(), serveOversizedBlock(t, served), block))
	if !reflect.DeepEqual(block, served) {
		t.Errorf("the completed block is %+v, expected %+v", block, served)
	}
}

// omitBodies returns a copy of block in which every event but the first has a hash instead of its body.
func omitBodies(block blockEvents) blockEvents {
	events := []wire.Event{block.Events[0]}
	for _, event := range block.Events[1:] {
		hash := wire.ComputeHash(event.Body)
		events = append(events, wire.Event{Kind: event.Kind, BodyHash: hash[:]})
	}
	block.Events = events
	return block
}

// serveOversizedBlock starts an endpoint that refuses to return all bodies of block in one response.
func serveOversizedBlock(t *testing.T, block blockEvents) *cluster.Endpoint {
	const maxEventIndexes = 16
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var query struct {
			OmitLargeBodies bool
			EventIndexes    []int
		}
		if err := json.NewDecoder(request.Body).Decode(&query); err != nil {
			t.Error(err)
		}
		var response map[string]any
		switch method := path.Base(request.URL.Path); {
		case method == "GetBlockEvents" && query.OmitLargeBodies:
			response = map[string]any{"blocks": []blockEvents{omitBodies(block)}}
		case method == "GetEventBodies" && len(query.EventIndexes) <= maxEventIndexes:
			var bodies [][]byte
			for _, index := range query.EventIndexes {
				bodies = append(bodies, block.Events[index].Body)
			}
			response = map[string]any{"bodies": bodies}
		default:
			writer.WriteHeader(http.StatusTooManyRequests)
			response = map[string]any{"code": "resource_exhausted"}
		}
		if err := json.NewEncoder(writer).Encode(response); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(server.Close)
	return &cluster.Endpoint{APIAddress: server.Listener.Addr().String()}
}

// loadVectorBlock returns the source block of the test vectors, and a ledger that trusts its validators.
func loadVectorBlock(t *testing.T) (*ledger, blockEvents) {
	var vectors struct {
		SourceBlock struct {
			Header string
			Events []struct {
				Kind uint8
				Body string
			}
		} `json:"source_block"`
		Network struct {
			NetworkID string `json:"network_id"`
			Ledgers   []struct {
				ID         string
				Validators []struct {
					PublicKey string `json:"public_key"`
				}
			}
		}
	}
	encoded, err := os.ReadFile("../../../docs/test-vectors.json")
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoded, &vectors))
	decodeHex := func(text string) []byte {
		decoded, err := hex.DecodeString(text)
		requireNoError(t, err)
		return decoded
	}
	source := vectors.Network.Ledgers[0]
	trusted := wire.Ledger{NetworkID: wire.Hash(decodeHex(vectors.Network.NetworkID)), ID: source.ID}
	for _, validator := range source.Validators {
		trusted.Validators = append(trusted.Validators, decodeHex(validator.PublicKey))
	}
	block := blockEvents{Header: decodeHex(vectors.SourceBlock.Header)}
	header, err := trusted.VerifyHeader(block.Header)
	requireNoError(t, err)
	block.Height = header.Height
	for _, event := range vectors.SourceBlock.Events {
		block.Events = append(block.Events, wire.Event{Kind: event.Kind, Body: decodeHex(event.Body)})
	}
	return &ledger{Ledger: &record.Ledger{Genesis: record.Genesis{Ledger: trusted}, Headers: map[record.HeaderAnswer]bool{}}}, block
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
