package payoutstore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/proofrelay/proofrelay/internal/custody/custodytest"
	"github.com/proofrelay/proofrelay/internal/custody/payoutstore"
	"github.com/proofrelay/proofrelay/payout/store"
)

const numbers store.Table[int] = "numbers"

func TestTransactionsAreIsolatedAndReadTheirOwnWrites(t *testing.T) {
	custodytest.RunOnEachDatabase(t, func(t *testing.T, location string) {
		db := custodytest.OpenDatabase(t, location, payoutstore.Schema)
		s := payoutstore.New(db, "first")
		require.NoError(t, s.Update(func(tx store.Transaction) error {
			return numbers.PutAll(tx, map[string]int{"a\xff": 1, "a\xff\x00": 2, "a\xff\xff": 3, "b": 4})
		}))
		failure := errors.New("failure")
		require.ErrorIs(t, s.Update(func(tx store.Transaction) error {
			require.NoError(t, errors.Join(numbers.Delete(tx, "a\xff"), numbers.Put(tx, "a\xff\x00", 5), numbers.Put(tx, "a\xffc", 6)))
			values, err := numbers.Scan(tx, "a\xff")
			require.NoError(t, err)
			require.Equal(t, map[string]int{"a\xff\x00": 5, "a\xff\xff": 3, "a\xffc": 6}, values)
			values, err = numbers.GetAll(tx, []string{"a\xff", "a\xffc", "b"})
			require.NoError(t, err)
			require.Equal(t, map[string]int{"a\xffc": 6, "b": 4}, values)
			return failure
		}), failure)

		var increments errgroup.Group
		for range 8 {
			increments.Go(func() error {
				return s.Update(func(tx store.Transaction) error {
					value, err := numbers.Get(tx, "a\xff")
					return errors.Join(err, numbers.Put(tx, "a\xff", value+1))
				})
			})
		}
		require.NoError(t, increments.Wait())
		for name, expected := range map[string]int{"first": 9, "second": 0} {
			value, err := numbers.Read(payoutstore.New(db, name), "a\xff")
			require.NoError(t, err)
			require.Equal(t, expected, value, name)
		}
	})
}
