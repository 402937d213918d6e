//go:build knownbugs

package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugOverspendingAccountsDisplaceABusierSender(t *testing.T) {
	_, _, refusedCount := runUnpaidLoad(t, unpaidLoad{requestSize: 2, senderCount: 1, feeMultiple: 1})
	require.Zero(t, refusedCount, "BUG: transactions that never paid got a sender refused while blocks had room")
}
