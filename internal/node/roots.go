package node

import (
	"bytes"
	"os"
	"slices"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

// newRevisionReader follows the revision in the node's file, which changes without a restart and is
// installed after the roots. A file that is invalid or names other roots does not describe those that the node reads.
func (n *node) newRevisionReader() func() roots.ConfigurationRevision {
	var lastContent []byte
	revision := n.config.Revision
	return func() roots.ConfigurationRevision {
		if content, err := os.ReadFile(n.options.ConfigFile); err == nil && !bytes.Equal(content, lastContent) {
			if installed, err := config.Load(n.options.ConfigFile); err == nil {
				lastContent = content
				if slices.Equal(installed.RootsFiles, n.config.RootsFiles) && slices.Equal(installed.BlockedKeysFiles, n.config.BlockedKeysFiles) {
					revision = installed.Revision
				}
			}
		}
		return roots.ConfigurationRevision(revision)
	}
}
