package fsck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/client/staticlog/clustersource"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/storage/dedup/keystore"
)

const (
	// memberTimeout is how long a member may trail the checkpoint.
	memberTimeout = 5 * time.Second
	// fileCheckTimeout is how long a member may take to read a shard's WAL.
	fileCheckTimeout = 2 * time.Minute
)

type shardChecker struct {
	*checker
	cluster *operator.Connection
}

// CheckShard is CheckLog for a shard, which may be serving. It also verifies every
// copy of each segment, each write set member, and each deduplication replica.
// The holders of a segment verify its entries; this process reads those that they do not agree on.
func CheckShard(ctx context.Context, cluster *operator.Connection, options Options) (Summary, error) {
	base, err := newChecker(ctx, clustersource.Open(cluster, options.Log.Name), options)
	if err != nil {
		return Summary{}, err
	}
	c := &shardChecker{checker: base, cluster: cluster}
	c.digests = new(keystore.Digests)
	if err := c.checkWriteSet(ctx, c.checkMemberFiles); err != nil {
		return c.summary, err
	}
	// Files and copies come first, because reading a bad one replaces it without a report.
	segmentCount := ct.LeafIndex(c.tree.Size).Segment()
	advance := c.StartPhase("copies", ct.TreeSize(segmentCount.Start()))
	err = parallel.VisitRange(ctx, c.WorkerCount, 0, segmentCount, func(ctx context.Context, index ct.SegmentIndex) error {
		defer advance(ct.SegmentSize)
		return c.reportObjectErrors(c.checkSegment(ctx, index))
	})
	if err == nil {
		err = c.checkTiles(ctx)
	}
	if err == nil {
		err = c.checkWriteSet(ctx, c.checkMember)
	}
	if err == nil {
		err = c.checkIndex(ctx)
	}
	return c.summary, err
}

func (c *shardChecker) checkWriteSet(ctx context.Context, checkMember func(context.Context, topology.NodeName) error) error {
	description, err := c.cluster.WriteSets.Describe(ctx, c.Log.Name)
	if len(description.WriteSet) == 0 {
		return err
	}
	for _, member := range description.WriteSet {
		if err := checkMember(ctx, member); err != nil && ctx.Err() == nil {
			c.addProblem(fmt.Errorf("write set member %s: %w", member, err))
		}
	}
	return ctx.Err()
}

func (c *shardChecker) checkMemberFiles(ctx context.Context, member topology.NodeName) error {
	ctx, cancel := context.WithTimeout(ctx, fileCheckTimeout)
	defer cancel()
	err := c.cluster.WriteSets.CheckMemberFiles(ctx, member, c.Log.Name)
	if status.Code(err) == codes.Unimplemented {
		return errors.New("its release cannot verify its WAL; upgrade the node")
	}
	return err
}

// checkMember verifies a member's issuers, segment roots and unsealed entries. The
// member itself compares the entries' checksum, which covers the unhashed fields.
func (c *shardChecker) checkMember(ctx context.Context, member topology.NodeName) error {
	err := parallel.Visit(ctx, c.WorkerCount, slices.Collect(maps.Keys(c.issuers)), func(ctx context.Context, fingerprint ct.Fingerprint) error {
		der, err := retryMemberRead(ctx, func(ctx context.Context) ([]byte, error) {
			request := &protocolpb.Request{Shard: string(c.Log.Name), Operation: &protocolpb.Request_ReadIssuerFingerprint{ReadIssuerFingerprint: fingerprint[:]}}
			response, err := writeset.Transport{Pool: c.cluster.Pool}.Call(ctx, member, request)
			return response.GetContent(), err
		})
		if err == nil && ct.NewIssuer(der).Fingerprint != fingerprint {
			c.addProblem(fmt.Errorf("write set member %s: %s is missing", member, fingerprint.Path()))
		}
		return err
	})
	if err != nil {
		return err
	}
	source := func(ctx context.Context, path string) ([]byte, error) {
		tile, err := ct.ParseTilePath(path)
		if err != nil {
			return nil, err
		}
		return retryMemberRead(ctx, func(ctx context.Context) ([]byte, error) {
			return c.cluster.WriteSets.ReadMemberTile(ctx, member, c.Log.Name, tile)
		})
	}
	for _, level := range []int{ct.SegmentLevel, 0} {
		for count := ct.CountTiles(c.tree.Size, level); count > 0; count-- {
			tile := ct.GetTile(c.tree.Size, level, count-1)
			if level == 0 {
				tile.Kind = ct.DataTile
			}
			if err := c.tree.VerifyCopy(ctx, source, tile); errors.Is(err, writeset.ErrSealed) {
				break
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// retryMemberRead gives a member time to reach the checkpoint.
func retryMemberRead(ctx context.Context, read func(context.Context) ([]byte, error)) ([]byte, error) {
	return backoff.Retry(ctx, func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, memberTimeout)
		defer cancel()
		content, err := read(ctx)
		if errors.Is(err, writeset.ErrSealed) {
			err = backoff.Permanent(err)
		}
		return content, err
	}, backoff.WithMaxElapsedTime(memberTimeout))
}

func (c *shardChecker) checkIndex(ctx context.Context) error {
	if c.summary.EntryCount != c.tree.Size {
		c.addProblem(fmt.Errorf("deduplication index: not checked, because %d entries are unreadable", c.tree.Size-c.summary.EntryCount))
		return nil
	}
	advance := c.StartPhase("index", c.tree.Size)
	err := c.cluster.Index.VerifyReplicas(ctx, c.Log.Name, c.tree.Size, c.digests)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	advance(c.tree.Size)
	for _, problem := range splitErrors(err) {
		c.addProblem(problem)
	}
	return nil
}
