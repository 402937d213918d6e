package rest

import (
	"cmp"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/proofrelay/proofrelay/protocol"
)

// queryReader reads a request's query parameters. Its first error is sticky.
type queryReader struct {
	unread url.Values
	err    error
}

func newQueryReader(request *http.Request) *queryReader {
	values, err := url.ParseQuery(request.URL.RawQuery)
	reader := &queryReader{unread: values}
	if err != nil {
		reader.rejectValue("query", request.URL.RawQuery, "URL-encoded parameters")
	}
	return reader
}

func (r *queryReader) rejectValue(name, value, expectation string) {
	r.err = cmp.Or(r.err, protocol.Rejectf(protocol.CodeInvalidField, name, value, "expected %s", expectation))
}

// readOptional returns nil if the parameter is absent.
func (r *queryReader) readOptional(name string) *string {
	values := r.unread[name]
	delete(r.unread, name)
	if len(values) == 0 {
		return nil
	}
	if len(values) > 1 {
		r.rejectValue(name, values[1], "the parameter only once")
	}
	return &values[0]
}

func (r *queryReader) readText(name string) string { return *cmp.Or(r.readOptional(name), new("")) }

// readNumber returns 0 if the parameter is absent.
func (r *queryReader) readNumber(name string) uint64 {
	return r.parseNumber(name, cmp.Or(r.readText(name), "0"))
}

func (r *queryReader) parseNumber(name, text string) uint64 {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		r.rejectValue(name, text, "a decimal number below 2^64")
	}
	return number
}

// readChoice returns one of choices, and the first if the parameter is absent.
func (r *queryReader) readChoice(name string, choices ...string) string {
	text := cmp.Or(r.readText(name), choices[0])
	if !slices.Contains(choices, text) {
		r.rejectValue(name, text, "one of "+strings.Join(choices, ", "))
	}
	return text
}

// readUnixMilliseconds returns 0 only if the parameter is absent.
func (r *queryReader) readUnixMilliseconds(name string) int64 {
	text := r.readText(name)
	if text == "" {
		return 0
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		r.rejectValue(name, text, "an RFC 3339 time such as 2027-01-31T00:00:00Z")
	}
	return max(instant.UnixMilli(), 1)
}

// finishReading also rejects unknown parameters, since a misspelled filter would silently select other rows.
func (r *queryReader) finishReading() error {
	if names := slices.Sorted(maps.Keys(r.unread)); len(names) > 0 {
		r.rejectValue("query", names[0], "a parameter that /v1/openapi.yaml lists")
	}
	return r.err
}
