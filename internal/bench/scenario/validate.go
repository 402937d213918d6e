package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/proofrelay/proofrelay/internal/genesis"
	"github.com/proofrelay/proofrelay/internal/trust"
	"github.com/proofrelay/proofrelay/protocol"
)

// MaxSeconds bounds every offset, duration and timeout: 30 days.
const MaxSeconds Seconds = 30 * 24 * 3600

const (
	maxAccounts      = 100_000_000
	maxRelayers      = 2000
	maxRate          = 10_000_000
	maxChannels      = 1_000_000
	maxGateways      = 512
	maxCores         = 1024
	maxOnlineWallets = 10_000_000
	// maxRoundTrip, in milliseconds, leaves time for a handshake within the 5 s after which a dial fails.
	maxRoundTrip   = 2000
	maxSyncDelay   = 600_000
	maxCustomers   = 32
	maxPaymentIDs  = 1_000_000_000
	maxFeeMultiple = 1_000_000
	// maxWalletsPerConnection is far above the streams that a server allows on one connection.
	maxWalletsPerConnection = 10_000
)

var (
	actions = []Action{ActionKill, ActionPause, ActionWipe, ActionRollback, ActionPartition, ActionCut, ActionUpgrade, ActionSlowDisk}
	// phaseNamePattern keeps a name usable as one element of a dotted report key.
	phaseNamePattern = regexp.MustCompile(`^[a-z0-9_]*$`)
)

func checkRange[T ~int | ~uint64 | ~float64](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %.15g, expected %.15g to %.15g", key, float64(value), float64(minimum), float64(maximum))
	}
	return nil
}

func checkLedgerID(key, ledgerID string) error {
	if _, err := GetLedgerIndex(ledgerID); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

func checkLedgerMap[T ~int | ~float64](key string, values map[string]T, minimum, maximum T) error {
	var failures []error
	for ledgerID, value := range values {
		failures = append(failures, checkLedgerID(key, ledgerID), checkRange(key+"."+ledgerID, value, minimum, maximum))
	}
	return errors.Join(failures...)
}

func (s *Scenario) validate(behaviors Behaviors) error {
	failures := []error{
		checkRange("accounts", s.Accounts, 1, maxAccounts),
		checkRange("initial_payment_ids", s.InitialPaymentIDs, 0, maxPaymentIDs),
		checkRange("validator_set_changes", s.ValidatorSetChanges, 0, trust.MaxSetChanges),
		checkRange("drain_s", s.Drain, 0, MaxSeconds),
		checkLedgerMap("idle_channels", s.IdleChannels, 0, maxChannels),
		checkLedgerMap("closed_channels", s.ClosedChannels, 0, maxChannels),
		checkLedgerMap("block_interval_s", s.BlockIntervals, Seconds(genesis.MinBlockInterval.Seconds()), Seconds(genesis.MaxBlockInterval.Seconds())),
		s.checkProcesses(behaviors),
		s.checkActivations(),
		checkClient("trace_client", s.TraceClient, s.OnlineWallets),
		checkRange("online_wallets", s.OnlineWallets, 0, maxOnlineWallets),
		checkRange("sites.count", s.Sites.Count, 1, maxRelayers),
		checkRange("sites.round_trip_ms", s.Sites.RoundTrip, 0, maxRoundTrip),
		checkRange("sites.client_round_trip_ms", s.Sites.ClientRoundTrip, 0, maxRoundTrip),
		checkRange("wallets_per_connection", s.WalletsPerConnection, 1, maxWalletsPerConnection),
		checkBounds("require", s.Require),
		checkBounds("targets", s.Targets),
	}
	for index := range s.Load {
		failures = append(failures, s.checkPhase(fmt.Sprintf("load[%d].", index), &s.Load[index]))
	}
	for index, fault := range s.Faults {
		failures = append(failures, s.checkFault(fmt.Sprintf("faults[%d].", index), fault))
	}
	if err := s.LedgerParameters.Validate(); err != nil {
		failures = append(failures, fmt.Errorf("ledger_parameters: %w", err))
	}
	if s.Growth != nil && s.Growth.WindowTransfers == 0 {
		failures = append(failures, errors.New("growth.window_transfers is 0, expected a positive count"))
	}
	if s.FinalRejoin != nil {
		failures = append(failures, checkLedgerID("final_rejoin", s.FinalRejoin.scope), s.checkTarget("final_rejoin", *s.FinalRejoin))
	}
	return errors.Join(failures...)
}

func (s *Scenario) checkProcesses(behaviors Behaviors) error {
	failures := []error{
		checkLedgerMap("validators", s.Validators, 1, protocol.MaxValidators),
		checkRange("gateways", s.Gateways, 0, maxGateways),
		checkRange("gateway_operators", s.GatewayOperators, 0, max(s.Gateways, 0)),
		checkRange("gateway_cores", s.GatewayCores, 0, maxCores),
		checkBehaviors("relayers", s.Relayers, behaviors.Relayers, maxRelayers),
		checkBehaviors("customers", s.Customers, behaviors.Customers, maxCustomers),
		checkBehaviors("gateway_behaviors", s.GatewayBehaviors, behaviors.Gateways, s.Gateways),
	}
	if s.Gateways == 0 && (s.TLS || s.GatewayCores > 0) {
		failures = append(failures, errors.New("tls and gateway_cores require gateways"))
	}
	for _, ledger := range Ledgers {
		if _, ok := s.Validators[ledger.ID]; !ok {
			failures = append(failures, fmt.Errorf("validators.%s is missing", ledger.ID))
		}
	}
	if err := errors.Join(failures...); err != nil {
		return err
	}
	return checkRange("the sum of gateway_behaviors", len(ExpandCounts(s.GatewayBehaviors)), 0, s.Gateways)
}

func checkBehaviors(key string, counts map[string]int, behaviors []string, maxCount int) error {
	var failures []error
	for behavior, count := range counts {
		if !slices.Contains(behaviors, behavior) {
			failures = append(failures, fmt.Errorf("%s has unknown behavior %q, expected one of %q", key, behavior, behaviors))
		}
		failures = append(failures, checkRange(key+"."+behavior, count, 0, maxCount))
	}
	return errors.Join(failures...)
}

func checkClient(key string, client Client, onlineWallets int) error {
	if client != "" && client != ClientBatch && !client.IsWallet() {
		return fmt.Errorf("%s is %q, expected %q, %q or %q", key, client, ClientBatch, ClientWallet, ClientOnline)
	}
	if client == ClientOnline && onlineWallets == 0 {
		return fmt.Errorf("%s is %q, which requires online_wallets", key, client)
	}
	return nil
}

func (s *Scenario) checkActivations() error {
	switch {
	case len(s.Activations) == 0 && s.HasAction(ActionUpgrade):
		return fmt.Errorf("action %q requires activation_s", ActionUpgrade)
	case len(s.Activations) > 0 && s.InitialPaymentIDs > 0:
		return errors.New("initial_payment_ids requires a genesis of protocol version 4, but activation_s starts at version 3")
	case len(s.Activations) == 1:
		return errors.New("activation_s has 1 ledger, expected both")
	}
	return checkLedgerMap("activation_s", s.Activations, 0, MaxSeconds)
}

func (s *Scenario) checkPhase(prefix string, phase *Phase) error {
	failures := []error{
		checkLedgerID(prefix+"source", phase.Source),
		checkRange(prefix+"rate", phase.Rate, 0, maxRate),
		checkRange(prefix+"start_s", phase.Start, 0, MaxSeconds),
		checkRange(prefix+"duration_s", phase.Duration, 0.001, MaxSeconds),
		checkRange(prefix+"ordered_fraction", phase.OrderedFraction, 0, 1),
		checkClient(prefix+"client", phase.Client, phase.OnlineWallets),
		checkRange(prefix+"online_wallets", phase.OnlineWallets, 0, maxOnlineWallets),
		checkRange(prefix+"own_channels", phase.OwnChannels, 0, min(uint64(s.Accounts), maxChannels)),
		checkRange(prefix+"transfers_per_channel", phase.TransfersPerChannel, 0, math.MaxInt32),
		checkRange(prefix+"first_time_fraction", phase.GetFirstTimeFraction(), 0, 1),
		checkRange(prefix+"repeated_fraction", phase.RepeatedFraction, 0, 1),
		checkRange(prefix+"fee_multiple", cmp.Or(phase.FeeMultiple, 1), 1, maxFeeMultiple),
	}
	if phase.RepeatedFraction > 0 && !phase.HasPaymentIDs {
		failures = append(failures, fmt.Errorf("%srepeated_fraction requires payment_ids", prefix))
	}
	if phase.TransfersPerChannel > 0 && phase.OwnChannels == 0 {
		failures = append(failures, fmt.Errorf("%stransfers_per_channel requires own_channels", prefix))
	}
	if phase.OnlineWallets > 0 && phase.Client != ClientOnline {
		failures = append(failures, fmt.Errorf("%sonline_wallets requires the client %q", prefix, ClientOnline))
	}
	if len(phase.Timeout) == 2 {
		failures = append(failures,
			checkRange(prefix+"timeout_s[0]", phase.Timeout[0], 0, MaxSeconds),
			checkRange(prefix+"timeout_s[1]", phase.Timeout[1], phase.Timeout[0], MaxSeconds))
	} else if phase.Timeout != nil {
		failures = append(failures, fmt.Errorf("%stimeout_s is %v, expected [min, max]", prefix, phase.Timeout))
	}
	if !phaseNamePattern.MatchString(phase.Name) {
		failures = append(failures, fmt.Errorf("%sname is %q, expected lowercase letters, digits and underscores", prefix, phase.Name))
	}
	if phase.Sender != nil && s.Accounts > 0 {
		failures = append(failures, checkRange(prefix+"sender", *phase.Sender, 0, uint64(s.Accounts-1)))
	}
	return errors.Join(failures...)
}

func (s *Scenario) checkFault(prefix string, fault Fault) error {
	failures := []error{
		checkRange(prefix+"at_s", fault.At, 0, MaxSeconds),
		checkRange(prefix+"duration_s", fault.Duration, 0, MaxSeconds),
		s.checkTarget(prefix+"target", fault.Target),
	}
	if !slices.Contains(actions, fault.Action) {
		failures = append(failures, fmt.Errorf("%saction is %q, expected one of %q", prefix, fault.Action, actions))
	}
	if fault.Action == ActionCut {
		failures = append(failures, s.checkTarget(prefix+"peers", fault.Peers))
	} else if fault.Peers != (Target{}) {
		failures = append(failures, fmt.Errorf("%speers requires action %q", prefix, ActionCut))
	}
	if fault.Action == ActionSlowDisk {
		failures = append(failures, checkRange(prefix+"sync_delay_ms", fault.SyncDelay, 0.001, maxSyncDelay))
		if s.HasAction(ActionUpgrade) {
			failures = append(failures, fmt.Errorf("%saction %q excludes %q, because the previous binary cannot delay its writes", prefix, ActionSlowDisk, ActionUpgrade))
		}
	} else if fault.SyncDelay != 0 {
		failures = append(failures, fmt.Errorf("%ssync_delay_ms requires action %q", prefix, ActionSlowDisk))
	}
	if fault.Permanent && (fault.Action != ActionKill || fault.Duration != 0) {
		failures = append(failures, fmt.Errorf("%spermanent requires action %q without duration_s", prefix, ActionKill))
	}
	return errors.Join(failures...)
}

func checkBounds(section string, bounds map[string]Bound) error {
	var failures []error
	for key, bound := range bounds {
		if len(bound) != 2 {
			failures = append(failures, fmt.Errorf("%s key %q has %d elements, expected [min, max]", section, key, len(bound)))
		} else if bound[0] != nil && bound[1] != nil && *bound[0] > *bound[1] {
			failures = append(failures, fmt.Errorf("%s key %q has min %v above max %v", section, key, *bound[0], *bound[1]))
		}
	}
	return errors.Join(failures...)
}
