// Package launch writes the files of a new network: its genesis, its accounts files, its network
// file and one configuration per validator. The genesis command and the devnet share it.
package launch

import (
	"cmp"
	"fmt"
	"iter"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/ledger/paymentlog"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

// Names of the files that both ledgers share.
const (
	GenesisFileName = "genesis.toml"
	NetworkFileName = "network.toml"
)

// ClientName is Link.From for the network file that WriteFiles writes.
const ClientName = "client"

// Link is one process's route to one listener of a validator or a gateway.
type Link struct {
	// From is the name of a process or ClientName, and To is Server.Name.
	From, To string
	// Address is the listener's HOST:PORT.
	Address string
}

// Network describes a network that has no files yet.
type Network struct {
	// Version is the protocol version of block 1. Zero selects genesis.FormatVersion.
	Version protocol.Version
	// GenesisTime is slot 0. Zero selects the time at which the accounts files are complete.
	GenesisTime time.Time
	Ledgers     []Ledger
	// Gateways has the processes of each operator.
	Gateways [][]Server
	// RewriteLink, if set, returns the address that Link.From dials instead of Link.Address.
	RewriteLink func(link Link) (string, error)
}

// Ledger describes one ledger.
type Ledger struct {
	// Genesis lacks the accounts file and the validator set, which the other fields determine.
	Genesis    genesis.Ledger
	Accounts   []genesis.Account
	Validators []Validator
	// PaymentKeys, unless nil, yields in ascending order the keys of the payment IDs that are used before block 1.
	PaymentKeys iter.Seq[paymentlog.Key]
}

// Server is a process that serves the API.
type Server struct {
	Name string
	// Scheme is "http" or "https", and APIAddress is HOST:PORT.
	Scheme, APIAddress string
	// OperatorKey is zero unless the server is a gateway whose operator signs confirmations.
	OperatorKey protocol.PublicKey
}

// Validator holds what one operator publishes, and the location of that operator's configuration.
type Validator struct {
	protocol.Validator
	// IsSpare means that the validator is a peer and an endpoint, but not in the genesis set.
	IsSpare bool
	Server
	ConsensusAddress, PeerAddress string
	// ConfigFile is relative to the network's directory.
	ConfigFile string
	// EditConfig completes a configuration that listens on the published addresses.
	EditConfig func(settings *config.Validator)
}

// Files describes the result of WriteFiles.
type Files struct {
	Genesis *genesis.Genesis
	Paths   []string
}

// BuildGenesis returns the genesis without the digests of its accounts files.
func (n *Network) BuildGenesis() *genesis.Genesis {
	document := &genesis.Genesis{Version: cmp.Or(int(n.Version), genesis.FormatVersion), Time: n.GenesisTime.UTC()}
	for _, ledger := range n.Ledgers {
		entry := ledger.Genesis
		entry.AccountsFile = entry.ID + ".accounts"
		for _, validator := range ledger.Validators {
			if !validator.IsSpare {
				entry.Validators = append(entry.Validators, validator.Validator)
			}
		}
		document.Ledgers = append(document.Ledgers, entry)
	}
	return document
}

// WriteFiles writes the network's files into directory. It sorts each Ledger.Accounts in place.
func (n *Network) WriteFiles(directory string) (*Files, error) {
	files := &Files{Genesis: n.BuildGenesis()}
	addPath := func(name string) string {
		files.Paths = append(files.Paths, filepath.Join(directory, name))
		return files.Paths[len(files.Paths)-1]
	}
	var group errgroup.Group
	for index, ledger := range n.Ledgers {
		entry := &files.Genesis.Ledgers[index]
		path := addPath(entry.AccountsFile)
		group.Go(func() error { return entry.WriteAccounts(path, ledger.Accounts) })
		if ledger.PaymentKeys != nil {
			name := entry.ID + ".payments"
			logPath := addPath(name)
			group.Go(func() (err error) {
				if entry.PaymentLog, err = genesis.WritePaymentLog(logPath, ledger.PaymentKeys); err == nil {
					entry.PaymentLog.File = name
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if n.GenesisTime.IsZero() {
		files.Genesis.Time = time.Now().UTC().Truncate(time.Second)
	}
	// Save also syncs the directory entries of the accounts files.
	if err := files.Genesis.Save(addPath(GenesisFileName)); err != nil {
		return nil, err
	}
	for _, ledger := range n.Ledgers {
		for _, validator := range ledger.Validators {
			if err := n.writeConfig(ledger, validator, addPath(validator.ConfigFile)); err != nil {
				return nil, err
			}
		}
	}
	return files, n.WriteNetworkFile(files.Genesis, ClientName, n.Gateways, addPath(NetworkFileName))
}

// BuildConfig returns the validator's configuration.
func (v Validator) BuildConfig(ledgerID string, peers []config.Peer) (_ *config.Validator, err error) {
	settings := config.NewValidator()
	settings.LedgerID = ledgerID
	settings.APIAddress = v.APIAddress
	settings.ConsensusAddress = v.ConsensusAddress
	settings.PeerAddress = v.PeerAddress
	settings.Peers = peers
	if settings.GenesisFile, err = filepath.Rel(filepath.Dir(v.ConfigFile), GenesisFileName); err != nil {
		return nil, err
	}
	v.EditConfig(settings)
	return settings, settings.Validate()
}

func (n *Network) writeConfig(ledger Ledger, validator Validator, path string) (err error) {
	var peers []config.Peer
	for _, other := range ledger.Validators {
		if other.Name == validator.Name {
			continue
		}
		peer := config.Peer{PublicKey: other.PublicKey}
		peer.ConsensusAddress, err = n.resolveLink(Link{validator.Name, other.Name, other.ConsensusAddress})
		if err != nil {
			return err
		}
		peer.PeerAddress, err = n.resolveLink(Link{validator.Name, other.Name, other.PeerAddress})
		if err != nil {
			return err
		}
		peers = append(peers, peer)
	}
	settings, err := validator.BuildConfig(ledger.Genesis.ID, peers)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return settings.Save(path)
}

// WriteNetworkFile writes the network.toml by which the process processName reaches the validators
// and gateways.
func (n *Network) WriteNetworkFile(
	document *genesis.Genesis, processName string, gateways [][]Server, path string,
) error {
	network, err := n.buildNetworkFile(document, processName)
	if err != nil {
		return err
	}
	for _, processes := range gateways {
		var urls []string
		for _, gateway := range processes {
			if urls, err = n.appendURL(urls, processName, gateway); err != nil {
				return err
			}
		}
		network.Gateways = append(network.Gateways, strings.Join(urls, " "))
		if len(processes) > 0 && processes[0].OperatorKey != (protocol.PublicKey{}) {
			network.GatewayKeys = append(network.GatewayKeys, client.GatewayKey{URL: urls[0], PublicKey: processes[0].OperatorKey})
		}
	}
	return network.Save(path)
}

func (n *Network) buildNetworkFile(document *genesis.Genesis, processName string) (_ *client.Network, err error) {
	endpoints := make(map[string][]string)
	for _, ledger := range n.Ledgers {
		ledgerID := ledger.Genesis.ID
		for _, validator := range ledger.Validators {
			if endpoints[ledgerID], err = n.appendURL(endpoints[ledgerID], processName, validator.Server); err != nil {
				return nil, err
			}
		}
	}
	return networkfile.Build(document, endpoints), nil
}

func (n *Network) appendURL(urls []string, processName string, server Server) ([]string, error) {
	address, err := n.resolveLink(Link{processName, server.Name, server.APIAddress})
	return append(urls, server.Scheme+"://"+address), err
}

func (n *Network) resolveLink(link Link) (string, error) {
	if n.RewriteLink == nil {
		return link.Address, nil
	}
	return n.RewriteLink(link)
}
