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
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

const (
	// UserAgent includes a URL because some logs throttle clients without one.
	UserAgent = "tilelog (+https://navarretrust.example/tilelog)"

	// maxObjectBytes bounds a checkpoint or an issuer.
	maxObjectBytes = 1 << 20
	// maxInitialBytes bounds what a stated length allocates before the content arrives.
	maxInitialBytes = 4 << 20
	requestTimeout  = time.Minute
	retryTimeout    = 30 * time.Second
)

// IsDirectory reports whether location is a path, as opposed to a URL of any scheme.
func IsDirectory(location string) bool { return !strings.Contains(location, "://") }

// Open returns the source for an http or https monitoring prefix, or a directory.
func Open(location string) (Source, error) {
	if IsDirectory(location) {
		if _, err := os.Stat(filepath.Join(location, ct.CheckpointPath)); err != nil {
			return nil, fmt.Errorf("%q is neither a URL nor a log directory: %w", location, err)
		}
		return func(_ context.Context, path string) ([]byte, error) { return readFile(location, path) }, nil
	}
	return OpenURL(location)
}

// getClient returns the client whose connections all sources share.
var getClient = sync.OnceValue(func() *http.Client {
	transport := httpclient.NewTransport()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 1024, 1024
	return &http.Client{Transport: transport, Timeout: requestTimeout}
})

// OpenURL is like Open, but refuses a directory. It performs no I/O.
func OpenURL(location string) (Source, error) {
	prefix, err := url.Parse(location)
	if err != nil || prefix.Scheme != "http" && prefix.Scheme != "https" || prefix.Host == "" {
		return nil, fmt.Errorf("%q is not an http or https URL", location)
	}
	return func(ctx context.Context, path string) (content []byte, _ error) {
		startTime := time.Now()
		err := httpclient.Retry(ctx, func() (_ bool, err error) {
			content, err = fetchObject(ctx, getClient(), prefix, path)
			return httpclient.IsPermanent(err) || errors.Is(err, ErrNotFound) || errors.As(err, new(*ObjectError)) || time.Since(startTime) > retryTimeout, err
		})
		return content, err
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
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return readLimited(file, path, info.Size())
}

func fetchObject(ctx context.Context, client *http.Client, prefix *url.URL, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, prefix.JoinPath(path).String(), nil)
	if err != nil {
		return nil, err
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
		content, err := readLimited(response.Body, path, response.ContentLength)
		if err == nil && response.Header.Get("Content-Encoding") == "gzip" {
			return segment.DecompressTile(content)
		}
		return content, err
	case http.StatusNotFound, http.StatusForbidden: // S3 answers 403 unless the caller may list the bucket.
		return nil, fmt.Errorf("GET %s: %w (status %d)", request.URL.Redacted(), ErrNotFound, response.StatusCode)
	default:
		return nil, fmt.Errorf("GET %s: %w", request.URL.Redacted(), httpclient.NewStatusError(response))
	}
}

// readLimited allocates once if expectedLength is correct.
func readLimited(input io.Reader, path string, expectedLength int64) ([]byte, error) {
	limit := int64(segment.MaxTileBytes)
	if path == ct.CheckpointPath || strings.HasPrefix(path, ct.IssuerPathPrefix) {
		limit = maxObjectBytes
	}
	content := bytes.NewBuffer(make([]byte, 0, min(max(expectedLength, 0), maxInitialBytes)+bytes.MinRead))
	_, err := content.ReadFrom(io.LimitReader(input, limit+1))
	if int64(content.Len()) > limit {
		return nil, &ObjectError{path, fmt.Errorf("exceeds %d bytes", limit)}
	}
	return content.Bytes(), err
}
