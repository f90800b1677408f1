package chain

import (
	"bytes"
	"sync"
	"testing"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestCachedChainLeavesOneSignature(t *testing.T) {
	for _, issuers := range []list{{intermediate}, {intermediate, root}} {
		v := newTestValidator(root)
		for _, expectedCount := range []int{2, 1} {
			chain := chaintest.ListDER(append(list{issue(intermediate, "leaf", withPoison)}, issuers...)...)
			submission := testutil.Must(v.Parse(chain, true, defaultPolicy))
			if len(submission.unverified) != expectedCount {
				t.Fatalf("%d signatures to verify, expected %d", len(submission.unverified), expectedCount)
			}
			key, hash := submission.Leaf().Key(), submission.Leaf().Hash()
			if leaf, _, err := verifySubmission(submission); err != nil || leaf.Key() != key || leaf.Hash() != hash {
				t.Fatalf("Verify failed or changed the key or hash: %v", err)
			}
		}
	}
}

func TestRepeatedVerifyStillFails(t *testing.T) {
	chain := chaintest.ListDER(corruptSignature(validLeaf), intermediate)
	submission := testutil.Must(newTestValidator(root).Parse(chain, false, defaultPolicy))
	for range 2 {
		_, _, err := verifySubmission(submission)
		checkReason(t, err, ReasonInvalidSignature)
	}
}

func TestRootUpdateInvalidatesCache(t *testing.T) {
	v, chain := newTestValidator(root), chaintest.ListDER(validLeaf, intermediate)
	pending := testutil.Must(v.Parse(chain, false, defaultPolicy))
	for _, step := range []struct {
		accepted, blocked list
		reason            Reason
	}{
		{list{issueCA(nil, "other")}, nil, ReasonUnknownRoot},
		{list{root}, nil, ""},
		{list{root}, list{intermediate}, ReasonBlockedKey},
	} {
		v.roots.Replace(newRootSet(step.accepted, step.blocked))
		// A submission parsed before the update must not fill the cache for later ones.
		_, _, err := verifySubmission(pending)
		checkReason(t, err, "")
		_, _, err = validateChain(v, chain, false, defaultPolicy)
		checkReason(t, err, step.reason)
	}
}

func TestResultsDoNotAliasInput(t *testing.T) {
	chain := [][]byte{bytes.Clone(validLeaf.DER), bytes.Clone(intermediate.DER), bytes.Clone(root.DER)}
	leaf, issuers, err := validateChain(newTestValidator(root), chain, false, defaultPolicy)
	checkReason(t, err, "")
	for _, der := range chain {
		clear(der)
	}
	checkEntry(t, ruleCase{chain: list{validLeaf, intermediate, root}}, leaf.Entry(), issuers)
}

func TestCacheIsBoundedUnderConcurrentUse(t *testing.T) {
	const maxBytes = 10_000
	v := newTestValidator(root)
	v.cache = newIssuerCache(maxBytes)
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			for range 25 {
				for _, issuer := range (list{intermediate, issueCA(root, "CA")}) {
					if _, _, err := validateChain(v, chaintest.ListDER(newChain(issuer)...), false, defaultPolicy); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	group.Wait()
	byteCount := 0
	for _, entry := range v.cache.entries.Values() {
		byteCount += entry.byteCount
	}
	if byteCount != v.cache.byteCount || byteCount > maxBytes || byteCount < maxBytes/2 {
		t.Fatalf("cache holds %d bytes and counts %d, expected just under %d", byteCount, v.cache.byteCount, maxBytes)
	}
}
