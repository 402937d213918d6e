package payout

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/devnet"
	"github.com/proofrelay/proofrelay/internal/devnet/devnettest"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// executeProposal runs a governance action on a ledger that has one validator.
func executeProposal(t *testing.T, network *devnettest.Network, ledgerID, action string) {
	for _, arguments := range []string{
		"governance propose " + action + " --ledger " + ledgerID + " --output proposal.toml",
		"governance approve proposal.toml --key " + ledgerID + "/validator/0/validator.key --output proposal.approval",
		"governance submit proposal.toml proposal.approval",
	} {
		command := exec.CommandContext(t.Context(), network.Executable, append(strings.Fields(arguments), "--network", network.NetworkPath())...)
		command.Dir = filepath.Dir(network.NetworkPath())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
}

func TestShorterWindowDoesNotRepeatAPendingPayment(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		version                                 protocol.Version
		isAnnounced, isRestored, hasFirstHeight bool
	}{
		"version 2, lost store of release 0.2.0":        {version: protocol.Version2},
		"version 2, restored before release 0.2.0 ran":  {version: protocol.Version2, isRestored: true},
		"version 2, lost store":                         {version: protocol.Version2, isAnnounced: true},
		"version 2, restored store":                     {version: protocol.Version2, isAnnounced: true, isRestored: true},
		"version 1, restored store":                     {version: protocol.Version1, isAnnounced: true, isRestored: true},
		"version 3, FirstHeight above the announcement": {version: protocol.Version3, isAnnounced: true, hasFirstHeight: true},
	} {
		t.Run(name, func(t *testing.T) {
			network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = test.version })
			p := newPayoutTest(t, network, network.Kestrel)
			p.IsMemoID = true
			p.withdrawals[0].Memo = p.withdrawals[0].ID
			// SkipHistory spares the first store its wait.
			p.SkipHistory, p.Window.Validity = true, protocol.MaxValidity
			withheld, pending := p.signRound()
			if test.isAnnounced {
				require.True(t, p.executeTransaction(pending))
			}
			require.NoError(t, os.Remove(p.storePath))

			p.SkipHistory, p.Window.Validity = false, shortValidity
			p.waitForNextWindow()
			tip, err := p.Ledger.GetTip(t.Context())
			require.NoError(t, err)
			if test.hasFirstHeight {
				p.FirstHeight = tip.Height()
			}
			p.usePayer(func(payer *Payer) {
				if test.isRestored {
					// The backup is of a store whose first wait had ended.
					require.NoError(t, p.Store.Update(func(tx store.Transaction) error {
						return unannouncedExpiryTable.Put(tx, latestKey, unannouncedExpiry{Height: 1})
					}))
				}
				for range 2 * p.Ledger.Schedule().CountBlocks(shortValidity) {
					entries, err := payer.RunRound(t.Context(), p.withdrawals)
					require.Len(t, entries, 1, err)
					require.Equal(t, StateUnsigned, entries[0].State)
				}
			})
			require.True(t, p.executeTransaction(withheld))
			require.Equal(t, withheld.ID(), p.runToState(StatePaid).TransactionID)
			p.requirePaymentCount(1)
		})
	}
}

func TestUpgradedLedgerDoesNotRepeatAnUnannouncedPaymentOfAChangedRow(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	executeProposal(t, network, "kestrel", "upgrade")
	for name, isImported := range map[string]bool{"new store": false, "old copy of a journal": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.Window.Validity = 2 * shortValidity
			p.runToState(StatePaid)
			p.withdrawals = append(p.withdrawals, p.withdrawals[0])
			p.withdrawals[0].ID = "2"

			// This run submits no announcement, like release 0.2.0.
			previous := *p
			previous.storePath += ".journal"
			previous.SkipHistory = true
			p.waitForNextWindow()
			withheld, _ := previous.signRound()

			if isImported {
				p.importPaidRecord()
			} else {
				require.NoError(t, os.Remove(p.storePath))
			}
			p.withdrawals[0].Memo = "changed"
			p.runToState(StatePaid)
			require.False(t, p.executeTransaction(withheld), "the withheld payment executed after its replacement")
			p.requirePaymentCount(2)
		})
	}
}

func TestRoundOfVersion2IsAwaitedAfterTheActivationOfVersion3(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	p := newPayoutTest(t, network, network.Kestrel)
	p.SkipHistory, p.Window.Validity = true, 4*shortValidity
	withheld := p.signWithoutSubmitting()
	require.NoError(t, os.Remove(p.storePath))
	executeProposal(t, network, "kestrel", "upgrade")

	p.SkipHistory = false
	p.withdrawals[0].Memo = "changed"
	p.runToState(StatePaid)
	require.False(t, p.executeTransaction(withheld), "the withheld payment executed after its replacement")
	p.requirePaymentCount(1)
}

// signUnannounced returns the transactions of p.withdrawals in the next window, as release 0.2.0 signs them.
func (p *payoutTest) signUnannounced() (transactions []protocol.SignedTransaction) {
	previous := *p
	previous.storePath, previous.SkipHistory = filepath.Join(p.t.TempDir(), "journal"), true
	p.waitForNextWindow()
	previous.signRound()
	previous.usePayer(func(payer *Payer) {
		entries, err := payer.loadEntries(p.withdrawals)
		require.NoError(p.t, err)
		for _, entry := range entries {
			transactions = append(transactions, entry.Transaction)
		}
	})
	return transactions
}

func (p *payoutTest) importPaidRecord() {
	record := Entry{Withdrawal: Withdrawal{ID: "0"}, State: StatePaid, TransactionID: protocol.Hash{1}}
	p.usePayer(func(payer *Payer) { require.NoError(p.t, payer.Import([]Entry{record}, nil)) })
}

func TestNewLedgerWaitsAfterEvidenceOfRelease020(t *testing.T) {
	network := startNetwork(t)
	for name, test := range map[string]struct{ isImported, isMemoID bool }{
		"imported record":                     {isImported: true},
		"executed payment":                    {},
		"executed payment of a longer window": {isMemoID: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPayoutTest(t, network, network.Kestrel)
			p.IsMemoID, p.Window.Validity = test.isMemoID, 4*shortValidity
			p.withdrawals = append(p.withdrawals, p.withdrawals[0])
			p.withdrawals[0].Memo = "1"
			p.withdrawals[1].ID, p.withdrawals[1].Memo = "2", "2"
			transactions := p.signUnannounced()
			if test.isImported {
				p.importPaidRecord()
			} else {
				// If the window ends first, both transactions are expired and neither has executed.
				for !p.executeTransaction(transactions[1]) {
					transactions = p.signUnannounced()
				}
			}

			if test.isMemoID {
				p.Window.Validity = shortValidity
			} else {
				p.withdrawals[0].Memo = "changed"
			}
			p.runToState(StatePaid)
			require.False(t, p.executeTransaction(transactions[0]), "the withheld payment executed after its replacement")
			p.requirePaymentCount(2)
		})
	}
}

func TestImportRepeatsTheWaitOnTheOtherLedger(t *testing.T) {
	network := startNetwork(t, func(options *devnet.Options) { options.GenesisVersion = protocol.Version2 })
	executeProposal(t, network, "kestrel", "upgrade")
	other := newPayoutTest(t, network, network.Kestrel)
	other.Window.Validity = 2 * shortValidity
	other.runToState(StatePaid)
	paying := *other
	paying.Ledger, paying.storePath = network.Osprey, other.storePath+".osprey"
	recordExpiry := func(payer *Payer) {
		var err error
		other.CounterpartyExpiry, err = payer.RecordCounterpartyExpiry(t.Context())
		require.NoError(t, err)
	}
	paying.usePayer(recordExpiry)

	other.withdrawals[0].ID = "2"
	reference, err := client.NewReference(other.signUnannounced()[0])
	require.NoError(t, err)
	paying.importPaidRecord()
	paying.usePayer(recordExpiry)
	other.requireWaitForExpiry("2", reference)
}
