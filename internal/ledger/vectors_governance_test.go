package ledger_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/protocol"
)

// describeGovernance executes every governance action on one ledger, and returns each transaction with its decoded fields.
// The fields of a proposal have distinct values, so that a decoder that swaps two of them fails.
func describeGovernance(t *testing.T) jsonObject {
	f := newFixtureAt(t, protocol.Version3)
	host := f.Kestrel
	var transactions []jsonObject
	executeProposal := func(proposal protocol.Governance, fields jsonObject) {
		transaction := host.SignOperation(0, host.Approve(&proposal))
		require.Empty(t, host.CommitTransactions(transaction).Skipped)
		fields["action"] = proposal.Action.String()
		fields["sequence"] = proposal.Sequence
		fields["valid_until_height"] = proposal.ValidUntilHeight
		var approvals []jsonObject
		for _, approval := range proposal.Approvals {
			approvals = append(approvals, jsonObject{"public_key": approval.PublicKey, "signature": hex.EncodeToString(approval.Signature[:])})
		}
		transactions = append(transactions, jsonObject{
			"transaction": hex.EncodeToString(transaction), "id": transaction.ID(), "proposal": fields, "approvals": approvals,
		})
	}

	supply, err := protocol.ParseAmount("supply", "1000000000000000000000000001")
	require.NoError(t, err)
	denom := protocol.DenomParameters{Name: "aeur", MinimumFee: protocol.NewAmount(300), Symbol: "EUR", Decimals: 18}
	voucher := protocol.DenomParameters{Name: "osprey/uchf", MinimumFee: protocol.NewAmount(9)}
	for _, listing := range []protocol.Governance{{Denom: denom, Supply: supply, SupplyReceiver: senderAddress}, {Denom: voucher}} {
		listing.Action = protocol.ActionListDenom
		receiver := protocol.FormatAddress(host.ID, listing.SupplyReceiver)
		executeProposal(listing, jsonObject{"denom": listing.Denom, "supply": listing.Supply, "receiver": receiver})
	}

	denom.Paused = true
	denom.FlowLimit = protocol.FlowLimit{WindowSeconds: 3600, MaxOutflow: protocol.NewAmount(70_000), MaxInflow: protocol.NewAmount(80_000)}
	executeProposal(protocol.Governance{Action: protocol.ActionUpdateDenom, Denom: denom}, jsonObject{"denom": denom})

	limits := protocol.LedgerLimits{MaxTransactionsPerSecond: 1234, ChannelDepositMultiplier: 567}
	executeProposal(protocol.Governance{Action: protocol.ActionUpdateLimits, Limits: limits}, jsonObject{
		"max_transactions_per_second": limits.MaxTransactionsPerSecond, "channel_deposit_multiplier": limits.ChannelDepositMultiplier,
	})

	executeProposal(protocol.Governance{Action: protocol.ActionFreezeClient}, jsonObject{})
	recovery := protocol.Governance{Action: protocol.ActionRecoverClient, Validators: f.Osprey.DeriveValidators(4, 2), Height: 300}
	executeProposal(recovery, jsonObject{"validators": recovery.Validators, "height": recovery.Height})

	upgrade := host.BuildUpgrade()
	upgrade.Height = host.Height() + 1 + protocol.MinUpgradeDelay
	executeProposal(*upgrade, jsonObject{"version": upgrade.Version, "height": upgrade.Height, "network_id": upgrade.UpgradeNetworkID})
	host.CommitEmptyBlocks(3)

	seal := protocol.HistorySeal{LeafCount: 5, Root: host.GetBlock(1).Header.Hash()}
	executeProposal(protocol.Governance{Action: protocol.ActionSealHistory, Seal: seal}, jsonObject{"leaf_count": seal.LeafCount, "root": seal.Root})

	update := protocol.Governance{Action: protocol.ActionUpdateValidators, Validators: host.DeriveValidators(1, 4)}
	executeProposal(update, jsonObject{"validators": update.Validators, "height": update.Height})
	return jsonObject{"network_id": host.Parameters.NetworkID, "transactions": transactions}
}
