package roots

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"navarretrust.example/tilelog/internal/base/durable"
)

const stateVersion = 1

// stateFile is this node's copy of the records. It restores them after a restart
// during which the lock is down or has lost its data.
type stateFile struct {
	Version int               `json:"version"`
	Sealed  map[string][]byte `json:"records"`
}

var errUnreadableState = errors.New("the root state file is kept until it is readable, or is deleted")

// loadState treats damaged content as absent, since the lock has another copy.
func (m *Manager) loadState() (records, error) {
	content, err := os.ReadFile(m.options.StatePath)
	if errors.Is(err, fs.ErrNotExist) {
		return records{}, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadableState, err)
	}
	var state stateFile
	err = json.Unmarshal(content, &state)
	if state.Version > stateVersion {
		return nil, fmt.Errorf("%s has root state format version %d, but this release supports up to %d", m.options.StatePath, state.Version, stateVersion)
	}
	if err != nil {
		m.options.Logger.Warn("ignoring the damaged root state file", "path", m.options.StatePath, "error", err)
	}
	return m.authenticator.Load().openAll(state.Sealed), nil
}

// saveState never replaces a file that it has not read: a transient fault can hit all nodes while the lock is empty.
func (m *Manager) saveState() error {
	if !m.hasLoadedState {
		saved, err := m.loadState()
		if err != nil {
			return err
		}
		m.mergeRecords(saved)
		m.hasLoadedState = true
	}
	current, digest := m.getRecords()
	sealer := m.authenticator.Load()
	if digest == m.savedDigest && sealer == m.savedAuthenticator {
		return nil
	}
	state := stateFile{Version: stateVersion, Sealed: map[string][]byte{}}
	for key, value := range current {
		state.Sealed[key] = sealer.seal(key, value)
	}
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if err := durable.WritePrivateFile(m.options.StatePath, content); err != nil {
		return err
	}
	m.savedDigest, m.savedAuthenticator = digest, sealer
	return nil
}
