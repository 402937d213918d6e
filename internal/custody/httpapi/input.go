package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/proofrelay/proofrelay/protocol"
)

// maxDiscardedSize is how much of an oversized body is read. Many clients read the response only once they have sent the
// whole body, and would otherwise see a reset connection, which tells them to repeat the request.
const maxDiscardedSize = 256 << 20

// escapePattern matches an escaped backslash, a surrogate pair or, failing that, half of one.
var escapePattern = regexp.MustCompile(`\\(?i:\\|ud[89ab]..\\ud[c-f]..|ud[89a-f]..)`)

// DecodeBody reads one JSON object of at most maxSize bytes into destination. It refuses unknown and repeated fields.
func DecodeBody(request *http.Request, maxSize int64, destination any) error {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxSize+1))
	switch {
	case err != nil:
		return Invalidf("read the body: %v", err)
	case int64(len(body)) > maxSize:
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedSize) // The response is the same after any result.
		return Errorf(http.StatusRequestEntityTooLarge, CodeTooLarge, "the body exceeds %d bytes", maxSize)
	case !utf8.Valid(body):
		return Invalidf("the body is not UTF-8")
	case slices.ContainsFunc(escapePattern.FindAll(body, -1), func(escape []byte) bool { return len(escape) == len(`\ud800`) }):
		// Decoding would replace it by U+FFFD, and so make different identifiers equal.
		return Invalidf("the body escapes one half of a surrogate pair")
	}
	body = bytes.TrimPrefix(body, []byte("\uFEFF"))
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(destination)
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
		return Invalidf("field %s cannot be a JSON %s", mismatch.Field, mismatch.Value)
	} else if err != nil {
		return Invalidf("the body is not the expected JSON object: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return Invalidf("the body continues after its JSON value")
	}
	if !bytes.HasPrefix(bytes.TrimSpace(body), []byte("{")) {
		return Invalidf("the body is not a JSON object")
	}
	return checkDistinctFields(json.NewDecoder(bytes.NewReader(body)))
}

// checkDistinctFields reads one valid JSON value, and refuses it if an object at any depth has a field twice. Decoding would take
// the last value, whereas a proxy that approves requests may take the first.
func checkDistinctFields(decoder *json.Decoder) error {
	start, err := decoder.Token()
	if _, isNested := start.(json.Delim); !isNested {
		return err
	}
	var names []string
	for decoder.More() {
		if start == json.Delim('{') {
			token, _ := decoder.Token()
			name, _ := token.(string)
			if slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(name, other) }) {
				return Invalidf("the body has the field %s twice", protocol.QuoteText(name))
			}
			names = append(names, name)
		}
		if err := checkDistinctFields(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// ParseQuery returns the query parameters. It refuses a repeated one, and one that is not among names.
func ParseQuery(request *http.Request, names ...string) (url.Values, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, Invalidf("the query is malformed: %v", err)
	}
	for name, values := range query {
		if !slices.Contains(names, name) || len(values) > 1 {
			return nil, Invalidf("query parameter %s is unknown or repeated; this route has %q", protocol.QuoteText(name), names)
		}
	}
	return query, nil
}

// ParseInteger returns the query parameter name, or defaultValue if it is absent.
func ParseInteger(query url.Values, name string, defaultValue, minimum, maximum uint64) (uint64, error) {
	if !query.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(query.Get(name), 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, Invalidf("%s is %s, expected an integer from %d to %d", name, protocol.QuoteText(query.Get(name)), minimum, maximum)
	}
	return value, nil
}

// CheckIdentifier refuses a value of field that is empty, has more than maxSize bytes, is not UTF-8 or has a control character.
func CheckIdentifier(field, value string, maxSize int) error {
	if value == "" || len(value) > maxSize || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return Invalidf("%s is %s, expected 1 to %d bytes of UTF-8 without control characters", field, protocol.QuoteText(value), maxSize)
	}
	return nil
}
