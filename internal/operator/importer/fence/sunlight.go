package fence

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"filippo.io/keygen"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
)

// NewSunlightFence fences a Sunlight log through its SQLite lock database, using the
// sqlite3 program. Sunlight commits by a compare-and-swap of its checkpoint in
// that database, so the fence also stops a running process.
func NewSunlightFence(databaseFile string) Fence { return newSunlightFence(databaseFile, Marker) }

func newSunlightFence(databaseFile, marker string) Fence {
	return func(ctx context.Context, log *ct.Log, source staticlog.Source, _ Verifier) (FinalTree, error) {
		if err := NewSunlightCheck(databaseFile)(ctx, log, source); err != nil {
			return FinalTree{}, err
		}
		committed, err := markSunlightLock(ctx, databaseFile, log, marker)
		if err != nil {
			return FinalTree{}, fmt.Errorf("lock database %s: %w", databaseFile, err)
		}
		return addStagedTiles(ctx, source, committed)
	}
}

// markSunlightLock prepends marker to the log's row, in place of any other marker.
func markSunlightLock(ctx context.Context, databaseFile string, log *ct.Log, marker string) (ct.TreeHead, error) {
	body, err := querySunlightRow(ctx, databaseFile, log, fmt.Sprintf(
		"UPDATE checkpoints SET body = CAST(x'%x' || body AS BLOB) WHERE logID = x'%x' AND instr(body, x'%x') != 1;", marker, log.ID, Marker))
	if err != nil {
		return ct.TreeHead{}, err
	}
	// Sunlight no longer writes the row.
	if expected := marker + string(trimMarker(body)); string(body) != expected {
		return querySunlightLock(ctx, databaseFile, log, fmt.Sprintf("UPDATE checkpoints SET body = x'%x' WHERE logID = x'%x';", expected, log.ID))
	}
	checkpoint, err := log.VerifyCheckpoint(trimMarker(body))
	return checkpoint.TreeHead, err
}

// querySunlightLock runs statement, which may be empty, and then reads the log's checkpoint.
func querySunlightLock(ctx context.Context, databaseFile string, log *ct.Log, statement string) (ct.TreeHead, error) {
	body, err := querySunlightRow(ctx, databaseFile, log, statement)
	if err != nil {
		return ct.TreeHead{}, err
	}
	checkpoint, err := log.VerifyCheckpoint(trimMarker(body))
	return checkpoint.TreeHead, err
}

// querySunlightRow runs statement, which may be empty, and then reads the body of the log's row.
func querySunlightRow(ctx context.Context, databaseFile string, log *ct.Log, statement string) ([]byte, error) {
	path, err := filepath.Abs(databaseFile)
	if err == nil {
		_, err = os.Stat(path) // sqlite3 would create it.
	}
	if err != nil {
		return nil, err
	}
	script := fmt.Sprintf("PRAGMA synchronous = FULL; %s SELECT hex(body) FROM checkpoints WHERE logID = x'%x';", statement, log.ID)
	command := exec.CommandContext(ctx, "sqlite3", "-batch", "-bail", "-init", os.DevNull, "-cmd", ".timeout 10000", path, script)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("run sqlite3: %w: %s", err, strings.TrimSpace(diagnostics.String()))
	}
	body, err := hex.DecodeString(strings.TrimSpace(string(output)))
	if err != nil || len(body) == 0 {
		return nil, fmt.Errorf("no record of log ID %x", log.ID)
	}
	return body, nil
}

// addStagedTiles overlays source with the staging bundle of committed, if there is
// one. Sunlight uploads it before a commit, and deletes it after the publication.
func addStagedTiles(ctx context.Context, source staticlog.Source, committed ct.TreeHead) (FinalTree, error) {
	bundlePath := fmt.Sprintf("staging/%d-%x", committed.Size, committed.Root[:])
	bundle, err := source.ReadUncompressed(ctx, bundlePath)
	if err != nil && !errors.Is(err, staticlog.ErrNotFound) {
		return FinalTree{}, err
	}
	staged := map[string][]byte{}
	for archive := tar.NewReader(bytes.NewReader(bundle)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err == nil {
			staged[header.Name], err = io.ReadAll(io.LimitReader(archive, int64(len(bundle))))
		}
		if err != nil {
			return FinalTree{}, &staticlog.ObjectError{Path: bundlePath, Err: err}
		}
	}
	return FinalTree{TreeHead: committed, Source: func(ctx context.Context, path string) ([]byte, error) {
		if content, isStaged := staged[path]; isStaged {
			return content, nil
		}
		content, err := source(ctx, path)
		if errors.Is(err, staticlog.ErrNotFound) && bundle == nil {
			err = fmt.Errorf("%w, nor is %s; Skylight does not serve unpublished tiles, so use the log's directory as the source", err, bundlePath)
		}
		return content, err
	}}, nil
}

// ReadSunlightKey derives the log key from the file that Sunlight's configuration calls secret.
func ReadSunlightKey(secretFile string) (*ecdsa.PrivateKey, error) {
	const secretLength = 32
	secret, err := os.ReadFile(secretFile)
	if err != nil {
		return nil, err
	}
	if len(secret) != secretLength {
		return nil, fmt.Errorf("%s has %d bytes, but a Sunlight secret has %d", secretFile, len(secret), secretLength)
	}
	seed, err := hkdf.Key(sha256.New, secret, []byte("sunlight"), "ECDSA P-256 log key", secretLength)
	if err != nil {
		return nil, err
	}
	return keygen.ECDSA(elliptic.P256(), seed)
}
