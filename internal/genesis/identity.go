package genesis

import (
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// ComputeNetworkID returns the hash of the canonical encoding of g, which must be valid. It does not
// depend on the formatting of the files, their paths or the order of the two ledgers.
func (g *Genesis) ComputeNetworkID() protocol.Hash {
	ledgers := [2]*Ledger{&g.Ledgers[0], &g.Ledgers[1]}
	if ledgers[0].ID > ledgers[1].ID {
		ledgers = [2]*Ledger{ledgers[1], ledgers[0]}
	}
	buffer := appendLedgers(protocol.AppendUvarint([]byte("PRI2"), uint64(g.Version)), g.Time, ledgers)
	if protocol.Version(g.Version) == protocol.Version1 {
		return protocol.HashBytes(buffer)
	}
	for _, ledger := range ledgers {
		buffer = protocol.AppendLedgerLimits(buffer, ledger.GetLimits())
		for _, denom := range ledger.Denoms {
			buffer = append(protocol.AppendBytes(buffer, denom.Symbol), denom.Decimals)
		}
	}
	if protocol.Version(g.Version) >= protocol.Version4 {
		for index, ledger := range ledgers {
			buffer = View{Host: ledger, Counterparty: ledgers[1-index]}.appendFlowLimits(buffer)
			buffer = append(buffer, ledger.GetPaymentLogHead().Encode()...)
		}
	}
	return protocol.HashBytes(buffer)
}

// ComputeHash identifies the host's genesis in its state, whatever the formatting and paths of its files.
// It covers only the fields of version 1.
func (v View) ComputeHash() protocol.Hash {
	return protocol.HashBytes(appendLedgers([]byte("PRI1"), v.Schedule.GenesisTime, [2]*Ledger{v.Host, v.Counterparty}))
}

func appendLedgers(buffer []byte, genesisTime time.Time, ledgers [2]*Ledger) []byte {
	buffer = protocol.AppendUvarint(buffer, uint64(genesisTime.UnixNano()))
	for _, ledger := range ledgers {
		buffer = protocol.AppendUvarint(protocol.AppendBytes(buffer, ledger.ID), uint64(ledger.BlockInterval.Duration))
		buffer = protocol.AppendValidatorSet(append(buffer, ledger.AccountsHash[:]...), ledger.Validators)
		buffer = protocol.AppendUvarint(buffer, uint64(len(ledger.Denoms)))
		for _, denom := range ledger.Denoms {
			buffer = protocol.AppendAmount(protocol.AppendBytes(buffer, denom.Name), denom.MinimumFee)
		}
	}
	return buffer
}

// HostIdentity returns the identity by which the host's headers verify.
func (v View) HostIdentity() protocol.LedgerIdentity {
	return protocol.LedgerIdentity{NetworkID: v.NetworkID, LedgerID: v.Host.ID, GenesisVersion: v.Version.HeaderVersion()}
}

// CounterpartyIdentity returns the identity by which the counterparty's headers verify.
func (v View) CounterpartyIdentity() protocol.LedgerIdentity {
	return protocol.LedgerIdentity{NetworkID: v.NetworkID, LedgerID: v.Counterparty.ID, GenesisVersion: v.Version.HeaderVersion()}
}
