package custody

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/proofrelay/proofrelay/internal/custody/database"
	"github.com/proofrelay/proofrelay/internal/custody/withdrawals"
	"github.com/proofrelay/proofrelay/internal/fileio/textfile"
	"github.com/proofrelay/proofrelay/internal/fileio/tomlfile"
)

const (
	// ConfigVersion is the version of custody.toml.
	ConfigVersion = 1
	// DefaultListenAddress is on loopback.
	DefaultListenAddress = "127.0.0.1:7400"
	// TokenVariable names the environment variable that replaces token_file.
	TokenVariable = "PROOFRELAY_CUSTODY_TOKEN"

	minTokenLength = 32
)

// Config is the contents of custody.toml. It names the files that hold secrets, and holds none itself.
type Config struct {
	Version     int    `toml:"version" required:"true"`
	NetworkFile string `toml:"network_file"`
	// KeyFile is the hot wallet's key, or describes its external signer.
	KeyFile        string `toml:"key_file" required:"true"`
	PassphraseFile string `toml:"passphrase_file,omitempty"`
	// Database is the path of the embedded database, or a postgres:// URL.
	Database string `toml:"database"`

	ListenAddress string `toml:"listen_address"`
	// TokenFile has one token per line. Several allow a rotation.
	TokenFile          string `toml:"token_file,omitempty"`
	TLSCertificateFile string `toml:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `toml:"tls_key_file,omitempty"`
	// AllowPlaintext permits a ListenAddress that is not on loopback without TLS.
	AllowPlaintext bool   `toml:"allow_plaintext,omitempty"`
	MetricsAddress string `toml:"metrics_address,omitempty"`

	Withdrawals withdrawals.Config `toml:"withdrawals,omitempty"`
	depositConfig

	// path is the file against which resolvePath resolves.
	path string
}

// NewConfig returns the defaults of a file at path.
func NewConfig(path string) *Config {
	return &Config{Version: ConfigVersion, NetworkFile: "network.toml", Database: "custody.db", ListenAddress: DefaultListenAddress, path: path}
}

// LoadConfig reads and validates the file at path, and resolves its relative paths against the file's directory.
func LoadConfig(path string) (*Config, error) {
	c := NewConfig(path)
	if err := tomlfile.Load(path, c); err != nil {
		// The further lines of a syntax error quote the file, into which somebody may have pasted a secret.
		if summary, _, hasExcerpt := strings.Cut(err.Error(), "\n"); hasExcerpt {
			err = errors.New(summary)
		}
		return nil, err
	}
	for _, field := range []*string{&c.NetworkFile, &c.KeyFile, &c.PassphraseFile, &c.TokenFile, &c.TLSCertificateFile, &c.TLSKeyFile} {
		*field = c.resolvePath(*field)
	}
	if !database.IsURL(c.Database) {
		c.Database = c.resolvePath(c.Database)
	}
	return c, nil
}

func (c *Config) resolvePath(path string) string { return tomlfile.ResolvePath(c.path, path) }

// Validate implements tomlfile.Document.
func (c *Config) Validate() error {
	if err := tomlfile.CheckVersion(c.Version, ConfigVersion); err != nil {
		return err
	}
	host, _, err := net.SplitHostPort(c.ListenAddress)
	switch {
	case err != nil:
		return fmt.Errorf("listen_address is %q, expected HOST:PORT", c.ListenAddress)
	case (c.TLSCertificateFile == "") != (c.TLSKeyFile == ""):
		return errors.New("tls_certificate_file and tls_key_file need each other")
	case c.TLSKeyFile == "" && !c.AllowPlaintext && host != "localhost" && !net.ParseIP(host).IsLoopback():
		return fmt.Errorf("listen_address %s is not on loopback, so the token would cross the network unencrypted; "+
			"set tls_certificate_file and tls_key_file, or allow_plaintext", c.ListenAddress)
	case c.KeyFile == "" || c.Database == "" || c.NetworkFile == "":
		return errors.New("key_file, network_file and database must not be empty")
	case !database.IsURL(c.Database) && strings.Contains(c.Database, "="):
		return errors.New("database looks like a connection string, expected a postgres:// URL or the path of a file")
	}
	return nil
}

// loadTokens never quotes a token in an error.
func (c *Config) loadTokens() ([]string, error) {
	source, text := "$"+TokenVariable, os.Getenv(TokenVariable)
	if c.TokenFile != "" {
		contents, err := textfile.ReadFile(c.TokenFile)
		if errors.Is(err, os.ErrNotExist) {
			// The value may be a token that was pasted in place of a path.
			return nil, errors.New("token_file names no existing file; it takes the path of a file that holds the token")
		} else if err != nil {
			return nil, fmt.Errorf("token_file: %w", err)
		}
		source, text = c.TokenFile, string(contents)
	}
	tokens := strings.Fields(text)
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s has no token; write the output of `openssl rand -hex 32` to token_file or $%s", source, TokenVariable)
	}
	for index, token := range tokens {
		if len(token) < minTokenLength {
			return nil, fmt.Errorf("token %d of %s has %d characters, expected at least %d", index+1, source, len(token), minTokenLength)
		}
	}
	return tokens, nil
}
