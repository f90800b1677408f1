package chaintest

import (
	"encoding/pem"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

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

// DecodePEM returns the content of every PEM block.
func DecodePEM(text []byte) (blocks [][]byte) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block.Bytes)
	}
	return blocks
}
