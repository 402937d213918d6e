package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/btcutil/bech32"
	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/stretchr/testify/require"

	"github.com/proofrelay/proofrelay/internal/alloctest"
	"github.com/proofrelay/proofrelay/protocol"
)

func TestAddressParsingIgnoresCaseAndSurroundingSpace(t *testing.T) {
	text := protocol.FormatAddress("kestrel", exampleKey.Address())
	for _, variant := range []string{text, strings.ToUpper(text), " " + text + "\r\n"} {
		address, err := protocol.ParseAddress("receiver", "kestrel", variant)
		require.NoError(t, err)
		require.Equal(t, exampleKey.Address(), address)
	}
}

func TestMistypedAddressIsRejected(t *testing.T) {
	text := protocol.FormatAddress("kestrel", exampleKey.Address())
	oldChecksum, err := bech32.Encode("kestrel", make([]byte, 32))
	require.NoError(t, err)
	tooShort, err := bech32.EncodeM("kestrel", make([]byte, 24))
	require.NoError(t, err)
	variants := []string{oldChecksum, tooShort, text[:len(text)-1]}
	for index := range text {
		if text[index] != 'q' {
			variants = append(variants, text[:index]+"q"+text[index+1:])
		}
	}
	for _, variant := range variants {
		_, err := protocol.ParseAddress("receiver", "kestrel", variant)
		require.ErrorContains(t, err, `receiver "`+variant+`"`)
	}
	_, err = protocol.ParseAddress("receiver", "osprey", text)
	require.Equal(t, protocol.CodeWrongLedger, protocol.GetRejectionCode(err))
}

func TestAmountIsDecimalAndFits256Bits(t *testing.T) {
	const maxText = "115792089237316195423570985008687907853269984665640564039457584007913129639935"
	maxAmount, err := protocol.ParseAmount("amount", maxText)
	require.NoError(t, err)
	require.Equal(t, maxText, maxAmount.String())
	_, ok := maxAmount.Add(protocol.NewAmount(1))
	require.False(t, ok)
	_, ok = protocol.NewAmount(1).Sub(protocol.NewAmount(2))
	require.False(t, ok)

	for _, text := range []string{"-1", "+1", "1.5", "1,000", "1_000", "1 000", "1e3", "0x10", "1+000000000000000001", maxText[:len(maxText)-1] + "6"} {
		_, err := protocol.ParseAmount("fee", text)
		require.ErrorContains(t, err, `fee "`+text+`"`)
	}
}

func TestSplitFeeGivesRemainderToValidators(t *testing.T) {
	for fee, expected := range map[uint64][2]uint64{0: {0, 0}, 2: {0, 2}, 3: {1, 1}, 11: {3, 5}} {
		relayShare, proposerShare := protocol.SplitFee(protocol.NewAmount(fee))
		require.Equal(t, protocol.NewAmount(expected[0]), relayShare)
		require.Equal(t, protocol.NewAmount(expected[1]), proposerShare)
	}
}

func TestConvertDenomMintsAndReturnsVouchers(t *testing.T) {
	route := protocol.Route{SourceID: "kestrel", DestinationID: "osprey"}
	require.Equal(t, "kestrel/uusd", route.ConvertDenom("uusd"))
	require.Equal(t, "uusd", route.Reverse().ConvertDenom("kestrel/uusd"))
}

func TestCommitmentBindsRoute(t *testing.T) {
	commitment := exampleBatch.ComputeCommitment(protocol.Route{SourceID: "ab", DestinationID: "c"})
	require.NotEqual(t, commitment, exampleBatch.ComputeCommitment(protocol.Route{SourceID: "c", DestinationID: "ab"}))
	require.NotEqual(t, commitment, exampleBatch.ComputeCommitment(protocol.Route{SourceID: "a", DestinationID: "bc"}))
}

func TestMerkleRootMatchesCometBFT(t *testing.T) {
	var leaves [][]byte
	var leafHashes []protocol.Hash
	for leafCount := range 70 {
		require.Equal(t, protocol.Hash(merkle.HashFromByteSlices(leaves)), protocol.ComputeMerkleRoot(leafHashes))
		leaf := make([]byte, 3*leafCount)
		leaves = append(leaves, leaf)
		leafHashes = append(leafHashes, protocol.HashLeaf(leaf))
	}
}

func TestBitmapOrderAndBounds(t *testing.T) {
	bitmap := protocol.NewBitmap(10)
	bitmap.Set(0)
	bitmap.Set(9)
	require.Equal(t, protocol.Bitmap{0b1, 0b10}, bitmap)
	require.False(t, bitmap.IsSet(16))
	for packetCount, expected := range map[int]bool{8: false, 9: false, 10: true, 16: true, 17: false} {
		require.Equal(t, expected, bitmap.IsValidFor(packetCount), "packet count %d", packetCount)
	}
}

func TestInvalidValidatorSetIsRejected(t *testing.T) {
	valid := protocol.Validator{PublicKey: protocol.PublicKey{1}, Power: 1}
	for expectedError, validators := range map[string][]protocol.Validator{
		"expected 1 to 100 validators": nil,
		"is repeated":                  {valid, valid},
		"is missing or zero":           {{Power: 1}},
		`power "0"`:                    {{PublicKey: valid.PublicKey}},
		`power "1099511627777"`:        {{PublicKey: valid.PublicKey, Power: protocol.MaxVotingPower + 1}},
	} {
		_, err := protocol.NewValidatorSet(validators)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestThresholdsAreStrict(t *testing.T) {
	set := protocol.ValidatorSet{{Power: 21}}
	require.False(t, set.ExceedsOneThird(7))
	require.True(t, set.ExceedsOneThird(8))
	require.False(t, set.ExceedsTwoThirds(14))
	require.True(t, set.ExceedsTwoThirds(15))
}

func TestScheduleRoundsToSlots(t *testing.T) {
	schedule := protocol.Schedule{GenesisTime: time.Unix(1000, 0), BlockInterval: 12 * time.Second}
	require.Zero(t, schedule.GetSlot(time.Unix(900, 0)))
	require.EqualValues(t, 1, schedule.GetSlot(time.Unix(1023, 0)))
	require.Equal(t, time.Unix(1036, 0), schedule.GetNextSlotTime(time.Unix(1024, 0)))
	require.EqualValues(t, 1, schedule.CountBlocks(12*time.Second))
	require.EqualValues(t, 2, schedule.CountBlocks(13*time.Second))
}

func TestRejectionEscapesAndTruncatesValue(t *testing.T) {
	message := protocol.Rejectf(protocol.CodeInvalidField, "memo", "\x1b[2J\n"+strings.Repeat("m", 1000), "too long").Error()
	require.Contains(t, message, `memo "\x1b[2J\nmmm`)
	require.Less(t, len(message), 200)
}

func FuzzParseText(f *testing.F) {
	f.Add(protocol.FormatAddress("kestrel", protocol.Address{1}))
	f.Add(" 00120 ")
	f.Fuzz(func(t *testing.T, text string) {
		alloctest.RequireBounded(t, len(text), func() {
			_, _, _ = protocol.ParseAnyAddress("address", text)
			_, _ = protocol.ParseAmount("amount", text)
		})
		normalized := strings.ToLower(strings.TrimSpace(text))
		if ledgerID, address, err := protocol.ParseAnyAddress("address", text); err == nil {
			require.Equal(t, normalized, protocol.FormatAddress(ledgerID, address))
		}
		if amount, err := protocol.ParseAmount("amount", text); err == nil {
			require.Equal(t, strings.TrimLeft(normalized, "0"), strings.TrimLeft(amount.String(), "0"))
		}
	})
}
