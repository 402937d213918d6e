package admission

import (
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Connections cost nothing, so their own rates are also charged to their address. Each rate class has a separate token
// bucket there, and a flood empties only those of the connections that behave like its own.
const (
	// connectionsPerRateClass is the rate of a class, as a multiple of Limits.ConnectionRequestRate.
	connectionsPerRateClass = 8
	// A connection is new until establishedAge.
	establishedAge = 2 * time.Second
	// A connection is light, or moderate, below these fractions of Limits.ConnectionRequestRate.
	lightRateDivisor    = 32
	moderateRateDivisor = 4
)

// rateClass groups an address's connections by their age and their recent request rate.
type rateClass int

const (
	newLightClass rateClass = iota
	newHeavyClass
	lightClass
	moderateClass
	heavyClass
	excessiveClass
	rateClassCount
)

// requestMeter measures the request rate of one connection, refused requests included.
type requestMeter struct {
	openTime time.Time

	mutex sync.Mutex
	// recentCount decays with a time constant of one second, so it approaches the requests per second.
	recentCount float64
	updateTime  time.Time
}

// classifyRequest counts one request. connectionRate is Limits.ConnectionRequestRate.
func (m *requestMeter) classifyRequest(connectionRate float64) rateClass {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	recentCount := m.recentCount * math.Exp(-now.Sub(m.updateTime).Seconds())
	m.recentCount, m.updateTime = recentCount+1, now
	isNew := now.Sub(m.openTime) < establishedAge
	isLight := recentCount < connectionRate/lightRateDivisor
	switch {
	case isNew && isLight:
		return newLightClass
	case isNew:
		return newHeavyClass
	case isLight:
		return lightClass
	case recentCount < connectionRate/moderateRateDivisor:
		return moderateClass
	case recentCount < connectionRate:
		return heavyClass
	default:
		return excessiveClass
	}
}

// classLimiters are the token buckets of one address. Each is allocated at its first use.
type classLimiters struct {
	mutex    sync.Mutex
	limiters [rateClassCount]*rate.Limiter
}

func (l *classLimiters) takeToken(class rateClass, connectionRate int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limiters[class] == nil {
		l.limiters[class] = newRateLimiter(connectionsPerRateClass * connectionRate)
	}
	return l.limiters[class].Allow()
}

func (r *requestState) takeConnectionToken() bool {
	connectionRate := r.controller.limits.ConnectionRequestRate
	class := r.connection.meter.classifyRequest(float64(connectionRate))
	return r.connection.limiter.Allow() && r.quota.classRequests.takeToken(class, connectionRate)
}

func (r *requestState) checkRequestRate() error {
	r.controller.load.recordRequest(r.quota.address)
	r.chargeIntake()
	// A proxy's connection carries many clients, so its own rate is available to none of them.
	if (!r.isForwarded && r.takeConnectionToken()) || r.quota.requests.Allow() {
		return nil
	}
	r.pauseAfterRefusal()
	c := r.controller
	c.refusals.WithLabelValues("request_rate").Inc()
	return NewRetryError(fmt.Errorf("request rate exceeds %d/s per connection, for at most %d similar connections, plus %d/s per address",
		c.limits.ConnectionRequestRate, connectionsPerRateClass, c.limits.AddressRequestRate), retryDelay)
}
