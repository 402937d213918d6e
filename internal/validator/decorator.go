package validator

import (
	"net/http"
	"time"

	"github.com/proofrelay/proofrelay/internal/validator/bodies"
	"github.com/proofrelay/proofrelay/internal/validator/chain"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
	"github.com/proofrelay/proofrelay/internal/validator/peer"
)

// Decorator replaces parts of a validator while it is assembled. Only package validatortest replaces any,
// so a released program contains no faulty behavior.
type Decorator interface {
	ReadClock() time.Time
	DecorateEngine(consensus.EngineOptions, Components) consensus.EngineOptions
	DecorateAPIHandler(http.Handler) http.Handler
}

// Components is what a Decorator may use.
type Components struct {
	Tip    *chain.Tip
	Bodies *bodies.Cache
	Mesh   *peer.Mesh
}

type identityDecorator struct{}

func (identityDecorator) ReadClock() time.Time { return time.Now() }

func (identityDecorator) DecorateEngine(options consensus.EngineOptions, _ Components) consensus.EngineOptions {
	return options
}

func (identityDecorator) DecorateAPIHandler(handler http.Handler) http.Handler { return handler }
