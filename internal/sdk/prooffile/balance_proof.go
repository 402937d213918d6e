package prooffile

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/proofrelay/proofrelay/internal/sdk/chain"
	"github.com/proofrelay/proofrelay/internal/sdk/netconfig"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
	"github.com/proofrelay/proofrelay/protocol"
)

// balanceProofFormat starts a balance proof file and versions it. docs/encoding.md has the layout.
const balanceProofFormat = "PRL1"

// IsBalanceProof tells a file of GetBalanceProof from an encoded Proof.
func IsBalanceProof(encoded []byte) bool { return bytes.HasPrefix(encoded, []byte(balanceProofFormat)) }

// GetBalanceProof is GetManyBalances, and also returns the contents of a file for VerifyBalanceProof.
func GetBalanceProof(ctx context.Context, l *chain.Ledger, addresses []protocol.Address) ([]chain.Balances, []byte, error) {
	if len(addresses) == 0 {
		return nil, nil, protocol.Rejectf(protocol.CodeInvalidField, "addresses", "", "expected at least one")
	}
	snapshot, err := l.QueryBalanceSnapshot(ctx, addresses, true)
	if err != nil {
		return nil, nil, err
	}
	// A leaf names a denom by its index. Denoms are only appended, so the parameters of any later height name them.
	parameters, err := l.QueryParametersProof(ctx)
	if err != nil {
		return nil, nil, err
	}
	if parameters.Header.Trailer.Version() == protocol.Version1 {
		return nil, nil, protocol.Rejectf(protocol.CodeUpgradePending, "ledger", l.ID(), "runs protocol version 1, which proves no denom")
	}
	changes, err := downloadSetChanges(ctx, l, parameters.Value.GetHeader())
	if err != nil {
		return nil, nil, err
	}
	encoded := protocol.AppendUvarint(protocol.AppendBytes([]byte(balanceProofFormat), l.ID()), uint64(len(changes)))
	for _, field := range append(changes,
		snapshot.Header.Encode(), parameters.Value.GetHeader(), parameters.Value.GetValue(), parameters.Value.GetProof(),
	) {
		encoded = protocol.AppendBytes(encoded, field)
	}
	if encoded = appendAccountProofs(encoded, addresses, snapshot.Proofs); len(encoded) > MaxProofFileSize {
		return nil, nil, protocol.Rejectf(protocol.CodeInvalidField, "addresses", len(addresses),
			"need a proof of %d bytes, but the limit is %d", len(encoded), MaxProofFileSize)
	}
	return snapshot.Balances, encoded, nil
}

// appendAccountProofs sorts by address. After its depth byte, a proof then starts with most of its predecessor's path.
func appendAccountProofs(encoded []byte, addresses []protocol.Address, proofs [][]byte) []byte {
	indexes := make([]int, len(addresses))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(left, right int) int { return bytes.Compare(addresses[left][:], addresses[right][:]) })
	indexes = slices.CompactFunc(indexes, func(left, right int) bool { return addresses[left] == addresses[right] })
	encoded = protocol.AppendUvarint(encoded, uint64(len(indexes)))
	var previous []byte
	for _, index := range indexes {
		body := proofs[index][1:]
		sharedSize := 0
		for sharedSize < min(len(body), len(previous)) && body[sharedSize] == previous[sharedSize] {
			sharedSize++
		}
		encoded = append(append(encoded, addresses[index][:]...), proofs[index][0])
		encoded = protocol.AppendBytes(protocol.AppendUvarint(encoded, uint64(sharedSize)), body[sharedSize:])
		previous = body
	}
	return encoded
}

// VerifiedBalances is the content of a balance proof file. It does not show who controls the addresses.
type VerifiedBalances struct {
	LedgerID string
	Height   uint64
	// Time is when the validators voted for the block.
	Time time.Time
	// Addresses is strictly ascending, so no account counts twice in a total. Balances has one entry for each.
	Addresses []protocol.Address
	Balances  []chain.Balances
	Denoms    []protocol.DenomParameters
	// Signers is as in VerifiedProof.
	Signers []SigningSet
}

// VerifyBalanceProof checks a file of GetBalanceProof as Proof.Verify does. It opens no connection.
func VerifyBalanceProof(network *netconfig.Network, encoded []byte) (*VerifiedBalances, error) {
	return verifyBalanceProof(encoded, func(verified *VerifiedBalances, changes [][]byte) (lightclient.HeaderVerifier, error) {
		ledger, err := openOfflineLedger(network, verified.LedgerID)
		if err != nil {
			return nil, err
		}
		return newOfflineVerifier(ledger, changes, &verified.Signers), nil
	})
}

// VerifyBalanceProofOnline checks a file of GetBalanceProof against the running ledger, so it accepts a genuine one of any age. The
// result has no Signers.
func VerifyBalanceProofOnline(ctx context.Context, l *chain.Ledger, encoded []byte) (*VerifiedBalances, error) {
	verifyHeader := func(encoded []byte) (*lightclient.Header, error) {
		header, err := lightclient.DecodeHeader(encoded)
		if err != nil {
			return nil, err
		}
		err = l.VerifyArchivedHeader(ctx, header, func(ctx context.Context, endpoint *remote.Endpoint, encoded []byte) (_ *lightclient.Header, err error) {
			header, err = l.VerifyPastHeader(ctx, endpoint, encoded)
			return header, err
		})
		return header, err
	}
	return verifyBalanceProof(encoded, func(verified *VerifiedBalances, _ [][]byte) (lightclient.HeaderVerifier, error) {
		if verified.LedgerID != l.ID() {
			return nil, protocol.Rejectf(protocol.CodeWrongLedger, "ledger_id", verified.LedgerID, "expected a proof of ledger %s", l.ID())
		}
		return verifyHeader, nil
	})
}

// verifyBalanceProof calls newVerifier once LedgerID is set.
func verifyBalanceProof(
	encoded []byte, newVerifier func(verified *VerifiedBalances, changes [][]byte) (lightclient.HeaderVerifier, error),
) (*VerifiedBalances, error) {
	if !IsBalanceProof(encoded) || len(encoded) > MaxProofFileSize {
		return nil, fmt.Errorf("%w: expected a file of at most %d bytes that starts with %q",
			lightclient.ErrInvalidProof, MaxProofFileSize, balanceProofFormat)
	}
	reader := protocol.NewReader(encoded[len(balanceProofFormat):])
	verified := &VerifiedBalances{LedgerID: reader.ReadString("ledger_id", protocol.MaxLedgerIDLength)}
	verifyHeader, err := newVerifier(verified, readSetChanges(reader, "changes"))
	if err != nil {
		return nil, err
	}
	header, err := verifyHeader(reader.ReadBytes("header", protocol.MaxHeaderSize))
	if err != nil {
		return nil, err
	}
	verified.Height = header.Height()
	verified.Time = header.CommitTime()
	if verified.Denoms, err = readProvenDenoms(reader, verifyHeader); err != nil {
		return nil, err
	}
	if err := verified.readAccounts(reader, header.Trailer.BalancesRoot); err != nil {
		return nil, fmt.Errorf("%w: %w", lightclient.ErrInvalidProof, err)
	}
	return verified, nil
}

func readProvenDenoms(reader *protocol.Reader, verifyHeader lightclient.HeaderVerifier) ([]protocol.DenomParameters, error) {
	header, err := verifyHeader(reader.ReadBytes("parameters_header", protocol.MaxHeaderSize))
	if err != nil {
		return nil, err
	}
	entry := lightclient.Entry{Key: protocol.BuildParametersKey(), Value: reader.ReadBytes("parameters", reader.Len())}
	if err := lightclient.VerifyEntry(header.Trailer.ProtocolRoot, entry, reader.ReadBytes("parameters_proof", protocol.MaxStateProofSize)); err != nil {
		return nil, err
	}
	parameters, err := protocol.DecodeLedgerParameters(entry.Value)
	if err != nil {
		return nil, err
	}
	return parameters.Denoms, nil
}

// readAccounts verifies the encoding of appendAccountProofs, which ends the file.
func (v *VerifiedBalances) readAccounts(reader *protocol.Reader, balancesRoot protocol.Hash) error {
	proof := []byte{0}
	for index := range reader.ReadListCount("accounts", MaxProofFileSize, protocol.AddressSize) {
		address := reader.ReadAddress("address")
		if index > 0 && bytes.Compare(address[:], v.Addresses[index-1][:]) <= 0 {
			return fmt.Errorf("address %d is not above its predecessor", index)
		}
		proof[0] = reader.ReadUint8("depth")
		sharedSize := reader.ReadUvarint("shared_size")
		if sharedSize >= uint64(len(proof)) {
			return fmt.Errorf("shared_size %d of address %d exceeds the previous proof", sharedSize, index)
		}
		proof = append(proof[:1+sharedSize], reader.ReadBytes("suffix", reader.Len())...)
		proven, err := lightclient.VerifyBalances(balancesRoot, address, proof)
		if err != nil {
			return err
		}
		balances := chain.Balances{Height: v.Height}
		for _, balance := range proven {
			if int(balance.DenomIndex) >= len(v.Denoms) {
				return fmt.Errorf("denom index %d is not among the proven denoms", balance.DenomIndex)
			}
			balances.Coins = append(balances.Coins, protocol.Coin{Denom: v.Denoms[balance.DenomIndex].Name, Amount: balance.Amount})
		}
		v.Addresses = append(v.Addresses, address)
		v.Balances = append(v.Balances, balances)
	}
	return reader.Finish()
}
