package protocol

import (
	"encoding/base64"
	"time"
)

// Version is a protocol version.
type Version uint64

// Protocol versions.
const (
	// Version1 is the protocol of release 0.1.0. Its values name no network.
	Version1 Version = 1
	// Version2 binds every signed or proven value to a network, and shares batches among channels.
	Version2 Version = 2
	// Version3 adds expiring governance proposals, sliding flow limits and account sequences for single keys. Every
	// other value, headers included, keeps its version 2 form.
	Version3 Version = 3
	// Version4 adds payment IDs, an accumulator of block hashes, provable light client roots, and events that explain
	// every balance change. Headers, packets and relay messages keep their form.
	Version4 Version = 4
	// LatestVersion is the highest version that this build implements.
	LatestVersion = Version4
)

// HeaderVersion returns the Trailer.Version of a block of version v.
func (v Version) HeaderVersion() Version { return min(v, Version2) }

// Upgrade is a protocol version and the height of its first block. From version 3, the active one is the value of
// BuildVersionKey.
type Upgrade struct {
	Version          Version
	ActivationHeight uint64
}

// GetFirstPaymentIDHeight returns the first height that accepts payment IDs on a ledger whose active upgrade is version 4.
// An upgraded ledger waits for MaxValidity, so every payment that an earlier release announced executes below that height.
func GetFirstPaymentIDHeight(active Upgrade, blockInterval time.Duration) uint64 {
	if active.ActivationHeight == 1 {
		return 1
	}
	return active.ActivationHeight + GetMaxValidityBlocks(blockInterval)
}

// AppendUpgrade appends the encoding of upgrade.
func AppendUpgrade(buffer []byte, upgrade Upgrade) []byte {
	return AppendUvarint(AppendUvarint(buffer, uint64(upgrade.Version)), upgrade.ActivationHeight)
}

// ReadUpgrade reads the encoding of AppendUpgrade.
func (r *Reader) ReadUpgrade() Upgrade {
	return Upgrade{Version: Version(r.ReadUvarint("version")), ActivationHeight: r.ReadUvarint("activation_height")}
}

// DecodeUpgrade parses the value of BuildVersionKey. The absent value of versions 1 and 2 gives zero.
func DecodeUpgrade(encoded []byte) (Upgrade, error) {
	if len(encoded) == 0 {
		return Upgrade{}, nil
	}
	reader := NewReader(encoded)
	upgrade := reader.ReadUpgrade()
	return upgrade, reader.Finish()
}

// version2Marker precedes the version 2 form of a value at an offset where version 1 has an integer
// that is never 0. Stored packets and events thus decode without knowledge of their block's version.
const version2Marker = 0

// selectVersion returns the version of a value that holds networkID. Only version 1 has none.
func selectVersion(networkID Hash) Version {
	if networkID.IsZero() {
		return Version1
	}
	return Version2
}

// readNetworkID rejects zero, which would re-encode as a version 1 value.
func (r *Reader) readNetworkID() Hash {
	networkID := r.ReadHash("network_id")
	if networkID.IsZero() {
		r.Failf("network_id", "is zero")
	}
	return networkID
}

// LedgerIdentity names one ledger of one network. A verifier takes it from the genesis or from
// network.toml, never from the value that it verifies.
type LedgerIdentity struct {
	// NetworkID is the hash of the genesis. With zero, only version 1 values verify.
	NetworkID Hash
	LedgerID  string
	// GenesisVersion is the HeaderVersion of block 1. With Version2, no version 1 value verifies.
	GenesisVersion Version
}

// ChainID returns the consensus chain ID, which every vote signs. A network that started at version 1
// keeps the ledger ID, since CometBFT cannot change it; its trailers bind the network instead.
func (i LedgerIdentity) ChainID() string {
	if i.GenesisVersion < Version2 {
		return i.LedgerID
	}
	// CometBFT allows 50 bytes: 6 of the ledger ID for readers of a log, a separator and the digest.
	const prefixLength = 6
	digest := HashBytes(AppendBytes(append([]byte("PRC2"), i.NetworkID[:]...), i.LedgerID))
	return i.LedgerID[:min(len(i.LedgerID), prefixLength)] + "." + base64.RawURLEncoding.EncodeToString(digest[:])
}
