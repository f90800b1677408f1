package tree

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/format/ct"
)

// ErrFork reports two signed heads that no append-only log can both have. It does not
// depend on the order in which they were read, so a stale read cannot cause it.
var ErrFork = errors.New("the log has forked or was rolled back")

// AheadError reports a signed head that is newer than the local one, which a stale read can cause.
type AheadError struct {
	error
	Other ct.TreeHead
}

// VerifyPredecessor returns nil if local equals or succeeds other. Both heads must have
// verified signatures. hashes reads the tree of local.
func VerifyPredecessor(other, local ct.TreeHead, hashes tlog.HashReader) error {
	newError := func(relation string) error {
		return fmt.Errorf("a signed checkpoint (size %d, timestamp %d) %s the cluster's (size %d, timestamp %d)",
			other.Size, other.Timestamp, relation, local.Size, local.Timestamp)
	}
	if other.Size > local.Size && other.Timestamp <= local.Timestamp {
		return fmt.Errorf("%w: %w", ErrFork, newError("is larger but not newer than"))
	}
	if other.Size > 0 && other.Size <= local.Size {
		root, err := computePrefixRoot(local, other.Size, hashes)
		if err != nil {
			return err
		}
		if root != other.Root {
			return fmt.Errorf("%w: %w", ErrFork, newError("is no prefix of"))
		}
	}
	if other.Timestamp > local.Timestamp {
		return &AheadError{Other: other, error: newError("is ahead of")}
	}
	return nil
}

// computePrefixRoot authenticates its result against head.Root, so that a damaged
// hash is an error and not a fork.
func computePrefixRoot(head ct.TreeHead, prefixSize ct.TreeSize, hashes tlog.HashReader) (ct.Hash, error) {
	root, rootErr := tlog.TreeHash(int64(prefixSize), hashes)
	proof, proofErr := tlog.ProveTree(int64(head.Size), int64(prefixSize), hashes)
	if err := errors.Join(rootErr, proofErr); err != nil {
		return ct.Hash{}, err
	}
	return root, tlog.CheckTree(proof, int64(head.Size), head.Root, int64(prefixSize), root)
}
