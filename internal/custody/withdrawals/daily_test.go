package withdrawals

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"testing"
	"time"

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
			known := &baseline{offsets: amounts[token]{key: convertAmount(unit)}, heights: map[string]uint64{key.ledger: 9}}
			reserveTenths := func(count uint64) (*database.Batch, error) {
				var read, write database.Batch
				totals := s.readAcceptedTotals(&read)
				require.NoError(t, db.Read(t.Context(), &read))
				amount, _ := unit.Mul(count)
				err := totals.reserveAmount(known, Content{Ledger: key.ledger, Denom: denom, Amount: amount})
				totals.writeAdditions(&write, known)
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

			// A term starts after the last block that the baseline has read.
			var start database.Batch
			s.policy.requireHeight(&start, key.ledger, 10)
			require.NoError(t, db.Write(t.Context(), &start))
			known.offsets[key] = new(big.Int)
			write, err := reserveTenths(1)
			require.NoError(t, err)
			require.ErrorIs(t, db.Write(t.Context(), write), database.ErrConstraint)
			known.heights[key.ledger] = 10
			write, err = reserveTenths(1)
			require.NoError(t, err)
			require.NoError(t, db.Write(t.Context(), write))
		}
	})
}

func TestDayBeginsBeforeAnEstimateThatIsTooHigh(t *testing.T) {
	day := time.Date(2030, time.January, 31, 0, 0, 0, 0, time.UTC)
	for _, firstHeight := range []uint64{1, 300, 1000, 1001} {
		height, err := findEarlierHeight(day, 1000, func(height uint64) (time.Time, error) {
			return day.Add(time.Duration(int64(height)-int64(firstHeight)) * time.Millisecond), nil
		})
		require.NoError(t, err)
		require.Less(t, height, firstHeight)
	}
}

func TestNewerRowNeverOvertakesOneThatMayFitLater(t *testing.T) {
	key := token{"kestrel", "uusd"}
	p := &policy{limits: map[token]Limit{key: {PerDay: new(protocol.NewAmount(100))}}}
	var rows []*Withdrawal
	for _, amount := range []uint64{101, 10, 90, 5} {
		rows = append(rows, &Withdrawal{ID: fmt.Sprint(amount), Content: Content{Ledger: key.ledger, Denom: key.denom, Amount: protocol.NewAmount(amount)}})
	}
	// The second total is that after midnight.
	for paidAmount, expected := range map[int64][]string{50: {"101", "5", "90"}, 0: {"101", "5"}} {
		excessKeys := make(map[string]bool)
		p.selectExcessRows(rows, amounts[string]{key.denom: big.NewInt(paidAmount)}, excessKeys)
		require.Equal(t, expected, slices.Sorted(maps.Keys(excessKeys)))
	}
}
