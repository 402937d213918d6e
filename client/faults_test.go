package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/wrapperspb"

	proofrelayv1 "github.com/proofrelay/proofrelay/api/proofrelay/v1"
)

// fault edits a validator's honest response in place, delays it, or replaces it by an error.
type fault func(ctx context.Context, response proto.Message) error

// injectFault applies injected to every later response of validators. nil makes them honest again.
func injectFault(validators []*testValidator, injected fault) {
	for _, v := range validators {
		v.mutex.Lock()
		v.fault = injected
		v.mutex.Unlock()
	}
}

// editResponses returns a fault that edits the responses of type R.
func editResponses[R proto.Message](edit func(response R)) fault {
	return func(_ context.Context, response proto.Message) error {
		if typed, ok := response.(R); ok {
			edit(typed)
		}
		return nil
	}
}

// replaceResponses returns a fault that answers with replacement whenever a response has its type.
func replaceResponses(replacement proto.Message) fault {
	return editResponses(func(response proto.Message) {
		if proto.MessageName(response) == proto.MessageName(replacement) {
			proto.Reset(response)
			proto.Merge(response, replacement)
		}
	})
}

// withoutArchive returns injected for validators that serve no archive.
func withoutArchive(injected fault) fault {
	return func(ctx context.Context, response proto.Message) error {
		if _, isArchive := response.(*archiveResponse); isArchive {
			return errors.New("injected failure of the archive")
		}
		return injected(ctx, response)
	}
}

// refuseArchive makes validators serve no archive, like those of release 0.3.0.
var refuseArchive = withoutArchive(func(context.Context, proto.Message) error { return nil })

// hideBlocks returns a fault that hides every settlement and delivery, and the blocks up to lastHeight.
func hideBlocks(lastHeight uint64) fault {
	return withoutArchive(func(ctx context.Context, response proto.Message) error {
		if page, _ := response.(*proofrelayv1.GetBlockEventsResponse); len(page.GetBlocks()) > 0 && page.GetBlocks()[0].GetHeight() <= lastHeight {
			return failWithCode(connect.CodeOutOfRange)(ctx, response)
		}
		return hideBatchEvents(ctx, response)
	})
}

func failWithCode(code connect.Code) fault {
	return func(context.Context, proto.Message) error {
		return connect.NewError(code, errors.New("injected failure"))
	}
}

func delayResponses(delay time.Duration) fault {
	return func(ctx context.Context, _ proto.Message) error {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		return ctx.Err()
	}
}

var withholdResponses = delayResponses(time.Hour)

func clearResponses(_ context.Context, response proto.Message) error {
	proto.Reset(response)
	return nil
}

func countRequests(validators []*testValidator) (requestCount int) {
	for _, v := range validators {
		v.mutex.Lock()
		requestCount += v.requestCount
		v.mutex.Unlock()
	}
	return requestCount
}

// archiveResponse stands for a file of a validator's archive, which a fault can delay or refuse, but not edit. It has the URL's path.
type archiveResponse = wrapperspb.StringValue

// tamperingTransport applies each validator's fault to its successful responses.
type tamperingTransport struct {
	http.RoundTripper
	validators []*testValidator
}

func (t *tamperingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	index := slices.IndexFunc(t.validators, func(v *testValidator) bool { return v.address == request.URL.Host })
	if index < 0 { // A mirror.
		return t.RoundTripper.RoundTrip(request)
	}
	v := t.validators[index]
	v.mutex.Lock()
	v.requestCount++
	injected := v.fault
	v.mutex.Unlock()

	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && injected != nil && strings.Contains(request.URL.Path, "/archive/") {
		if err := injected(request.Context(), wrapperspb.String(request.URL.Path)); err != nil {
			return nil, errors.Join(err, response.Body.Close())
		}
		return response, nil
	}
	if err != nil || injected == nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	message, err := decodeResponse(path.Base(request.URL.Path), response.Body)
	if err != nil {
		return nil, err
	}
	recorder := httptest.NewRecorder()
	if failure := injected(request.Context(), message); failure != nil {
		err = connect.NewErrorWriter().Write(recorder, request, failure)
		return recorder.Result(), err
	}
	encoded, err := proto.Marshal(message)
	recorder.Header().Set("Content-Type", response.Header.Get("Content-Type"))
	recorder.Body = bytes.NewBuffer(encoded)
	return recorder.Result(), err
}

func decodeResponse(method string, body io.ReadCloser) (proto.Message, error) {
	defer body.Close()
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("proofrelay.v1." + method + "Response"))
	if err != nil {
		return nil, err
	}
	message := messageType.New().Interface()
	encoded, err := io.ReadAll(body)
	return message, errors.Join(err, proto.Unmarshal(encoded, message))
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newResponse consumes request and returns a successful response of its content type.
func newResponse(request *http.Request, body io.ReadCloser) *http.Response {
	_, _ = io.Copy(io.Discard, request.Body)
	_ = request.Body.Close()
	header := http.Header{"Content-Type": {request.Header.Get("Content-Type")}}
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: header, Body: body}
}
