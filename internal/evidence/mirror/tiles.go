package mirror

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/base/scheduler"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// workerCount lets one second's tiles at 3,000 entries/s take one round trip.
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

// uploadTiles uploads the tiles and every issuer that they refer to.
func (s *Shard) uploadTiles(ctx context.Context, hashes tlog.HashReader, list []ct.Tile) error {
	var mutex sync.Mutex
	newIssuers := map[ct.Fingerprint]bool{}
	err := parallel.Visit(ctx, workerCount, list, func(ctx context.Context, tile ct.Tile) error {
		if err := s.bucket.Scheduler.WaitForTurn(ctx, scheduler.Mirror, countEntries(tile)); err != nil {
			return err
		}
		return s.uploadTile(ctx, hashes, tile, func(fingerprint ct.Fingerprint) {
			if !s.uploadedIssuers.Contains(fingerprint) {
				mutex.Lock()
				defer mutex.Unlock()
				newIssuers[fingerprint] = true
			}
		})
	})
	if err != nil {
		return err
	}
	return parallel.Visit(ctx, workerCount, slices.Collect(maps.Keys(newIssuers)), s.uploadIssuer)
}

// uploadTile uploads only content that hashes authenticates. It visits the issuers of a data tile.
func (s *Shard) uploadTile(ctx context.Context, hashes tlog.HashReader, tile ct.Tile, visitIssuer func(ct.Fingerprint)) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	expected, err := tlog.ReadTileData(tlog.Tile{H: ct.TileHeight, L: tile.Level, N: int64(tile.Index), W: tile.Width}, hashes)
	if err != nil {
		return err
	}
	if tile.Kind == ct.DataTile {
		return s.uploadDataTile(ctx, tile, expected, visitIssuer)
	}
	return s.bucket.writeImmutableObject(ctx, s.formatKey(tile.Path()), expected, hashTileHeaders)
}

func (s *Shard) uploadIssuer(ctx context.Context, fingerprint ct.Fingerprint) error {
	der, err := s.tiles.ReadIssuer(ctx, s.signer.Name, fingerprint)
	if err != nil {
		return err
	}
	if err := s.bucket.writeImmutableObject(ctx, s.formatKey(fingerprint.Path()), der, issuerHeaders); err != nil {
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
