package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// Witness durably records the ID of the first signing state that each peer has announced. A peer
// with an empty signing state learns from it whether its key had another one before. It holds one
// entry per key that the peer mesh has accepted, and is safe for concurrent use.
type Witness struct {
	path      string
	onFailure func(error)

	mutex    sync.Mutex
	document witnessDocument
}

type witnessDocument struct {
	Version int `toml:"version"`
	// FirstStateIDs is indexed by hexadecimal public key.
	FirstStateIDs map[string]protocol.Hash `toml:"first_state_ids"`
}

// Validate implements tomlfile.Document.
func (d *witnessDocument) Validate() error { return tomlfile.CheckVersion(d.Version, formatVersion) }

// OpenWitness loads the records at path, if it exists. onFailure receives write errors.
func OpenWitness(path string, onFailure func(error)) (*Witness, error) {
	witness := &Witness{path: path, onFailure: onFailure, document: witnessDocument{formatVersion, map[string]protocol.Hash{}}}
	if err := tomlfile.Load(path, &witness.document); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return witness, nil
}

// RecordFirstStateID returns the first ID that publicKey has announced, once that is durable. A zero
// announcedID announces nothing, and a zero result means that nothing is recorded.
func (w *Witness) RecordFirstStateID(publicKey protocol.PublicKey, announcedID protocol.Hash) (protocol.Hash, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	key := publicKey.String()
	if firstID, isRecorded := w.document.FirstStateIDs[key]; isRecorded || announcedID == (protocol.Hash{}) {
		return firstID, nil
	}
	w.document.FirstStateIDs[key] = announcedID
	if err := tomlfile.Save(w.path, &w.document); err != nil {
		delete(w.document.FirstStateIDs, key)
		err = fmt.Errorf("record the signing state of peer %s: %w", key, err)
		w.onFailure(err)
		return protocol.Hash{}, err
	}
	return announcedID, nil
}
