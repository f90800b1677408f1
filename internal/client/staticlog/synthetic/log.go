// Package synthetic is a signed static-ct-api log whose entries are a function of
// their index. It keeps only the segment roots, so it can have any size.
package synthetic

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/tree"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

const (
	// firstTimestamp is 2026-01-01T00:00:00Z.
	firstTimestamp        = ct.Timestamp(1767225600000)
	entriesPerMillisecond = 3
)

// Options determines every byte of a log.
type Options struct {
	// CheckpointTimestamp is by default just after that of the last entry.
	CheckpointTimestamp ct.Timestamp

	Signer *ct.Signer
	Size   ct.TreeSize
	// An entry whose index is a multiple of CertificateInterval is a certificate
	// or precertificate from CA that expires at NotAfter. The others have 8 bytes.
	CertificateInterval uint64
	CA                  *testca.CA
	NotAfter            time.Time
	// IsRealSize makes the others copies of RSA certificates with distinct serial numbers, and so with invalid signatures.
	IsRealSize bool
	// Duplicates maps an index to an earlier one whose content it repeats.
	Duplicates map[ct.LeafIndex]ct.LeafIndex
	// ExtraIssuers end the chains of the certificates, one each, in turn. They certify nothing.
	ExtraIssuers [][]byte
	// RootsFile, if set, caches the segment roots. New creates it if it does not exist.
	RootsFile string
}

// GetTimestamp returns the timestamp of an entry.
func GetTimestamp(index ct.LeafIndex) ct.Timestamp {
	return firstTimestamp + ct.Timestamp(index/entriesPerMillisecond)
}

// IssueEntry returns the entry at a multiple of CertificateInterval, and the chain
// that resubmits it.
func (o *Options) IssueEntry(index ct.LeafIndex) (ct.Entry, [][]byte, error) {
	entry, chain, err := o.issueCertificate(sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(index))), testca.P256)
	if len(o.ExtraIssuers) > 0 {
		der := o.ExtraIssuers[uint64(index)/o.CertificateInterval%uint64(len(o.ExtraIssuers))]
		entry.Chain = append(entry.Chain, ct.NewIssuer(der).Fingerprint)
	}
	return entry, chain, err
}

func (o *Options) issueCertificate(seed [sha256.Size]byte, keyType testca.KeyType) (ct.Entry, [][]byte, error) {
	issuer := o.CA.Issuers[testca.IssuerIndex(keyType, int(seed[0])%testca.IssuersPerKeyType)]
	isPrecertificate := seed[1]%10 < 7
	issued, err := issuer.IssueLeaf(testca.LeafOptions{
		Seed: seed, NotBefore: o.NotAfter.AddDate(0, 0, -90), NotAfter: o.NotAfter, Precertificate: isPrecertificate,
	})
	entry := ct.Entry{Certificate: issued.DER}
	if isPrecertificate {
		entry = ct.Entry{IsPrecertificate: true, Certificate: issued.LoggedTBS, IssuerKeyHash: issuer.KeyHash, Precertificate: issued.DER}
	}
	for _, der := range issuer.Chain {
		entry.Chain = append(entry.Chain, ct.NewIssuer(der).Fingerprint)
	}
	return entry, append([][]byte{issued.DER}, issuer.Chain...), err
}

// appendEntries appends the entries [start, end).
func (l *Log) appendEntries(content []byte, start ct.LeafIndex, end ct.TreeSize) ([]byte, error) {
	for index := start; ct.TreeSize(index) < end; index++ {
		original, isDuplicate := l.Duplicates[index]
		if !isDuplicate {
			original = index
		}
		var leaf ct.Leaf
		if uint64(original)%l.CertificateInterval != 0 {
			leaf, content = l.templates[original%ct.LeafIndex(len(l.templates))].appendCopy(content, original)
		} else {
			entry, _, err := l.IssueEntry(original)
			if err == nil {
				leaf, err = entry.Encode()
			}
			if err != nil {
				return nil, err
			}
			leaf, content = leaf.CopyTo(content)
		}
		leaf.Assign(index, GetTimestamp(index))
	}
	return content, nil
}

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// hashEntries returns the leaf hashes of the entries below tile.
func (l *Log) hashEntries(tile ct.Tile) ([]ct.Hash, error) {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	hashes := make([]ct.Hash, tile.End()-ct.TreeSize(tile.Start()))
	for offset := 0; offset < len(hashes); offset += ct.TileWidth {
		start, count := tile.Start()+ct.LeafIndex(offset), min(ct.TileWidth, len(hashes)-offset)
		var err error
		if *buffer, err = l.appendEntries((*buffer)[:0], start, ct.TreeSize(start)+ct.TreeSize(count)); err != nil {
			return nil, err
		}
		leaves, err := ct.ParseLeaves(*buffer)
		if err != nil {
			return nil, err
		}
		ct.HashLeaves(leaves, hashes[offset:offset+count], nil)
	}
	return hashes, nil
}

// Log is immutable and safe for concurrent use.
type Log struct {
	Options
	Checkpoint   ct.Checkpoint
	templates    []template
	segmentRoots []ct.Hash
	// objects holds the checkpoint and the issuers, by path.
	objects map[string][]byte
}

// New hashes every entry once, on all cores, unless RootsFile exists, and signs the tree.
func New(ctx context.Context, options Options) (*Log, error) {
	l := &Log{Options: options, segmentRoots: make([]ct.Hash, options.Size/ct.SegmentSize), objects: map[string][]byte{}}
	var err error
	if l.templates, err = options.newTemplates(); err != nil {
		return nil, err
	}
	if err := l.loadSegmentRoots(ctx); err != nil {
		return nil, err
	}
	var frontier tree.Frontier
	frontier.Append(ct.SegmentLevel*ct.TileHeight, l.segmentRoots...)
	for frontier.Size() < l.Size {
		hashes, err := l.hashEntries(ct.GetTile(l.Size, 0, uint64(frontier.Size()/ct.TileWidth)))
		if err != nil {
			return nil, err
		}
		frontier.Append(0, hashes...)
	}
	l.Checkpoint, err = l.Signer.SignCheckpoint(ct.TreeHead{Size: l.Size, Root: frontier.Root(), Timestamp: max(l.CheckpointTimestamp, GetTimestamp(ct.LeafIndex(l.Size)))})
	l.objects[ct.CheckpointPath] = l.Checkpoint.Note
	issuers := slices.Clone(l.ExtraIssuers)
	for _, issuer := range l.CA.Issuers {
		issuers = append(issuers, issuer.Chain...)
	}
	for _, der := range issuers {
		l.objects[ct.NewIssuer(der).Fingerprint.Path()] = der
	}
	return l, err
}

// ReadObject is a staticlog.Source.
func (l *Log) ReadObject(_ context.Context, path string) ([]byte, error) {
	return l.appendObject(nil, path)
}

func (l *Log) appendObject(content []byte, path string) ([]byte, error) {
	if object, isFound := l.objects[path]; isFound {
		return append(content, object...), nil
	}
	tile, err := ct.ParseTilePath(path)
	if err != nil || tile.End() > l.Size {
		return nil, staticlog.ErrNotFound
	}
	if tile.Kind == ct.DataTile {
		return l.appendEntries(content, tile.Start(), tile.End())
	}
	var descendants []ct.Hash
	if tile.Level >= ct.SegmentLevel {
		descendants = l.segmentRoots[tile.Start().Segment() : tile.End()/ct.SegmentSize]
	} else if descendants, err = l.hashEntries(tile); err != nil {
		return nil, err
	}
	for group := range slices.Chunk(descendants, len(descendants)/tile.Width) {
		root := tree.ComputeRoot(group)
		content = append(content, root[:]...)
	}
	return content, nil
}

// ServeHTTP serves the log at the root path.
func (l *Log) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	content, err := l.appendObject((*buffer)[:0], strings.TrimPrefix(request.URL.Path, "/"))
	switch {
	case errors.Is(err, staticlog.ErrNotFound):
		http.NotFound(writer, request)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	default:
		*buffer = content
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
		_, _ = writer.Write(content) // The client detects a short body.
	}
}

// WriteDirectory stores the log as files, with compressed data tiles.
func (l *Log) WriteDirectory(ctx context.Context, directory string) error {
	writeObject := func(path string, isCompressed bool) error {
		content, err := l.ReadObject(ctx, path)
		if err != nil {
			return err
		}
		if isCompressed {
			content = segment.CompressTile(content)
		}
		path = filepath.Join(directory, path)
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
	}
	for level := range ct.MaxTileLevel {
		err := parallel.VisitRange(ctx, runtime.GOMAXPROCS(0), 0, ct.CountTiles(l.Size, level), func(_ context.Context, index uint64) error {
			tile := ct.GetTile(l.Size, level, index)
			if err := writeObject(tile.Path(), false); err != nil || level > 0 {
				return err
			}
			tile.Kind = ct.DataTile
			return writeObject(tile.Path(), true)
		})
		if err != nil {
			return err
		}
	}
	for path := range l.objects {
		if err := writeObject(path, false); err != nil {
			return err
		}
	}
	return nil
}
