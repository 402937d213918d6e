// Package store defines the storage interface of package payout, and implements it on a file.
package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrRolledBack means that a Store lacks a write of this process, as after a failover to an asynchronous replica.
// A restart continues from what the Store has.
var ErrRolledBack = errors.New("the database was replaced by an older copy, so the program must restart")

// Store is a transactional key-value database. A program may keep its own tables in it.
type Store interface {
	// Update runs update atomically and in isolation from every other transaction, also of another process. If it
	// returns nil, the changes survive a power loss. If update fails, nothing changes.
	Update(update func(Transaction) error) error
	// View is Update for a function that does not write.
	View(read func(Transaction) error) error
}

// Transaction accesses tables, which are empty until their first Put. A key may contain any byte, and a value is
// JSON. Reads take many keys, so that a round of withdrawals needs few round trips to a remote database. They call
// visit in any order. It must not use the transaction, or keep value.
type Transaction interface {
	// Get visits those of keys that are present.
	Get(table string, keys []string, visit func(key string, value []byte) error) error
	Put(table, key string, value []byte) error
	Delete(table, key string) error
	// Scan visits the keys that start with one of prefixes.
	Scan(table string, prefixes []string, visit func(prefixIndex int, key string, value []byte) error) error
}

// Table is the name of a table whose values have type V.
type Table[V any] string

// Get returns the zero value if key is absent.
func (t Table[V]) Get(tx Transaction, key string) (value V, err error) {
	values, err := t.GetAll(tx, []string{key})
	return values[key], err
}

// GetAll returns the values of those of keys that are present.
func (t Table[V]) GetAll(tx Transaction, keys []string) (map[string]V, error) {
	values := make(map[string]V)
	if len(keys) == 0 {
		return values, nil
	}
	return values, tx.Get(string(t), keys, func(key string, encoded []byte) (err error) {
		values[key], err = t.decodeValue(key, encoded)
		return err
	})
}

// Read is Get in a transaction of its own.
func (t Table[V]) Read(store Store, key string) (value V, err error) {
	err = store.View(func(tx Transaction) error {
		value, err = t.Get(tx, key)
		return err
	})
	return value, err
}

// Put inserts or replaces the value of key.
func (t Table[V]) Put(tx Transaction, key string, value V) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return tx.Put(string(t), key, encoded)
}

// PutAll writes in key order. bbolt splits pages only at the commit, so a random order takes quadratic time.
func (t Table[V]) PutAll(tx Transaction, values map[string]V) error {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if err := t.Put(tx, key, values[key]); err != nil {
			return err
		}
	}
	return nil
}

// Delete removes key, if it is present.
func (t Table[V]) Delete(tx Transaction, key string) error { return tx.Delete(string(t), key) }

// Scan returns the values whose keys start with prefix.
func (t Table[V]) Scan(tx Transaction, prefix string) (map[string]V, error) {
	values, err := t.ScanAll(tx, []string{prefix})
	return values[0], err
}

// ScanAll returns the result of Scan for each of prefixes.
func (t Table[V]) ScanAll(tx Transaction, prefixes []string) ([]map[string]V, error) {
	values := make([]map[string]V, len(prefixes))
	for index := range values {
		values[index] = make(map[string]V)
	}
	return values, tx.Scan(string(t), prefixes, func(prefixIndex int, key string, encoded []byte) (err error) {
		values[prefixIndex][key], err = t.decodeValue(key, encoded)
		return err
	})
}

func (t Table[V]) decodeValue(key string, encoded []byte) (value V, err error) {
	if err := json.Unmarshal(encoded, &value); err != nil {
		return value, fmt.Errorf("key %q of table %s: %w", key, string(t), err)
	}
	return value, nil
}
