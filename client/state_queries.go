package client

import (
	"context"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// GetParameters returns the ledger's limits, denoms and minimum fees, proven at its tip as of at most half a
// second ago. At protocol version 1 they come from the network file. The caller must not modify them.
func (l *Ledger) GetParameters(ctx context.Context) (*protocol.LedgerParameters, error) {
	return l.inner.GetParameters(ctx)
}

// StateEntry is a verified entry of the protocol tree at Height.
//
//	type StateEntry struct {
//		Height uint64
//		// Value is nil if the key is absent.
//		Value []byte
//	}
type StateEntry = chain.StateEntry

// GetStateEntry returns the verified value of key at the highest height that a quorum reports. The
// protocol package builds the keys.
func (l *Ledger) GetStateEntry(ctx context.Context, key []byte) (StateEntry, error) {
	return l.inner.GetStateEntry(ctx, key)
}

// FindStateEntry returns the first key from startKey on, or nil if there is none, and its verified entry at the highest
// height that a quorum reports. The proof shows that no key lies between the two.
func (l *Ledger) FindStateEntry(ctx context.Context, startKey []byte) ([]byte, StateEntry, error) {
	return l.inner.FindStateEntry(ctx, startKey)
}

// GetChannelState returns the proven state of one of this ledger's outgoing channels. exists is false if the
// channel was never opened, or was closed, settled and deleted.
func (l *Ledger) GetChannelState(
	ctx context.Context, channelID uint64,
) (state protocol.ChannelState, exists bool, err error) {
	return l.inner.GetChannelState(ctx, channelID)
}

// GetSummary returns the verified tip and its summary: the supply of each denom, the state of the
// light client and the governance sequence.
func (l *Ledger) GetSummary(ctx context.Context) (*lightclient.Header, *protocol.BlockSummary, error) {
	return l.inner.GetSummary(ctx)
}

// Balances holds all nonzero balances of an account at Height.
//
//	type Balances struct {
//		Height uint64
//		Coins  []protocol.Coin
//	}
//
//	// GetAmount returns the balance of denom.
//	func (b Balances) GetAmount(denom string) protocol.Amount
type Balances = chain.Balances

// GetBalances returns the verified balances of address at the highest height that a quorum reports or, after
// a wait at a gateway, at the latest block that is due.
func (l *Ledger) GetBalances(ctx context.Context, address protocol.Address) (Balances, error) {
	return l.inner.GetBalances(ctx, address)
}

// GetManyBalances returns the verified balances of each of addresses, in order. All have the same height,
// which is at least that of GetTip when the call began.
func (l *Ledger) GetManyBalances(ctx context.Context, addresses []protocol.Address) ([]Balances, error) {
	return l.inner.GetManyBalances(ctx, addresses)
}

// GetProtocolVersion returns the proven protocol version of the ledger's latest block. A header alone does not
// show it, because versions 2 and 3 have the same trailer.
func (l *Ledger) GetProtocolVersion(ctx context.Context) (protocol.Version, error) {
	return l.inner.GetProtocolVersion(ctx)
}

// GetScheduledUpgrade returns the upgrade that governance has scheduled for a future block, or zero. It has no proof, so it
// fails with ErrUnavailable unless a quorum of endpoints that have reached minGovernanceSequence agrees.
func (l *Ledger) GetScheduledUpgrade(ctx context.Context, minGovernanceSequence uint64) (agreed protocol.Upgrade, err error) {
	return l.inner.GetScheduledUpgrade(ctx, minGovernanceSequence)
}

// DescribeDenoms returns the proven parameters of each denom, with what remains of its flow limits.
func (l *Ledger) DescribeDenoms(ctx context.Context) ([]protocol.DenomStatus, error) {
	return l.inner.DescribeDenoms(ctx)
}

// DisplayUnits holds the Name, Symbol and Decimals of denoms, as one ledger names them. The nil value has none.
//
//	type DisplayUnits []protocol.DenomParameters
//
//	// FormatAmount returns a text such as "1.5 USD", or "" if denom has no known symbol.
//	func (u DisplayUnits) FormatAmount(amount protocol.Amount, denom string) string
//
//	// FormatCoin returns a text such as "1500000 uusd (1.5 USD)".
//	func (u DisplayUnits) FormatCoin(amount protocol.Amount, denom string) string
type DisplayUnits = chain.DisplayUnits

// GetDisplayUnits returns the proven display units of at least the denoms in names, or of all without names. Each is
// that of the token's home ledger, so a voucher has the unit of its native denom. The result omits the tokens of a
// ledger that does not answer within two seconds.
func (l *Ledger) GetDisplayUnits(ctx context.Context, names ...string) DisplayUnits {
	return l.inner.GetDisplayUnits(ctx, names...)
}

// SelectNativeUnits returns the display units that the denoms of one ledger prove, which excludes those of vouchers.
func SelectNativeUnits(denoms []protocol.DenomParameters) (units DisplayUnits) {
	return chain.SelectNativeUnits(denoms)
}

// StateProof shows Value under the encoded, signed Header.
//
//	type StateProof struct {
//		Header, Value, Proof []byte
//	}
type StateProof = chain.StateProof

// GetMinimumFee returns the minimum fee of denom in GetParameters, or an error if the ledger has no such denom.
func (l *Ledger) GetMinimumFee(ctx context.Context, denom string) (protocol.Amount, error) {
	return l.inner.GetMinimumFee(ctx, denom)
}

// GetAccountSequence returns the proven sequence number that the next sequenced transaction of address needs.
func (l *Ledger) GetAccountSequence(ctx context.Context, address protocol.Address) (uint64, error) {
	return l.inner.GetAccountSequence(ctx, address)
}
