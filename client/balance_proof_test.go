package client_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestBalanceProofVerifiesOfflineAndCannotBeAltered(t *testing.T) {
	n := startNetwork(t)
	n.commitTogether(n.signTransfer(7))
	n.publishBlocks()
	sender := senderKey.Address()
	balances, encoded, err := n.kestrel.sdk.GetBalanceProof(n.ctx, []protocol.Address{sender, {}, sender})
	require.NoError(t, err)
	require.NotEmpty(t, balances[0].Coins)
	verified, err := client.VerifyBalanceProof(n.config, encoded)
	require.NoError(t, err)
	require.Equal(t, []protocol.Address{{}, sender}, verified.Addresses)
	require.Equal(t, []client.Balances{balances[1], balances[0]}, verified.Balances)

	// A changed byte can be in a surplus vote, or name another empty account of the same leaf.
	for index := range encoded {
		altered := slices.Clone(encoded)
		altered[index] ^= 1
		if result, err := client.VerifyBalanceProof(n.config, altered); err == nil {
			require.Equal(t, verified.Height, result.Height, index)
			for position, address := range result.Addresses {
				expected := balances[1]
				if address == sender {
					expected = balances[0]
				}
				require.Equal(t, expected, result.Balances[position], index)
			}
		}
		_, err := client.VerifyBalanceProof(n.config, encoded[:index])
		require.Error(t, err, index)
	}

	_, single, err := n.kestrel.sdk.GetBalanceProof(n.ctx, []protocol.Address{sender})
	require.NoError(t, err)
	start := bytes.Index(single, append([]byte{1}, sender[:]...))
	_, err = client.VerifyBalanceProof(n.config, slices.Concat(single[:start], []byte{2}, single[start+1:], single[start+1:]))
	require.ErrorContains(t, err, "address 1 is not above its predecessor")
}
