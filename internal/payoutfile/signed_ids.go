package payoutfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/proofrelay/proofrelay/client"
	"github.com/proofrelay/proofrelay/internal/fileio/boltfile"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// ErrSignedElsewhere accompanies client.ErrUnavailable while a transaction with the same ID may execute on the other ledger.
var ErrSignedElsewhere = errors.New("a run has signed it for the other ledger")

// SignedIDs is a file with the payment IDs that the runs of one key have signed, on either ledger and with any store.
//
// A lookup shows only that an ID is unused up to some height, so it misses a pending payment. Before a run submits
// anything, it therefore records its IDs and their expiry here, in the same transaction in which it checks that the other
// ledger has none with an expiry above that height. Of two runs that pay one ID from different ledgers, only the first
// passes. The file is open only during that transaction, so runs do not wait for each other.
type SignedIDs struct {
	Path                    string
	LedgerID, OtherLedgerID string
}

// SignedID is a payment ID and the last height that can execute its transaction, which is 0 before it is signed.
type SignedID struct {
	PaymentID        protocol.PaymentID
	ValidUntilHeight uint64
	// Text names the ID in an error.
	Text string
}

// getBucketName returns the name of a bucket that maps each payment ID to its highest expiry, in big-endian order.
func getBucketName(ledgerID string) []byte { return []byte("v1/signed/" + ledgerID) }

// Reserve records ids, unless one was signed for the other ledger with an expiry above unusedHeight. That is the height
// up to which the other ledger is known to have used none of them.
func (s SignedIDs) Reserve(ctx context.Context, ids []SignedID, unusedHeight uint64) error {
	database, err := s.openDatabase(ctx)
	if err != nil {
		return fmt.Errorf("open %s: %w; if it is damaged, stop the key's runs and delete it five minutes later", s.Path, err)
	}
	defer database.Close()
	// bbolt splits pages only at the commit, so a random order takes quadratic time.
	slices.SortFunc(ids, func(a, b SignedID) int { return bytes.Compare(a.PaymentID[:], b.PaymentID[:]) })
	getExpiry := func(bucket *bolt.Bucket, id *SignedID) (height uint64) {
		if bucket != nil {
			_, _ = binary.Decode(bucket.Get(id.PaymentID[:]), binary.BigEndian, &height) // An absent key leaves 0.
		}
		return height
	}
	checkIDs := func(tx *bolt.Tx) error {
		other := tx.Bucket(getBucketName(s.OtherLedgerID))
		for index := range ids {
			if height := getExpiry(other, &ids[index]); height > unusedHeight {
				return fmt.Errorf("%w: id %q waits until ledger %s shows it unused at height %d, because %w",
					client.ErrUnavailable, ids[index].Text, s.OtherLedgerID, height, ErrSignedElsewhere)
			}
		}
		return nil
	}
	if !slices.ContainsFunc(ids, func(id SignedID) bool { return id.ValidUntilHeight != 0 }) {
		return database.View(checkIDs)
	}
	return database.Update(func(tx *bolt.Tx) error {
		own, err := tx.CreateBucketIfNotExists(getBucketName(s.LedgerID))
		if err == nil {
			err = checkIDs(tx)
		}
		for index := 0; index < len(ids) && err == nil; index++ {
			if id := &ids[index]; id.ValidUntilHeight > getExpiry(own, id) {
				err = own.Put(id.PaymentID[:], binary.BigEndian.AppendUint64(nil, id.ValidUntilHeight))
			}
		}
		return err
	})
}

// openDatabase waits while another run has the file. Unlike store.OpenFile, it does not read all of it.
func (s SignedIDs) openDatabase(ctx context.Context) (*bolt.DB, error) {
	if _, err := os.Stat(s.Path); errors.Is(err, fs.ErrNotExist) {
		// This creates the file atomically. If that fails, so does the open below, unless another run has created it.
		if file, err := store.OpenFile(s.Path); err == nil {
			_ = file.Close()
		}
	}
	for ctx.Err() == nil {
		database, err := boltfile.OpenReadOnly(s.Path)
		if err == nil && database.Close() == nil {
			database, err = bolt.Open(s.Path, 0o600, &bolt.Options{Timeout: boltfile.LockTimeout, FreelistType: bolt.FreelistMapType})
		}
		if !errors.Is(err, bolterrors.ErrTimeout) {
			return database, err
		}
	}
	return nil, ctx.Err()
}
