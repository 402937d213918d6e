package signer

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// peerStatesVersion 2 adds the checksum.
const peerStatesVersion = 2

// PeerStateRegistry durably records the ID of the first signing state that each peer has announced. A peer
// with a newly initialized signing state learns from it whether its key had another one before. It holds one
// entry per key that the peer mesh has accepted, and is safe for concurrent use.
type PeerStateRegistry struct {
	path      string
	onFailure func(error)

	mutex    sync.Mutex
	document peerStatesDocument
}

type peerStatesDocument struct {
	Version  int           `toml:"version"`
	Checksum protocol.Hash `toml:"checksum"`
	// FirstStateIDs is indexed by hexadecimal public key.
	FirstStateIDs map[string]protocol.Hash `toml:"first_state_ids"`
}

// Validate implements tomlfile.Document.
func (d *peerStatesDocument) Validate() error {
	if d.Version == 1 {
		return nil
	}
	if expected := d.computeChecksum(); d.Version == peerStatesVersion && d.Checksum != expected {
		return fmt.Errorf("checksum is %s, expected %s", d.Checksum, expected)
	}
	return tomlfile.CheckVersion(d.Version, peerStatesVersion)
}

func (d *peerStatesDocument) computeChecksum() protocol.Hash {
	var entries []byte
	for _, key := range slices.Sorted(maps.Keys(d.FirstStateIDs)) {
		entries = fmt.Appendf(entries, "%s=%s\n", key, d.FirstStateIDs[key])
	}
	return protocol.HashBytes(entries)
}

// OpenPeerStateRegistry loads the records at path, if it exists. onFailure receives write errors.
func OpenPeerStateRegistry(path string, onFailure func(error)) (*PeerStateRegistry, error) {
	registry := &PeerStateRegistry{
		path: path, onFailure: onFailure,
		document: peerStatesDocument{Version: peerStatesVersion, FirstStateIDs: map[string]protocol.Hash{}},
	}
	if err := tomlfile.Load(path, &registry.document); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; if the file is damaged, delete %s and start again", err, path)
	}
	return registry, durablefile.RemoveTemporaryFiles(path)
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
	r.document.Version = peerStatesVersion
	r.document.Checksum = r.document.computeChecksum()
	if err := tomlfile.Save(r.path, &r.document); err != nil {
		delete(r.document.FirstStateIDs, key)
		err = fmt.Errorf("record the signing state of peer %s: %w", key, err)
		r.onFailure(err)
		return protocol.Hash{}, err
	}
	return announcedID, nil
}
