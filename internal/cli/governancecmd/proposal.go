package governancecmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/cli/console"
	"github.com/proofrelay/proofrelay/internal/cli/denomtable"
	"github.com/proofrelay/proofrelay/internal/cli/ledgerstatus"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
	"github.com/proofrelay/proofrelay/protocol"
)

// proposalFormatVersion is the version of a new proposal file. A file of version 1 names no network, and
// is for a ledger at protocol version 1.
const proposalFormatVersion = 2

// actionKeys lists the keys that each action signs. Any other key would mislead a reviewer.
var actionKeys = map[protocol.GovernanceAction][]string{
	protocol.ActionUpdateValidators: {"validators"},
	protocol.ActionRecoverClient:    {"validators", "height"},
	protocol.ActionUpgrade:          {"upgrade_version", "height"},
	protocol.ActionListDenom:        {"denom", "supply", "supply_receiver"},
	protocol.ActionUpdateDenom:      {"denom"},
	protocol.ActionUpdateLimits:     {"limits"},
	protocol.ActionFreezeClient:     {},
	protocol.ActionSealHistory:      {"seal"},
}

// proposal is the file that operators review and approve offline.
type proposal struct {
	Version   int           `json:"version"             toml:"version"`
	NetworkID protocol.Hash `json:"network_id,omitzero" toml:"network_id"`
	// ProtocolVersion is the version at which the ledger executes the proposal. It selects the signed bytes.
	ProtocolVersion protocol.Version `json:"protocol_version" toml:"protocol_version"`
	LedgerID        string           `json:"ledger_id"        toml:"ledger_id"`
	Action          string           `json:"action"           toml:"action"`

	// The remaining fields are those of protocol.Governance.

	Sequence         uint64                 `json:"sequence"                  toml:"sequence" required:"true"`
	ValidUntilHeight uint64                 `json:"valid_until_height,omitempty" toml:"valid_until_height,omitempty"`
	Height           uint64                 `json:"height,omitempty"          toml:"height,omitempty"`
	UpgradeVersion   protocol.Version       `json:"upgrade_version,omitempty" toml:"upgrade_version,omitempty"`
	Supply           *protocol.Amount       `json:"supply,omitempty"          toml:"supply,omitempty"`
	SupplyReceiver   string                 `json:"supply_receiver,omitempty" toml:"supply_receiver,omitempty"`
	Denom            *proposedDenom         `json:"denom,omitempty"           toml:"denom,omitempty"`
	Limits           *protocol.LedgerLimits `json:"limits,omitempty"          toml:"limits,omitempty"`
	Seal             *proposedSeal          `json:"seal,omitempty"            toml:"seal,omitempty"`
	Validators       protocol.ValidatorSet  `json:"validators,omitempty"      toml:"validators,omitempty"`

	// operation is set by Validate. It has no approvals.
	operation protocol.Governance
}

type proposedSeal struct {
	LeafCount uint64        `json:"leaf_count" toml:"leaf_count" required:"true"`
	Root      protocol.Hash `json:"root"       toml:"root"       required:"true"`
}

// proposedDenom replaces every parameter of a denom, so no key has a default.
type proposedDenom struct {
	Name       string            `json:"name"        toml:"name"        required:"true"`
	MinimumFee protocol.Amount   `json:"minimum_fee" toml:"minimum_fee" required:"true"`
	Symbol     string            `json:"symbol"      toml:"symbol"      required:"true"`
	Decimals   uint8             `json:"decimals"    toml:"decimals"    required:"true"`
	Paused     bool              `json:"paused"      toml:"paused"      required:"true"`
	FlowWindow tomlfile.Duration `json:"flow_window" toml:"flow_window" required:"true"`
	MaxOutflow protocol.Amount   `json:"max_outflow" toml:"max_outflow" required:"true"`
	MaxInflow  protocol.Amount   `json:"max_inflow"  toml:"max_inflow"  required:"true"`
}

func newProposedDenom(denom *protocol.DenomParameters) *proposedDenom {
	return &proposedDenom{
		Name: denom.Name, MinimumFee: denom.MinimumFee, Symbol: denom.Symbol, Decimals: denom.Decimals, Paused: denom.Paused,
		FlowWindow: tomlfile.Duration{Duration: denomtable.GetFlowWindow(denom.FlowLimit)},
		MaxOutflow: denom.FlowLimit.MaxOutflow,
		MaxInflow:  denom.FlowLimit.MaxInflow,
	}
}

func (d *proposedDenom) buildParameters() (protocol.DenomParameters, error) {
	window := d.FlowWindow.Duration
	if window < 0 || window%time.Second != 0 {
		return protocol.DenomParameters{}, protocol.Rejectf(protocol.CodeInvalidField, "flow_window", window,
			"expected whole seconds")
	}
	return protocol.DenomParameters{
		Name: d.Name, MinimumFee: d.MinimumFee, Symbol: d.Symbol, Decimals: d.Decimals, Paused: d.Paused,
		FlowLimit: protocol.FlowLimit{WindowSeconds: uint64(window / time.Second), MaxOutflow: d.MaxOutflow, MaxInflow: d.MaxInflow},
	}, nil
}

// Validate implements tomlfile.Document. It sorts the validators, which an operator may have edited.
func (p *proposal) Validate() error {
	action, err := parseAction(p.Action)
	if err = errors.Join(err, p.validateVersions(action), protocol.ValidateLedgerID(p.LedgerID)); err != nil {
		return err
	}
	for key, isSet := range map[string]bool{
		"validators":      len(p.Validators) > 0,
		"height":          p.Height != 0,
		"upgrade_version": p.UpgradeVersion != 0,
		"denom":           p.Denom != nil,
		"supply":          p.Supply != nil,
		"supply_receiver": p.SupplyReceiver != "",
		"limits":          p.Limits != nil,
		"seal":            p.Seal != nil,
	} {
		if isSet && !slices.Contains(actionKeys[action], key) {
			return fmt.Errorf("key %q does not belong to action %q", key, action)
		}
	}
	if p.operation, err = p.buildOperation(action); err != nil {
		return err
	}
	p.Validators = p.operation.Validators
	return p.operation.Validate()
}

func parseAction(text string) (protocol.GovernanceAction, error) {
	var names []string
	for action := range actionKeys {
		if action.String() == console.NormalizeName(text) {
			return action, nil
		}
		names = append(names, action.String())
	}
	return 0, fmt.Errorf("action is %q, expected one of %q", text, slices.Sorted(slices.Values(names)))
}

func (p *proposal) validateVersions(action protocol.GovernanceAction) error {
	if p.Version == 1 {
		p.ProtocolVersion = cmp.Or(p.ProtocolVersion, protocol.Version1)
	} else if err := tomlfile.CheckVersion(p.Version, proposalFormatVersion); err != nil {
		return err
	}
	isVersion1 := p.ProtocolVersion == protocol.Version1
	switch {
	case p.ProtocolVersion == 0 || p.ProtocolVersion > protocol.LatestVersion:
		return fmt.Errorf("protocol_version is %d, expected 1 to %d", p.ProtocolVersion, protocol.LatestVersion)
	case (p.ValidUntilHeight != 0) != (p.ProtocolVersion >= protocol.Version3):
		return fmt.Errorf("valid_until_height is %d at protocol_version %d; it is required from version 3, and not allowed before",
			p.ValidUntilHeight, p.ProtocolVersion)
	case isVersion1 && action > protocol.ActionUpgrade:
		return protocol.Rejectf(protocol.CodeUpgradePending, "action", action, "needs protocol version 2; %s",
			ledgerstatus.FormatUpgradeStep(p.LedgerID))
	case p.NetworkID.IsZero() && (!isVersion1 || action == protocol.ActionUpgrade):
		return errors.New("network_id is missing; add it to the network file with: proofrelay network upgrade --genesis FILE")
	}
	return nil
}

func (p *proposal) buildOperation(action protocol.GovernanceAction) (protocol.Governance, error) {
	operation := protocol.Governance{
		Sequence: p.Sequence, Action: action, ValidUntilHeight: p.ValidUntilHeight, Height: p.Height, Version: p.UpgradeVersion,
	}
	if p.ProtocolVersion > protocol.Version1 {
		operation.NetworkID = p.NetworkID
	}
	if action == protocol.ActionUpgrade {
		operation.UpgradeNetworkID = p.NetworkID
	}
	if p.Supply != nil {
		operation.Supply = *p.Supply
	}
	if p.Limits != nil {
		operation.Limits = *p.Limits
	}
	if p.Seal != nil {
		operation.Seal = protocol.HistorySeal(*p.Seal)
	}
	var validatorsErr, denomErr, receiverErr error
	if len(p.Validators) > 0 {
		operation.Validators, validatorsErr = protocol.NewValidatorSet(p.Validators)
	}
	if p.Denom != nil {
		operation.Denom, denomErr = p.Denom.buildParameters()
	}
	if p.SupplyReceiver != "" {
		operation.SupplyReceiver, receiverErr = protocol.ParseAddress("supply_receiver", p.LedgerID, p.SupplyReceiver)
	}
	if receiverErr == nil && !operation.Supply.IsZero() {
		receiverErr = protocol.RefuseZeroAddress("supply_receiver", operation.SupplyReceiver)
	}
	return operation, errors.Join(validatorsErr, denomErr, receiverErr)
}

// WriteText describes the operation, and so exactly what an approval signs.
func (p *proposal) WriteText(output io.Writer) {
	operation := &p.operation
	fmt.Fprintf(output, "%s on %s, governance sequence %d\n", operation.Action, p.LedgerID, operation.Sequence)
	fmt.Fprintln(output, "network ID", formatNetworkID(cmp.Or(operation.NetworkID, operation.UpgradeNetworkID)))
	if operation.ValidUntilHeight != 0 {
		fmt.Fprintln(output, "valid until height", operation.ValidUntilHeight)
	}
	switch operation.Action {
	case protocol.ActionUpdateValidators:
		writeValidators(output, operation.Validators)
	case protocol.ActionRecoverClient:
		fmt.Fprintf(output, "Trust these validators of the other ledger above its height %d:\n", operation.Height)
		writeValidators(output, operation.Validators)
	case protocol.ActionUpgrade:
		fmt.Fprintf(output, "Activate protocol version %d two blocks after the execution", operation.Version)
		if operation.Height != 0 {
			fmt.Fprintf(output, ", and not before height %d", operation.Height)
		}
		fmt.Fprintln(output)
	case protocol.ActionListDenom, protocol.ActionUpdateDenom:
		units := client.DisplayUnits{operation.Denom}
		fmt.Fprintln(output, denomtable.Columns+"\n"+denomtable.FormatRow(&operation.Denom))
		if !operation.Supply.IsZero() {
			fmt.Fprintf(output, "Credit the supply of %s to %s\n",
				units.FormatCoin(operation.Supply, operation.Denom.Name), protocol.FormatAddress(p.LedgerID,
					operation.SupplyReceiver))
		}
	case protocol.ActionUpdateLimits:
		writeLimits(output, operation.Limits)
	case protocol.ActionSealHistory:
		fmt.Fprintf(output, "Vouch for %d blocks before protocol version 4, whose Merkle root is %s\n", operation.Seal.LeafCount, operation.Seal.Root)
	case protocol.ActionFreezeClient:
		fmt.Fprintln(output, "Accept no proof from the other ledger until the light client is recovered")
	}
}

func formatNetworkID(networkID protocol.Hash) string {
	if networkID.IsZero() {
		return "none (protocol version 1)"
	}
	return networkID.String()
}
