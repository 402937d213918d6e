package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
)

func TestTruncatedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "store")
	file, err := OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, file.Update(func(tx Transaction) error { return Table[int]("table").Put(tx, "key", 1) }))
	require.NoError(t, file.Close())
	require.NoError(t, os.Truncate(path, int64(3*os.Getpagesize())))
	_, err = OpenFile(path)
	require.ErrorContains(t, err, "file is truncated")
}

func TestChangedBitIsRefusedOrHarmless(t *testing.T) {
	const table Table[string] = "marked table"
	expected := make(map[string]string)
	for index := range 100 {
		expected[fmt.Sprintf("marked key %03d", index)] = fmt.Sprintf("marked value %0200d", index)
	}
	path := filepath.Join(t.TempDir(), "store")
	file, err := OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, file.Update(func(tx Transaction) error {
		return table.PutAll(tx, map[string]string{"deleted": "1", "marked key 000": "replaced"})
	}))
	require.NoError(t, file.Update(func(tx Transaction) error {
		return errors.Join(table.PutAll(tx, expected), table.Delete(tx, "deleted"), table.Delete(tx, "absent"))
	}))
	require.NoError(t, file.Close())
	file, err = OpenFile(path)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	contents, err := os.ReadFile(path)
	require.NoError(t, err)

	// The matches are in the table's name, in the keys of leaf and branch pages, in values and in free pages.
	for offset := range contents {
		if !bytes.HasPrefix(contents[offset:], []byte("marked")) {
			continue
		}
		damaged := bytes.Clone(contents)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		file, err := OpenFile(path)
		if err != nil {
			require.ErrorContains(t, err, "file is damaged")
			continue
		}
		for key, value := range expected {
			actual, err := table.Read(file, key)
			require.NoError(t, err)
			require.Equal(t, value, actual)
		}
		require.NoError(t, file.Close())
	}
}

func TestWriteOfAnEarlierReleaseIsNoDamage(t *testing.T) {
	const table Table[int] = "table"
	path := filepath.Join(t.TempDir(), "store")
	for expected := 1; expected <= 2; expected++ {
		database, err := bolt.Open(path, 0o600, nil)
		require.NoError(t, err)
		require.NoError(t, database.Update(func(tx *bolt.Tx) error { return table.Put(fileTransaction{tx, new(uint64)}, "key", expected) }))
		require.NoError(t, database.Close())
		for range 2 {
			file, err := OpenFile(path)
			require.NoError(t, err)
			actual, err := table.Read(file, "key")
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			require.NoError(t, file.Update(func(tx Transaction) error { return table.Put(tx, "other", expected) }))
			require.NoError(t, file.Close())
		}
	}
}
