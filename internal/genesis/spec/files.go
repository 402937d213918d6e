package spec

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/validator/config"
)

// outputDirectory records the files that are written into it.
type outputDirectory struct {
	path      string
	filePaths []string
}

func (d *outputDirectory) addFile(name string) string {
	path := filepath.Join(d.path, name)
	d.filePaths = append(d.filePaths, path)
	return path
}

// WriteFiles creates directory, which must not exist, and returns the paths of the files that it
// wrote there. After an error it leaves nothing behind.
func (n *Network) WriteFiles(directory string) ([]string, error) {
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, err
	}
	output := &outputDirectory{path: directory}
	if err := n.fillDirectory(output); err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return output.filePaths, nil
}

func (n *Network) fillDirectory(output *outputDirectory) error {
	document, endpoints := n.buildGenesis(), map[string][]string{}
	for index, ledger := range n.Ledgers {
		if err := convertAccounts(ledger.AccountsCSV, &document.Ledgers[index], output); err != nil {
			return fmt.Errorf("accounts_csv %s: %w", ledger.AccountsCSV, err)
		}
		if err := ledger.writeConfigs(output); err != nil {
			return err
		}
		for _, validator := range ledger.Validators {
			endpoints[ledger.ID] = append(endpoints[ledger.ID], validator.APIURL)
		}
	}
	// Save also syncs the directory entries of the accounts files.
	return errors.Join(
		document.Save(output.addFile("genesis.toml")),
		networkfile.Build(document, endpoints).Save(output.addFile("network.toml")),
		durablefile.SyncParent(output.path))
}

func convertAccounts(csvPath string, ledger *genesis.Ledger, output *outputDirectory) error {
	file, err := os.Open(csvPath)
	if err != nil {
		return err
	}
	defer file.Close()
	accounts, err := parseAccounts(file, ledger)
	if err != nil {
		return err
	}
	return ledger.WriteAccounts(output.addFile(ledger.AccountsFile), accounts)
}

func (l Ledger) writeConfigs(output *outputDirectory) error {
	var peers []config.Peer
	for _, validator := range l.Validators {
		peers = append(peers, config.Peer{PublicKey: validator.PublicKey, ConsensusAddress: validator.ConsensusAddress, PeerAddress: validator.PeerAddress})
	}
	for index, validator := range l.Validators {
		settings, err := validator.buildConfig(l.ID)
		if err != nil {
			return err
		}
		// Distinct names let several validators run from one directory.
		name := fmt.Sprintf("%s-%d", l.ID, index)
		settings.KeyFile, settings.DataDirectory, settings.Peers = name+".key", name+"-data", peers
		if err := settings.Save(output.addFile(name + ".toml")); err != nil {
			return err
		}
	}
	return nil
}

// buildConfig returns a configuration without peers that listens on the published addresses.
func (v Validator) buildConfig(ledgerID string) (*config.Validator, error) {
	apiURL, err := url.Parse(v.APIURL)
	if err != nil || apiURL.Port() == "" || (apiURL.Scheme != "http" && apiURL.Scheme != "https") {
		return nil, fmt.Errorf("api_url is %q, expected http://HOST:PORT or https://HOST:PORT", v.APIURL)
	}
	settings := config.NewValidator()
	settings.LedgerID = ledgerID
	settings.APIAddress, settings.ConsensusAddress, settings.PeerAddress = apiURL.Host, v.ConsensusAddress, v.PeerAddress
	if apiURL.Scheme == "https" {
		settings.TLSCertificateFile, settings.TLSKeyFile = "tls-certificate.pem", "tls-key.pem"
	}
	if v.MetricsAddress != nil {
		settings.MetricsAddress = *v.MetricsAddress
	}
	return settings, settings.Validate()
}
