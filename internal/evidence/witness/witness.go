// Package witness is a client of c2sp.org/tlog-witness.
package witness

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	cosignature "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	requestTimeout   = 5 * time.Second
	maxResponseBytes = 64 << 10
	// maxIdleConnections lets every shard keep its connection.
	maxIdleConnections = 32
)

// ErrInconsistent reports that a checkpoint does not extend the witness's tree. That
// is also the case if another publisher has sent a newer checkpoint.
var ErrInconsistent = errors.New("the witness has cosigned a tree that is no prefix of this one")

// Client calls one witness. It is safe for concurrent use.
type Client struct {
	submissionPrefix, monitoringPrefix string

	verifier   note.Verifier
	httpClient *http.Client
}

// NewClient accepts an Ed25519 or ML-DSA-44 verifier key.
func NewClient(witness config.Witness) (*Client, error) {
	verifier, err := cosignature.NewVerifierForCosignatureV1(witness.VerifierKey)
	if err != nil {
		return nil, fmt.Errorf("verifier_key of witness %s: %w", witness.URL, err)
	}
	transport := httpclient.NewTransport()
	transport.MaxIdleConnsPerHost = maxIdleConnections
	return &Client{
		submissionPrefix: strings.TrimSuffix(witness.URL, "/"),
		monitoringPrefix: strings.TrimSuffix(cmp.Or(witness.MonitoringURL, witness.URL), "/"),
		verifier:         verifier,
		httpClient: &http.Client{
			Transport: transport,
			Timeout:   requestTimeout,
			// A witness must not direct requests to addresses inside the operator's network.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}, nil
}

// Name returns the name of the witness's key.
func (c *Client) Name() string { return c.verifier.Name() }

// conflictError reports that the witness holds another size than the request assumed.
type conflictError struct{ size ct.TreeSize }

func (e conflictError) Error() string { return fmt.Sprintf("the witness holds tree size %d", e.size) }

// addCheckpoint returns the witness's verified signature line.
func (c *Client) addCheckpoint(ctx context.Context, oldSize ct.TreeSize, proof tlog.TreeProof, signedNote []byte) ([]byte, error) {
	body := fmt.Appendf(nil, "old %d\n", oldSize)
	for _, hash := range proof {
		body = fmt.Appendf(body, "%s\n", hash)
	}
	statusCode, content, err := c.sendRequest(ctx, http.MethodPost, c.submissionPrefix+"/add-checkpoint", fmt.Appendf(body, "\n%s", signedNote))
	if err != nil {
		return nil, err
	}
	return c.parseResponse(statusCode, content, signedNote)
}

// readCheckpoint returns the checkpoint that the witness serves to monitors, if the log
// has signed it. That endpoint is optional, and may lag by an hour.
func (c *Client) readCheckpoint(ctx context.Context, log *ct.Log) (ct.Checkpoint, error) {
	url := fmt.Sprintf("%s/%x/checkpoint", c.monitoringPrefix, sha256.Sum256([]byte(log.Origin)))
	statusCode, content, err := c.sendRequest(ctx, http.MethodGet, url, nil)
	if err != nil {
		return ct.Checkpoint{}, err
	}
	if statusCode != http.StatusOK {
		return ct.Checkpoint{}, fmt.Errorf("%s: status %d", url, statusCode)
	}
	return log.VerifyCheckpoint(content)
}

func (c *Client) sendRequest(ctx context.Context, method, url string, body []byte) (statusCode int, content []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	return response.StatusCode, content, err
}

func (c *Client) parseResponse(statusCode int, content, signedNote []byte) ([]byte, error) {
	switch statusCode {
	case http.StatusOK:
		// An empty line would make the signatures cover another text than the checkpoint.
		if bytes.HasPrefix(content, []byte("\n")) || bytes.Contains(content, []byte("\n\n")) {
			return nil, errors.New("cosignature: the response has an empty line")
		}
		opened, err := ct.OpenNote(slices.Concat(signedNote, content), c.verifier)
		if err != nil {
			return nil, fmt.Errorf("no cosignature matches verifier_key: %w", err)
		}
		return fmt.Appendf(nil, "— %s %s\n", opened.Sigs[0].Name, opened.Sigs[0].Base64), nil
	case http.StatusConflict:
		if size, err := strconv.ParseUint(strings.TrimSuffix(string(content), "\n"), 10, 63); err == nil {
			return nil, conflictError{ct.TreeSize(size)}
		}
		return nil, fmt.Errorf("status 409 without a size: %w", ErrInconsistent)
	case http.StatusNotFound:
		return nil, errors.New("status 404: the shard's origin is not registered with the witness, or the URL is wrong")
	case http.StatusForbidden:
		return nil, errors.New("status 403: the witness has another key for the shard's origin")
	case http.StatusUnprocessableEntity:
		return nil, fmt.Errorf("status 422: %w", ErrInconsistent)
	}
	return nil, fmt.Errorf("status %d: %.100q", statusCode, content)
}
