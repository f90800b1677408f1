package setup

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"
)

func TestWitnessURLNeedsTLSExceptOnLoopback(t *testing.T) {
	enterDirectory(t)
	_, verifierKey, err := note.GenerateKey(rand.Reader, "w.example")
	require.NoError(t, err)
	initializeWithWitness := func(url string) error {
		return runInitialize(t, "none", fmt.Sprintf("{mirror: none, witnesses: [{url: '%s', verifier_key: '%s'}]}", url, verifierKey))
	}
	for _, url := range []string{"http://w.example", "HTTP://w.example", "http://192.0.2.9:8080", "http://localhost.w.example"} {
		require.ErrorContains(t, initializeWithWitness(url), "cluster.yaml:5: outside_evidence.witnesses[0].url: must use https", url)
	}
	for _, url := range []string{"https://w.example", "http://127.0.0.1:8080", "http://[::1]:8080", "http://localhost:8080"} {
		require.NoError(t, initializeWithWitness(url), url)
	}
}
