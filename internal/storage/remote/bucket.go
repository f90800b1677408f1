package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// bucketKeysTimeout allows for keys that must be derived from all of a segment's data tiles.
const bucketKeysTimeout = 2 * time.Minute

// Bucket reads a segment from the mirror's bucket, and verifies it against the published root.
type Bucket interface {
	ReadPage(ctx context.Context, id segment.ID, tile ct.Tile, pageIndex int) (segment.Page, error)
	ReadKeys(context.Context, segment.ID, segment.KeyRange) ([]segment.IndexedKey, error)
}

// readPageWithoutCopy does not apply if a holder has rejected the bucket's tile by its own digest.
func (c *Client) readPageWithoutCopy(ctx context.Context, request *pageRequest) (segment.Page, error) {
	if request.needsCopy {
		return segment.Page{}, nil
	} else if request.archivedHolder != "" {
		return segment.Page{}, errNoPage
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	readLocal := func(bucket Bucket) (segment.Page, error) {
		return bucket.ReadPage(ctx, request.id, request.tile, request.pageIndex)
	}
	return readBucket(c, request.id, readLocal, func(name topology.NodeName) (segment.Page, error) {
		if hasBucket, isKnown := c.hasBucket.Load(name); isKnown && !hasBucket.(bool) {
			return segment.Page{}, status.Error(codes.NotFound, "the node has no mirror")
		}
		encoded := request.encode()
		encoded.FromBucket, encoded.AcceptsArchived = true, false
		page, err := c.connect(name, peer.Read).ReadTilePage(ctx, encoded)
		return segment.Page{Content: page.GetContent(), IsLast: page.GetIsLast(), TileChecksum: page.GetTileChecksum()}, err
	})
}

func (c *Client) readKeysWithoutCopy(ctx context.Context, id segment.ID, keyRange segment.KeyRange) ([]segment.IndexedKey, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketKeysTimeout)
	defer cancel()
	readLocal := func(bucket Bucket) ([]segment.IndexedKey, error) { return bucket.ReadKeys(ctx, id, keyRange) }
	return readBucket(c, id, readLocal, func(name topology.NodeName) ([]segment.IndexedKey, error) {
		return c.readRemoteKeys(ctx, name, id, keyRange, true)
	})
}

// readBucket has this node read the bucket, and then the segment's first nodes in turn, since one may have a wrong
// configuration. It neither hedges nor times the calls: the bucket's latency is no node's. Without a mirror it returns errNoPage.
func readBucket[T any](c *Client, id segment.ID, readLocal func(Bucket) (T, error), readRemote func(topology.NodeName) (T, error)) (value T, firstErr error) {
	if c.options.Bucket != nil {
		if value, firstErr = readLocal(c.options.Bucket); firstErr == nil || errors.Is(firstErr, ErrBucketDamaged) {
			return value, firstErr
		}
	}
	names := slices.DeleteFunc(c.sortByHealth(c.GetTable().Filter(placement.IsLive).Rank(id)), func(name topology.NodeName) bool { return name == c.options.Name && c.options.Disk != nil })
	for _, name := range names[:min(len(names), placement.CopyCount)] {
		value, err := readRemote(name)
		switch status.Code(err) {
		case codes.OK:
			return value, nil
		case codes.DataLoss:
			return value, fmt.Errorf("node %s: %w: %w", name, ErrBucketDamaged, err)
		case codes.NotFound: // The node has no mirror.
		default:
			firstErr = cmp.Or(firstErr, fmt.Errorf("node %s: %w", name, err))
		}
	}
	return value, cmp.Or(firstErr, errNoPage)
}
