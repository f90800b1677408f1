package roots

import (
	"testing"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
)

// The files were once edited on the hosts. A later `apply` installed revision 2 only on a stopped node, which the next run skipped.
func TestUnpublishedOlderRevisionDoesNotApplyAfterAnEditOnTheHosts(t *testing.T) {
	lock := startLock(t)
	options, skippedOptions := newOptions(t, lock, "updated", rootA), newOptions(t, lock, "skipped", rootA)
	skippedOptions.Files.BlockedKeys = options.Files.BlockedKeys
	managers := []*Manager{startNodeWithRevision(options, 1), startNodeWithRevision(skippedOptions, 1)}
	checkConvergence(t, managers, rootA)
	for _, m := range managers {
		writeFile(t, m.options.Files.Roots[0], chaintest.EncodePEM(rootA, rootC))
	}
	checkConvergence(t, managers, rootA, rootC)

	writeFile(t, skippedOptions.Files.Roots[0], chaintest.EncodePEM(rootA, rootB, rootC))
	updated := startNodeWithRevision(options, 3)
	checkConvergence(t, []*Manager{updated}, rootA, rootC)
	checkConvergence(t, []*Manager{updated, startNodeWithRevision(skippedOptions, 2)}, rootA, rootC)
}
