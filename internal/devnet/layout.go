package devnet

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/protocol"
)

// layout writes the files of a new devnet.
type layout struct {
	options  Options
	devnet   *Devnet
	genesis  genesis.Genesis
	nextPort int
}

// Create writes a new devnet to options.Directory. It starts no process.
func Create(options Options) (*Devnet, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	devnet, err := newDevnet(options.Directory)
	if err != nil {
		return nil, err
	}
	l := &layout{options: options, devnet: devnet, nextPort: options.BasePort}
	for _, step := range []func() error{
		l.createDirectory, l.addValidators, l.writeGenesis, l.writeConfigs, l.writeClientNetwork, l.addRelayers, l.addExplorer, devnet.Save,
	} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return devnet, nil
}

func (l *layout) createDirectory() error {
	if entries, _ := os.ReadDir(l.devnet.Directory); len(entries) > 0 {
		return fmt.Errorf("directory %q is not empty", l.devnet.Directory)
	}
	return durablefile.CreateDirectory(l.devnet.Directory, 0o755)
}

func (l *layout) allocateAddress(host string) string {
	if host == "" {
		host = loopbackHost
	}
	l.nextPort++
	return net.JoinHostPort(host, strconv.Itoa(l.nextPort-1))
}

func selectHost(hosts []string, index int) string {
	if len(hosts) == 0 {
		return ""
	}
	return hosts[index%len(hosts)]
}

// getListenAddress returns the address to bind so that others reach process at address. A remote
// host's own name may resolve to its loopback interface, so it binds every interface.
func getListenAddress(process *Process, address string) string {
	if process.Host == "" || net.ParseIP(process.Host).IsLoopback() {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort("0.0.0.0", port)
}

func (l *layout) writeKeyFile(name, path string) (protocol.PublicKey, error) {
	if err := durablefile.CreateDirectory(filepath.Dir(path), 0o755); err != nil {
		return protocol.PublicKey{}, err
	}
	key := protocol.GeneratePrivateKey()
	if l.options.DeriveKey != nil {
		key = l.options.DeriveKey(name)
	}
	return key.PublicKey(), keyfile.Write(path, key, "")
}

func (l *layout) addValidators() error {
	for _, ledger := range l.options.Ledgers {
		for index := range ledger.ValidatorCount {
			host := selectHost(ledger.Hosts, index)
			name := fmt.Sprintf("%s/%s/%d", ledger.ID, RoleValidator, index)
			publicKey, err := l.writeKeyFile(name, l.devnet.resolvePath(name, keyFileNames[RoleValidator]))
			if err != nil {
				return err
			}
			l.devnet.attachProcess(&Process{
				Name: name, Role: RoleValidator, LedgerID: ledger.ID, Index: index, Host: host, PublicKey: publicKey,
				APIAddress:       l.allocateAddress(host),
				ConsensusAddress: l.allocateAddress(host),
				PeerAddress:      l.allocateAddress(host),
				MetricsAddress:   l.allocateAddress(host),
				Arguments:        []string{"validator", "--config", filepath.Join(name, configFileName)},
			})
		}
	}
	return nil
}

func (l *layout) writeGenesis() error {
	var demoAddresses []protocol.Address
	for _, name := range l.options.DemoAccounts {
		publicKey, err := l.writeKeyFile(name, l.devnet.GetAccountKeyPath(name))
		if err != nil {
			return err
		}
		demoAddresses = append(demoAddresses, publicKey.Address())
	}
	l.genesis = genesis.Genesis{Version: genesis.FormatVersion, Time: l.options.GenesisTime, Ledgers: make([]genesis.Ledger, 2)}
	var group errgroup.Group
	for index, options := range l.options.Ledgers {
		l.genesis.Ledgers[index] = l.buildLedger(options)
		group.Go(func() error { return l.writeAccounts(&l.genesis.Ledgers[index], options.Accounts, demoAddresses) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if l.genesis.Time.IsZero() {
		l.genesis.Time = time.Now().UTC().Truncate(time.Second)
	}
	return l.genesis.Save(l.devnet.GenesisPath())
}

func (l *layout) buildLedger(options LedgerOptions) genesis.Ledger {
	ledger := genesis.Ledger{ID: options.ID, BlockInterval: tomlfile.Duration{Duration: options.BlockInterval}, AccountsFile: options.ID + ".accounts"}
	for _, denom := range options.Denoms {
		ledger.Denoms = append(ledger.Denoms, genesis.Denom{Name: denom, MinimumFee: l.options.MinimumFee})
	}
	for _, validator := range l.devnet.ListValidators(options.ID) {
		ledger.Validators = append(ledger.Validators, protocol.Validator{PublicKey: validator.PublicKey, Power: 1})
	}
	return ledger
}

func (l *layout) writeAccounts(ledger *genesis.Ledger, accounts []genesis.Account, demoAddresses []protocol.Address) error {
	accounts = slices.Clip(accounts)
	balances := slices.Repeat([]protocol.Amount{protocol.NewAmount(DemoBalance)}, len(ledger.Denoms))
	for _, address := range demoAddresses {
		accounts = append(accounts, genesis.Account{Address: address, Balances: balances})
	}
	return ledger.WriteAccounts(l.devnet.resolvePath(ledger.AccountsFile), accounts)
}

func (l *layout) resolveLink(link Link) (string, error) {
	if l.options.RewriteLink == nil {
		return link.Address, nil
	}
	return l.options.RewriteLink(link)
}

func (l *layout) writeConfigs() (err error) {
	for _, process := range l.devnet.ListProcesses(RoleValidator) {
		validator := config.NewValidator()
		validator.LedgerID = process.LedgerID
		validator.GenesisFile = filepath.Join("..", "..", "..", genesisFileName)
		validator.KeyFile = keyFileNames[RoleValidator]
		validator.DataDirectory = dataDirectoryName
		validator.APIAddress = getListenAddress(process, process.APIAddress)
		validator.ConsensusAddress = getListenAddress(process, process.ConsensusAddress)
		validator.PeerAddress = getListenAddress(process, process.PeerAddress)
		validator.MetricsAddress = getListenAddress(process, process.MetricsAddress)
		if validator.Peers, err = l.listPeers(process); err != nil {
			return err
		}
		if l.options.EditConfig != nil {
			l.options.EditConfig(process, validator)
		}
		if err := validator.Save(process.ConfigPath()); err != nil {
			return err
		}
	}
	return nil
}

func (l *layout) listPeers(process *Process) (peers []config.Peer, err error) {
	for _, other := range l.devnet.ListValidators(process.LedgerID) {
		if other == process {
			continue
		}
		peer := config.Peer{PublicKey: other.PublicKey}
		if peer.ConsensusAddress, err = l.resolveLink(Link{process.Name, other.Name, ListenerConsensus, other.ConsensusAddress}); err != nil {
			return nil, err
		}
		if peer.PeerAddress, err = l.resolveLink(Link{process.Name, other.Name, ListenerPeer, other.PeerAddress}); err != nil {
			return nil, err
		}
		peers = append(peers, peer)
	}
	return peers, nil
}

func (l *layout) writeClientNetwork() error {
	return l.writeNetwork(ClientName, l.devnet.NetworkPath())
}

// writeNetwork writes the network.toml of the process called name.
func (l *layout) writeNetwork(name, path string) error {
	endpoints := make(map[string][]string)
	for _, validator := range l.devnet.ListProcesses(RoleValidator) {
		address, err := l.resolveLink(Link{name, validator.Name, ListenerAPI, validator.APIAddress})
		if err != nil {
			return err
		}
		endpoints[validator.LedgerID] = append(endpoints[validator.LedgerID], "http://"+address)
	}
	return networkfile.Build(&l.genesis, endpoints).Save(path)
}

func (l *layout) addRelayers() error {
	relayerCount := 0
	for _, group := range slices.Sorted(maps.Keys(l.options.Relayers)) {
		for index := range l.options.Relayers[group] {
			if err := l.addRelayer(group, index, selectHost(l.options.RelayerHosts, relayerCount)); err != nil {
				return err
			}
			relayerCount++
		}
	}
	return nil
}

func (l *layout) addRelayer(group string, index int, host string) (err error) {
	name := fmt.Sprintf("%s/%s/%d", RoleRelayer, group, index)
	process := &Process{Name: name, Role: RoleRelayer, Group: group, Index: index, Host: host, MetricsAddress: l.allocateAddress(host)}
	l.devnet.attachProcess(process)
	if process.PublicKey, err = l.writeKeyFile(name, process.KeyPath()); err != nil {
		return err
	}
	process.Arguments = []string{
		"relayer", "--network", filepath.Join(name, networkFileName), "--metrics-address", getListenAddress(process, process.MetricsAddress),
	}
	for _, ledger := range l.options.Ledgers {
		process.Arguments = append(process.Arguments, "--fee-receiver", protocol.FormatAddress(ledger.ID, process.PublicKey.Address()))
	}
	return l.writeNetwork(name, l.devnet.resolvePath(name, networkFileName))
}

func (l *layout) addExplorer() error {
	if l.options.HasExplorer {
		address := l.allocateAddress("")
		l.devnet.attachProcess(&Process{
			Name: string(RoleExplorer), Role: RoleExplorer, APIAddress: address,
			Arguments: []string{"explorer", "--network", networkFileName, "--listen", address},
		})
	}
	return nil
}
