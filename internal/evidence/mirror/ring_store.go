package mirror

import (
	"context"
	"crypto/md5" //nolint:gosec // Content-MD5 is S3's checksum.
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/format/ct"
)

const ringDirectory = "mirror/ring"

// ringClients has its own connections, which no upload of a tile can occupy. It sends each request once, because the ring paces the attempts.
type ringClients struct {
	http.RoundTripper
	client, unquotingClient *minio.Client
	// serviceTime is the Date of the last response, in seconds since 1970.
	serviceTime atomic.Int64
}

func newRingClients(endpointHost string, options minio.Options, transport *http.Transport) (_ *ringClients, err error) {
	transport = transport.Clone()
	if transport.TLSClientConfig != nil {
		transport.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(0)
	}
	c := &ringClients{RoundTripper: transport}
	options.Transport, options.MaxRetries = c, 1
	if c.client, err = minio.New(endpointHost, &options); err != nil {
		return nil, err
	}
	options.Transport = unquotingTransport{c, options.Creds, options.Region}
	c.unquotingClient, err = minio.New(endpointHost, &options)
	return c, err
}

// RoundTrip records the response's Date, which the client library does not return.
func (c *ringClients) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := c.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if date, parseErr := http.ParseTime(response.Header.Get("Date")); parseErr == nil {
		c.serviceTime.Store(date.Unix())
	}
	return response, nil
}

func (c *ringClients) newVersion(tag string, lastModified time.Time) ring.Version {
	return ring.Version{Tag: ring.Tag(tag), LastModified: lastModified, ServiceTime: time.Unix(c.serviceTime.Load(), 0)}
}

// newTaggedVersion is for the response to a GET or a PUT, where an empty tag would mean an absent key.
func (c *ringClients) newTaggedVersion(tag string, lastModified time.Time) (ring.Version, error) {
	if tag == "" {
		return ring.Version{}, errors.New("the response has no ETag")
	}
	return c.newVersion(tag, lastModified), nil
}

// RingStore is a shard's ring.BlockingStore.
type RingStore struct {
	bucket *Bucket
	shard  ct.ShardName
}

// OpenRing sends no request.
func (b *Bucket) OpenRing(shard ct.ShardName) RingStore { return RingStore{b, shard} }

// GetLocation returns the bucket's name and the prefix.
func (s RingStore) GetLocation() string { return path.Join(s.bucket.name, s.bucket.prefix) }

func (s RingStore) formatKey(objectPath string) string {
	return path.Join(s.bucket.prefix, string(s.shard), objectPath)
}

func (s RingStore) formatSlotKey(slot int) string {
	return s.formatKey(fmt.Sprintf("%s/%03d", ringDirectory, slot))
}

// ListSlots ignores the keys that are not the ring's.
func (s RingStore) ListSlots(ctx context.Context) (map[int]ring.Version, error) {
	prefix, clients, versions := s.formatKey(ringDirectory)+"/", s.bucket.ringClients, map[int]ring.Version{}
	for object := range clients.client.ListObjectsIter(ctx, s.bucket.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, s.bucket.wrapError("LIST", prefix, object.Err)
		}
		slot, err := strconv.Atoi(strings.TrimPrefix(object.Key, prefix))
		if err != nil || slot < 0 || slot >= ring.DefaultSlotCount || object.Key != s.formatSlotKey(slot) {
			continue
		}
		versions[slot] = clients.newVersion(object.ETag, object.LastModified)
	}
	// The iterator ends without an error when ctx does, and a partial listing would show missing keys.
	return versions, s.bucket.wrapError("LIST", prefix, ctx.Err())
}

// GetSlot implements ring.BlockingStore.
func (s RingStore) GetSlot(ctx context.Context, slot, maxBytes int) (ring.Object, error) {
	key := s.formatSlotKey(slot)
	object, err := s.getPrefix(ctx, key, maxBytes)
	return object, s.bucket.wrapError("GET", key, err)
}

func (s RingStore) getPrefix(ctx context.Context, key string, maxBytes int) (object ring.Object, err error) {
	var options minio.GetObjectOptions
	options.Set("Range", fmt.Sprintf("bytes=0-%d", maxBytes-1))
	core := minio.Core{Client: s.bucket.ringClients.client}
	body, info, _, err := core.GetObject(ctx, s.bucket.name, key, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		// The object is empty, and only its tag is needed to replace it.
		body, info, _, err = core.GetObject(ctx, s.bucket.name, key, minio.GetObjectOptions{})
	}
	// minio-go gives this code to any 404, but only one with XML is the service's.
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey && response.XMLName.Local != "" {
		return ring.Object{}, nil
	} else if err != nil {
		return ring.Object{}, err
	}
	defer body.Close()
	if object.Content, err = io.ReadAll(io.LimitReader(body, int64(maxBytes))); err != nil {
		return ring.Object{}, err
	}
	object.Version, err = s.bucket.ringClients.newTaggedVersion(info.ETag, info.LastModified)
	return object, err
}

// PutSlot first waits for the bucket's test of conditional writes.
func (s RingStore) PutSlot(ctx context.Context, slot int, expected ring.Tag, content ring.Content) (ring.Version, error) {
	probedClient, err := s.bucket.selectConditionalClient(ctx, s.bucket.formatProbeKey(s.shard))
	if err != nil {
		return ring.Version{}, err
	}
	clients, key := s.bucket.ringClients, s.formatSlotKey(slot)
	core := minio.Core{Client: clients.client}
	if probedClient == s.bucket.unquotingClient {
		core.Client = clients.unquotingClient
	}
	options := minio.PutObjectOptions{ContentType: "application/octet-stream", CacheControl: "no-store", DisableContentSha256: true}
	setPrecondition(&options, entityTag(expected))
	parts, digest, length := content.Encode(), md5.New(), int64(0) //nolint:gosec // See the import.
	for _, part := range parts {
		digest.Write(part)
		length += int64(len(part))
	}
	body := net.Buffers(slices.Clone(parts))
	info, err := core.PutObject(ctx, s.bucket.name, key, &body, length, base64.StdEncoding.EncodeToString(digest.Sum(nil)), "", options)
	if isConflict(err) {
		err = fmt.Errorf("%w: %w", ring.ErrConflict, err)
	}
	if err != nil {
		return ring.Version{}, s.bucket.wrapError("PUT", key, err)
	}
	version, err := clients.newTaggedVersion(info.ETag, time.Time{})
	return version, s.bucket.wrapError("PUT", key, err)
}

// OpenConnections prepares a takeover of any shard of the bucket, which then waits for no handshake and no credentials.
func (s RingStore) OpenConnections(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for range ring.FindRequestCount {
		requests.Go(func() { _, _ = s.GetSlot(ctx, 0, 1) })
	}
	requests.Wait()
}
