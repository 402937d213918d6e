package simulation_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/validator/signer"
	"github.com/proofrelay/proofrelay/protocol"
	"github.com/proofrelay/proofrelay/test/simulation/virtual"
)

const (
	// customerSite is that of every host that is not a server.
	customerSite = siteCount
	// settlementTimeout follows loadEnd. It exceeds a transaction's validity.
	settlementTimeout = 4 * time.Minute
	faultyGroup       = "misbehaving"
)

// cluster executes a plan.
type cluster struct {
	plan        *plan
	recorder    *recorder
	directory   string
	devnet      *devnet.Devnet
	network     *virtual.Network
	networkFile *client.Network
	servers     map[string]*server
	// operator injects faults, submits governance operations and audits. No fault affects it.
	operator          *virtual.Process
	orderedChannelIDs [2]uint64
	liars             map[string]*liar
	// executions has the payers' transactions of each ledger, once the checks have read them.
	executions [2][]*execution

	// snapshotMutex admits one caller of synctest.Wait.
	snapshotMutex sync.Mutex
	// governanceMutexes admit one operation per ledger, because each names the governance sequence.
	governanceMutexes [2]sync.Mutex
}

func newCluster(drawn *plan, directory string) *cluster {
	c := &cluster{
		plan: drawn, recorder: newRecorder(), directory: directory,
		network: virtual.NewNetwork(drawn.seed, drawn.getDelay), servers: make(map[string]*server), liars: make(map[string]*liar),
	}
	for _, name := range drawn.liarNames {
		c.liars[name] = &liar{cluster: c, firstAnswers: make(map[string][]byte)}
	}
	options := devnet.NewOptions(filepath.Join(directory, "devnet"))
	options.GenesisTime = c.recorder.genesisTime
	options.DeriveKey = c.plan.deriveKey
	options.OmitGatewayKeys = drawn.upgradeOffset > 0
	if drawn.upgradeOffset > 0 {
		options.GenesisVersion = protocol.Version2
	}
	for ledgerIndex := range options.Ledgers {
		ledger := &options.Ledgers[ledgerIndex]
		ledger.ValidatorCount = drawn.validatorCounts[ledgerIndex]
		ledger.Hosts = c.addServers(ledger.ValidatorCount, func(index int) string { return getValidatorName(ledgerIndex, index) })
		balances := slices.Repeat([]protocol.Amount{protocol.NewAmount(initialBalance)}, len(ledger.Denoms))
		ledger.Accounts = append(ledger.Accounts, genesis.Account{Address: c.plan.deriveKey(accountName).Address(), Balances: balances})
		for _, funded := range drawn.customers {
			if funded.kind != bulkSender {
				ledger.Accounts = append(ledger.Accounts, genesis.Account{Address: c.plan.deriveKey(funded.name).Address(), Balances: balances})
			}
		}
	}
	options.GatewayCount = gatewayCount
	options.GatewayHosts = c.addServers(gatewayCount, getGatewayName)
	options.Relayers = map[string]int{devnet.HonestGroup: relayerCount, faultyGroup: 1}
	options.RelayerHosts = slices.Concat(c.addServers(relayerCount, getRelayerName),
		c.addServers(1, func(int) string { return "relayer/" + faultyGroup + "/0" }))
	options.RelayersUseGateways = drawn.relayersUseGateways
	c.devnet = mustSucceed(devnet.Create(options))
	c.networkFile = mustSucceed(client.LoadNetwork(c.devnet.NetworkPath()))
	c.operator = c.network.AddHost("operator", customerSite).NewProcess()
	return c
}

// addServers distributes new hosts over the sites, and returns their addresses.
func (c *cluster) addServers(count int, getName func(index int) string) (addresses []string) {
	for index := range count {
		host := c.network.AddHost(getName(index), index%siteCount)
		c.servers[host.Name] = &server{cluster: c, host: host, index: index}
		addresses = append(addresses, host.Address.String())
	}
	return addresses
}

func (c *cluster) executePlan() {
	ctx, cancel := context.WithTimeout(context.Background(), loadEnd+c.plan.extraDuration+settlementTimeout)
	defer cancel()
	for _, process := range c.devnet.Processes {
		c.servers[process.Name].Process = process
		disk := c.createDisk()
		if process.Role == devnet.RoleValidator {
			panicOnError(signer.Initialize(disk))
		}
		c.servers[process.Name].startProcess(disk)
	}
	var group sync.WaitGroup
	for ledgerIndex := range ledgerIDs {
		group.Go(func() { c.openOrderedChannel(ctx, ledgerIndex) })
		if c.plan.upgradeOffset > 0 {
			group.Go(func() { c.upgradeLedger(ctx, ledgerIndex) })
		}
	}
	for _, change := range c.plan.setChanges {
		group.Go(func() { c.changeValidatorSet(ctx, change) })
	}
	for _, injected := range c.plan.faults {
		group.Go(func() { c.injectFault(injected) })
	}
	for _, planned := range c.plan.customers {
		process := c.network.AddHost(planned.name, customerSite).NewProcess()
		group.Go(func() { process.Run(func() { c.runCustomer(ctx, planned) }) })
	}
	for _, planned := range c.plan.accounts {
		group.Go(func() { c.runAccount(planned) })
	}
	group.Wait()
	c.checkRecord()
}

func (c *cluster) createDisk() string { return mustSucceed(os.MkdirTemp(c.directory, "disk")) }

func (c *cluster) sleepUntil(offset time.Duration) { time.Sleep(offset - c.recorder.getOffset()) }

func (c *cluster) openClient(usesGateways bool, options ...client.Option) *client.Client {
	network := *c.networkFile
	if !usesGateways {
		network.Gateways = nil
	}
	return mustSucceed(client.New(&network, options...))
}
