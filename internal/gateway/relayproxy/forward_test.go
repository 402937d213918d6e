package relayproxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi"
	"github.com/proofrelay/proofrelay/internal/apiserver/relayapi/senders"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestEvictedDeliveryThatIsPooledIsNotRequestedForOneInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockInterval = 12 * time.Second
		table := newForwardedTable(blockInterval)
		var offers []relayapi.Offer
		for index, outcome := range []error{nil, relayapi.ErrPoolFull, nil} {
			key := protocol.RelayKey{Kind: protocol.RelayReceiveBatch, Index: uint64(index)}
			item := &forwardedItem{verifiedItem: verifiedItem{key: key}, validatorAnswer: newUploadAnswer(relayapi.ConvertOutcome(outcome))}
			table.items.storeValue(key, item, maxTableBytes/2)
			offers = append(offers, relayapi.Offer{Key: key})
		}
		sender := senders.NewSender(senders.ID{})
		require.Equal(t, []relayapi.Answer{{}, {IsMissing: true}, {}}, table.answerOffers(sender, offers))
		time.Sleep(blockInterval)
		require.True(t, table.answerOffers(sender, offers[:1])[0].IsMissing)
	})
}
