package devnet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/launch"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/internal/validator/config"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
)

// layout writes the files of a new devnet.
type layout struct {
	options  Options
	devnet   *Devnet
	network  launch.Network
	genesis  *genesis.Genesis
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
		l.createDirectory, l.addValidators, l.initializeValidators, l.addRelayers, l.addExplorer, l.addGateways,
		l.writeSharedFiles, l.writeProcessNetworkFiles, devnet.Save,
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
		for index := range ledger.ValidatorCount + ledger.SpareValidatorCount {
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

// initializeValidators does what `validator init` does. No start repeats it, so a deleted data directory is a lost disk.
// Older releases, which lack that command, read the resulting file too.
func (l *layout) initializeValidators() error {
	var group errgroup.Group
	for _, process := range l.devnet.ListProcesses(RoleValidator) {
		group.Go(func() error { return signer.Initialize(process.DataDirectory()) })
	}
	return group.Wait()
}

func (l *layout) writeSharedFiles() error {
	var demoAddresses []protocol.Address
	for _, name := range l.options.DemoAccounts {
		publicKey, err := l.writeKeyFile(name, l.devnet.GetAccountKeyPath(name))
		if err != nil {
			return err
		}
		demoAddresses = append(demoAddresses, publicKey.Address())
	}
	l.network = launch.Network{
		Version:     cmp.Or(l.options.GenesisVersion, genesis.FormatVersion),
		GenesisTime: l.options.GenesisTime,
		RewriteLink: l.options.RewriteLink,
	}
	for _, options := range l.options.Ledgers {
		l.network.Ledgers = append(l.network.Ledgers, l.describeLedger(options, demoAddresses))
	}
	l.network.Gateways = l.describeOperators(describeServer)
	files, err := l.network.WriteFiles(l.devnet.Directory)
	if err != nil {
		return err
	}
	l.genesis = files.Genesis
	return nil
}

func (l *layout) describeLedger(options LedgerOptions, demoAddresses []protocol.Address) launch.Ledger {
	ledger := launch.Ledger{
		Genesis: genesis.Ledger{
			ID:            options.ID,
			BlockInterval: tomlfile.Duration{Duration: options.BlockInterval},
			Limits:        options.Limits,
			FlowLimits:    options.FlowLimits,
		},
		Accounts:    slices.Clip(options.Accounts),
		PaymentKeys: options.PaymentKeys,
	}
	for _, name := range options.Denoms {
		denom := genesis.Denom{Name: name, MinimumFee: l.options.MinimumFee}
		if symbol := demoSymbols[name]; symbol != "" && l.network.Version >= protocol.Version2 {
			denom.Symbol = symbol
			denom.Decimals = demoDecimals
		}
		ledger.Genesis.Denoms = append(ledger.Genesis.Denoms, denom)
	}
	balances := slices.Repeat([]protocol.Amount{protocol.NewAmount(DemoBalance)}, len(options.Denoms))
	for _, address := range demoAddresses {
		ledger.Accounts = append(ledger.Accounts, genesis.Account{Address: address, Balances: balances})
	}
	for _, process := range l.devnet.ListValidators(options.ID) {
		ledger.Validators = append(ledger.Validators, launch.Validator{
			Validator:        protocol.Validator{PublicKey: process.PublicKey, Power: 1},
			IsSpare:          process.Index >= options.ValidatorCount,
			Server:           describeServer(process),
			ConsensusAddress: process.ConsensusAddress,
			PeerAddress:      process.PeerAddress,
			ConfigFile:       filepath.Join(process.Name, configFileName),
			EditConfig:       func(settings *config.Validator) { l.editConfig(process, settings) },
		})
	}
	return ledger
}

func describeServer(process *Process) launch.Server {
	server := launch.Server{Name: process.Name, Scheme: "http", APIAddress: process.APIAddress}
	if process.Role == RoleGateway {
		server.OperatorKey = process.PublicKey
	}
	return server
}

func describeRelayListener(gateway *Process) launch.Server {
	return launch.Server{Name: gateway.Name, Scheme: "http", APIAddress: cmp.Or(gateway.RelayAddress, gateway.APIAddress)}
}

// describeOperators returns the gateways of each operator.
func (l *layout) describeOperators(describe func(*Process) launch.Server) [][]launch.Server {
	operators := make([][]launch.Server, l.options.countGatewayOperators())
	for index, gateway := range l.devnet.ListProcesses(RoleGateway) {
		operators[index%len(operators)] = append(operators[index%len(operators)], describe(gateway))
	}
	return operators
}

func (l *layout) editConfig(process *Process, settings *config.Validator) {
	settings.KeyFile = keyFileNames[RoleValidator]
	settings.DataDirectory = dataDirectoryName
	settings.APIAddress = getListenAddress(process, process.APIAddress)
	settings.ConsensusAddress = getListenAddress(process, process.ConsensusAddress)
	settings.PeerAddress = getListenAddress(process, process.PeerAddress)
	settings.MetricsAddress = getListenAddress(process, process.MetricsAddress)
	if l.options.EditConfig != nil {
		l.options.EditConfig(process, settings)
	}
}

// writeProcessNetworkFiles gives each relayer and gateway its own network.toml, so that RewriteLink can
// route each one separately.
func (l *layout) writeProcessNetworkFiles() error {
	for _, process := range slices.Concat(l.devnet.ListProcesses(RoleRelayer), l.devnet.ListProcesses(RoleGateway)) {
		var gateways [][]launch.Server
		if process.Role == RoleRelayer && l.options.RelayersUseGateways {
			gateways = l.describeOperators(describeRelayListener)
		} else if process.HasOperatorKey() {
			gateways = l.network.Gateways
		}
		if err := durablefile.CreateDirectory(process.Directory(), 0o755); err != nil {
			return err
		}
		if err := l.network.WriteNetworkFile(l.genesis, process.Name, gateways, process.NetworkPath()); err != nil {
			return err
		}
	}
	return nil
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
	return nil
}

func (l *layout) addExplorer() error {
	if l.options.hasExplorerProcess() {
		address := l.allocateAddress("")
		l.devnet.attachProcess(&Process{
			Name: string(RoleExplorer), Role: RoleExplorer, APIAddress: address,
			Arguments: []string{
				"explorer", "--network", networkFileName, "--listen", address,
				"--dir", filepath.Join(string(RoleExplorer), dataDirectoryName),
			},
		})
	}
	return nil
}

func (l *layout) addGateways() error {
	for index := range l.options.GatewayCount {
		host := selectHost(l.options.GatewayHosts, index)
		name := fmt.Sprintf("%s/%d", RoleGateway, index)
		process := &Process{
			Name: name, Role: RoleGateway, Index: index, Host: host,
			APIAddress:     l.allocateAddress(host),
			MetricsAddress: l.allocateAddress(host),
		}
		process.Arguments = []string{
			"gateway",
			"--network", filepath.Join(name, networkFileName),
			"--dir", filepath.Join(name, dataDirectoryName),
			"--listen", getListenAddress(process, process.APIAddress),
			"--metrics-address", getListenAddress(process, process.MetricsAddress),
		}
		if l.options.HasRelayListeners {
			process.RelayAddress = l.allocateAddress(host)
			process.Arguments = append(process.Arguments, "--relay-listen", getListenAddress(process, process.RelayAddress))
		}
		l.devnet.attachProcess(process)
		if err := l.addOperatorKey(process); err != nil {
			return err
		}
	}
	return nil
}

func (l *layout) addOperatorKey(gateway *Process) (err error) {
	operatorCount := l.options.countGatewayOperators()
	if l.options.OmitGatewayKeys || !trust.CanRelayQuorum(operatorCount, operatorCount) {
		return nil
	}
	gateway.Arguments = append(gateway.Arguments, "--operator-key", filepath.Join(gateway.Name, keyFileNames[RoleGateway]))
	if gateway.Index < operatorCount {
		gateway.PublicKey, err = l.writeKeyFile(gateway.Name, gateway.KeyPath())
		return err
	}
	first := l.devnet.ListProcesses(RoleGateway)[gateway.Index%operatorCount]
	gateway.PublicKey = first.PublicKey
	return errors.Join(durablefile.CreateDirectory(gateway.Directory(), 0o755), os.Link(first.KeyPath(), gateway.KeyPath()))
}
