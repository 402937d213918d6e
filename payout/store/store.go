// Package store defines the storage interface of package payout, and implements it on a file.
package store

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// Store is a transactional key-value database. A program may keep its own tables in it.
type Store interface {
	// Update runs update atomically and in isolation from every other transaction, also of another process. If it
	// returns nil, the changes survive a power loss. If update fails, nothing changes.
	Update(update func(Transaction) error) error
	// View is Update for a function that does not write.
	View(read func(Transaction) error) error
}

// Transaction accesses tables, which are empty until their first Put. A key may contain any byte, and a value is
// JSON. A returned value is valid until the transaction ends.
type Transaction interface {
	// Get returns nil if key is absent.
	Get(table, key string) ([]byte, error)
	Put(table, key string, value []byte) error
	Delete(table, key string) error
	// Scan visits the keys that start with prefix, in any order. visit must not use the transaction.
	Scan(table, prefix string, visit func(key string, value []byte) error) error
}

// Table is the name of a table whose values have type V.
type Table[V any] string

// Get returns the zero value if key is absent.
func (t Table[V]) Get(tx Transaction, key string) (value V, err error) {
	encoded, err := tx.Get(string(t), key)
	if err != nil || encoded == nil {
		return value, err
	}
	return t.decodeValue(key, encoded)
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
	values := make(map[string]V)
	return values, tx.Scan(string(t), prefix, func(key string, encoded []byte) (err error) {
		values[key], err = t.decodeValue(key, encoded)
		return err
	})
}

func (t Table[V]) decodeValue(key string, encoded []byte) (value V, err error) {
	if err := json.Unmarshal(encoded, &value); err != nil {
		return value, fmt.Errorf("key %q of table %s: %w", key, string(t), err)
	}
	return value, nil
}
