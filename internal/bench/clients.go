package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/customer"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/link"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/wallet"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"golang.org/x/sync/errgroup"
)

// openClients opens the observer, which reads from the validators if it knows any, so that the checkers
// do not depend on the gateways under test, and the batching client, which is an ordinary user.
func (m *measurement) openClients() error {
	public, publicErr := dialer.LoadPublicNetwork(m.networkPath)
	direct, directErr := client.LoadNetwork(m.networkPath)
	if err := cmp.Or(publicErr, directErr); err != nil {
		return err
	}
	for index, ledger := range direct.Ledgers {
		if ledger.ID != scenario.Ledgers[index].ID {
			return fmt.Errorf("%s: ledgers[%d].id is %q, expected %q", m.networkPath, index, ledger.ID, scenario.Ledgers[index].ID)
		}
	}
	m.publicNetwork = public
	m.fee = direct.Ledgers[0].Denoms[0].MinimumFee
	m.publicEndpointCount = len(public.Gateways) + len(public.Ledgers[0].Endpoints) + len(public.Ledgers[1].Endpoints)
	if len(direct.Ledgers[0].Endpoints) > 0 && len(direct.Ledgers[1].Endpoints) > 0 {
		direct.Gateways = nil
	}
	var err error
	if m.observerClient, err = client.New(direct); err != nil {
		return err
	}
	m.ledgers = m.observerClient.Ledgers()
	m.loadClient, err = client.New(public)
	return err
}

// describeClientLinks returns what wallets and customers apply to their own connections. On several machines the
// network is real, and they apply nothing. startTime is zero until selectStartTime has aligned it.
func (m *measurement) describeClientLinks(startTime time.Time) dialer.Links {
	links := dialer.Links{Conditions: make(map[string]link.Conditions), StartTime: startTime}
	if m.proxy != nil {
		for _, process := range m.devnet.Processes {
			links.Conditions[process.APIAddress] = m.plan.Scenario.GetLinkConditions(devnet.ClientName, process.Name)
		}
	}
	return links
}

// startWallets returns once the wallets' processes are ready and the online wallets are connected.
func (m *measurement) startWallets(ctx context.Context) error {
	if !m.plan.Workload.UsesWallets {
		return nil
	}
	m.wallets.Start(wallet.Config{
		NetworkPath:          m.unproxiedNetworkPath,
		Checkpoints:          m.setChanges.GetCheckpoints(),
		Profiler:             m.getProfiler(),
		Links:                m.describeClientLinks(time.Time{}),
		WalletsPerConnection: m.plan.Scenario.WalletsPerConnection,
		ForwardsAddresses:    m.plan.Scenario.WalletsPerConnection > 1 || m.injector == nil,
		ShardIndex:           m.plan.Shard.Index,
		OnlineCount:          m.plan.Workload.OnlineCount,
		DropOnOverload:       m.plan.Scenario.DropOnOverload,
	}, m.countWalletConnections())
	ctx, cancel := context.WithTimeout(ctx, preparationTimeout)
	defer cancel()
	return m.wallets.Synchronize(ctx, time.Now())
}

// countWalletConnections returns the most connections that the wallets of one transfer can have open.
func (m *measurement) countWalletConnections() int {
	if slices.ContainsFunc(m.plan.Scenario.Load, func(phase scenario.Phase) bool { return phase.RepeatedFraction > 0 }) {
		return 2 * m.publicEndpointCount
	}
	return m.publicEndpointCount
}

// runCustomers returns when the load ends. The first shard runs all customers.
func (m *measurement) runCustomers(ctx context.Context) error {
	if !m.isFirstShard() {
		return nil
	}
	behaviors := scenario.ExpandCounts(m.plan.Scenario.Customers)
	counts := make([]customer.Counts, len(behaviors))
	var processes errgroup.Group
	for index, behavior := range behaviors {
		processes.Go(func() (err error) {
			counts[index], err = customer.Run(ctx, customer.Config{
				Behavior: behavior, Index: index, NetworkPath: m.unproxiedNetworkPath, Links: m.describeClientLinks(m.startTime),
				EndTime: m.startTime.Add(max(m.plan.Workload.Duration, minCustomerDuration)),
			})
			return err
		})
	}
	err := processes.Wait()
	for index, behavior := range behaviors {
		m.result.MisbehaviorAttempts[behavior] += counts[index].Attempts
		m.result.CustomersAccepted[behavior] += counts[index].Accepted
	}
	return err
}
