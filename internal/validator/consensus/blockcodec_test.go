package consensus

import (
	"bytes"
	"cmp"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

// visitScalars calls visit for every integer, string, byte string and time in a protobuf message.
func visitScalars(path string, value reflect.Value, visit func(path string, scalar reflect.Value)) {
	switch value.Interface().(type) {
	case []byte, time.Time:
		visit(path, value)
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		visitScalars(path, value.Elem(), visit)
	case reflect.Struct:
		for index := range value.NumField() {
			visitScalars(path+"."+value.Type().Field(index).Name, value.Field(index), visit)
		}
	case reflect.Slice:
		for index := range value.Len() {
			visitScalars(path, value.Index(index), visit)
		}
	default:
		visit(path, value)
	}
}

func alterScalar(scalar reflect.Value) {
	switch value := scalar.Interface().(type) {
	case []byte:
		altered := make([]byte, cmp.Or(len(value), protocol.HashSize))
		copy(altered, value)
		altered[0] ^= 1
		scalar.SetBytes(altered)
	case time.Time:
		scalar.Set(reflect.ValueOf(value.Add(time.Nanosecond)))
	case string:
		scalar.SetString(value + "x")
	case uint32, uint64:
		scalar.SetUint(scalar.Uint() + 1)
	default:
		scalar.SetInt(scalar.Int() + 1)
	}
}

// This test finds the fields by reflection, so it also covers one that a CometBFT release adds.
func TestEveryBlockFieldIsHashedOrChecked(t *testing.T) {
	f := newChainFixture(t)
	unhashedPaths := map[string]bool{}
	for blockCount := range 2 {
		chain := f.appendBlocks(f.openChain(), blockCount)
		state, err := chain.loadState()
		require.NoError(t, err)
		block := f.buildNextBlock(chain).block
		require.NoError(t, checkUnhashedFields(block, state.ChainID, state.LastValidators))
		var message cmtproto.Block
		require.NoError(t, message.Unmarshal(f.encodeBlock(block)))
		for _, alter := range []func(reflect.Value){alterScalar, reflect.Value.SetZero} {
			visitScalars("", reflect.ValueOf(&message), func(path string, scalar reflect.Value) {
				defer scalar.Set(reflect.ValueOf(scalar.Interface()))
				alter(scalar)
				encoded, err := message.Marshal()
				require.NoError(t, err)
				if twin, err := decodeBlock(encoded); err == nil && twin.HashesTo(block.Hash()) &&
					!bytes.Equal(encoded, f.encodeBlock(block)) {
					unhashedPaths[path] = true
					require.Error(t, checkUnhashedFields(twin, state.ChainID, state.LastValidators), path)
				}
			})
		}
	}
	require.Equal(t, []string{
		".LastCommit.BlockID.Hash", ".LastCommit.BlockID.PartSetHeader.Hash", ".LastCommit.BlockID.PartSetHeader.Total",
		".LastCommit.Height", ".LastCommit.Round",
	}, slices.Sorted(maps.Keys(unhashedPaths)))
}

func FuzzDecodeBlock(fuzzer *testing.F) {
	f := newChainFixture(fuzzer)
	fuzzer.Add(f.encodeBlock(f.buildNextBlock(f.appendBlocks(f.openChain(), 1)).block))
	// Each list in turn has a million empty elements.
	for listField, elementField := range map[protowire.Number]byte{dataField: 1, evidenceField: 1, lastCommitField: 4} {
		var encoded []byte
		for field := headerField; field <= lastCommitField; field++ {
			var elements []byte
			if field == listField {
				elements = bytes.Repeat([]byte{elementField<<3 | 2, 0}, 1<<20)
			}
			encoded = protowire.AppendBytes(protowire.AppendTag(encoded, field, protowire.BytesType), elements)
		}
		alloctest.RequireAtMost(fuzzer, 64<<10, func() {
			_, err := decodeBlock(encoded)
			require.Error(fuzzer, err)
		})
	}
	fuzzer.Fuzz(func(t *testing.T, encoded []byte) {
		alloctest.RequireBounded(t, len(encoded), func() {
			if block, err := decodeBlock(encoded); err == nil {
				require.Empty(t, block.Evidence.Evidence)
				require.Equal(t, len(encoded), block.Size())
			}
		})
	})
}
