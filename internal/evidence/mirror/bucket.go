// Package mirror copies shards to an S3 bucket in the layout of c2sp.org/static-ct-api.
//
// Tiles and issuers are immutable, so any number of uploaders may write them in any
// order. The checkpoint is written last, and only by compare-and-swap.
package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"navarretrust.example/tilelog/internal/config"
)

const (
	requestTimeout = 10 * time.Second
	// maxAttempts counts the attempts of one request, which are about 200 ms apart.
	maxAttempts    = 3
	maxObjectBytes = 64 << 10
	immutable      = "public, max-age=604800, immutable"
)

var (
	mutableHeaders  = minio.PutObjectOptions{ContentType: "text/plain; charset=utf-8", CacheControl: "no-store"}
	hashTileHeaders = minio.PutObjectOptions{ContentType: "application/octet-stream", CacheControl: immutable}
	dataTileHeaders = minio.PutObjectOptions{ContentType: "application/octet-stream", CacheControl: immutable, ContentEncoding: "gzip"}
	issuerHeaders   = minio.PutObjectOptions{ContentType: "application/pkix-cert", CacheControl: immutable}
)

// Bucket is safe for concurrent use.
type Bucket struct {
	client       *minio.Client
	name, prefix string
}

// entityTag identifies an object's content. It is empty for an absent object.
type entityTag string

// OpenBucket checks the credentials file, which every request reads again. It sends no request.
func OpenBucket(options config.Mirror) (*Bucket, error) {
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil {
		return nil, err
	}
	if _, err := config.ReadTextFile(options.CredentialsFile); err != nil {
		return nil, fmt.Errorf("credentials_file of the mirror: %w", err)
	}
	keys := credentials.NewFileAWSCredentials(options.CredentialsFile, "default")
	// The parser's error is left out, because it quotes the file.
	if value, err := keys.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, fmt.Errorf("%s has no [default] section with aws_access_key_id and aws_secret_access_key", options.CredentialsFile)
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = 2 * workerCount
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Region: options.Region, Transport: transport, MaxRetries: maxAttempts,
	})
	if err != nil {
		return nil, fmt.Errorf("endpoint of the mirror: %w", err)
	}
	return &Bucket{client: client, name: options.Bucket, prefix: strings.Trim(options.Prefix, "/")}, nil
}

func hasErrorCode(err error, code string) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == code
}

func (b *Bucket) wrapError(method, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s/%s: %w", method, b.name, key, err)
}

// readObject returns zero values for an absent object.
func (b *Bucket) readObject(ctx context.Context, key string) ([]byte, entityTag, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.NoSuchKey {
		if response.XMLName.Local != "" {
			return nil, "", nil
		}
		// minio-go gives this code to any 404 without XML, such as a reverse proxy's.
		// Taken for absence, it would hide a rollback at a cold start.
		err = errors.New("status 404 without an S3 error document")
	}
	if err != nil {
		return nil, "", b.wrapError("GET", key, err)
	}
	defer body.Close()
	content, err := io.ReadAll(io.LimitReader(body, maxObjectBytes))
	return content, entityTag(info.ETag), b.wrapError("GET", key, err)
}

func (b *Bucket) writeObject(ctx context.Context, key string, content []byte, options minio.PutObjectOptions) (entityTag, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// Content-MD5 replaces the chunked signature, which some services record in Content-Encoding.
	options.SendContentMd5, options.DisableContentSha256, options.DisableMultipart = true, true, true
	info, err := b.client.PutObject(ctx, b.name, key, bytes.NewReader(content), int64(len(content)), options)
	return entityTag(info.ETag), b.wrapError("PUT", key, err)
}

// swapObject writes a mutable object only if it has the expected tag.
func (b *Bucket) swapObject(ctx context.Context, key string, expected entityTag, content []byte) (entityTag, error) {
	options := mutableHeaders
	if expected == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(expected))
	}
	return b.writeObject(ctx, key, content, options)
}

// checkConditionalWrites overwrites key. Some services ignore conditions silently.
func (b *Bucket) checkConditionalWrites(ctx context.Context, key string) error {
	content := []byte("tilelog tests conditional writes with this object.\n")
	if _, err := b.writeObject(ctx, key, content, mutableHeaders); err != nil {
		return err
	}
	for _, wrongTag := range []entityTag{"", entityTag(strings.Repeat("0", 32))} {
		if _, err := b.swapObject(ctx, key, wrongTag, content); err == nil {
			return errors.New("the S3 service ignores If-Match or If-None-Match on PUT, so the checkpoint could move back")
		} else if !hasErrorCode(err, minio.PreconditionFailed) {
			return err
		}
	}
	return nil
}

func (b *Bucket) deleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return b.wrapError("DELETE", key, b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}))
}
