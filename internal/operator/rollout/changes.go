package rollout

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/aymanbagabas/go-udiff"
)

// listChanges returns one unified diff for each file that an installation alters.
func (h *host) listChanges() (changes []string) {
	if len(h.installed.Files) == 0 {
		return []string{fmt.Sprintf("a first bundle, with the shards %v\n", slices.Sorted(maps.Values(h.next.Origins)))}
	}
	for _, path := range append(slices.Sorted(maps.Keys(h.next.Files)), h.installed.ListDeletions(h.next)...) {
		if diff := udiff.Unified("installed/"+path, "new/"+path, h.installed.Files[path], h.next.Files[path]); diff != "" {
			changes = append(changes, diff)
		}
	}
	return changes
}

// printChanges prints each change once, under the nodes that it affects.
func printChanges(output io.Writer, hosts []*host) {
	var changes []string
	affected := map[string][]*host{}
	for _, h := range hosts {
		for _, change := range h.listChanges() {
			if affected[change] == nil {
				changes = append(changes, change)
			}
			affected[change] = append(affected[change], h)
		}
	}
	previousNames := ""
	for _, change := range changes {
		if names := joinNames(affected[change]); names != previousNames {
			fmt.Fprintf(output, "\nChanges on %s:\n", names)
			previousNames = names
		}
		fmt.Fprint(output, change)
	}
}

func joinNames(hosts []*host) string {
	var names []string
	for _, h := range hosts {
		names = append(names, string(h.name))
	}
	return strings.Join(names, ", ")
}
