// Package testutil has the test helpers that belong to no one package.
package testutil

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"
)

// Must panics if a step of test setup has failed.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitUntil polls condition, and fails the test after timeout. Unlike require.Eventually,
// it calls condition on the test's goroutine, so condition may fail the test.
func WaitUntil(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) || t.Failed() {
			t.Fatalf("expected within %v that %s", timeout, description)
		}
	}
}

// GetRealPath returns the path of name in ../shared/testdata beside the
// repository. It skips the test if that directory is absent.
func GetRealPath(t testing.TB, name string) string {
	t.Helper()
	_, source, _, _ := runtime.Caller(0)
	directory := filepath.Join(filepath.Dir(source), "../../../../shared/testdata")
	if _, err := os.Stat(directory); err != nil {
		t.Skipf("real test data is absent: %v", err)
	}
	return filepath.Join(directory, name)
}

// ReadRealFile reads the file at GetRealPath.
func ReadRealFile(t testing.TB, name string) []byte {
	t.Helper()
	return Must(os.ReadFile(GetRealPath(t, name)))
}
