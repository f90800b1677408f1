package bundle

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/config"
)

const (
	// historyFile lists each revision that the directory has generated or replaced, oldest first.
	historyFile = "revisions"
	// revisionFile, in a bundle, has the line of historyFile that describes it.
	revisionFile = "revision"
)

// Revision identifies one state of all bundles. The number alone does not, because a
// restored directory counts on from its backup. The zero value is a bundle without one.
type Revision struct {
	Number config.Revision `json:"number"`
	Digest string          `json:"digest"`
}

func readRevisions(path string) (revisions []Revision, _ error) {
	content, err := config.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.Lines(strings.TrimSpace(string(content))) {
		var revision Revision
		if _, err := fmt.Sscanln(line, &revision.Number, &revision.Digest); err != nil {
			return nil, fmt.Errorf("%s:%d: expected a number and a digest; if the file is damaged, delete it", path, len(revisions)+1)
		}
		revisions = append(revisions, revision)
	}
	return revisions, err
}

func writeRevisions(path string, revisions ...Revision) error {
	var content []byte
	for _, revision := range revisions {
		content = fmt.Appendln(content, revision.Number, revision.Digest)
	}
	return durable.WriteFile(path, content)
}

// ReadHistory returns the revisions that the directory's bundles may overwrite.
func (d Directory) ReadHistory() ([]Revision, error) { return readRevisions(d.join(historyFile)) }

// ExtendHistory makes the next Generate write a successor of revisions from another directory.
func (d Directory) ExtendHistory(revisions ...Revision) error {
	history, err := d.ReadHistory()
	if err != nil {
		return err
	}
	return writeRevisions(d.join(historyFile), append(history, revisions...)...)
}

// assignRevision returns the last revision if nodes and their bundles' files still match
// it, and otherwise records a new one.
func (d Directory) assignRevision(nodes []config.Node) (Revision, error) {
	hash := sha256.New()
	for _, node := range nodes {
		files, err := describeFiles(filepath.Dir(d.ConfigFile(node.Name)))
		delete(files, configFile) // It is still that of the last revision.
		if err := errors.Join(err, json.NewEncoder(hash).Encode(node), json.NewEncoder(hash).Encode(files)); err != nil {
			return Revision{}, err
		}
	}
	history, err := d.ReadHistory()
	if err != nil {
		return Revision{}, err
	}
	next := Revision{Number: 1, Digest: fmt.Sprintf("%x", hash.Sum(nil))}
	for _, revision := range history {
		next.Number = max(next.Number, revision.Number+1)
	}
	if current := (Revision{next.Number - 1, next.Digest}); len(history) > 0 && history[len(history)-1] == current {
		return current, nil
	}
	return next, d.ExtendHistory(next)
}
