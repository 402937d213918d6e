package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

const peerStatesVersion = 1

// PeerStateRegistry durably records the ID of the first signing state that each peer has announced. A peer
// with an empty signing state learns from it whether its key had another one before. It holds one
// entry per key that the peer mesh has accepted, and is safe for concurrent use.
type PeerStateRegistry struct {
	path      string
	onFailure func(error)

	mutex    sync.Mutex
	document peerStatesDocument
}

type peerStatesDocument struct {
	Version int `toml:"version"`
	// FirstStateIDs is indexed by hexadecimal public key.
	FirstStateIDs map[string]protocol.Hash `toml:"first_state_ids"`
}

// Validate implements tomlfile.Document.
func (d *peerStatesDocument) Validate() error {
	return tomlfile.CheckVersion(d.Version, peerStatesVersion)
}

// OpenPeerStateRegistry loads the records at path, if it exists. onFailure receives write errors.
func OpenPeerStateRegistry(path string, onFailure func(error)) (*PeerStateRegistry, error) {
	registry := &PeerStateRegistry{
		path: path, onFailure: onFailure, document: peerStatesDocument{peerStatesVersion, map[string]protocol.Hash{}},
	}
	if err := tomlfile.Load(path, &registry.document); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; if the file is damaged, delete %s and start again", err, path)
	}
	return registry, nil
}

// RecordFirstStateID returns the first ID that publicKey has announced, once that is durable. A zero
// announcedID announces nothing, and a zero result means that nothing is recorded.
func (r *PeerStateRegistry) RecordFirstStateID(
	publicKey protocol.PublicKey, announcedID protocol.Hash,
) (protocol.Hash, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := publicKey.String()
	if firstID, isRecorded := r.document.FirstStateIDs[key]; isRecorded || announcedID == (protocol.Hash{}) {
		return firstID, nil
	}
	r.document.FirstStateIDs[key] = announcedID
	if err := tomlfile.Save(r.path, &r.document); err != nil {
		delete(r.document.FirstStateIDs, key)
		err = fmt.Errorf("record the signing state of peer %s: %w", key, err)
		r.onFailure(err)
		return protocol.Hash{}, err
	}
	return announcedID, nil
}
