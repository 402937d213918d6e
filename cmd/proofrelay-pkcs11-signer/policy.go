//go:build cgo

package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/proofrelay/proofrelay/externalsigner"
	"github.com/proofrelay/proofrelay/protocol"
)

// policy decides what is signed. Its zero value accepts everything.
type policy struct {
	networkID protocol.Hash
	// limits has the most that one transaction may spend of each denom. If it is not empty, other denoms are refused.
	limits map[string]protocol.Amount
}

func parsePolicy(networkID string, limits []string) (*policy, error) {
	parsed := &policy{limits: make(map[string]protocol.Amount)}
	if networkID != "" {
		if err := parsed.networkID.UnmarshalText([]byte(networkID)); err != nil {
			return nil, fmt.Errorf("--network-id: %w", err)
		}
	}
	for _, text := range limits {
		denom, digits, _ := strings.Cut(text, "=")
		var limit protocol.Amount
		if err := limit.UnmarshalText([]byte(digits)); err != nil {
			return nil, fmt.Errorf("--limit is %q, expected DENOM=AMOUNT: %w", text, err)
		}
		parsed.limits[strings.ToLower(denom)] = limit
	}
	return parsed, nil
}

func (p *policy) checkMessage(message *externalsigner.Message) error {
	if !p.networkID.IsZero() && message.NetworkID != p.networkID {
		return fmt.Errorf("network_id is %s, expected %s", message.NetworkID, p.networkID)
	}
	if len(p.limits) == 0 {
		return nil
	}
	transaction := message.Transaction
	// A limit cannot bound the effect of a proposal or of a channel's closure, nor a channel's deposit.
	if transaction == nil || (transaction.Receiver == nil && transaction.Operation != protocol.OperationCancelPayment.String()) {
		return errors.New("with --limit, only payments and cancels are signed")
	}
	limit, isListed := p.limits[transaction.Denom]
	if !isListed {
		return fmt.Errorf("denom %s has no --limit", transaction.Denom)
	}
	if total, isInRange := transaction.Amount.Add(transaction.Fee); !isInRange || total.Cmp(limit) > 0 {
		return fmt.Errorf("amount %s and fee %s exceed the limit of %s %s", transaction.Amount, transaction.Fee, limit, transaction.Denom)
	}
	return nil
}
