// Package tomlfile reads and writes the project's TOML files. Reading is strict: an unknown key or
// an invalid value is an error that names the file, the line and the key. So is an omitted key whose
// field has the tag `required:"true"`, which every field needs whose zero value is valid but is no default.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"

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
	keys, err := parseOutline(text, document)
	if err != nil {
		return err
	}
	if text, err = keys.normalizeScalars(); err != nil {
		return err
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(document); err != nil {
		return describeError(err)
	}
	if err := keys.checkRequiredKeys(); err != nil {
		return err
	}
	return document.Validate()
}

func describeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	invalid, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return err
	}
	line, _ := invalid.Position()
	if len(invalid.Key()) > 0 {
		return fmt.Errorf("line %d: key %q: %w", line, strings.Join(invalid.Key(), "."), err)
	}
	return fmt.Errorf("line %d: %w\n%s", line, err, invalid.String())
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
	return durablefile.Replace(path, text, 0o644)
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
