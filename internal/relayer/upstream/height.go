package upstream

import (
	"fmt"
	"time"
)

const (
	// finalizationSkew is how much later than another an honest validator may finalize a block.
	finalizationSkew = time.Second
	// provenHeightLifetime keeps a forged header of a ledger that has since been recovered from
	// disqualifying every validator for good.
	provenHeightLifetime = time.Minute
)

// RecordProvenHeight records the height of a verified header of the pool's ledger.
func (p *Pool) RecordProvenHeight(height uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height > p.provenHeight || time.Since(p.provenTime) > provenHeightLifetime {
		p.provenHeight = height
		p.provenTime = time.Now()
	}
}

// CheckHeight fails if an endpoint that reports height is provably behind its ledger.
func (p *Pool) CheckHeight(height uint64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	age := time.Since(p.provenTime)
	if height >= p.provenHeight || age > provenHeightLifetime || (height+1 == p.provenHeight && age < finalizationSkew) {
		return nil
	}
	return fmt.Errorf("height is %d, but the ledger has finalized height %d", height, p.provenHeight)
}
