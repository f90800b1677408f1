// Package testutil has the test helpers that belong to no one package.
package testutil

import (
	"os"
	"path/filepath"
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
// repository. If that directory is absent, it skips the test, or fails it with CI=true.
func GetRealPath(t testing.TB, name string) string {
	t.Helper()
	directory := filepath.Join(findModuleDirectory(t), "../shared/testdata")
	if _, err := os.Stat(directory); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("real test data is required with CI=true: %v", err)
	} else if err != nil {
		t.Skipf("real test data is absent: %v", err)
	}
	return filepath.Join(directory, name)
}

func findModuleDirectory(t testing.TB) string {
	for directory := Must(os.Getwd()); ; directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil {
			return directory
		} else if directory == filepath.Dir(directory) {
			t.Fatal("no parent of the working directory has go.mod")
		}
	}
}

// ReadRealFile reads the file at GetRealPath.
func ReadRealFile(t testing.TB, name string) []byte {
	t.Helper()
	return Must(os.ReadFile(GetRealPath(t, name)))
}
