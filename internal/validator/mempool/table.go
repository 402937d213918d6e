package mempool

import (
	"slices"

	"github.com/proofrelay/proofrelay/internal/hashindex"
)

// table is an insert-only map that needs much less memory than a built-in one. The zero value is
// empty. A returned pointer is valid until the next insertion.
type table[Key comparable, Value any] struct {
	keys   hashindex.Index[Key]
	values []Value
}

// find returns the value of key, or nil.
func (t *table[Key, Value]) find(key Key) *Value {
	if index, found := t.keys.Find(key); found {
		return &t.values[index]
	}
	return nil
}

func (t *table[Key, Value]) set(key Key, value Value) *Value {
	index, inserted := t.keys.Insert(key)
	if inserted {
		t.values = slices.Grow(t.values, cap(t.keys.Keys())-index)[:index+1]
	}
	t.values[index] = value
	return &t.values[index]
}

// reserveLike makes room for as many keys as other has. Growing a large table would hold Pool.mutex for
// hundreds of milliseconds.
func (t *table[Key, Value]) reserveLike(other *table[Key, Value]) { t.keys.Reserve(other.keys.Len()) }
