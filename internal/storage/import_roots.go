package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// importRoots caches the results of checkImportedRoot.
type importRoots struct {
	// createdLogs has a key for each ct.LogID.
	createdLogs sync.Map
	confirmed   *lru.Cache[segmentRoot, struct{}]
	checks      singleflight.Group
}

const (
	// maxConfirmedRoots takes about 12 MB.
	maxConfirmedRoots  = 1 << 16
	importCheckTimeout = 10 * time.Second
)

type segmentRoot struct {
	id   segment.ID
	root ct.Hash
}

// checkImportedRoot returns an error if the shard is not created and fewer than f+1 hosts have a copy with root.
// Such a shard has no published roots, and the importer accepts a segment once f+1 hosts have the source's root.
func (s *Store) checkImportedRoot(ctx context.Context, id segment.ID, root ct.Hash) error {
	if s.importRoots.isAccepted(id, root) {
		return nil
	}
	// Every index replica reads the same segments at about the same time, and each check calls about ten nodes.
	results := s.importRoots.checks.DoChan(fmt.Sprintf("%x/%d/%x", id.Log, id.Index, root[:]), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), importCheckTimeout)
		defer cancel()
		return nil, s.confirmImportedRoot(ctx, id, root)
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *importRoots) isAccepted(id segment.ID, root ct.Hash) bool {
	_, isCreated := r.createdLogs.Load(id.Log)
	_, isConfirmed := r.confirmed.Get(segmentRoot{id, root})
	return isCreated || isConfirmed
}

func (s *Store) confirmImportedRoot(ctx context.Context, id segment.ID, root ct.Hash) error {
	if s.importRoots.isAccepted(id, root) {
		return nil // The previous check has ended since the caller's lookup.
	}
	log := s.logs.Get(id.Log)
	if _, _, err := s.options.WriteSet.ReadBounds(ctx, log.Name); err == nil {
		s.importRoots.createdLogs.Store(id.Log, true)
		return nil
	} else if !errors.Is(err, writeset.ErrNotCreated) {
		// The cause is not wrapped, because a member's EIO must not quarantine this copy.
		return fmt.Errorf("it is unknown whether shard %s is created: %s", log.Name, err.Error())
	}
	copies := slices.DeleteFunc(s.client.FindCopies(ctx, id, remote.StatTimeout), func(reply remote.Copy) bool { return !remote.HasRoot(reply, root) })
	if hostCount := s.client.GetTable().Select(remote.ListHolders(copies)).CountHosts(); hostCount < s.GetRequiredCopies() {
		return fmt.Errorf("%d hosts have the root of this copy of %s, expected %d", hostCount, id, s.GetRequiredCopies())
	}
	s.importRoots.confirmed.Add(segmentRoot{id, root}, struct{}{})
	return nil
}
