package bench

import (
	"cmp"
	"context"
	"fmt"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/bench/customer"
	"github.com/proofrelay/proofrelay/internal/bench/dialer"
	"github.com/proofrelay/proofrelay/internal/bench/scenario"
	"github.com/proofrelay/proofrelay/internal/bench/wallet"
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

// listOutages returns the periods in which a partition cuts an endpoint off from wallets and customers.
func (m *measurement) listOutages() map[string][]dialer.Period {
	outages := make(map[string][]dialer.Period)
	for _, fault := range m.plan.Scenario.Faults {
		if fault.Action != scenario.ActionPartition || m.injector == nil {
			continue
		}
		start := m.startTime.Add(fault.At.Duration())
		period := dialer.Period{Start: start, End: start.Add(fault.Duration.Duration())}
		for _, process := range m.devnet.Processes {
			if fault.Target.Matches(process) && process.APIAddress != "" {
				outages[process.APIAddress] = append(outages[process.APIAddress], period)
			}
		}
	}
	return outages
}

func (m *measurement) startWallets() {
	if m.plan.Workload.UsesWallets {
		m.wallets.Start(wallet.Config{
			NetworkPath:          m.unproxiedNetworkPath,
			Outages:              m.listOutages(),
			WalletsPerConnection: m.plan.Scenario.WalletsPerConnection,
			ForwardsAddresses:    m.plan.Scenario.WalletsPerConnection > 1 || m.injector == nil,
			ShardIndex:           m.plan.Shard.Index,
		}, m.publicEndpointCount)
	}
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
				Behavior: behavior, Index: index, NetworkPath: m.unproxiedNetworkPath, Outages: m.listOutages(),
				Active: dialer.Period{Start: m.startTime, End: m.startTime.Add(max(m.plan.Workload.Duration, minCustomerDuration))},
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
