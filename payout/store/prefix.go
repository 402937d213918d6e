package store

// WithPrefix returns a store whose tables are those of parent that start with prefix. It lets two payers use one database.
func WithPrefix(parent Store, prefix string) Store { return prefixedStore{parent, prefix} }

type prefixedStore struct {
	parent Store
	prefix string
}

func (s prefixedStore) Update(update func(Transaction) error) error {
	return s.parent.Update(func(tx Transaction) error { return update(prefixedTransaction{tx, s.prefix}) })
}

func (s prefixedStore) View(read func(Transaction) error) error {
	return s.parent.View(func(tx Transaction) error { return read(prefixedTransaction{tx, s.prefix}) })
}

type prefixedTransaction struct {
	parent Transaction
	prefix string
}

func (t prefixedTransaction) Get(table string, keys []string, visit func(key string, value []byte) error) error {
	return t.parent.Get(t.prefix+table, keys, visit)
}

func (t prefixedTransaction) Put(table, key string, value []byte) error {
	return t.parent.Put(t.prefix+table, key, value)
}

func (t prefixedTransaction) Delete(table, key string) error {
	return t.parent.Delete(t.prefix+table, key)
}

func (t prefixedTransaction) Scan(table string, prefixes []string, visit func(prefixIndex int, key string, value []byte) error) error {
	return t.parent.Scan(t.prefix+table, prefixes, visit)
}
