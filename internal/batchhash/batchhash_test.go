package batchhash

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var algorithms = map[string]*Algorithm{"sha256": SHA256, "sha512": SHA512}

func TestDigestsEqualThoseOfTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		messageCount := rapid.IntRange(0, 100).Draw(t, "messageCount")
		minLength := rapid.IntRange(0, laneSize).Draw(t, "minLength")
		expected := make([][2][sha512.Size]byte, messageCount)
		actual := make([][2][sha512.Size]byte, messageCount)
		started := []*Batch{SHA256.StartBatch(), SHA512.StartBatch()}
		for index := range messageCount {
			message := rapid.SliceOfN(rapid.Byte(), minLength, minLength+laneSize).Draw(t, "message")
			prefixLength := rapid.IntRange(0, len(message)).Draw(t, "prefixLength")
			*(*[sha256.Size]byte)(expected[index][0][:]) = sha256.Sum256(message)
			expected[index][1] = sha512.Sum512(message)
			for batchIndex, batch := range started {
				batch.AddMessage(actual[index][batchIndex][:], message[:prefixLength], message[prefixLength:])
			}
			clear(message)
		}
		for _, batch := range started {
			batch.Finish()
		}
		require.Equal(t, expected, actual)
	})
}

func TestSelfTestAcceptsTheKernelAndRejectsAnErrorInAnyLane(t *testing.T) {
	for name, algorithm := range algorithms {
		correct := newKernel(algorithm.wordSize)
		if correct == nil {
			t.Skip("the processor lacks AVX-512 IFMA")
		}
		require.NotNil(t, algorithm.getKernel(), name)
		for offset := 0; offset < len(laneDigests{}); offset += sha256.Size {
			require.False(t, algorithm.passesSelfTest(func(digests *laneDigests, messages *laneMessages, blockCount int) {
				correct(digests, messages, blockCount)
				digests[offset] ^= 1
			}), "%s, offset %d", name, offset)
		}
	}
}

func BenchmarkHashMessage(b *testing.B) {
	for name, algorithm := range algorithms {
		for _, hashLanes := range []kernel{nil, algorithm.getKernel()} {
			b.Run(fmt.Sprintf("%s/vector=%t", name, hashLanes != nil), func(b *testing.B) {
				batch := &Batch{algorithm: algorithm, hashLanes: hashLanes}
				message := make([]byte, blockWordCount*algorithm.wordSize+1)
				for b.Loop() {
					batch.AddMessage(message, nil, message)
				}
			})
		}
	}
}
