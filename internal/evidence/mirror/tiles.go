package mirror

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// workerCount bounds the concurrent requests for objects other than tile pairs.
	workerCount = 32
	// partialTileRetention, in milliseconds, lets readers of older checkpoints finish.
	partialTileRetention ct.Timestamp = 60_000
	// maxTrackedTiles is reached only while the checkpoint cannot be written.
	maxTrackedTiles = 4096
)

// appendTile appends a hash tile, and on level 0 its data tile too.
func appendTile(list []ct.Tile, tile ct.Tile) []ct.Tile {
	list = append(list, tile)
	if tile.Level == 0 {
		tile.Kind = ct.DataTile
		list = append(list, tile)
	}
	return list
}

// listFullTiles returns the full tiles that newSize has and oldSize lacks.
func listFullTiles(oldSize, newSize ct.TreeSize) (list []ct.Tile) {
	for level := range ct.MaxTileLevel + 1 {
		shift := ct.TileHeight * (level + 1)
		for index := oldSize >> shift; index < newSize>>shift; index++ {
			list = appendTile(list, ct.Tile{Level: level, Index: uint64(index), Width: ct.TileWidth})
		}
	}
	return list
}

// listPartialTiles returns the partial tiles that newSize has and oldSize lacks.
func listPartialTiles(oldSize, newSize ct.TreeSize) (list []ct.Tile) {
	for level := 0; oldSize != newSize; level++ {
		if width := int(newSize % ct.TileWidth); width > 0 {
			list = appendTile(list, ct.Tile{Level: level, Index: uint64(newSize / ct.TileWidth), Width: width})
		}
		oldSize, newSize = oldSize/ct.TileWidth, newSize/ct.TileWidth
	}
	return list
}

// countEntries returns the scheduler's cost of a tile.
func countEntries(tile ct.Tile) int {
	if tile.Kind == ct.DataTile {
		return tile.Width
	}
	return scheduler.ConvertBytes(tile.Width * ct.HashSize)
}

// issuerSet collects the issuers that the bucket may lack. It is safe for concurrent use.
type issuerSet struct {
	shard        *Shard
	mutex        sync.Mutex
	fingerprints map[ct.Fingerprint]bool
}

func (s *Shard) newIssuerSet() *issuerSet {
	return &issuerSet{shard: s, fingerprints: map[ct.Fingerprint]bool{}}
}

func (set *issuerSet) addIssuers(fingerprints []ct.Fingerprint) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, fingerprint := range fingerprints {
		if !set.shard.uploadedIssuers.Contains(fingerprint) {
			set.fingerprints[fingerprint] = true
		}
	}
}

func (set *issuerSet) uploadIssuers(ctx context.Context) error {
	return parallel.Visit(ctx, workerCount, slices.Collect(maps.Keys(set.fingerprints)), set.shard.uploadIssuer)
}

// distributeTiles is like uploadTiles, but leaves the full tiles of level 0, which list has in pairs, to other nodes.
func (s *Shard) distributeTiles(ctx context.Context, hashes tlog.HashReader, list []ct.Tile) error {
	var pairs []TilePair
	var others []ct.Tile
	for _, tile := range list {
		if tile.Level > 0 || tile.Width < ct.TileWidth {
			others = append(others, tile)
		} else if tile.Kind == ct.DataTile {
			roots, err := hashes.ReadHashes([]int64{tlog.StoredHashIndex(ct.TileHeight, int64(tile.Index))})
			if err != nil {
				return err
			}
			pairs = append(pairs, TilePair{Index: tile.Index, Root: roots[0]})
		}
	}
	issuers := s.newIssuerSet()
	uploads, uploadContext := errgroup.WithContext(ctx)
	uploads.Go(func() error { return s.distributor.uploadPairs(uploadContext, pairs, issuers.addIssuers) })
	uploads.Go(func() error { return s.uploadLocally(uploadContext, hashes, others, issuers) })
	if err := uploads.Wait(); err != nil {
		return err
	}
	return issuers.uploadIssuers(ctx)
}

// uploadTiles uploads the tiles and every issuer that they refer to.
func (s *Shard) uploadTiles(ctx context.Context, hashes tlog.HashReader, list []ct.Tile) error {
	issuers := s.newIssuerSet()
	if err := s.uploadLocally(ctx, hashes, list, issuers); err != nil {
		return err
	}
	return issuers.uploadIssuers(ctx)
}

func (s *Shard) uploadLocally(ctx context.Context, hashes tlog.HashReader, list []ct.Tile, issuers *issuerSet) error {
	return parallel.Visit(ctx, workerCount, list, func(ctx context.Context, tile ct.Tile) error {
		if err := s.bucket.Scheduler.WaitForTurn(ctx, scheduler.Mirror, countEntries(tile)); err != nil {
			return err
		}
		fingerprints, err := s.uploadTile(ctx, hashes, tile)
		issuers.addIssuers(fingerprints)
		return err
	})
}

// readTileHashes returns the content of a hash tile, or the leaf hashes of a data tile.
func readTileHashes(tile ct.Tile, hashes tlog.HashReader) ([]byte, error) {
	return tlog.ReadTileData(tlog.Tile{H: ct.TileHeight, L: tile.Level, N: int64(tile.Index), W: tile.Width}, hashes)
}

func (s *Shard) uploadIssuer(ctx context.Context, fingerprint ct.Fingerprint) error {
	if err := s.writeIssuer(ctx, fingerprint); err != nil {
		return err
	}
	s.uploadedIssuers.Add(fingerprint, struct{}{})
	return nil
}

// partialTile is a partial tile that this uploader wrote.
type partialTile struct {
	ct.Tile
	// expiry is zero until the bucket's checkpoint covers the full tile.
	expiry ct.Timestamp
}

func (s *Shard) trackPartialTiles(list []ct.Tile) {
	for _, tile := range list[:min(len(list), maxTrackedTiles-len(s.partialTiles))] {
		s.partialTiles = append(s.partialTiles, partialTile{Tile: tile})
	}
}

// deletePartialTiles makes one attempt for each expired tile, at most workerCount per
// call. A failure only wastes space, and a backup's policy may well deny deletion.
func (s *Shard) deletePartialTiles(ctx context.Context, published ct.TreeHead) {
	var deletions sync.WaitGroup
	retained := s.partialTiles[:0]
	for i, tile := range s.partialTiles {
		if tile.expiry == 0 && tile.Full().End() <= published.Size {
			tile.expiry = published.Timestamp + partialTileRetention
		}
		if tile.expiry == 0 || tile.expiry > published.Timestamp || i-len(retained) == workerCount {
			retained = append(retained, tile)
			continue
		}
		deletions.Go(func() {
			if err := s.bucket.deleteObject(ctx, s.formatKey(tile.Path())); err != nil {
				slog.Debug("a partial tile remains in the mirror", "error", err)
			}
		})
	}
	s.partialTiles = retained
	deletions.Wait()
}
