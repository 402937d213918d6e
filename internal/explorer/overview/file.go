package overview

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"os"
	"slices"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/protocol"
)

// fileFormat starts and versions a file of totals. A checksum and the gob encoding follow.
const fileFormat = "PRX1"

// SaveTotals replaces the file at path.
func (t *Tracker) SaveTotals(path string) error {
	var encoded bytes.Buffer
	t.mutex.Lock()
	err := gob.NewEncoder(&encoded).Encode(&t.totals)
	t.mutex.Unlock()
	if err != nil {
		return err
	}
	checksum := t.computeChecksum(encoded.Bytes())
	return durablefile.Replace(path, slices.Concat([]byte(fileFormat), checksum[:], encoded.Bytes()), 0o600)
}

// LoadTotals reads a file of SaveTotals. It must precede CountBlocks, and changes nothing if it fails.
func (t *Tracker) LoadTotals(path string) error {
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	encoded := contents[min(len(contents), len(fileFormat)+protocol.HashSize):]
	if checksum := t.computeChecksum(encoded); !bytes.HasPrefix(contents, append([]byte(fileFormat), checksum[:]...)) {
		return fmt.Errorf("%s is damaged, is of another network or does not have format %s", path, fileFormat)
	}
	loaded := newTotals()
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&loaded); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.totals = loaded
	return nil
}

// GobEncode uses JSON, because gob cannot encode a protocol.Amount.
func (f feeTotals) GobEncode() ([]byte, error) { return json.Marshal(f) }

// GobDecode parses the encoding of GobEncode.
func (f *feeTotals) GobDecode(encoded []byte) error { return json.Unmarshal(encoded, f) }

// storedSummary has the gob encoding of its event.
type storedSummary protocol.BlockSummary

// GobEncode returns the event's body.
func (s *storedSummary) GobEncode() ([]byte, error) {
	return protocol.EncodeEvent((*protocol.BlockSummary)(s)).Body, nil
}

// GobDecode parses the encoding of GobEncode.
func (s *storedSummary) GobDecode(encoded []byte) error {
	event, err := protocol.DecodeEvent(protocol.EventBlockSummary, bytes.Clone(encoded))
	if err == nil {
		*s = storedSummary(*event.(*protocol.BlockSummary))
	}
	return err
}

func (t *Tracker) computeChecksum(encoded []byte) protocol.Hash {
	return protocol.HashBytes(slices.Concat(t.route.NetworkID[:], encoded))
}
