package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/client/staticlog"
)

const (
	requestTimeout = 10 * time.Second
	// maxResponseBytes admits a get-roots response with thousands of roots.
	maxResponseBytes = 16 << 20
)

// isNotCreated reports whether err is tilelog's answer for a shard that awaits its creation or cutover.
func isNotCreated(err error) bool {
	refused, isRefused := errors.AsType[*httpclient.StatusError](err)
	return isRefused && bytes.HasPrefix(refused.Body, []byte("shard_not_created:"))
}

// sendRequest makes one attempt.
func sendRequest(ctx context.Context, method, url string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("User-Agent", staticlog.UserAgent)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := httpclient.Default.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var content []byte
	if response.StatusCode == http.StatusOK {
		content, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	} else {
		err = httpclient.NewStatusError(response)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, request.URL.Redacted(), err)
	}
	return content, nil
}
