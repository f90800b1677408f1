package rollout

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/base/dirlock"
	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/marker"
	"navarretrust.example/tilelog/internal/config"
)

// inspectionTimeout keeps a host's blocked disk from blocking the run.
const inspectionTimeout = 30 * time.Second

// DirectoryState is what a host finds at the path of a data directory. It is empty if unknown.
type DirectoryState string

const (
	// directoryInUse is locked by a running node.
	directoryInUse      DirectoryState = "in_use"
	directoryOriginal   DirectoryState = "original"
	directoryCopied     DirectoryState = "copied"
	directoryEmpty      DirectoryState = "empty"
	directoryUnreadable DirectoryState = "unreadable"
)

func (s DirectoryState) hasData() bool {
	return s == directoryInUse || s == directoryOriginal || s == directoryCopied
}

// InspectDirectory runs on a host, and changes nothing. A directory without write-ahead logs is empty.
func InspectDirectory(path string) DirectoryState {
	const walDirectory = "wal"
	isLocked, err := dirlock.IsLocked(path)
	if isLocked {
		return directoryInUse
	} else if err == nil {
		_, err = os.Stat(filepath.Join(path, walDirectory))
	}
	copyMarker, markerErr := marker.Open(path, walDirectory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return directoryEmpty
	case err != nil || markerErr != nil:
		return directoryUnreadable
	case copyMarker.WasCopied:
		return directoryCopied
	default:
		return directoryOriginal
	}
}

// inspectDirectories asks each host whose node does not answer: silence on the peer port does not show that a node is stopped.
func (r *rollout) inspectDirectories(ctx context.Context) {
	hosts := r.selectHosts(func(h *host) bool {
		return r.getMember(h).State == topology.StateDown
	})
	parallel.Map(maxConcurrentSessions, hosts, func(_ int, h *host) error {
		// A node cannot run without a configuration.
		if err := h.inspectDirectories(ctx); err != nil && h.installedConfig.DataDirectory != "" {
			h.inspectionErr = fmt.Errorf("cannot confirm that node %s is stopped; its host needs this release of tilelog and a responsive disk: %w", h.name, err)
		}
		return nil
	})
}

func (h *host) inspectDirectories(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	input, err := json.Marshal([]string{cmp.Or(h.installedConfig.DataDirectory, h.nextConfig.DataDirectory), h.nextConfig.DataDirectory})
	if err != nil {
		return err
	}
	output, err := h.runCommand(ctx, input, "tilelog", "bundle", "inspect-data")
	if err != nil {
		return err
	}
	var states [2]DirectoryState
	err = decodeLastLine(output, &states)
	h.installedState, h.nextState = states[0], states[1]
	return err
}

// isRunning also checks the next path, because a directory can be renamed while it is in use.
func (r *rollout) isRunning(h *host) bool {
	return r.getMember(h).State != topology.StateDown || h.installedState == directoryInUse || h.nextState == directoryInUse
}

// requireStopped returns refusal if a node of hosts is running, and another error if that is unknown.
func (r *rollout) requireStopped(hosts []*host, refusal error) (err error) {
	if slices.ContainsFunc(hosts, r.isRunning) {
		return refusal
	}
	for _, h := range hosts {
		err = errors.Join(err, h.inspectionErr)
	}
	return err
}

// getKnownConfig returns the next configuration for a host without an installed one.
func (h *host) getKnownConfig() *config.Node {
	if h.installedConfig.Name == "" {
		return &h.nextConfig
	}
	return &h.installedConfig
}

func (h *host) changesDataDirectory() bool {
	return h.installedConfig.DataDirectory != "" && h.installedConfig.DataDirectory != h.nextConfig.DataDirectory
}

// isDirectoryRenamed requires that the installed path has no data, which would be newer than an original at the next path.
func (h *host) isDirectoryRenamed() bool {
	return h.installedState == directoryEmpty && h.nextState == directoryOriginal
}

// checkDirectoryChanges permits one host per run to change to a directory that may be stale.
func (r *rollout) checkDirectoryChanges() error {
	changed := r.selectHosts(func(h *host) bool {
		return h.changesDataDirectory() && !h.isDirectoryRenamed() && h.installedConfig.HasRole(topology.RoleStorage) && !r.getMember(h).Draining
	})
	if slices.ContainsFunc(changed, func(h *host) bool { return h.nextConfig.Host != changed[0].nextConfig.Host }) {
		return fmt.Errorf("data_directory would change on %s, whose directories were not renamed while stopped; change one host per run, "+
			"leave the other hosts' directories at their installed paths, and run `tilelog node wait` before the next", joinNames(changed))
	}
	return nil
}

// checkDirectoryMove returns an error if a change of data_directory would abandon the node's data.
func (r *rollout) checkDirectoryMove(h *host) error {
	if !h.changesDataDirectory() {
		return nil
	}
	err := r.requireStopped([]*host{h}, fmt.Errorf("node %s would restart with another data_directory; first stop it and move its directory, or run `tilelog node drain %[1]s`", h.name))
	if err == nil && h.installedState.hasData() && !h.nextState.hasData() {
		return fmt.Errorf("node %s would start with the %s data_directory %s, although %s has its data; move that directory first",
			h.name, h.nextState, h.nextConfig.DataDirectory, h.installedConfig.DataDirectory)
	}
	return err
}

// hasClusterStarted is false during a first installation, which must be repeatable.
func (r *rollout) hasClusterStarted(ctx context.Context) bool {
	if !r.directory.HasOnlyUnusedKeys() {
		return true
	}
	// Another copy of the operator directory may have created the shards.
	if r.cluster != nil {
		return len(r.cluster.ListStoredShards(ctx)) > 0
	}
	_, err := os.Stat(r.directory.StartedFile())
	return !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(r.hosts, func(h *host) bool { return h.nextState.hasData() })
}

// checkEmptyStarts returns an error if members on more than f hosts would start without data.
func (r *rollout) checkEmptyStarts(ctx context.Context) error {
	empty := r.selectHosts(func(h *host) bool {
		mayBeMember := r.cluster == nil || r.getMember(h).HasRole(topology.RoleStorage)
		return mayBeMember && r.needsStart(h) && h.nextState == directoryEmpty && h.getKnownConfig().HasRole(topology.RoleStorage)
	})
	var nodes []topology.Node
	for _, h := range empty {
		nodes = append(nodes, h.nextConfig.AsSeed().AsNode())
	}
	if len(empty) > 0 && topology.CountHosts(nodes) > empty[0].getKnownConfig().WriteSetSize/2 && !r.AllowsOutage && r.hasClusterStarted(ctx) {
		return fmt.Errorf("%s would start with an empty data_directory, which can halt the shards; correct their paths or mount their volumes, or add --allow-outage", joinNames(empty))
	}
	return nil
}
