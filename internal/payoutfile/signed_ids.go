package payoutfile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// CreateStateDirectory returns the directory of the default stores of a network.
func CreateStateDirectory(networkID protocol.Hash) (string, error) {
	directory := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(directory) {
		home, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		directory = filepath.Join(home, ".local", "state")
	}
	directory = filepath.Join(directory, "proofrelay", "payout", networkID.String())
	return directory, durablefile.CreateDirectory(directory, 0o700)
}

// ReadSignedExpiry returns the last height at which ledgerID can execute a transaction that release 0.4.0 has signed for one
// of ids, or 0. That release made no claims. It listed its transactions in the file at path, which need not exist.
func ReadSignedExpiry(ctx context.Context, path, ledgerID string, ids []protocol.PaymentID) (expiry uint64, _ error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	file, err := store.OpenFile(path)
	for errors.Is(err, store.ErrLocked) && ctx.Err() == nil {
		file, err = store.OpenFile(path)
	}
	if err != nil {
		return 0, fmt.Errorf("%w; if it is damaged, stop the key's runs of release 0.4.0 and delete it five minutes later", err)
	}
	defer file.Close()
	keys := make([]string, len(ids))
	for index := range ids {
		keys[index] = string(ids[index][:])
	}
	err = file.View(func(tx store.Transaction) error {
		return tx.Get("v1/signed/"+ledgerID, keys, func(_ string, value []byte) error {
			var height uint64
			_, err := binary.Decode(value, binary.BigEndian, &height)
			expiry = max(expiry, height)
			return err
		})
	})
	return expiry, err
}
