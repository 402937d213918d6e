package migrate

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/proofrelay/proofrelay/payout/store"
	"github.com/proofrelay/proofrelay/protocol"
)

// CopyStore initializes the search of an empty destination from the first of paths that is a store of release 0.3.0 for
// networkID and sender. That release kept one such file per ledger, and a cache of the other ledger beside each. They may
// know payments in blocks that are pruned by now. A file that cannot be opened is skipped, because the search then reads the blocks.
func CopyStore(destination store.Store, networkID protocol.Hash, sender string, paths ...string) error {
	var isStarted bool
	err := destination.View(func(tx store.Transaction) error {
		nextHeight, err := getCursor(tx)
		isStarted = nextHeight > 1
		return err
	})
	for _, path := range paths {
		if err != nil || isStarted {
			break
		}
		if _, statErr := os.Stat(path); statErr != nil {
			continue
		}
		source, openErr := store.OpenFile(path)
		if openErr != nil {
			continue
		}
		err = source.View(func(sourceTx store.Transaction) error {
			storedNetworkID, storedSender, ownerErr := GetStoreOwner(sourceTx)
			if isStarted = ownerErr == nil && storedNetworkID == networkID && storedSender == sender; !isStarted {
				return nil
			}
			return destination.Update(func(tx store.Transaction) error { return copyTables(tx, sourceTx) })
		})
		_ = source.Close() // Nothing was written.
	}
	return err
}

func copyTables(destination, source store.Transaction) error {
	for _, table := range []string{
		string(metadataTable), string(entriesTable), string(attributedTable), string(paymentsTable), string(skippedRangesTable),
		string(recordsTable), string(cursorTable), string(distinctIDsTable),
	} {
		err := source.Scan(table, []string{""}, func(_ int, key string, value []byte) error { return destination.Put(table, key, bytes.Clone(value)) })
		if err != nil {
			return err
		}
	}
	return nil
}

// ListOtherLedgerStores returns the files in which release 0.3.0 may have kept the payments of otherSender, the best first: its default
// store, the store of its latest run, and the cache beside the store of sender at storePath. stateDirectory may be empty.
func ListOtherLedgerStores(stateDirectory, storePath string, networkID protocol.Hash, sender, otherSender string) (paths []string) {
	if stateDirectory != "" {
		defaultPath := filepath.Join(stateDirectory, otherSender+".db")
		latestPath, _ := os.ReadFile(defaultPath + ".latest") // An unreadable file gives an empty path.
		paths = []string{defaultPath, string(latestPath)}
	}
	owner := protocol.HashBytes([]byte(networkID.String() + sender))
	return append(paths, fmt.Sprintf("%s.%x.cache", storePath, owner[:4]))
}
