// Package staticlog reads any c2sp.org/static-ct-api log from a URL or a
// directory, and authenticates what it reads against a tree head.
package staticlog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
)

const (
	// CheckpointPath is the path of a log's checkpoint.
	CheckpointPath = "checkpoint"
	// IssuerPrefix precedes the hexadecimal fingerprint in an issuer's path.
	IssuerPrefix = "issuer/"

	// UserAgent includes a URL because some logs throttle clients without one.
	UserAgent = "tilelog (+https://navarretrust.example/tilelog)"
	// maxObjectBytes bounds a checkpoint or an issuer.
	maxObjectBytes = 1 << 20
	requestTimeout = time.Minute
	retryTimeout   = 30 * time.Second
)

// ErrNotFound reports an object that the source does not have.
var ErrNotFound = errors.New("not found")

// Source returns the object at a path below a log's monitoring prefix, or
// ErrNotFound. A data tile may be compressed. It is safe for concurrent use.
type Source func(ctx context.Context, path string) ([]byte, error)

// ObjectError names an object that is missing or has the wrong content, as
// opposed to one that could not be read.
type ObjectError struct {
	Path string
	Err  error
}

func (e *ObjectError) Error() string { return e.Path + ": " + e.Err.Error() }
func (e *ObjectError) Unwrap() error { return e.Err }

// Open returns the source for an http or https monitoring prefix, or a directory.
func Open(location string) (Source, error) {
	if !strings.Contains(location, "://") {
		if _, err := os.Stat(filepath.Join(location, CheckpointPath)); err != nil {
			return nil, fmt.Errorf("%q is neither a URL nor a log directory: %w", location, err)
		}
		return func(_ context.Context, path string) ([]byte, error) { return readFile(location, path) }, nil
	}
	prefix, err := url.Parse(location)
	if err != nil || prefix.Scheme != "http" && prefix.Scheme != "https" || prefix.Host == "" {
		return nil, fmt.Errorf("%q is not an http or https URL", location)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 1024, 1024
	client := &http.Client{Transport: transport, Timeout: requestTimeout}
	return func(ctx context.Context, path string) ([]byte, error) {
		fetch := func() ([]byte, error) { return fetchObject(ctx, client, prefix, path) }
		return backoff.Retry(ctx, fetch, backoff.WithMaxElapsedTime(retryTimeout))
	}, nil
}

func readFile(directory, path string) ([]byte, error) {
	file, err := os.Open(filepath.Join(directory, path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return readLimited(file, path)
}

func fetchObject(ctx context.Context, client *http.Client, prefix *url.URL, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, prefix.JoinPath(path).String(), nil)
	if err != nil {
		return nil, backoff.Permanent(err)
	}
	request.Header.Set("User-Agent", UserAgent)
	request.Header.Set("Accept-Encoding", "gzip")
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusOK:
		content, err := readLimited(response.Body, path)
		if err == nil && response.Header.Get("Content-Encoding") == "gzip" {
			return segment.DecompressTile(content)
		}
		return content, err
	case http.StatusNotFound, http.StatusForbidden: // S3 answers 403 unless the caller may list the bucket.
		return nil, backoff.Permanent(fmt.Errorf("%w (status %d)", ErrNotFound, response.StatusCode))
	default:
		return nil, fmt.Errorf("GET %s: status %d", request.URL.Redacted(), response.StatusCode)
	}
}

func readLimited(input io.ReadCloser, path string) ([]byte, error) {
	limit := int64(segment.MaxTileBytes)
	if path == CheckpointPath || strings.HasPrefix(path, IssuerPrefix) {
		limit = maxObjectBytes
	}
	content, err := io.ReadAll(io.LimitReader(input, limit+1))
	if int64(len(content)) > limit {
		return nil, backoff.Permanent(&ObjectError{path, fmt.Errorf("exceeds %d bytes", limit)})
	}
	return content, err
}

func (s Source) readObject(ctx context.Context, path string) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	content, err := s(ctx, path)
	if errors.Is(err, ErrNotFound) {
		return nil, &ObjectError{path, err}
	} else if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

// ReadCheckpoint returns the published checkpoint, if log has signed it.
func (s Source) ReadCheckpoint(ctx context.Context, log *ct.Log) (ct.Checkpoint, error) {
	signedNote, err := s.readObject(ctx, CheckpointPath)
	if err != nil {
		return ct.Checkpoint{}, err
	}
	checkpoint, err := log.VerifyCheckpoint(signedNote)
	if err != nil {
		origin, _, _ := bytes.Cut(signedNote, []byte("\n"))
		return checkpoint, &ObjectError{CheckpointPath, fmt.Errorf("first line is %.100q; the key or the origin differs, or it is damaged: %w", origin, err)}
	}
	return checkpoint, nil
}

// ReadIssuer returns the certificate that has the fingerprint.
func (s Source) ReadIssuer(ctx context.Context, fingerprint ct.Fingerprint) ([]byte, error) {
	path := FormatIssuerPath(fingerprint)
	der, err := s.readObject(ctx, path)
	if actual := ct.NewIssuer(der).Fingerprint; err == nil && actual != fingerprint {
		return nil, &ObjectError{path, fmt.Errorf("content has fingerprint %x", actual)}
	}
	return der, err
}

// FormatIssuerPath returns the path of an issuer.
func FormatIssuerPath(fingerprint ct.Fingerprint) string {
	return fmt.Sprintf("%s%x", IssuerPrefix, fingerprint)
}

// ReadUncompressed returns an object that may be stored with gzip. A data tile
// cannot be mistaken for gzip, because the first byte of a timestamp is zero.
func (s Source) ReadUncompressed(ctx context.Context, path string) ([]byte, error) {
	content, err := s.readObject(ctx, path)
	if err == nil && bytes.HasPrefix(content, []byte("\x1f\x8b")) {
		if content, err = segment.DecompressTile(content); err != nil {
			return nil, &ObjectError{path, err}
		}
	}
	return content, err
}

// readTile returns unauthenticated content. A log may delete a partial tile once
// the full one exists.
func (s Source) readTile(ctx context.Context, tile ct.Tile) ([]byte, error) {
	read := s.readObject
	if tile.Kind == ct.DataTile {
		read = s.ReadUncompressed
	}
	content, err := read(ctx, tile.Path())
	if !errors.Is(err, ErrNotFound) || tile == tile.Full() {
		return content, err
	}
	content, fullErr := read(ctx, tile.Full().Path())
	if errors.Is(fullErr, ErrNotFound) {
		return nil, err
	} else if fullErr != nil {
		return nil, fullErr
	}
	if content, err = ct.TruncateTile(tile, content); err != nil {
		return nil, &ObjectError{tile.Full().Path(), err}
	}
	return content, nil
}
