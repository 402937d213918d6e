package client

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
)

// NetworkFormatVersion is the version of network.toml. A file of version 1, which has no network ID, still loads.
// Its value is 2.
const NetworkFormatVersion = netconfig.NetworkFormatVersion

// Duration is a time.Duration with a text form such as "2s".
//
//	type Duration = tomlfile.Duration
type Duration = netconfig.Duration

// Network is the contents of network.toml: what a client trusts about a ledger pair, and the
// untrusted endpoints at which it reaches them.
//
//	type Network struct {
//		Version int `toml:"version"`
//		// NetworkID is the hash of the genesis. A file of release 0.1.0 has none.
//		NetworkID protocol.Hash `toml:"network_id,omitzero"`
//		// GenesisVersion is the protocol version at which the network started.
//		GenesisVersion protocol.Version `toml:"genesis_version,omitzero"`
//		GenesisTime    time.Time        `toml:"genesis_time"`
//		// Gateways has one entry per gateway operator: the base URLs of its processes, separated by spaces or commas.
//		// Each process serves both ledgers. Quorums count entries.
//		Gateways []string `toml:"gateways,multiline,omitempty"`
//		// CertificateAuthorityFile holds PEM certificates that replace the system's roots for https
//		// endpoints. LoadNetwork resolves it against the directory of network.toml.
//		CertificateAuthorityFile string `toml:"certificate_authority_file,omitempty"`
//		// GatewayKeys are optional. With them, a wallet needs a connection to only one gateway.
//		GatewayKeys []GatewayKey `toml:"gateway_keys,omitempty"`
//		// Ledgers has exactly two entries.
//		Ledgers []LedgerConfig `toml:"ledgers"`
//	}
//
//	// AddNetworkID converts n to the current format, with the ID and the version of the network's genesis.
//	func (n *Network) AddNetworkID(networkID protocol.Hash, genesisVersion protocol.Version) error
//
//	// FindGatewayOperator returns the index of the entry of n.Gateways that lists url with any credentials, or -1.
//	func (n *Network) FindGatewayOperator(url string) int
//
//	// GetLedger returns the entry of ledgerID.
//	func (n *Network) GetLedger(ledgerID string) (*LedgerConfig, error)
//
//	// ImportCheckpoint makes later clients of n start from checkpoint. A ledger keeps its own checkpoint if that is at least
//	// as high. LedgerConfig.Validators stays, so older blocks remain verifiable. An error leaves n unchanged.
//	func (n *Network) ImportCheckpoint(checkpoint *Checkpoint) error
//
//	// ListGatewayOperators returns the process URLs of each entry of n.Gateways.
//	func (n *Network) ListGatewayOperators() [][]string
//
//	// ListGatewayURLs returns the URL of every gateway process.
//	func (n *Network) ListGatewayURLs() []string
//
//	// MapOperatorKeys returns the index in n.Gateways of each key's operator.
//	func (n *Network) MapOperatorKeys() (map[protocol.PublicKey]int, error)
//
//	// Save validates n and writes it to path.
//	func (n *Network) Save(path string) error
//
//	// Validate returns an error that names the first invalid key.
//	func (n *Network) Validate() error
type Network = netconfig.Network

// LedgerConfig describes one ledger of a Network.
//
//	type LedgerConfig struct {
//		ID            string   `toml:"id"`
//		BlockInterval Duration `toml:"block_interval"`
//		// Endpoints are the base URLs of validators' APIs. They are optional if the network has gateways.
//		Endpoints []string `toml:"endpoints,multiline,omitempty"`
//		// Archives are the URLs of mirrors of the ledger's archive. They are optional and not trusted.
//		Archives []string `toml:"archives,multiline,omitempty"`
//		// Denoms lists the denoms of the genesis in the order of their indexes: native denoms, then vouchers.
//		// Ledger.GetParameters proves the current ones.
//		Denoms []Denom `toml:"denoms"`
//		// Validators is the set that the client trusts at first. It follows later changes by itself.
//		Validators protocol.ValidatorSet `toml:"validators"`
//		// Checkpoint, if set, is a later set that the client trusts too. Network.ImportCheckpoint sets it.
//		Checkpoint *LedgerCheckpoint `toml:"checkpoint,omitempty"`
//	}
//
//	// GetMinimumFee returns the minimum fee that denom had at genesis, or an error if there was no such denom.
//	// Ledger.GetMinimumFee proves the current one.
//	func (c *LedgerConfig) GetMinimumFee(denom string) (protocol.Amount, error)
//
//	// ListDenomNames returns the names of c.Denoms.
//	func (c *LedgerConfig) ListDenomNames() []string
type LedgerConfig = netconfig.LedgerConfig

// Denom is a token and its minimum fee.
//
//	type Denom struct {
//		Name       string          `toml:"name"`
//		MinimumFee protocol.Amount `toml:"minimum_fee" required:"true"`
//	}
type Denom = netconfig.Denom

// LoadNetwork reads and validates network.toml.
func LoadNetwork(path string) (*Network, error) {
	return netconfig.LoadNetwork(path)
}

// GatewayKey pins the key with which all processes of one gateway operator sign confirmations.
//
//	type GatewayKey struct {
//		// URL is any URL of the operator's entry in Network.Gateways. The key of an unlisted URL has no effect, so removing
//		// an operator from that list also ends the trust in its key.
//		URL       string             `toml:"url" required:"true"`
//		PublicKey protocol.PublicKey `toml:"public_key" required:"true"`
//	}
type GatewayKey = netconfig.GatewayKey

// CheckpointFormatVersion is the version of a Checkpoint.
// Its value is 1.
const CheckpointFormatVersion = netconfig.CheckpointFormatVersion

// LedgerCheckpoint is a ledger's validator set after a verified block.
//
//	type LedgerCheckpoint = trust.Checkpoint
type LedgerCheckpoint = netconfig.LedgerCheckpoint

// Checkpoint is what a client has verified about the validator sets of a network. A client that starts from it downloads
// and verifies only the later set changes. It is trusted like the network file, so store it where only its owner can
// write. It can be encoded as JSON.
//
//	type Checkpoint struct {
//		Version   int           `json:"version"`
//		NetworkID protocol.Hash `json:"network_id"`
//		// Ledgers is keyed by ledger ID.
//		Ledgers map[string]LedgerCheckpoint `json:"ledgers"`
//	}
type Checkpoint = netconfig.Checkpoint

// ExportCheckpoint returns the checkpoint at the verified tip of both ledgers.
func (c *Client) ExportCheckpoint(ctx context.Context) (*Checkpoint, error) {
	return c.inner.ExportCheckpoint(ctx)
}

// RefreshNetwork imports into network the checkpoint that a new client of it exports.
func RefreshNetwork(ctx context.Context, network *Network, options ...Option) error {
	return chain.RefreshNetwork(ctx, network, options...)
}

// UpgradeNetwork is AddNetworkID without the genesis, for a network of which a ledger has activated protocol
// version 2. It takes the ID that a quorum reports, if the pinned validators verify a header that has it. It
// changes nothing if network already has an ID.
func UpgradeNetwork(ctx context.Context, network *Network, options ...Option) error {
	return chain.UpgradeNetwork(ctx, network, options...)
}
