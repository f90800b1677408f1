package dirlock

import (
	"errors"
	"path/filepath"
	"testing"
)

func TestAcquireIsExclusive(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	first, err := Acquire(directory)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Acquire(directory); !errors.Is(err, ErrLocked) {
		t.Fatalf("second Acquire returned %v, expected ErrLocked", err)
	}
	first.Close()
	second, err := Acquire(directory)
	if err != nil {
		t.Fatalf("Acquire after release: %v", err)
	}
	second.Close()
}
