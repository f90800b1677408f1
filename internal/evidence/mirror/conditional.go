package mirror

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/signer"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/format/ct"
)

// isConflict reports whether a conditional write was refused. Amazon S3 answers 409 to
// one that overlaps another, and 404 to If-Match on an absent object.
func isConflict(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusPreconditionFailed || response.StatusCode == http.StatusConflict || response.Code == minio.NoSuchKey
}

// writeIfMatch writes a mutable object only if it has the expected tag.
func (b *Bucket) writeIfMatch(ctx context.Context, client *minio.Client, key string, expected entityTag, content []byte) (entityTag, error) {
	options := mutableHeaders
	setPrecondition(&options, expected)
	return b.putObject(ctx, client, key, content, options)
}

func setPrecondition(options *minio.PutObjectOptions, expected entityTag) {
	if expected == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(expected))
	}
}

// formatProbeKey keeps the nodes, which probe as they start, within a limit on the writes of each key.
func (b *Bucket) formatProbeKey(shard ct.ShardName) string {
	key := path.Join(b.prefix, string(shard), probePath)
	if b.NodeName == "" {
		return key
	}
	return key + "." + string(b.NodeName)
}

// selectConditionalClient returns the client whose conditional writes the service
// honors. Until it has succeeded once, it overwrites probeKey. The probe continues after ctx
// ends, because its requests together may take longer than any caller waits.
func (b *Bucket) selectConditionalClient(ctx context.Context, probeKey string) (*minio.Client, error) {
	if client := b.conditionalClient.Load(); client != nil {
		return client, nil
	}
	results := b.probes.DoChan("", func() (any, error) {
		client, err := b.probeConditionalWrites(context.WithoutCancel(ctx), probeKey)
		b.conditionalClient.CompareAndSwap(nil, client)
		return nil, err
	})
	select {
	case result := <-results:
		return b.conditionalClient.Load(), result.Err
	case <-ctx.Done():
		return nil, b.wrapError("PUT", probeKey, ctx.Err())
	}
}

// probeConditionalWrites requires that the correct tag passes and wrong ones fail. Some
// services ignore conditions, and some match a tag only without its quotes.
func (b *Bucket) probeConditionalWrites(ctx context.Context, key string) (*minio.Client, error) {
	content := []byte("tilelog tests conditional writes with this object.\n")
	writeConditionally := func(client *minio.Client, expected entityTag) error {
		_, err := retryThrottledWrite(ctx, func(ctx context.Context) (entityTag, error) {
			return b.writeIfMatch(ctx, client, key, expected, content)
		})
		return err
	}
	tag, err := retryThrottledWrite(ctx, func(ctx context.Context) (entityTag, error) { return b.writeObject(ctx, key, content, mutableHeaders) })
	if err != nil {
		return nil, err
	}
	client := b.client
	if err = writeConditionally(client, tag); isConflict(err) {
		client = b.unquotingClient
		err = writeConditionally(client, tag)
	}
	if isConflict(err) {
		return nil, fmt.Errorf("the S3 service refuses If-Match with the correct tag: %w", err)
	} else if err != nil {
		return nil, err
	}
	for _, wrongTag := range []entityTag{"", entityTag(strings.Repeat("0", 32))} {
		if err := writeConditionally(client, wrongTag); err == nil {
			return nil, errors.New("the S3 service ignores If-Match or If-None-Match on PUT, as Google Cloud Storage does, so it cannot be the mirror")
		} else if !isConflict(err) {
			return nil, err
		}
	}
	return client, nil
}

// retryThrottledWrite gives each attempt recordTimeout. Some services accept one write per key and
// second, which the client library's own attempts do not span. All nodes probe the same key as they start.
func retryThrottledWrite(ctx context.Context, write func(context.Context) (entityTag, error)) (entityTag, error) {
	const maxThrottledAttempts = 10
	for attempt := 1; ; attempt++ {
		writeContext, cancel := context.WithTimeout(ctx, recordTimeout)
		tag, err := write(writeContext)
		cancel()
		response, _ := errors.AsType[minio.ErrorResponse](err)
		isThrottled := response.StatusCode == http.StatusTooManyRequests || response.Code == "SlowDown"
		if !isThrottled || attempt == maxThrottledAttempts || !wait.Sleep(ctx, time.Second+rand.N(time.Second)) {
			return tag, err
		}
	}
}

// unquotingTransport removes the quotes that minio-go always puts in If-Match. The
// request's signature covers that header.
type unquotingTransport struct {
	http.RoundTripper
	keys   *credentials.Credentials
	region string
}

func (t unquotingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if tag := request.Header.Get("If-Match"); tag != "" {
		keys, err := t.keys.GetWithContext(nil)
		if err != nil {
			return nil, errors.Join(err, request.Body.Close())
		}
		request = request.Clone(request.Context())
		request.Header.Set("If-Match", strings.Trim(tag, `"`))
		request = signer.SignV4(*request, keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken, t.region)
	}
	return t.RoundTripper.RoundTrip(request)
}
