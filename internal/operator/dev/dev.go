// Package dev runs a whole cluster on loopback, one process per node, with the
// production code path.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/dirlock"
	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/operator/admin"
)

const (
	pollInterval          = 50 * time.Millisecond
	attemptTimeoutPerNode = 500 * time.Millisecond
	attemptTimeout        = 5 * time.Second
	progressInterval      = 5 * time.Second
	// A status takes 0.3 s while a shard is not created.
	statusWorkerCount = 8
)

// Options configures Run.
type Options struct {
	Settings
	Directory string
	// Executable is the binary whose serve command runs each node.
	Executable string
	// Output receives messages for the user.
	Output io.Writer
}

// Run creates or resumes the cluster in options.Directory, writes cluster.json
// once every shard accepts writes, and stops the nodes when ctx ends.
func Run(ctx context.Context, options Options) error {
	directory, err := filepath.Abs(options.Directory)
	if err == nil && options.RootsFile != "" {
		options.RootsFile, err = filepath.Abs(options.RootsFile)
	}
	if err != nil {
		return err
	}
	lock, err := dirlock.Acquire(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	l, manifest, err := prepareDirectory(directory, options)
	if err != nil {
		return err
	}

	processes := &processGroup{exits: make(chan error, len(manifest.Nodes))}
	defer processes.running.Wait()
	ctx, stopNodes := context.WithCancel(ctx)
	defer stopNodes()
	for i := range manifest.Nodes {
		if err := processes.startNode(ctx, &manifest.Nodes[i]); err != nil {
			return err
		}
	}

	poll, progress := time.Tick(pollInterval), time.Tick(progressInterval)
	var pending error
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-processes.exits:
			if poll != nil {
				return err
			}
			fmt.Fprintln(options.Output, err)
		case <-progress:
			fmt.Fprintln(options.Output, "Not ready yet:", pending)
		case <-poll:
			if pending = l.advanceStartup(ctx, manifest); pending != nil {
				continue
			}
			poll, progress = nil, nil
			if err := writeJSON(l.join("cluster.json"), manifest); err != nil {
				return err
			}
			l.printSummary(options.Output, manifest)
		}
	}
}

func prepareDirectory(directory string, options Options) (*layout, Manifest, error) {
	l, err := openLayout(directory, options.Settings)
	if err != nil {
		return nil, Manifest{}, err
	}
	plan, err := l.buildPlan()
	if err == nil && !l.ShardsCreated {
		err = l.generateFiles(plan)
	}
	if err != nil {
		return nil, Manifest{}, err
	}
	// Scripts take the existence of cluster.json to mean that the cluster is ready.
	if err := os.Remove(l.join("cluster.json")); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, Manifest{}, err
	}
	return l, l.buildManifest(plan, options.Executable), nil
}

// advanceStartup creates the shards if that is still due, and returns nil once
// every node is ready and every shard has a sequencer.
func (l *layout) advanceStartup(ctx context.Context, manifest Manifest) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout+time.Duration(len(manifest.Nodes))*attemptTimeoutPerNode)
	defer cancel()
	if !l.ShardsCreated {
		// Shards are spread over the nodes that have joined when they are created.
		if err := checkNodes(ctx, manifest, func(status admin.Status) []string { return status.Waiting }); err != nil {
			return err
		}
		if err := CreateShards(ctx, l.getBundles(), manifest.Nodes[0].Name); err != nil {
			return err
		}
		created := *l
		created.ShardsCreated = true
		if err := created.save(); err != nil {
			return err
		}
		*l = created
	}
	return checkNodes(ctx, manifest, admin.Status.Problems)
}

// checkNodes returns the first problems that listProblems finds in a node's status.
func checkNodes(ctx context.Context, manifest Manifest, listProblems func(admin.Status) []string) error {
	checkNode := func(ctx context.Context, node ManifestNode) error {
		status, err := admin.FetchStatus(ctx, node.AdminURL)
		if err != nil {
			return err
		}
		if status.PID != node.PID {
			return fmt.Errorf("%s is served by process %d, expected %d", node.AdminURL, status.PID, node.PID)
		}
		if problems := listProblems(status); len(problems) > 0 {
			return fmt.Errorf("%s reports: %s", node.Name, strings.Join(problems[:min(len(problems), 4)], "; "))
		}
		return nil
	}
	// Only one node is polled while the cluster starts.
	if err := checkNode(ctx, manifest.Nodes[0]); err != nil {
		return err
	}
	return parallel.Visit(ctx, statusWorkerCount, manifest.Nodes[1:], checkNode)
}

func (l *layout) printSummary(output io.Writer, manifest Manifest) {
	first, last := manifest.Shards[0], manifest.Shards[len(manifest.Shards)-1]
	fmt.Fprintf(output, "The cluster is ready, with shards %s to %s. Press Ctrl-C to stop it.\n\n", first.Name, last.Name)
	for _, node := range manifest.Nodes {
		fmt.Fprintf(output, "  %-4s %s/%s/checkpoint   %s/status.json   pid %d\n", node.Name, node.URL, first.Name, node.AdminURL, node.PID)
	}
	fmt.Fprintf(output, "\nStatus page: %s/\nDetails:     %s\nLogs:        %s\n\nNext, in another terminal:\n\n",
		manifest.Nodes[0].AdminURL, l.join("cluster.json"), l.join("logs"))
	fmt.Fprintf(output, "  %s status --operator %s\n", manifest.Nodes[0].Command[0], manifest.OperatorDirectory)
	if manifest.TestCADirectory == "" {
		fmt.Fprintf(output, "  curl %s/%s/ct/v1/get-roots\n", manifest.Nodes[0].URL, first.Name)
	} else {
		fmt.Fprintf(output, "  %s load --cluster %s\n", manifest.Nodes[0].Command[0], l.join("cluster.json"))
	}
}
