package chain

import (
	"context"
	"errors"
	"time"

	"github.com/proofrelay/proofrelay/internal/archive"
	"github.com/proofrelay/proofrelay/internal/sdk/remote"
	"github.com/proofrelay/proofrelay/lightclient"
)

// archivedHeaderTimeout bounds the requests to one endpoint that the verification of an archived header needs.
const archivedHeaderTimeout = 10 * time.Second

// OpenArchive returns the archive of this ledger at location, a URL or the path of a directory. It trusts the network's
// certificate authority and the system's roots.
func (l *Ledger) OpenArchive(location string) (archive.Source, error) {
	return archive.ParseSource(location, l.Connections.ArchiveClient)
}

// ListMirrors returns the archives of the network file.
func (l *Ledger) ListMirrors() (sources []archive.Source) {
	for _, url := range l.config.Archives {
		source, _ := l.OpenArchive(url) // New has validated it.
		sources = append(sources, source)
	}
	return sources
}

// ListArchiveSources returns the mirrors, and then the archives of the network file's gateways and validators.
func (l *Ledger) ListArchiveSources() []archive.Source {
	sources := l.ListMirrors()
	for _, endpoint := range l.Pool.ListInOrder(nil) {
		sources = append(sources, archive.NewHTTPSource(endpoint.URL+archive.EndpointPath, endpoint.HTTPClient))
	}
	return sources
}

// GetArchiveAnchor returns the anchor at the highest height that a quorum reports.
func (l *Ledger) GetArchiveAnchor(ctx context.Context) (*archive.Anchor, error) {
	return archive.BuildAnchor(func(key []byte) (*lightclient.Header, []byte, error) {
		latest, err := l.QueryStateEntry(ctx, key)
		return latest.Header, latest.Value.Encoded, err
	})
}

// BuildArchiveOptions returns the options of a reader of ListArchiveSources. It accepts a block before the accumulator
// by its commit if VerifyHeader does.
func (l *Ledger) BuildArchiveOptions() archive.ReaderOptions {
	return archive.ReaderOptions{
		Identity: l.identity, Sources: l.ListArchiveSources(),
		TrustCommit: func(ctx context.Context, header *lightclient.Header) error {
			return l.VerifyArchivedHeader(ctx, header, l.VerifyHeader)
		},
	}
}

// CheckArchivedCommit is a value for archive.ReaderOptions.CheckCommit.
func (l *Ledger) CheckArchivedCommit(ctx context.Context, header *lightclient.Header) error {
	return l.VerifyArchivedHeader(ctx, header, l.VerifyHeaderSignatures)
}

// VerifyArchivedHeader calls verify with one endpoint after another, each as the source of the validator set changes. It
// blames none of them for a failure, because the header came from elsewhere.
func (l *Ledger) VerifyArchivedHeader(
	ctx context.Context, header *lightclient.Header, verify func(context.Context, *remote.Endpoint, []byte) (*lightclient.Header, error),
) (err error) {
	encoded := header.Encode()
	for _, endpoint := range l.Pool.ListInOrder(nil) {
		requestCtx, cancel := context.WithTimeout(ctx, archivedHeaderTimeout)
		_, err = verify(requestCtx, endpoint, encoded)
		cancel()
		if err == nil || ctx.Err() != nil || errors.Is(err, lightclient.ErrInvalidHeader) {
			break
		}
	}
	return err
}
