package balanceleaf_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/balanceleaf"
	"github.com/proofrelay/proofrelay/protocol"
)

func encodeRecord(firstAddressByte byte, balances ...byte) balanceleaf.Bucket {
	address := protocol.Address{firstAddressByte}
	return slices.Concat(address[:], []byte{0, byte(len(balances))}, balances)
}

func TestEncodingAndHashesMatchTheSpecification(t *testing.T) {
	balances := []balanceleaf.Balance{{DenomIndex: 0, Amount: protocol.NewAmount(256)}, {DenomIndex: 1}, {DenomIndex: 3, Amount: protocol.NewAmount(9)}}
	encoded := balanceleaf.AppendRecord(nil, &protocol.Address{7}, balances)
	require.Equal(t, encodeRecord(7, 0, 2, 1, 0, 3, 1, 9), encoded)
	require.NoError(t, encoded.Validate())

	left := encoded.Hash()
	right := balanceleaf.Bucket(nil).Hash()
	require.Equal(t, protocol.HashBytes(append([]byte("proofrelay/balance-leaf/v1"), encoded...)), left)
	require.Equal(t, protocol.HashBytes(slices.Concat([]byte("proofrelay/balance-node/v1"), left[:], right[:])), balanceleaf.HashChildren(&left, &right))
}

func TestNonCanonicalBucketIsRejected(t *testing.T) {
	for name, encoded := range map[string]balanceleaf.Bucket{
		"no balances":          encodeRecord(1),
		"zero amount":          encodeRecord(1, 0, 0),
		"leading zero":         encodeRecord(1, 0, 2, 0, 5),
		"amount past record":   encodeRecord(1, 0, 2, 5),
		"amount over 256 bits": encodeRecord(1, append([]byte{0, 33, 1}, make([]byte, 32)...)...),
		"repeated denom":       encodeRecord(1, 0, 1, 5, 0, 1, 5),
		"truncated record":     encodeRecord(1, 0, 1, 5)[:23],
		"repeated address":     slices.Concat(encodeRecord(1, 0, 1, 5), encodeRecord(1, 1, 1, 5)),
		"descending addresses": slices.Concat(encodeRecord(2, 0, 1, 5), encodeRecord(1, 0, 1, 5)),
	} {
		require.Error(t, encoded.Validate(), name)
	}
}
