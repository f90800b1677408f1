package client

import (
	"context"
	"errors"
	"fmt"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// Entry is an entry that Checkpoint provably includes.
type Entry struct {
	Leaf       ct.Leaf
	Checkpoint ct.Checkpoint
	// Chain is the certificate or precertificate, followed by the issuers that the log
	// lists. The tree does not cover that list, nor a precertificate's signature.
	Chain [][]byte
}

var errNoIndex = errors.New("no index")

// openTree returns the log's current tree, which must have an entry at index.
func (l Log) openTree(ctx context.Context, source staticlog.Source, index ct.LeafIndex) (ct.Checkpoint, *staticlog.Tree, error) {
	checkpoint, err := source.ReadCheckpoint(ctx, l.Log)
	if err != nil {
		return checkpoint, nil, err
	}
	if ct.TreeSize(index) >= checkpoint.Size {
		return checkpoint, nil, fmt.Errorf("shard %s has %w %d: its tree size is %d", l.Name, errNoIndex, index, checkpoint.Size)
	}
	// A hash tile that had to be recomputed proves as much as an intact one.
	tree, err := staticlog.OpenTree(ctx, source, checkpoint.TreeHead, func(*staticlog.ObjectError) {})
	return checkpoint, tree, err
}

// ReadEntry returns the verified entry at index.
func (l Log) ReadEntry(ctx context.Context, index ct.LeafIndex) (Entry, error) {
	return runWithFailover(ctx, l, func(err error) bool { return errors.Is(err, errNoIndex) }, func(ctx context.Context, log Log) (Entry, error) {
		return log.readEntryAtOneAddress(ctx, index)
	})
}

func (l Log) readEntryAtOneAddress(ctx context.Context, index ct.LeafIndex) (Entry, error) {
	source, err := staticlog.Open(l.MonitoringURL)
	if err != nil {
		return Entry{}, err
	}
	checkpoint, tree, err := l.openTree(ctx, source, index)
	if err != nil {
		return Entry{}, err
	}
	_, leaves, err := tree.ReadEntries(ctx, uint64(index/ct.TileWidth))
	if err != nil {
		return Entry{}, err
	}
	leaf := leaves[index%ct.TileWidth]
	content := leaf.Entry()
	chain := [][]byte{content.Certificate}
	for _, fingerprint := range content.Chain {
		issuer, err := source.ReadIssuer(ctx, fingerprint)
		if err != nil {
			return Entry{}, err
		}
		chain = append(chain, issuer)
	}
	if content.IsPrecertificate {
		chain[0] = content.Precertificate
		var issuer []byte
		if len(chain) > 1 {
			issuer = chain[1]
		}
		if !staticlog.MatchesPrecertificate(content, issuer) {
			return Entry{}, fmt.Errorf("entry %d: the precertificate differs from the logged TBSCertificate", index)
		}
	}
	return Entry{Leaf: leaf, Checkpoint: checkpoint, Chain: chain}, nil
}
