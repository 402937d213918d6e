package mempool

// CountTransactions returns the number of pooled transactions.
func (p *Pool) CountTransactions() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	count := len(p.open.transactions)
	for _, pooled := range p.entries {
		count += len(pooled.transactions)
	}
	return count
}
