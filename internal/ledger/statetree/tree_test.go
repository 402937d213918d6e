package statetree_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/internal/ledger/statetree"
)

type byteTree = statetree.Tree[statetree.Bytes]

var byteGenerator = rapid.SampledFrom([]byte{0, 1, 2, 3, 6, 0x0f, 0x10, 0x80, 0xff})

// keyGenerator draws prefix-free keys: the first byte is the number of bytes that follow.
var keyGenerator = rapid.Map(rapid.SliceOfN(byteGenerator, 0, 3), func(suffix []byte) string {
	return string(append([]byte{byte(len(suffix))}, suffix...))
})

var valueGenerator = rapid.StringN(1, 4, -1)

func buildTree(model map[string]string) byteTree {
	editor := byteTree{}.Edit()
	for key, value := range model {
		editor.Set([]byte(key), statetree.Bytes(value))
	}
	return editor.Commit()
}

func collectKeys(entries iter.Seq2[[]byte, statetree.Bytes]) (keys []string) {
	for key := range entries {
		keys = append(keys, string(key))
	}
	return keys
}

func filterKeys(model map[string]string, keep func(key string) bool) (keys []string) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if keep(key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// computeReferenceRoot hashes the crit-bit tree of sortedKeys from its definition, with one leaf per key.
func computeReferenceRoot(model map[string]string, sortedKeys []string) [32]byte {
	if len(sortedKeys) == 0 {
		return [32]byte{}
	}
	if key := sortedKeys[0]; len(sortedKeys) == 1 {
		valueHash := sha256.Sum256([]byte(model[key]))
		return sha256.Sum256(slices.Concat([]byte{0, byte(len(key))}, []byte(key), []byte{32}, valueHash[:]))
	}
	for bitIndex := 0; ; bitIndex++ {
		split := slices.IndexFunc(sortedKeys, func(key string) bool { return key[bitIndex/8]&(0x80>>(bitIndex%8)) != 0 })
		if split > 0 {
			left := computeReferenceRoot(model, sortedKeys[:split])
			right := computeReferenceRoot(model, sortedKeys[split:])
			return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
		}
	}
}

func TestEveryVersionKeepsItsContentsAndAHistoryIndependentRoot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		editor := byteTree{}.Edit()
		model := map[string]string{}
		var trees []byteTree
		var models []map[string]string
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				for key, value := range rapid.MapOf(keyGenerator, valueGenerator).Draw(t, "entries") {
					editor.Set([]byte(key), statetree.Bytes(value))
					model[key] = value
				}
			},
			"delete": func(t *rapid.T) {
				for _, key := range rapid.SliceOf(keyGenerator).Draw(t, "keys") {
					value, found := editor.Get([]byte(key))
					require.Equal(t, model[key], string(value))
					require.Equal(t, found, editor.Delete([]byte(key)))
					delete(model, key)
				}
			},
			"commit": func(*rapid.T) {
				trees = append(trees, editor.Commit())
				models = append(models, maps.Clone(model))
			},
		})
		for index, tree := range trees {
			actual := map[string]string{}
			for key, value := range tree.All() {
				actual[string(key)] = string(value)
			}
			require.Equal(t, models[index], actual)
			require.Len(t, actual, tree.Len())
			require.Equal(t, computeReferenceRoot(actual, slices.Sorted(maps.Keys(actual))), tree.Root())
		}
	})
}

func TestRangeAndPrefixAcceptArbitraryBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := rapid.MapOf(keyGenerator, valueGenerator).Draw(t, "model")
		tree := buildTree(model)
		for range 20 {
			start := rapid.SliceOfN(byteGenerator, 0, 5).Draw(t, "start")
			end := rapid.SliceOfN(byteGenerator, 1, 5).Draw(t, "end")
			inRange := func(key string) bool { return key >= string(start) && key < string(end) }
			hasPrefix := func(key string) bool { return strings.HasPrefix(key, string(start)) }
			require.Equal(t, filterKeys(model, inRange), collectKeys(tree.Range(start, end)))
			require.Equal(t, filterKeys(model, hasPrefix), collectKeys(tree.Prefix(start)))
		}
	})
}

func TestLookupDistinguishesLongKeysBelowTheParentOfAShortKey(t *testing.T) {
	keys := [][]byte{{3, 0, 0, 0}, {3, 0, 0x80, 0}, {1, 0}}
	editor := byteTree{}.Edit()
	for _, key := range keys {
		editor.Set(key, key)
	}
	for _, key := range keys {
		value, _ := editor.Commit().Get(key)
		require.EqualValues(t, key, value)
	}
}

func TestSetPanicsOnKeysThatDifferOnlyByTrailingZeros(t *testing.T) {
	editor := buildTree(map[string]string{"\x01": "value"}).Edit()
	require.Panics(t, func() { editor.Set([]byte{1, 0}, statetree.Bytes("value")) })
}

func TestSnapshotRestoresTheRootAndLeavesLaterBytesUnread(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := buildTree(rapid.MapOf(keyGenerator, valueGenerator).Draw(t, "model"))
		var stream bytes.Buffer
		require.NoError(t, tree.WriteSnapshot(&stream))
		truncated := stream.Bytes()[:rapid.IntRange(0, stream.Len()-1).Draw(t, "length")]
		_, err := statetree.ReadSnapshot(bytes.NewReader(truncated), statetree.DecodeBytes)
		require.Error(t, err)

		stream.WriteString("next section")
		restored, err := statetree.ReadSnapshot(&stream, statetree.DecodeBytes)
		require.NoError(t, err)
		require.Equal(t, tree.Root(), restored.Root())
		require.Equal(t, "next section", stream.String())
	})
}

// Long keys would let a snapshot build a chain, whose insertions take quadratic time.
func TestSnapshotWithAnInvalidKeySizeIsRefused(t *testing.T) {
	for key, expectedError := range map[string]string{strings.Repeat("b", 33): "field size 33", "a2x": "another size"} {
		stream := binary.BigEndian.AppendUint64(nil, 2)
		for _, field := range []string{"a1", "value", key, "value"} {
			stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(field))), field...)
		}
		_, err := statetree.ReadSnapshot(bytes.NewReader(stream), statetree.DecodeBytes)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestConsecutiveKeysShareTheirAllocations(t *testing.T) {
	const keyCount = 100_000
	const maxBytesPerKey = 80
	alloctest.RequireAtMost(t, keyCount*maxBytesPerKey, func() {
		editor := byteTree{}.Edit()
		key := make([]byte, 9)
		for index := range uint64(keyCount) {
			binary.BigEndian.PutUint64(key[1:], index)
			editor.Set(key, commitmentValue[:8])
		}
		require.Equal(t, keyCount, editor.Commit().Len())
	})
}

func FuzzReadSnapshot(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, buildTree(map[string]string{"a1": "x", "a2": "y", "b": "z"}).WriteSnapshot(&seed))
	f.Add(seed.Bytes())
	f.Add(bytes.Replace(seed.Bytes(), []byte("a2"), []byte("a1"), 1))
	f.Add(bytes.Repeat([]byte{0xff}, 16))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		const bufferBytes = 2 << 20
		alloctest.RequireAtMost(t, bufferBytes+alloctest.DefaultBytesPerInputByte*len(encoded), func() {
			_, _ = statetree.ReadSnapshot(bytes.NewReader(encoded), statetree.DecodeBytes)
		})
		reader := bytes.NewReader(encoded)
		tree, err := statetree.ReadSnapshot(reader, statetree.DecodeBytes)
		if err != nil {
			return
		}
		root, err := statetree.HashSnapshot(bytes.NewReader(encoded), func(_, _ []byte) {})
		require.NoError(t, err)
		require.Equal(t, tree.Root(), root)
		var rewritten bytes.Buffer
		require.NoError(t, tree.WriteSnapshot(&rewritten))
		require.Equal(t, encoded[:len(encoded)-reader.Len()], rewritten.Bytes())
	})
}
