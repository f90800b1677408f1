// Package mirror copies shards to an S3 bucket in the layout of c2sp.org/static-ct-api.
//
// Tiles are uploaded only for a signed checkpoint, and only with content that its root authenticates. All such
// checkpoints are of one tree, so any number of uploaders may write in any order:
//
//   - In asynchronous mode, a checkpoint first enters the generation record by compare-and-swap, where each extends the previous one.
//   - In synchronous mode, the ring has confirmed the checkpoint's head before it was signed, and each object of the ring extends its parent.
//   - A change of the mode claims a generation and writes to the ring, so it fences the writers of either kind.
//
// The served checkpoint is written last, also by compare-and-swap.
package mirror

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/storage/segment"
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
	// Scheduler paces the uploads of tiles. It may be set before the first use.
	Scheduler *scheduler.Scheduler
	// NodeName, which may also be set, gives each node its own object for the probe of conditional writes.
	NodeName topology.NodeName

	client, unquotingClient *minio.Client
	ringClients             *ringClients
	name, prefix            string
	tileMemory              *semaphore.Weighted
	uploads                 *uploadLimiter
	limitsWrites            atomic.Bool

	// conditionalClient is nil until one of probes has succeeded.
	probes            singleflight.Group
	conditionalClient atomic.Pointer[minio.Client]
}

// entityTag identifies an object's content. It is empty for an absent object.
type entityTag string

// OpenBucket sends no request.
func OpenBucket(options config.Mirror) (*Bucket, error) {
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil {
		return nil, err
	}
	keys, err := openCredentials(options)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	newClient := func(transport http.RoundTripper) (*minio.Client, error) {
		return minio.New(endpoint.Host, &minio.Options{
			Creds: keys, Secure: endpoint.Scheme == "https", Region: options.Region, Transport: transport, MaxRetries: maxAttempts,
		})
	}
	b := &Bucket{name: options.Bucket, prefix: strings.Trim(options.Prefix, "/"), tileMemory: semaphore.NewWeighted(tileMemoryBytes), uploads: newUploadLimiter()}
	if b.client, err = newClient(transport); err != nil {
		return nil, fmt.Errorf("S3 endpoint %q: %w", options.Endpoint, err)
	}
	if b.ringClients, err = newRingClients(endpoint.Host, minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: options.Region}, transport); err != nil {
		return nil, err
	}
	b.unquotingClient, err = newClient(unquotingTransport{transport, keys, options.Region})
	return b, err
}

// ReadLogObject is the staticlog.Source of a log whose monitoring prefix is the bucket's prefix.
func (b *Bucket) ReadLogObject(ctx context.Context, objectPath string) ([]byte, error) {
	content, _, err := b.readObject(ctx, path.Join(b.prefix, objectPath), segment.MaxTileBytes)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.AccessDenied {
		// S3 answers so for an absent object, unless the caller may list the bucket.
		err = fmt.Errorf("%w: %w", staticlog.ErrNotFound, err)
	} else if err == nil && content == nil {
		err = staticlog.ErrNotFound
	}
	return content, err
}

func (b *Bucket) wrapError(method, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s/%s: %w", method, b.name, key, err)
}

// readObject returns zero values for an absent object.
func (b *Bucket) readObject(ctx context.Context, key string, maxBytes int64) ([]byte, entityTag, error) {
	return b.getObject(ctx, key, maxBytes, minio.GetObjectOptions{})
}

func (b *Bucket) getObject(ctx context.Context, key string, maxBytes int64, options minio.GetObjectOptions) ([]byte, entityTag, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, info, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, key, options)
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
	content, err := io.ReadAll(http.MaxBytesReader(nil, body, maxBytes))
	return content, entityTag(info.ETag), b.wrapError("GET", key, err)
}

func (b *Bucket) writeObject(ctx context.Context, key string, content []byte, options minio.PutObjectOptions) (entityTag, error) {
	return b.putObject(ctx, b.client, key, content, options)
}

func (b *Bucket) writeImmutableObject(ctx context.Context, key string, content []byte, options minio.PutObjectOptions) error {
	return b.uploads.runUpload(ctx, int64(len(content)), func() error {
		_, err := b.writeObject(ctx, key, content, options)
		return err
	})
}

func (b *Bucket) putObject(ctx context.Context, client *minio.Client, key string, content []byte, options minio.PutObjectOptions) (entityTag, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// Content-MD5 replaces the chunked signature, which some services record in Content-Encoding.
	options.SendContentMd5, options.DisableContentSha256, options.DisableMultipart = true, true, true
	info, err := client.PutObject(ctx, b.name, key, bytes.NewReader(content), int64(len(content)), options)
	b.noteWriteLimit(err)
	return entityTag(info.ETag), b.wrapError("PUT", key, err)
}

// writeDataTile allows requestTimeout for each page. It retries only if body is an io.Seeker.
func (b *Bucket) writeDataTile(ctx context.Context, key string, body io.Reader, length int64, md5Digest []byte) error {
	return b.uploads.runUpload(ctx, length, func() error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout*time.Duration(1+length/segment.PageBytes))
		defer cancel()
		options := dataTileHeaders
		options.DisableContentSha256 = true
		_, err := minio.Core{Client: b.client}.PutObject(ctx, b.name, key, body, length, base64.StdEncoding.EncodeToString(md5Digest), "", options)
		return b.wrapError("PUT", key, err)
	})
}

func (b *Bucket) deleteObject(ctx context.Context, key string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return b.wrapError("DELETE", key, b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{}))
}
