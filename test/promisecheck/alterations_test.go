package main

import (
	"slices"
	"testing"

	"github.com/proofrelay/proofrelay/test/promisecheck/record"
	"github.com/proofrelay/proofrelay/test/promisecheck/rules"
	"github.com/proofrelay/proofrelay/test/promisecheck/wire"
)

// alteration edits a passing record so that it violates one rule, and possibly others.
type alteration func(source, destination *record.Ledger)

var alterations = map[rules.Rule]alteration{
	rules.SavedIsDurable:   alterBlocks(func(b *wire.Block) { b.Inclusions = nil }),
	rules.PacketIsAsSigned: alterTransactions(func(t *record.Transaction) { t.Receiver[0]++ }),
	rules.SavedIsFinished:  alterSettlements(func(s *wire.Settlement) { s.Refunded = nil }),

	rules.CreditOnce:          alterBlocks(func(b *wire.Block) { b.Deliveries = slices.Repeat(b.Deliveries, 2) }),
	rules.CreditBeforeTimeout: setPacketTimeouts(1),
	rules.CreditWholeBatch:    alterDeliveries(func(d *wire.Delivery) { d.Credited[0] &^= 1 }),
	rules.SettleOnce:          repeatSettlementsInLastBlock,
	rules.AcknowledgeCredited: alterSettlements(func(s *wire.Settlement) {
		s.Acknowledged = s.Refunded
		s.Refunded = nil
	}),
	rules.NeverBoth:          alterSettlements(func(s *wire.Settlement) { s.Acknowledged, s.Refunded = nil, s.Acknowledged }),
	rules.RefundAfterTimeout: setPacketTimeouts(1 << 50),

	rules.VouchersAreBacked: alterFinalSupply(func(s *wire.Supply) { s.Escrowed = s.Escrowed[1:] }),
	rules.SupplyMatches:     alterFinalSupply(func(s *wire.Supply) { s.HeldFees += "\x01" }),

	rules.SendInSequence: alterBatches(func(b *wire.Batch) { b.Packets[0].Sequence++ }),
	rules.CreditInSequence: alterDeliveries(func(d *wire.Delivery) {
		if d.Ordered && d.Packets[0].Sequence == 0 {
			d.Credited[0] &^= 1
		}
	}),
	rules.ChannelIsUsable: alterTransactions(func(t *record.Transaction) {
		if t.Kind == wire.KindOpenChannel {
			t.Shared = false
			t.Sender = wire.Address{}
		}
	}),

	rules.RelayIsProven:  alterDeliveries(func(d *wire.Delivery) { d.Packets[0].Amount += "\x00" }),
	rules.RelayHasEffect: alterSettlements(func(s *wire.Settlement) { clear(s.Acknowledged) }),
	rules.ForgeryIsRejected: func(l, _ *record.Ledger) {
		l.RelayUploads[0] = record.RelayUpload{Forged: true, Status: "RELAY_STATUS_ACCEPTED"}
	},
	rules.ClientIsSound: func(l, _ *record.Ledger) { l.Blocks[5].ClientFrozen = true },
	rules.RootsAreGenuine: alterBlocks(func(b *wire.Block) {
		editElements(b.VerifiedRoots, func(root *wire.VerifiedRoot) { root.ProtocolRoot[0]++ })
	}),
	rules.ProgressResumes: addIncident(record.ProgressTimeout),

	rules.BatchesAreShared: alterBatches(func(b *wire.Batch) { b.SourceHeight = 1 }),
	rules.CloseIsComplete: alterBlocks(func(b *wire.Block) {
		b.ChannelChanges = slices.DeleteFunc(b.ChannelChanges, func(c wire.ChannelChange) bool { return c.Kind == wire.ChannelEndDeleted })
	}),
	rules.DepositIsReturned: func(l, _ *record.Ledger) { l.ChannelDeposit += "\x00" },

	rules.ProofMatches: func(l, _ *record.Ledger) { editElements(l.Proofs, func(p *record.ProofAnswer) { p.OutcomeHeight++ }) },
	rules.StatementMatches: func(l, _ *record.Ledger) {
		statement := &l.Statements[len(l.Statements)-1]
		statement.Rows = statement.Rows[1:]
	},

	rules.FeesAreSplit: alterBlocks(func(b *wire.Block) {
		editElements(b.ValidatorFees, func(fee *wire.ValidatorFee) { fee.Receiver = b.ValidatorFees[0].Receiver })
	}),
	rules.BalanceMatches:     alterSettlements(func(s *wire.Settlement) { s.FeeReceiver = wire.Address{} }),
	rules.NoOverdraft:        func(l, _ *record.Ledger) { clear(l.InitialBalances) },
	rules.FeeReceiverIsNamed: alterDeliveries(func(d *wire.Delivery) { d.FeeReceiver[0]++ }),

	rules.ExecuteOnce:          alterBlocks(func(b *wire.Block) { b.Inclusions = slices.Repeat(b.Inclusions, 2) }),
	rules.ExecuteInWindow:      alterTransactions(func(t *record.Transaction) { t.ValidUntilHeight-- }),
	rules.ExecuteOnlyValid:     alterTransactions(func(t *record.Transaction) { t.ExpectedRejection = "invalid_signature" }),
	rules.SubmitResultMatches:  alterTransactions(func(t *record.Transaction) { t.ExpectedRejection = "" }),
	rules.SequenceOrder:        alterBlocks(func(b *wire.Block) { slices.Reverse(b.Inclusions) }),
	rules.SequencesShareBlock:  func(l, _ *record.Ledger) { l.UncontestedRun[1] = l.Submissions[0].IDs[0] },
	rules.ProposalIsValid:      alterTransactions(func(t *record.Transaction) { t.Proposal.ValidUntilHeight = 1 }),
	rules.SetFollowsGovernance: alterBlocks(func(b *wire.Block) { b.NextPower = 0 }),
	rules.NotIncludedIsFinal: func(l, _ *record.Ledger) {
		lookup := &l.Lookups[slices.IndexFunc(l.Lookups, func(lookup record.Lookup) bool { return lookup.IncludedHeight != 0 })]
		*lookup = record.Lookup{ID: lookup.ID, FirstHeight: 1, LastHeight: 1 << 50, SignedNonInclusion: true}
	},

	rules.OncePerPaymentID:  alterTransactions(func(t *record.Transaction) { t.PaymentID = wire.PaymentID{1} }),
	rules.PaymentIsRecorded: alterBlocks(func(b *wire.Block) { slices.Reverse(b.Payments) }),
	rules.AttestationIsTrue: func(l, _ *record.Ledger) {
		editElements(l.Attestations, func(a *record.PaymentAttestation) { a.Height /= 2 })
	},
	rules.SettlementsAreItemized: alterBlocks(func(b *wire.Block) {
		editElements(b.SettlementPayments, func(payment *wire.SettlementPayment) { payment.Amount = "" })
	}),

	rules.DepositsAreComplete: func(l, _ *record.Ledger) { l.Deposits[1] = l.Deposits[0] },
	rules.StatusMatches: func(l, _ *record.Ledger) {
		for id := range l.FinalStates {
			l.FinalStates[id] = "not_included"
		}
	},
	rules.CommandSucceeds: addIncident(record.CommandFailure),

	rules.SingleHistory: func(l, _ *record.Ledger) {
		l.Headers[record.HeaderAnswer{Height: 3, Hash: wire.Hash{1}}] = true
	},
	rules.NoStaleAnswer:      func(l, _ *record.Ledger) { l.Tips[len(l.Tips)-1].Height = 1 },
	rules.AnswerVerifies:     addIncident(record.InvalidAnswer),
	rules.NoConflictingVotes: addIncident(record.ConflictingVotes),
	rules.NoBlockBurst:       func(l, _ *record.Ledger) { l.Blocks[6].Time = l.Blocks[2].Time.Add(l.BlockInterval) },
	rules.NoUnexpectedExit:   addIncident(record.UnexpectedExit),
	rules.Coverage:           func(source, destination *record.Ledger) { source.Restarts, destination.Restarts = nil, nil },
}

func checkAlterations(t *testing.T, recordPath string) {
	original, err := record.ReadFile(recordPath)
	requireNoError(t, err)
	originalResults := rules.CheckRecord(original).Results
	for _, rule := range rules.All {
		t.Run(string(rule), func(t *testing.T) {
			if alterations[rule] == nil {
				t.Fatal("the rule has no alteration")
			}
			run, err := record.ReadFile(recordPath)
			requireNoError(t, err)
			if result := originalResults[rule]; result.CheckCount == 0 || result.ViolationCount > 0 {
				t.Fatalf("result before the alteration is %+v", result)
			}
			alterations[rule](run.Ledgers[0], run.Ledgers[1])
			if rules.CheckRecord(run).Results[rule].ViolationCount == 0 {
				t.Error("the rule accepted the altered record")
			}
			run.IsAborted = true
			if rule != rules.Coverage && rules.CheckRecord(run).Results[rule].ViolationCount == 0 {
				t.Error("the rule accepted the altered record of a run that was aborted after its drain")
			}
		})
	}
}

// checkAbortedRecords ends one history of a passing record early, as an abort does while a follower lags.
func checkAbortedRecords(t *testing.T, recordPath string) {
	for ledgerIndex := range 2 {
		run, err := record.ReadFile(recordPath)
		requireNoError(t, err)
		truncated := run.Ledgers[ledgerIndex]
		blocks := truncated.Blocks
		run.IsAborted = true
		run.HasDrainEnded = false
		for quarter := range 3 {
			truncated.Blocks = blocks[:len(blocks)*quarter/4]
			report := rules.CheckRecord(run)
			for rule, result := range report.Results {
				if result.ViolationCount > 0 {
					t.Errorf("%d blocks of %s violate %s: %+v", len(truncated.Blocks), truncated.ID, rule, result)
				}
			}
			if report.Results[rules.SingleHistory].UncheckedCount == 0 || report.DescribeViolations() == nil {
				t.Errorf("%d blocks of %s pass, or leave no header unchecked:\n%v", len(truncated.Blocks), truncated.ID, report)
			}
		}
		// The abort hides no violation within the history.
		truncated.Blocks = blocks[:len(blocks)-1]
		for _, rule := range []rules.Rule{rules.SingleHistory, rules.AcknowledgeCredited, rules.CreditOnce, rules.SavedIsDurable} {
			alterations[rule](run.Ledgers[0], run.Ledgers[1])
			if rules.CheckRecord(run).Results[rule].ViolationCount == 0 {
				t.Errorf("%s accepted the altered record of an aborted run", rule)
			}
		}
	}
}

func alterBlocks(edit func(*wire.Block)) alteration {
	return func(source, destination *record.Ledger) {
		for _, block := range slices.Concat(source.Blocks, destination.Blocks) {
			edit(block)
		}
	}
}

func editElements[T any](elements []T, edit func(*T)) {
	for index := range elements {
		edit(&elements[index])
	}
}

func alterBatches(edit func(*wire.Batch)) alteration {
	return alterBlocks(func(block *wire.Block) { editElements(block.Batches, edit) })
}

func alterDeliveries(edit func(*wire.Delivery)) alteration {
	return alterBlocks(func(block *wire.Block) { editElements(block.Deliveries, edit) })
}

func alterSettlements(edit func(*wire.Settlement)) alteration {
	return alterBlocks(func(block *wire.Block) { editElements(block.Settlements, edit) })
}

// repeatSettlementsInLastBlock covers a repeat across blocks. The build repeated_settlement covers one within a block.
func repeatSettlementsInLastBlock(ledger, _ *record.Ledger) {
	lastBlock := ledger.Blocks[len(ledger.Blocks)-1]
	for _, block := range ledger.Blocks[:len(ledger.Blocks)-1] {
		lastBlock.Settlements = append(lastBlock.Settlements, block.Settlements...)
	}
}

func setPacketTimeouts(height uint64) alteration {
	return alterBatches(func(batch *wire.Batch) {
		editElements(batch.Packets, func(packet *wire.Packet) { packet.TimeoutHeight = height })
	})
}

func alterTransactions(edit func(*record.Transaction)) alteration {
	return func(source, destination *record.Ledger) {
		for _, ledger := range []*record.Ledger{source, destination} {
			for _, transaction := range ledger.Transactions {
				edit(transaction)
			}
		}
	}
}

func alterFinalSupply(edit func(*wire.Supply)) alteration {
	return func(ledger, _ *record.Ledger) {
		supplies := ledger.Blocks[len(ledger.Blocks)-1].Supplies
		supply := supplies[ledger.NativeDenom]
		edit(&supply)
		supplies[ledger.NativeDenom] = supply
	}
}

func addIncident(kind record.IncidentKind) alteration {
	return func(ledger, _ *record.Ledger) {
		ledger.Incidents = append(ledger.Incidents, record.Incident{Kind: kind})
	}
}
