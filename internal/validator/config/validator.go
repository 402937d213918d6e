// Package config defines validator.toml, the configuration of one validator process.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// FormatVersion is the version of validator.toml.
const FormatVersion = 1

// defaultDiskReserveMegabytes lasts for over two days of empty 2 s blocks with 21 validators.
const defaultDiskReserveMegabytes = 2000

// Validator is the contents of validator.toml. LoadValidator resolves its paths against the
// directory of that file.
type Validator struct {
	// Path is the file that LoadValidator has read.
	Path string `toml:"-"`

	Version     int    `toml:"version"`
	LedgerID    string `toml:"ledger_id"`
	GenesisFile string `toml:"genesis_file"`
	KeyFile     string `toml:"key_file"`
	// PassphraseFile holds the passphrase of an encrypted KeyFile.
	PassphraseFile string `toml:"passphrase_file,omitempty"`
	// DataDirectory holds everything that the validator writes, the signing state included.
	DataDirectory string `toml:"data_directory"`

	APIAddress       string `toml:"api_address"`
	ConsensusAddress string `toml:"consensus_address"`
	PeerAddress      string `toml:"peer_address"`
	// MetricsAddress serves metrics, health checks and profiles. Empty disables the listener.
	MetricsAddress string `toml:"metrics_address"`
	// TLSCertificateFile and TLSKeyFile, set together, make APIAddress serve TLS.
	TLSCertificateFile string `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `toml:"tls_key_file,omitempty"`

	// HistoryRetention is how long blocks, events and indexes are kept, given Archives or AllowHistoryLoss. 0 keeps everything.
	HistoryRetention tomlfile.Duration `toml:"history_retention"`
	// Archives are the URLs or paths of other copies of the ledger's archive. The validator repairs its history from them,
	// and without AllowHistoryLoss deletes only what it has verified there.
	Archives []string `toml:"archives,multiline,omitempty"`
	// CertificateAuthorityFile holds PEM certificates that are trusted for Archives, beside the system's roots.
	CertificateAuthorityFile string `toml:"certificate_authority_file,omitempty"`
	// AllowHistoryLoss is the operator's consent to the deletion of history of which no other copy may exist. It is a
	// separate key because the files that releases up to 0.3.0 generated have a HistoryRetention that nobody chose.
	AllowHistoryLoss bool `toml:"allow_history_loss,omitempty"`
	// DiskReserveMegabytes, plus the space for checkpoints and for refunds, is the free space below which new payments are refused.
	// 0 selects defaultDiskReserveMegabytes.
	DiskReserveMegabytes uint32 `toml:"disk_reserve_megabytes,omitempty"`
	// BlockBodies has no effect. Files that release 0.1.0 generated have the key.
	BlockBodies string     `toml:"block_bodies,omitempty"`
	LogLevel    slog.Level `toml:"log_level"`
	// MaxTransactionsPerSecond is the ledger-wide rate above which this validator refuses
	// submissions. 0 adapts it to the CPU load, up to the highest rate that blocks can hold.
	MaxTransactionsPerSecond int `toml:"max_transactions_per_second"`

	// Peers are the other validators of the ledger. An entry with this validator's key is ignored,
	// so all operators can share one list.
	Peers []Peer `toml:"peers"`
}

// Peer is another validator of the same ledger.
type Peer struct {
	PublicKey        protocol.PublicKey `toml:"public_key"`
	ConsensusAddress string             `toml:"consensus_address"`
	PeerAddress      string             `toml:"peer_address"`
}

// NewValidator returns the default configuration. It lacks only LedgerID and Peers.
func NewValidator() *Validator {
	return &Validator{
		Version:          FormatVersion,
		GenesisFile:      "genesis.toml",
		KeyFile:          "validator.key",
		DataDirectory:    "data",
		APIAddress:       "127.0.0.1:7100",
		ConsensusAddress: "127.0.0.1:7101",
		PeerAddress:      "127.0.0.1:7102",
		MetricsAddress:   "127.0.0.1:7103",
	}
}

// LoadValidator reads and validates validator.toml.
func LoadValidator(path string) (*Validator, error) {
	validator := NewValidator()
	if err := tomlfile.Load(path, validator); err != nil {
		return nil, err
	}
	validator.Path = path
	for _, field := range []*string{
		&validator.GenesisFile, &validator.KeyFile, &validator.PassphraseFile,
		&validator.DataDirectory, &validator.TLSCertificateFile, &validator.TLSKeyFile, &validator.CertificateAuthorityFile,
	} {
		*field = tomlfile.ResolvePath(path, *field)
	}
	for index, location := range validator.Archives {
		if !archive.IsURL(location) {
			validator.Archives[index] = tomlfile.ResolvePath(path, location)
		}
	}
	return validator, nil
}

// GetRetention returns the age at which history is deleted, or 0 if none is.
func (v *Validator) GetRetention() time.Duration {
	if !v.AllowHistoryLoss && len(v.Archives) == 0 {
		return 0
	}
	return v.HistoryRetention.Duration
}

// GetDiskReserveBytes returns the configured part of the disk reserve.
func (v *Validator) GetDiskReserveBytes() uint64 {
	return uint64(cmp.Or(v.DiskReserveMegabytes, defaultDiskReserveMegabytes)) * 1_000_000
}

// Save validates v and writes it to path.
func (v *Validator) Save(path string) error { return tomlfile.Save(path, v) }

// Validate returns an error that names each invalid key.
func (v *Validator) Validate() error {
	failures := []error{
		tomlfile.CheckVersion(v.Version, FormatVersion),
		protocol.ValidateLedgerID(v.LedgerID),
		checkNotEmpty("genesis_file", v.GenesisFile),
		checkNotEmpty("key_file", v.KeyFile),
		checkNotEmpty("data_directory", v.DataDirectory),
		checkAddress("api_address", v.APIAddress),
		checkAddress("consensus_address", v.ConsensusAddress),
		checkAddress("peer_address", v.PeerAddress),
	}
	if v.MetricsAddress != "" {
		failures = append(failures, checkAddress("metrics_address", v.MetricsAddress))
	}
	if (v.TLSCertificateFile == "") != (v.TLSKeyFile == "") {
		failures = append(failures, errors.New("tls_certificate_file and tls_key_file must be set together"))
	}
	if v.HistoryRetention.Duration < 0 {
		failures = append(failures, fmt.Errorf("history_retention is %s, expected 0 or more", v.HistoryRetention))
	}
	if v.MaxTransactionsPerSecond < 0 {
		failures = append(failures, fmt.Errorf("max_transactions_per_second is %d, expected 0 or more",
			v.MaxTransactionsPerSecond))
	}
	return errors.Join(append(failures, v.validateArchives(), v.validatePeers())...)
}

// validateArchives refuses a repeated entry, which would count as a second copy.
func (v *Validator) validateArchives() error {
	var failures []error
	seen := map[string]bool{"": true}
	for index, location := range v.Archives {
		if archive.IsURL(location) {
			parsed, err := baseurl.Parse(location)
			if err != nil {
				failures = append(failures, fmt.Errorf("archives[%d]: %w", index, err))
				continue
			}
			location = parsed.Identity
		}
		if seen[location] {
			failures = append(failures, fmt.Errorf("archives[%d] %q is empty or repeated", index, location))
		}
		seen[location] = true
	}
	return errors.Join(failures...)
}

func (v *Validator) validatePeers() error {
	var failures []error
	seen := map[protocol.PublicKey]bool{{}: true}
	for index, peer := range v.Peers {
		prefix := fmt.Sprintf("peers[%d].", index)
		if seen[peer.PublicKey] {
			failures = append(failures, fmt.Errorf("%spublic_key %s is missing or repeated", prefix, peer.PublicKey))
		}
		seen[peer.PublicKey] = true
		failures = append(failures,
			checkAddress(prefix+"consensus_address", peer.ConsensusAddress),
			checkAddress(prefix+"peer_address", peer.PeerAddress))
	}
	return errors.Join(failures...)
}

func checkNotEmpty(key, value string) error {
	if value == "" {
		return fmt.Errorf("%s is empty", key)
	}
	return nil
}

func checkAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected HOST:PORT", key, address)
	}
	return nil
}
