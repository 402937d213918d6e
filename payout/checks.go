package payout

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

// checkList refuses a list before part of it is paid. If it returns nil, every unpaid entry is admitted.
func (p *Payer) checkList(ctx context.Context, entries []*Entry) error {
	if err := summarizeFailures(entries); err != nil {
		return err
	}
	var refusal error
	for previousCount := -1; ; {
		if _, err := p.refreshEntries(ctx, selectOpenEntries(entries)); err != nil {
			return err
		}
		// The unknown outcome of an executed transaction is no fault of the list, and its block may be pruned for good.
		refused := slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool {
			return errors.Is(entry.Failure, client.ErrPaymentUnproven) || (entry.State == StateSaved && !errors.Is(entry.Failure, ErrReusedID))
		})
		unpaid := selectUnpaidEntries(entries)
		if err := summarizeFailures(refused); err != nil || len(unpaid) == 0 {
			return err
		} else if len(unpaid) == previousCount {
			return refusal
		}
		if refusal = p.checkUnpaid(ctx, unpaid, entries); refusal == nil {
			markAdmitted(unpaid)
			return nil
		}
		if code := protocol.GetRejectionCode(refusal); code != protocol.CodeInsufficientFunds && code != protocol.CodeFlowLimitExceeded {
			return refusal
		}
		// An entry that an earlier or a concurrent run has paid since its lookup was counted twice.
		previousCount = len(unpaid)
		for _, entry := range unpaid {
			entry.Failure = nil
		}
	}
}

func (p *Payer) checkUnpaid(ctx context.Context, unpaid, entries []*Entry) error {
	err := p.checkOtherLedger(ctx)
	if err == nil && p.options.CheckUnpaid != nil {
		err = p.options.CheckUnpaid(ctx, unpaid)
	}
	if err == nil {
		err = p.markForeseeableDeclines(ctx, entries, sync.OnceValues(func() ([]*Entry, error) { return p.scanUnlistedTransfers(entries) }))
	}
	if err == nil {
		err = p.markInvalidEntries(ctx, selectUnpaidEntries(unpaid))
	}
	if err == nil {
		err = summarizeFailures(unpaid)
	}
	if err == nil {
		err = p.checkFunds(ctx, unpaid)
	}
	return err
}

// markInvalidEntries fails those of entries that signing would refuse.
func (p *Payer) markInvalidEntries(ctx context.Context, entries []*Entry) (err error) {
	for _, entry := range entries {
		request := p.buildRequest(entry)
		// This builds only the operation, which has no ID, and needs no real timeout.
		request.ID, request.TimeoutHeight = "", math.MaxUint64
		if !p.options.RefuseSends && p.isSend(entry.Withdrawal) {
			_, err = p.options.Ledger.BuildSend(ctx, request.PaymentRequest)
		} else {
			_, err = p.options.Ledger.BuildTransfer(ctx, request)
		}
		if protocol.GetRejectionCode(err) != "" && !errors.Is(err, client.ErrUnavailable) {
			entry.Failure = fmt.Errorf("%w (id %q)", err, entry.ID)
		} else if err != nil {
			return err
		}
	}
	return nil
}
