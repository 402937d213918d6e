package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// MinimumFee applies to every denom.
const MinimumFee = 3

const (
	listenerCount = 4
	ledgerSpec    = `[[ledgers]]
id = %[1]q
block_interval = %[2]q
accounts_csv = "%[1]s.csv"
denoms = [{ name = %[3]q, minimum_fee = %[4]d }]
`
	validatorSpec = `[[ledgers.validators]]
public_key = "%x"
power = 1
api_url = "http://%s"
consensus_address = %q
peer_address = %q
metrics_address = %q
`
)

// CreateNetwork runs `proofrelay genesis` with validatorCount validators per ledger, and adds their keys to ledgers.
func (c *Cluster) CreateNetwork(ctx context.Context, ledgers [2]*record.Genesis, validatorCount int) error {
	addresses, err := findFreeAddresses(len(ledgers) * validatorCount * listenerCount)
	if err != nil {
		return err
	}
	spec := []byte("version = 1\n")
	for ledgerIndex, ledger := range ledgers {
		c.ledgerIDs[ledgerIndex] = ledger.ID
		spec = fmt.Appendf(spec, ledgerSpec, ledger.ID, ledger.BlockInterval, ledger.NativeDenom, MinimumFee)
		for index := range validatorCount {
			name := fmt.Sprintf("%s-%d", ledger.ID, index)
			validator := &Validator{
				Process: c.addProcess(name, "validator", "--config", c.getNetworkPath(name+".toml")),
				Index:   index, key: wire.DeriveKey(c.Directory + name), apiAddress: addresses[0], metricsAddress: addresses[3],
			}
			spec = fmt.Appendf(spec, validatorSpec, validator.key.Public, addresses[0], addresses[1], addresses[2], addresses[3])
			addresses = addresses[listenerCount:]
			ledger.Validators = append(ledger.Validators, validator.key.Public)
			c.Validators[ledgerIndex] = append(c.Validators[ledgerIndex], validator)
		}
	}
	if err := errors.Join(c.writeAccounts(ledgers[0]), c.writeAccounts(ledgers[1]), os.WriteFile(filepath.Join(c.Directory, "spec.toml"), spec, 0o600)); err != nil {
		return err
	}
	_, err = c.RunCommand(ctx, "genesis", "spec.toml", "--output", c.getNetworkPath(""))
	return err
}

func (c *Cluster) writeAccounts(ledger *record.Genesis) error {
	rows := []byte("address,denom,amount\n")
	for address, amount := range ledger.InitialBalances {
		rows = fmt.Appendf(rows, "%s,%s,%v\n", address.FormatBech32(ledger.ID), ledger.NativeDenom, amount)
	}
	return os.WriteFile(filepath.Join(c.Directory, ledger.ID+".csv"), rows, 0o600)
}

// WriteConfiguration installs the validator's key file and sets its history_retention.
func (v *Validator) WriteConfiguration(historyRetention time.Duration) error {
	path := v.cluster.getNetworkPath(v.name)
	configuration, err := os.ReadFile(path + ".toml")
	if err != nil {
		return err
	}
	configuration = regexp.MustCompile(`history_retention = .*`).ReplaceAll(configuration, fmt.Appendf(nil, "history_retention = %q", historyRetention))
	keyFile := fmt.Appendf(nil, `{"version": 1, "public_key": "%x", "seed": "%x"}`, v.key.Public, v.key.Private.Seed())
	return errors.Join(os.WriteFile(path+".toml", configuration, 0o600), os.WriteFile(path+".key", keyFile, 0o600))
}
