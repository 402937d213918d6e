package client_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
)

func TestReadDepositsEndsAtItsLastHeightOrAtAnOutage(t *testing.T) {
	n := startNetwork(t)
	expected := n.commitDeposits()
	pruneHistory(n.kestrel.validators[:3], 1)
	n.publishBlocks()
	readFirstBlock := func() (deposits []client.Deposit, _ error) {
		for page, err := range n.kestrel.sdk.ReadDeposits(n.ctx, receiver, client.Cursor{}, 1) {
			if deposits = append(deposits, page.Deposits...); err != nil {
				return nil, err
			}
		}
		return deposits, nil
	}
	deposits, err := readFirstBlock()
	require.NoError(t, err)
	require.Equal(t, expected[:2], deposits)

	injectFault(n.kestrel.validators[3:], failWithCode(connect.CodeUnavailable))
	_, err = readFirstBlock()
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrHistoryPruned)
	require.ErrorContains(t, err, n.kestrel.validators[3].address)
}

func TestHeaderOfAnUnreachableArchiveIsNotPruned(t *testing.T) {
	n := startNetwork(t)
	n.commitDeposits()
	pruneHistory(n.kestrel.validators[:3], 2)
	n.publishBlocks()
	injectFault(n.kestrel.validators[3:], failWithCode(connect.CodeUnavailable))
	_, err := n.kestrel.sdk.GetHeader(n.ctx, 1)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrHistoryPruned)
}
