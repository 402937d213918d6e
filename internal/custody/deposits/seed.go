package deposits

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/protocol"
)

const (
	sweepMemoPrefix = "custody sweep"
	sweepTagSize    = 12
)

// FormatColdMemo returns the memo of a sweep from the hot wallet to coldAddress. Its tag keeps a withdrawal from having it by accident.
func FormatColdMemo(coldAddress protocol.Address) string {
	digest := sha256.Sum256(coldAddress[:])
	return sweepMemoPrefix + " " + hex.EncodeToString(digest[:sweepTagSize])
}

// IsColdMemo reports whether a send of the hot wallet to receiver with memo is a sweep. It needs no configuration, so it also
// recognizes the sweeps to an earlier cold address.
func IsColdMemo(memo string, receiver protocol.Address) bool {
	return strings.HasPrefix(memo, sweepMemoPrefix) && memo == FormatColdMemo(receiver)
}

// Seed is the secret from which the key of every derived deposit address follows.
type Seed struct{ key protocol.PrivateKey }

// NewSeed uses the 32 secret bytes of key as the seed.
func NewSeed(key protocol.PrivateKey) *Seed { return &Seed{key} }

// DeriveKey returns the SLIP-10 key whose path has the eight big-endian 32-bit words of the SHA-256 of customerID, each
// without its highest bit. Funds depend on this function, so it must never change.
func (s *Seed) DeriveKey(customerID string) protocol.PrivateKey {
	digest, secret, path := sha256.Sum256([]byte(customerID)), s.key.Seed(), []byte("m")
	for word := range slices.Chunk(digest[:], 4) {
		path = fmt.Appendf(path, "/%d'", binary.BigEndian.Uint32(word)&math.MaxInt32)
	}
	key, err := client.DeriveKey(secret[:], string(path))
	if err != nil {
		panic(err) // The size of the seed and the form of the path are fixed.
	}
	return key
}

// FormatSweepMemo returns the memo of a sweep from a derived address. Only the seed's owner can compute it, so a block
// alone tells a sweep from a deposit, also while a restored database lacks the sender.
func (s *Seed) FormatSweepMemo(sender, receiver protocol.Address) string {
	secret := s.key.Seed()
	mac := hmac.New(sha256.New, secret[:])
	mac.Write(slices.Concat([]byte(sweepMemoPrefix), sender[:], receiver[:]))
	return sweepMemoPrefix + " " + hex.EncodeToString(mac.Sum(nil)[:sweepTagSize])
}

// isSweep accepts a nil s.
func (s *Seed) isSweep(send *client.Deposit) bool {
	return s != nil && strings.HasPrefix(send.Memo, sweepMemoPrefix) && send.Memo == s.FormatSweepMemo(send.Sender, send.Receiver)
}

// BindSeed stores the first seed of a database, and refuses any other afterwards, also a nil one.
func BindSeed(ctx context.Context, db *database.DB, seed *Seed) error {
	var batch database.Batch
	var publicKey, stored string
	if seed != nil {
		publicKey = seed.key.PublicKey().String()
		batch.Exec(`INSERT INTO deposit_seed VALUES (0, $1) ON CONFLICT DO NOTHING`, publicKey)
	}
	batch.Query(database.ScanInto(&stored), `SELECT public_key FROM deposit_seed`)
	if err := db.Write(ctx, &batch); err != nil || stored == publicKey {
		return err
	}
	return fmt.Errorf("the database derives its addresses from the seed with public key %s; set deposits.seed_file to that key file", stored)
}
