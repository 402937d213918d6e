package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/genesis/networkfile"
	"github.com/proofrelay/proofrelay/internal/keyfile"
	"github.com/proofrelay/proofrelay/internal/poll"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// Each step of an upgrade reads what remains from the files or from the
// ledgers, so the run after a crash is like any other.

// maxUpgradeRejections outlasts the rejections that an interrupted run's upgrade causes when it executes or
// activates first.
const maxUpgradeRejections = 10

// upgradeValidity is how long the proposal of an upgrade can execute.
const upgradeValidity = time.Hour

// upgradeMarkerName is an empty file that UpgradeFiles writes last. The clients' network.toml cannot show that, because
// users may upgrade it themselves.
const upgradeMarkerName = "files-upgraded"

// HasOutdatedFiles reports whether UpgradeFiles has yet to complete.
func (d *Devnet) HasOutdatedFiles() (bool, error) {
	network, err := client.LoadNetwork(d.NetworkPath())
	if err != nil {
		return false, err
	}
	_, markerErr := os.Stat(d.resolvePath(upgradeMarkerName))
	return network.NetworkID.IsZero() || (network.GenesisVersion == protocol.Version1 && markerErr != nil), nil
}

// UpgradeFiles adds the network ID to every network.toml.
func (d *Devnet) UpgradeFiles() error {
	document, err := genesis.Load(d.GenesisPath())
	if err != nil {
		return err
	}
	var paths []string
	for _, process := range slices.Concat(d.ListProcesses(RoleRelayer), d.ListProcesses(RoleGateway)) {
		paths = append(paths, process.NetworkPath())
	}
	addID := func(network *client.Network) error { return networkfile.AddGenesisID(network, document) }
	for _, path := range append(paths, d.NetworkPath()) {
		if _, err := networkfile.Update(path, addID); err != nil {
			return err
		}
	}
	return os.WriteFile(d.resolvePath(upgradeMarkerName), nil, 0o600)
}

// RestartIfOutdated restarts a running devnet unless both ledgers have the latest protocol version. Its processes may
// be of a release that stops at the activation.
func (d *Devnet) RestartIfOutdated(ctx context.Context) error {
	sdk, err := client.Open(d.NetworkPath())
	if err != nil {
		return err
	}
	defer sdk.Close()
	for _, ledger := range sdk.Ledgers() {
		var version protocol.Version
		queryVersion := func(ctx context.Context, ledger *client.Ledger) (isDone bool, err error) {
			version, err = ledger.GetProtocolVersion(ctx)
			return err == nil, err
		}
		if err := repeatUntilDone(ctx, ledger, queryVersion); err != nil {
			return err
		}
		if version != protocol.LatestVersion {
			if err := d.Down(); err != nil {
				return err
			}
			return d.Up(ctx)
		}
	}
	return nil
}

// UpgradeProtocol activates the latest protocol version on each ledger of a running devnet, by governance
// with the validators' keys. If a relayer runs on this machine, it then waits until both ledgers accept
// transfers.
func (d *Devnet) UpgradeProtocol(ctx context.Context) error {
	sdk, err := client.Open(d.NetworkPath())
	if err != nil {
		return err
	}
	defer sdk.Close()
	group, ctx := errgroup.WithContext(ctx)
	for _, ledger := range sdk.Ledgers() {
		group.Go(func() error {
			if err := d.UpgradeLedger(ctx, ledger); err != nil {
				return err
			}
			return repeatUntilDone(ctx, ledger, d.checkUpgradeRelayed)
		})
	}
	return group.Wait()
}

// UpgradeLedger returns once ledger has finalized a block of the latest protocol version.
func (d *Devnet) UpgradeLedger(ctx context.Context, ledger *client.Ledger) error {
	return repeatUntilDone(ctx, ledger, d.advanceUpgrade)
}

// repeatUntilDone waits through outages.
func repeatUntilDone(
	ctx context.Context, ledger *client.Ledger, step func(context.Context, *client.Ledger) (bool, error),
) error {
	for rejectionCount := 0; ; {
		isDone, err := step(ctx, ledger)
		switch {
		case isDone:
			return nil
		case err == nil || errors.Is(err, client.ErrUnavailable):
		case protocol.GetRejectionCode(err) != "" && rejectionCount < maxUpgradeRejections:
			rejectionCount++
		default:
			return fmt.Errorf("upgrade ledger %s: %w", ledger.ID(), err)
		}
		if err := poll.Sleep(ctx, readyPollInterval); err != nil {
			return err
		}
	}
}

// advanceUpgrade submits the upgrade and waits for its activation height, unless the latest version is active.
func (d *Devnet) advanceUpgrade(ctx context.Context, ledger *client.Ledger) (isActive bool, err error) {
	version, err := ledger.GetProtocolVersion(ctx)
	if err != nil || version == protocol.LatestVersion {
		return err == nil, err
	}
	tip, summary, err := ledger.GetSummary(ctx)
	if err != nil {
		return false, err
	}
	operation, err := d.approveUpgrade(ctx, ledger, tip, summary.GovernanceSequence, version+1)
	if err != nil {
		return false, err
	}
	signed, err := ledger.SignOperation(ctx, protocol.GeneratePrivateKey(), operation, 0)
	if err != nil {
		return false, err
	}
	status, err := ledger.SubmitAndWait(ctx, signed, client.WaitOptions{})
	lastOldHeight := tip.Height()
	if err == nil {
		lastOldHeight = max(lastOldHeight, status.Included.Height+1)
	}
	// Another upgrade before the activation would postpone it.
	_, waitErr := ledger.WaitForBlock(ctx, lastOldHeight)
	return false, cmp.Or(waitErr, err)
}

func (d *Devnet) approveUpgrade(
	ctx context.Context, ledger *client.Ledger, tip *lightclient.Header, sequence uint64, version protocol.Version,
) (*protocol.Governance, error) {
	validUntilHeight, err := ledger.GetProposalExpiry(ctx, upgradeValidity)
	if err != nil {
		return nil, err
	}
	operation := &protocol.Governance{
		NetworkID:        tip.Trailer.NetworkID,
		Sequence:         sequence,
		Action:           protocol.ActionUpgrade,
		ValidUntilHeight: validUntilHeight,
		Version:          version,
		UpgradeNetworkID: ledger.Identity().NetworkID,
	}
	return operation, d.ApproveOperation(ledger.ID(), operation, ledger.GetValidators(tip))
}

// ApproveOperation adds the approval of each of the devnet's validators that is in validators.
func (d *Devnet) ApproveOperation(ledgerID string, operation *protocol.Governance, validators protocol.ValidatorSet) error {
	for _, process := range d.ListValidators(ledgerID) {
		if validators.GetPower(process.PublicKey) == 0 {
			continue
		}
		key, err := keyfile.Read(process.KeyPath(), keyfile.NewPassphraseSource("").Get)
		if err != nil {
			return err
		}
		operation.Approvals = append(operation.Approvals, operation.SignApproval(ledgerID, key))
	}
	return operation.VerifyApprovals(ledgerID, validators)
}

// checkUpgradeRelayed is done once host has verified a header of its counterparty above version 1, or cannot
// do so by itself. Transfers wait for no later upgrade.
func (d *Devnet) checkUpgradeRelayed(ctx context.Context, host *client.Ledger) (isDone bool, err error) {
	if host.Identity().GenesisVersion != protocol.Version1 || !slices.ContainsFunc(d.ListProcesses(RoleRelayer), (*Process).IsRunning) {
		return true, nil
	}
	counterpartyTip, err := host.Counterparty().GetTip(ctx)
	if err != nil || counterpartyTip.Trailer.Version() == protocol.Version1 {
		return false, err
	}
	_, summary, err := host.GetSummary(ctx)
	if err != nil {
		return false, err
	}
	return summary.ClientFrozen || summary.ClientHeight >= counterpartyTip.Trailer.ActivationHeight, nil
}

// AddGateways gives a devnet without gateways count of them on free ports. Like UpgradeFiles, it completes
// the work of an interrupted call. They get no operator keys, which need the network ID that such a devnet still lacks.
func (d *Devnet) AddGateways(ctx context.Context, count int) error {
	if count > 0 && len(d.ListProcesses(RoleGateway)) == 0 {
		basePort, err := d.reserveUnusedPorts(ctx, portsPerGateway*count)
		if err != nil {
			return err
		}
		additions := &layout{options: Options{GatewayCount: count, OmitGatewayKeys: true}, devnet: d, nextPort: basePort}
		if err := errors.Join(additions.addGateways(), d.Save()); err != nil {
			return err
		}
	}
	network, err := client.LoadNetwork(d.NetworkPath())
	if err != nil {
		return err
	}
	network.Gateways = nil
	for _, gateway := range d.ListProcesses(RoleGateway) {
		network.Gateways = append(network.Gateways, "http://"+gateway.APIAddress)
	}
	for _, gateway := range d.ListProcesses(RoleGateway) {
		if err := errors.Join(durablefile.CreateDirectory(gateway.Directory(), 0o755), network.Save(gateway.NetworkPath())); err != nil {
			return err
		}
	}
	return network.Save(d.NetworkPath())
}

// reserveUnusedPorts avoids the devnet's own ports, which look free while it is stopped. The reservation
// lasts until ctx ends.
func (d *Devnet) reserveUnusedPorts(ctx context.Context, count int) (int, error) {
	var addresses []string
	for _, process := range d.Processes {
		addresses = append(addresses, process.APIAddress, process.ConsensusAddress, process.PeerAddress,
			process.MetricsAddress)
	}
	for {
		basePort, release, err := ReservePorts(count)
		if err != nil {
			return 0, err
		}
		context.AfterFunc(ctx, release)
		isInRange := func(address string) bool {
			parsed, err := netip.ParseAddrPort(address)
			return err == nil && int(parsed.Port()) >= basePort && int(parsed.Port()) < basePort+count
		}
		if !slices.ContainsFunc(addresses, isInRange) {
			return basePort, nil
		}
	}
}
