package simulation_test

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
	"github.com/proofrelay/proofrelay/api/proofrelay/v1/proofrelayv1connect"
	"github.com/proofrelay/proofrelay/internal/validator"
	"github.com/proofrelay/proofrelay/internal/validator/consensus"
)

// validatorProbe is a validator.Decorator that records admissions and proposals. It changes only a liar's answers.
type validatorProbe struct {
	consensus.Application
	server *server
}

func (validatorProbe) ReadClock() time.Time { return time.Now() }

func (p validatorProbe) DecorateEngine(options consensus.EngineOptions, _ validator.Components) consensus.EngineOptions {
	options.Application = validatorProbe{options.Application, p.server}
	return options
}

func (p validatorProbe) BuildProposal(ctx context.Context, proposal consensus.Proposal) ([][]byte, error) {
	p.server.cluster.recorder.recordProposal(p.server, proposal.Height)
	return p.Application.BuildProposal(ctx, proposal)
}

func (p validatorProbe) CheckProposal(ctx context.Context, proposal consensus.Proposal) (bool, error) {
	isAccepted, err := p.Application.CheckProposal(ctx, proposal)
	if !isAccepted && err == nil {
		p.server.cluster.checkRejectedProposal(p.server, proposal)
	}
	return isAccepted, err
}

func (p validatorProbe) FinalizeBlock(ctx context.Context, decision consensus.Decision) (consensus.Outcome, error) {
	p.server.cluster.recorder.recordDecision(p.server, decision.Height, mustSucceed(decision.BuildHeader()).Hash())
	return p.Application.FinalizeBlock(ctx, decision)
}

func (p validatorProbe) DecorateAPIHandler(handler http.Handler) http.Handler {
	return p.server.cluster.wrapValidatorHandler(p.server, p.recordSubmissions(handler))
}

func (p validatorProbe) recordSubmissions(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, proofrelayv1connect.LedgerServiceSubmitTransactionsProcedure) {
			handler.ServeHTTP(writer, request)
			return
		}
		copying := &copyingWriter{ResponseWriter: writer}
		handler.ServeHTTP(copying, request)
		if writer.Header().Get("Content-Type") != "application/proto" {
			return // An error is JSON.
		}
		var response proofrelayv1.SubmitTransactionsResponse
		panicOnError(proto.Unmarshal(copying.body.Bytes(), &response))
		callerName := p.server.cluster.network.GetHostName(request.RemoteAddr)
		p.server.cluster.recorder.recordSubmission(p.server.Name, callerName, response.GetResults())
	})
}

type copyingWriter struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (w *copyingWriter) Write(data []byte) (int, error) {
	w.body.Write(data)
	return w.ResponseWriter.Write(data)
}

func (w *copyingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
