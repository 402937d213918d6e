package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/ledger/ledgertest"
	"github.com/proofrelay/proofrelay/protocol"
)

func completeTransfer(pair *ledgertest.Pair) {
	pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, 1000))
	pair.RelayUntilIdle()
}

func commitRecovery(host *ledgertest.Ledger, height uint64) {
	host.CommitGovernance(protocol.Governance{Action: protocol.ActionFreezeClient})
	host.CommitGovernance(protocol.Governance{
		Action: protocol.ActionRecoverClient, Validators: host.Counterparty.DeriveValidators(0, 1), Height: height,
	})
}

func TestUnfinalizedClientHeightIsOneViolationOfItsLedger(t *testing.T) {
	for name, laterBlockCount := range map[string]int{"above the tip": 0, "reached later": 60} {
		t.Run(name, func(t *testing.T) {
			pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
			completeTransfer(pair)
			forgedHeight := pair.Osprey.Height() + 1
			pair.Osprey.CommitEmptyBlocks(3)
			completeTransfer(pair)
			pair.Kestrel.CommitEmptyBlocks(laterBlockCount)
			recorded := recordHistory(t, pair)
			for _, block := range recorded[osprey][forgedHeight-1 : forgedHeight+2] {
				getSummary(block).ClientHeight = 50
			}
			report := recorded.runAudit(t, [2]uint64{})
			require.Len(t, report.Violations, 1)
			require.Equal(t, "osprey", report.Violations[0].LedgerID)
			require.Equal(t, forgedHeight, report.Violations[0].Height)
			require.Equal(t, 2, report.Ledgers[kestrel].CreditedPackets)
		})
	}
}

func TestMistypedRecoveryHeightIsNoViolation(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	completeTransfer(pair)
	commitRecovery(pair.Osprey, 900_000)
	require.Empty(t, recordHistory(t, pair).runAudit(t, [2]uint64{}).Violations)

	commitRecovery(pair.Osprey, pair.Kestrel.Height())
	completeTransfer(pair)
	report := recordHistory(t, pair).runAudit(t, [2]uint64{})
	require.Empty(t, report.Violations)
	require.Equal(t, pair.Osprey.Height(), report.Ledgers[osprey].LastHeight)
}

// Before version 3, a recovery of an active light client can follow the relay messages of its block.
func TestCreditInABlockThatLowersTheClientHeightIsNoViolation(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	pair.Kestrel.CommitEmptyBlocks(20)
	completeTransfer(pair)
	recorded := recordHistory(t, pair)
	require.NotEmpty(t, listEvents[*protocol.BatchReceived](recorded[osprey][0]))
	getSummary(recorded[osprey][0]).ClientHeight = 1
	require.Empty(t, recorded.runAudit(t, [2]uint64{}).Violations)
}

func TestRecoverySlightlyAboveTheTipIsNoViolation(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	completeTransfer(pair)
	commitRecovery(pair.Kestrel, pair.Osprey.Height()+2)
	pair.Kestrel.CommitEmptyBlocks(5)
	pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, 1000))
	for range 3 {
		pair.Osprey.CommitRelays(pair.Osprey.ListPendingRelays()...)
	}
	report := recordHistory(t, pair).runAudit(t, [2]uint64{})
	require.Equal(t, 2, report.Ledgers[kestrel].CreditedPackets)
	require.Empty(t, report.Violations)
}

func TestAuditThatStartsAfterALoweredRecoveryFindsNoViolation(t *testing.T) {
	for name, relayFirstTransfer := range map[string]func(*ledgertest.Pair){
		"acknowledged before the recovery": (*ledgertest.Pair).RelayUntilIdle,
		"acknowledged after it":            func(pair *ledgertest.Pair) { pair.RelayOnce() },
	} {
		t.Run(name, func(t *testing.T) {
			const recoveryHeight = 2
			pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
			pair.Kestrel.CommitEmptyBlocks(recoveryHeight + 1)
			pair.Kestrel.CommitTransactions(signTransfer(pair.Kestrel, 0, 1000))
			relayFirstTransfer(pair)
			commitRecovery(pair.Osprey, recoveryHeight)
			recoveryBlockHeight := pair.Osprey.Height()
			pair.Osprey.CommitRelays(pair.Osprey.FetchHeader(recoveryHeight + 1))
			completeTransfer(pair)
			recorded := recordHistory(t, pair)
			require.Empty(t, recorded.runAudit(t, [2]uint64{}).Violations)
			for _, startHeights := range [][2]uint64{{recoveryHeight, recoveryBlockHeight}, {0, recoveryBlockHeight + 1}} {
				require.Empty(t, recorded.runAudit(t, startHeights).Violations, "start heights %v", startHeights)
			}
		})
	}
}

func TestUnbackedVouchersFromBeforeARecoveryAreFoundWithoutAnyNewHeader(t *testing.T) {
	pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
	pair.Kestrel.CommitEmptyBlocks(5)
	commitRecovery(pair.Osprey, 2)
	recorded := recordHistory(t, pair)
	for index, supply := range getSummary(recorded.getTip(osprey)).Supplies {
		if supply.Denom == "kestrel/ukes" {
			getSummary(recorded.getTip(osprey)).Supplies[index].Total = protocol.NewAmount(1)
		}
	}
	violations := recorded.runAudit(t, [2]uint64{kestrel: 2, osprey: pair.Osprey.Height()}).Violations
	require.Len(t, violations, 1)
	require.Equal(t, PromiseBackedSupply, violations[0].Promise)
}

func TestRecoveryAboveTheTipIsNoViolationFromAnyStart(t *testing.T) {
	for name, recoverClients := range map[string]func(*ledgertest.Pair){
		"one recovery": func(pair *ledgertest.Pair) { commitRecovery(pair.Osprey, pair.Kestrel.Height()+8) },
		"after a recovery of the other ledger": func(pair *ledgertest.Pair) {
			commitRecovery(pair.Kestrel, pair.Osprey.Height())
			commitRecovery(pair.Osprey, pair.Kestrel.Height()+8)
		},
	} {
		t.Run(name, func(t *testing.T) {
			pair := ledgertest.NewPair(t, ledgertest.Options{ValidatorCount: 1})
			// Blocks are dated by their heights, so this dates Kestrel's blocks after the Osprey blocks that they verify.
			pair.Kestrel.CommitEmptyBlocks(15)
			completeTransfer(pair)
			recoverClients(pair)
			pair.Osprey.CommitEmptyBlocks(12)
			pair.Osprey.CommitTransactions(signTransfer(pair.Osprey, 0, 1000))
			for range 2 { // The header, and then the batch.
				pair.Kestrel.CommitRelays(pair.Kestrel.ListPendingRelays()...)
			}
			pair.Kestrel.CommitEmptyBlocks(10)
			pair.RelayUntilIdle()
			recorded := recordHistory(t, pair)
			require.Equal(t, 1, recorded.runAudit(t, [2]uint64{}).Ledgers[osprey].AcknowledgedPackets)
			for kestrelStart := range pair.Kestrel.Height() {
				for ospreyStart := range pair.Osprey.Height() {
					startHeights := [2]uint64{kestrelStart, ospreyStart}
					require.Empty(t, recorded.runAudit(t, startHeights).Violations, "start heights %v", startHeights)
				}
			}
		})
	}
}
