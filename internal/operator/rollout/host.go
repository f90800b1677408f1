package rollout

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
)

// installedDirectory is where the systemd unit expects the bundle.
const installedDirectory = "/etc/tilelog"

// host is one node's machine, which ssh reaches under the node's name.
type host struct {
	name                      topology.NodeName
	configFile                string
	installed, next           bundle.Summary
	restartDigest, bootDigest config.RestartDigest
	// installedConfig is zero if the host has no config.yaml, or a damaged one.
	installedConfig, nextConfig config.Node
	// installedState and nextState describe the two data directories. They are unknown
	// if the node answers, in a first installation, or if the inspection has failed.
	installedState, nextState DirectoryState
	inspectionErr             error
}

// runCommand runs a command as root. No argument may need quoting.
func (h *host) runCommand(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	var messages bytes.Buffer
	command := exec.CommandContext(ctx, "ssh", append([]string{string(h.name), "sudo"}, arguments...)...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", strings.Join(command.Args, " "), err, bytes.TrimSpace(messages.Bytes()))
	}
	return output, nil
}

// decodeLastLine skips the text that a login script may print before a command's one line of JSON.
func decodeLastLine(output []byte, value any) error {
	output = bytes.TrimSpace(output)
	return json.Unmarshal(output[bytes.LastIndexByte(output, '\n')+1:], value)
}

// readBundles describes the generated bundle and the installed one.
func (h *host) readBundles(ctx context.Context) (err error) {
	if h.next, err = bundle.Summarize(filepath.Dir(h.configFile)); err != nil {
		return err
	}
	if h.restartDigest, err = config.ComputeRestartDigest(h.configFile); err != nil {
		return err
	}
	if h.bootDigest, err = config.ComputeBootDigest(h.configFile); err != nil {
		return err
	}
	output, err := h.runCommand(ctx, nil, "tilelog", "bundle", "describe", installedDirectory)
	if err != nil {
		return fmt.Errorf("%w\nTo continue without this host, add --skip %s", err, h.name)
	}
	if err := decodeLastLine(output, &h.installed); err != nil {
		return fmt.Errorf("node %s: decode the description of its bundle: %w", h.name, err)
	}
	h.installedConfig, _ = h.installed.DecodeConfig() // An installation repairs a damaged file.
	h.nextConfig, err = h.next.DecodeConfig()
	return err
}

// getReloadState describes the generated bundle.
func (h *host) getReloadState() config.ReloadState {
	state := config.ReloadState{BootDigest: h.bootDigest, Revision: h.next.Revision.Number}
	for _, name := range h.nextConfig.ShardNames() {
		state.Shards = append(state.Shards, config.ShardIdentity{Name: name, Origin: h.next.Origins[name], LogID: h.next.LogIDs[name]})
	}
	return state
}

func (h *host) installBundle(ctx context.Context, isDisconnected bool) error {
	files, err := bundle.ReadFiles(filepath.Dir(h.configFile))
	if err != nil {
		return err
	}
	input, err := json.Marshal(bundle.Installation{Replaced: h.installed.Revision, Files: files, IsDisconnected: isDisconnected})
	if err == nil {
		_, err = h.runCommand(ctx, input, "tilelog", "bundle", "install", installedDirectory)
	}
	return err
}
