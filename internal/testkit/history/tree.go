package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	ct "github.com/google/certificate-transparency-go"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/parallel"
)

const (
	tilesPerPartition = 128
	keysPerPartition  = 1 << 19
	recentClaimCount  = 1 << 16
	// concurrentPartitions bounds the memory: a partition takes up to about 50 MB.
	concurrentPartitions = 3
)

// treeChecker downloads one log's final tree, checks it against itself and its
// checkpoint, and checks the records' claims against it.
type treeChecker struct {
	log      Log
	logID    []byte
	verifier *ct.SignatureVerifier
	// fixedKey, if set, accepts most valid receipts faster than verifier.
	fixedKey *fixedKey
	fetcher  *fetcher
	result   *Result

	// size and timestamp come from the final checkpoint.
	size      int64
	timestamp uint64
	// upperLevels[L] holds all hashes of tile level L >= 1: one byte per 8 entries.
	upperLevels [maxLevel + 1][]byte

	recentClaims *lru.Cache[[sha256.Size]byte, struct{}]
	claims       *spill[claim]      // partitioned by tile index
	keys         *spill[indexedKey] // partitioned by key
	frozenKeys   *spill[refusedKey] // refused with shard_frozen, and partitioned by key
	issuers      sync.Map           // the set of fingerprints already checked
}

type indexedKey struct {
	Key   []byte
	Index int64
}

type refusedKey struct {
	Key    []byte
	Source source
}

func newTreeChecker(log Log, client *http.Client, directory string, result *Result) (*treeChecker, error) {
	publicKey, err := x509.ParsePKIXPublicKey(log.PublicKey)
	if err != nil {
		return nil, err
	}
	verifier, err := ct.NewSignatureVerifier(publicKey)
	if err != nil {
		return nil, err
	}
	recentClaims, err := lru.New[[sha256.Size]byte, struct{}](recentClaimCount)
	logID := Digest(log.PublicKey)
	prefix := filepath.Join(directory, hex.EncodeToString(logID))
	return &treeChecker{
		log: log, logID: logID, verifier: verifier, result: result, recentClaims: recentClaims,
		fetcher:    newFetcher(client, log.Endpoints, result),
		claims:     newSpill[claim](prefix + "-claims"),
		keys:       newSpill[indexedKey](prefix + "-keys"),
		frozenKeys: newSpill[refusedKey](prefix + "-frozen-keys"),
	}, err
}

// fetchFinalCheckpoint fixes the final tree. A log promises that any endpoint's
// checkpoint covers all earlier responses, so one endpoint suffices.
func (checker *treeChecker) fetchFinalCheckpoint(ctx context.Context) error {
	checkpoint, err := checker.fetcher.fetchPublished(ctx, "checkpoint")
	if err != nil {
		return fmt.Errorf("the log must be running: %w", err)
	}
	origin, tree, err := ParseTreeHead(checkpoint)
	if err != nil {
		return err
	}
	if checker.log.Origin == "" {
		checker.log.Origin = origin
	}
	head, err := parseCheckpoint(checkpoint, checker.log.Origin, checker.logID)
	if err == nil {
		err = checker.verifier.VerifySTHSignature(*head)
	}
	if err != nil {
		return fmt.Errorf("final checkpoint does not match the log's origin and public key: %w", err)
	}
	checker.size, checker.timestamp = tree.N, head.Timestamp
	_, err = checker.addCheckpoint(checkpoint, source{Endpoint: "the final read", UnixMicro: time.Now().UnixMicro()})
	return err
}

func (checker *treeChecker) checkTree(ctx context.Context, skipsEarlierEntries bool) error {
	// Levels are checked from the top, so each full tile is compared with a loaded parent.
	for level := maxLevel; level >= 1; level-- {
		if err := checker.loadUpperLevel(ctx, level); err != nil {
			return err
		}
	}
	firstPartition := 0
	if skipsEarlierEntries {
		firstPartition = int(checker.claims.getFirstPartition()) // The final checkpoint is a claim.
	}
	checker.fixedKey = newFixedKey(checker.verifier.PubKey)
	err := checker.checkDataTiles(ctx, firstPartition)
	if checker.fixedKey = nil; err != nil {
		return err
	}
	checker.result.Entries += checker.size - int64(firstPartition)*tilesPerPartition*TileWidth
	for range checker.issuers.Range {
		checker.result.Issuers++
	}
	return checker.checkUniqueKeys(ctx)
}

func newWorkerGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	return group, ctx
}

// getTile returns a tile at its width in the final tree.
func (checker *treeChecker) getTile(level int, index int64) tlog.Tile {
	count := checker.size >> (TileHeight * max(level, 0))
	return tlog.Tile{H: TileHeight, L: level, N: index, W: int(min(TileWidth, count-index*TileWidth))}
}

func (checker *treeChecker) getUpperTile(tile tlog.Tile) []byte {
	return checker.upperLevels[tile.L][tile.N*TileWidth*tlog.HashSize:][:tile.W*tlog.HashSize]
}

func (checker *treeChecker) loadUpperLevel(ctx context.Context, level int) error {
	count := checker.size >> (TileHeight * level)
	checker.upperLevels[level] = make([]byte, count*tlog.HashSize)
	group, ctx := newWorkerGroup(ctx)
	for index := range (count + TileWidth - 1) / TileWidth {
		group.Go(func() error {
			tile := checker.getTile(level, index)
			hashes, err := checker.fetchHashTile(ctx, tile)
			copy(checker.getUpperTile(tile), hashes)
			return err
		})
	}
	return group.Wait()
}

// fetchHashTile checks a full tile against its parent. Partial tiles are checked
// by the final checkpoint's claim.
func (checker *treeChecker) fetchHashTile(ctx context.Context, tile tlog.Tile) ([]byte, error) {
	path := FormatTilePath(tile)
	hashes, err := checker.fetcher.fetchPublished(ctx, path)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	matches := len(hashes) == tile.W*tlog.HashSize
	if matches && tile.W == TileWidth {
		matches = hashSubtree(hashes) == tlog.Hash(checker.upperLevels[tile.L+1][tile.N*tlog.HashSize:])
	}
	if !matches {
		checker.result.addViolation(RuleTileContent, "%s: %s (%d bytes) does not match its width or its parent tile", checker.log.Name, path, len(hashes))
	}
	return hashes, nil
}

func hashSubtree(hashes []byte) tlog.Hash {
	if len(hashes) == tlog.HashSize {
		return tlog.Hash(hashes)
	}
	return tlog.NodeHash(hashSubtree(hashes[:len(hashes)/2]), hashSubtree(hashes[len(hashes)/2:]))
}

// ignoreNotFound lets the check continue past a 404, which the fetcher has reported as a violation.
func ignoreNotFound(err error) error {
	if errors.Is(err, errNotFound) {
		return nil
	}
	return err
}

// checkDataTiles reads the claims of some partitions while it checks the tiles of others.
func (checker *treeChecker) checkDataTiles(parent context.Context, firstPartition int) error {
	tileWorkers, ctx := newWorkerGroup(parent)
	lastTile := getTileIndex(checker.size)
	err := parallel.VisitRange(ctx, concurrentPartitions, firstPartition, int(lastTile/tilesPerPartition)+1, func(_ context.Context, number int) error {
		partition := int64(number)
		var claims [tilesPerPartition][]*claim
		err := checker.claims.drainPartition(partition, func(c *claim) {
			offset := getTileIndex(c.Size) % tilesPerPartition
			claims[offset] = append(claims[offset], c)
		})
		for offset, tileClaims := range claims {
			if index := partition*tilesPerPartition + int64(offset); index <= lastTile && err == nil && ctx.Err() == nil {
				tileWorkers.Go(func() error { return checker.checkDataTile(ctx, index, tileClaims) })
			}
		}
		return err
	})
	return cmp.Or(tileWorkers.Wait(), err, parent.Err())
}

func (checker *treeChecker) checkDataTile(ctx context.Context, index int64, claims []*claim) error {
	tile, err := checker.loadDataTile(ctx, index)
	if tile != nil {
		for _, c := range claims {
			tile.checkClaim(c)
		}
	}
	return err
}

// loadDataTile downloads and checks one data tile. It returns nil without an
// error only after reporting a violation.
func (checker *treeChecker) loadDataTile(ctx context.Context, index int64) (*finalTile, error) {
	tile := &finalTile{treeChecker: checker}
	if checker.size == 0 {
		return tile, nil
	}
	position := checker.getTile(DataLevel, index)
	path := FormatTilePath(position)
	var err error
	if tile.data, err = checker.fetcher.fetchPublished(ctx, path); err != nil {
		return nil, ignoreNotFound(err)
	}
	if tile.entries, err = parseDataTile(tile.data, position.W); err != nil {
		checker.result.addViolation(RuleTileContent, "%s: %s: %v", checker.log.Name, path, err)
		return nil, nil
	}
	for i := range tile.entries {
		tile.merkleLeaf = tile.entries[i].appendMerkleLeaf(tile.merkleLeaf[:0])
		hash := tlog.RecordHash(tile.merkleLeaf)
		tile.hashes = append(tile.hashes, hash[:]...)
		if err := checker.checkEntry(ctx, index*TileWidth+int64(i), &tile.entries[i]); err != nil {
			return nil, err
		}
	}
	hashes, err := checker.fetchHashTile(ctx, checker.getTile(0, index))
	if hashes != nil && !bytes.Equal(hashes, tile.hashes) {
		checker.result.addViolation(RuleTileContent, "%s: %s does not match its level 0 tile", checker.log.Name, path)
	}
	return tile, err
}

func (checker *treeChecker) checkEntry(ctx context.Context, index int64, entry *tileEntry) error {
	name := checker.log.Name
	if storedIndex, found := parseLeafIndex(entry.extensions); !found || storedIndex != index {
		checker.result.addViolation(RuleTileContent, "%s: entry %d has extensions %x, expected its own leaf_index", name, index, []byte(entry.extensions))
	}
	if entry.timestamp > checker.timestamp {
		checker.result.addViolation(RuleTimestamp, "%s: entry %d has timestamp %d, after the final checkpoint's %d", name, index, entry.timestamp, checker.timestamp)
	}
	for fingerprint := range slices.Chunk([]byte(entry.fingerprints), sha256.Size) {
		if _, checked := checker.issuers.LoadOrStore([sha256.Size]byte(fingerprint), true); checked {
			continue
		}
		issuer, err := checker.fetcher.fetchPublished(ctx, "issuer/"+hex.EncodeToString(fingerprint))
		if ignoreNotFound(err) != nil {
			return err
		}
		if err == nil && !bytes.Equal(Digest(issuer), fingerprint) {
			checker.result.addViolation(RuleIssuer, "%s: issuer/%x has SHA-256 %x", name, fingerprint, Digest(issuer))
		}
	}
	key := entry.key[:]
	return checker.keys.addItem(checker.getKeyPartition(key), indexedKey{key, index})
}

func (checker *treeChecker) getKeyPartition(key []byte) int64 {
	return int64(binary.BigEndian.Uint32(key)) % checker.countKeyPartitions()
}

func (checker *treeChecker) countKeyPartitions() int64 { return checker.size/keysPerPartition + 1 }

func (checker *treeChecker) checkUniqueKeys(ctx context.Context) error {
	return parallel.VisitRange(ctx, concurrentPartitions, 0, int(checker.countKeyPartitions()), func(_ context.Context, partition int) error {
		return checker.checkKeyPartition(int64(partition))
	})
}

// checkKeyPartition also requires that the tree has none of frozenKeys.
func (checker *treeChecker) checkKeyPartition(partition int64) error {
	indexes := make(map[[sha256.Size]byte]int64)
	err := checker.keys.drainPartition(partition, func(item *indexedKey) {
		key := [sha256.Size]byte(item.Key)
		if other, found := indexes[key]; found {
			checker.result.addViolation(RuleUniqueKey, "%s: entries %d and %d have the same key %x", checker.log.Name, other, item.Index, key)
		}
		indexes[key] = item.Index
	})
	if err != nil {
		return err
	}
	return checker.frozenKeys.drainPartition(partition, func(item *refusedKey) {
		if index, isLogged := indexes[[sha256.Size]byte(item.Key)]; isLogged {
			checker.addViolation(RuleFreeze, item.Source, "the submission of entry %d has status 403 shard_frozen, expected its receipt", index)
		}
	})
}
