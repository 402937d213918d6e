package withdrawals

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestConcurrentAdmissionsCannotExceedADailyLimit(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		db := custodytest.OpenDatabase(t, location, Schemas...)
		// The second limit needs a shift.
		for denom, tenth := range map[string]string{"small": "10", "large": "1000000000000000000000000000001"} {
			unit, err := protocol.ParseAmount("amount", tenth)
			require.NoError(t, err)
			limit, _ := unit.Mul(10)
			key := token{"kestrel", denom}
			s := &Service{policy: &policy{limits: map[token]Limit{key: {PerDay: &limit}}, dailyLedgers: make([]*client.Ledger, 1)}}
			baselines := amounts[token]{key: convertAmount(unit)}
			reserveTenths := func(count uint64) (*database.Batch, error) {
				var read, write database.Batch
				totals := s.readAcceptedTotals(&read)
				require.NoError(t, db.Read(t.Context(), &read))
				amount, _ := unit.Mul(count)
				err := totals.reserveAmount(baselines, Content{Ledger: key.ledger, Denom: denom, Amount: amount})
				totals.writeAdditions(&write, baselines)
				return &write, err
			}
			// All three read the counter before any writes it.
			var writes [3]*database.Batch
			for index := range writes {
				writes[index], err = reserveTenths(4)
				require.NoError(t, err)
			}
			require.NoError(t, db.Write(t.Context(), writes[0]))
			require.NoError(t, db.Write(t.Context(), writes[1]))
			require.ErrorIs(t, db.Write(t.Context(), writes[2]), database.ErrConstraint)
			_, err = reserveTenths(2)
			require.ErrorContains(t, err, "that remain of the limit")

			baselines[key] = new(big.Int)
			write, err := reserveTenths(1)
			require.NoError(t, err)
			require.NoError(t, db.Write(t.Context(), write))
		}
	})
}
