// Package tomlfile reads and writes the project's TOML files. Reading is strict: an unknown key or
// an invalid value is an error that names the file and the key. So is an omitted key whose
// field has the tag `required:"true"`, which every field needs whose zero value is valid but is no default.
package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/proofrelay/proofrelay/internal/endpoints/baseurl"
	"github.com/proofrelay/proofrelay/internal/fileio/durablefile"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
)

// Document is the contents of one kind of file.
type Document interface {
	// Validate returns an error that names the first invalid key.
	Validate() error
}

// Load decodes the file at path over the defaults in document, and validates the result.
func Load(path string, document Document) error {
	text, err := textfile.ReadFile(path)
	if err != nil {
		return err
	}
	if err := decode(text, document); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decode(text []byte, document Document) error {
	text, err := io.ReadAll(textfile.NormalizeNewlines(bytes.NewReader(text)))
	if err != nil {
		return err
	}
	var root map[string]any
	if err := toml.Unmarshal(text, &root); err != nil {
		return describeSyntaxError(err)
	}
	err = assignStruct(reflect.ValueOf(document).Elem(), root, "")
	if errors.Is(err, errUnknownKey) {
		return cmp.Or(locateUnknownKey(text, document), err)
	}
	if err != nil {
		return err
	}
	return document.Validate()
}

// locateUnknownKey returns an error with the key's line, or nil if the library's decoder stops before it.
func locateUnknownKey(text []byte, document Document) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(document)
	unknown, ok := errors.AsType[*toml.StrictMissingError](err)
	if !ok {
		return nil
	}
	line, _ := unknown.Errors[0].Position()
	return fmt.Errorf("line %d: %w %q", line, errUnknownKey, strings.Join(unknown.Errors[0].Key(), "."))
}

func describeSyntaxError(err error) error {
	invalid, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	line, _ := invalid.Position()
	return fmt.Errorf("line %d: %w\n%s", line, err, baseurl.Redact(invalid.String()))
}

// Save validates document and writes it to path, atomically and durably.
func Save(path string, document Document) error {
	if err := document.Validate(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	text, err := toml.Marshal(document)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	mode := fs.FileMode(0o644)
	if replaced, err := os.Stat(path); err == nil {
		mode &= replaced.Mode().Perm() // The file may be private because it holds credentials.
	}
	return durablefile.Replace(path, text, mode)
}

// ResolvePath interprets a relative path in the file at documentPath as relative to that file's
// directory. An empty path stays empty.
func ResolvePath(documentPath, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(documentPath), path)
}

// CheckVersion returns an error unless the version key of a file is the supported one.
func CheckVersion(version, supported int) error {
	if version != supported {
		return fmt.Errorf("version is %d, but this release reads version %d", version, supported)
	}
	return nil
}
