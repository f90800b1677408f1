package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWrongArgumentsAreExplained(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for arguments, expected := range map[string]string{
		"apply":             "Usage: tilelog apply CLUSTER_FILE",
		"shard move 2027h1": "Usage: tilelog shard move SHARD NODE",
		"get-entry 2027h1 0 --url " + server.URL + "/2027h1": "without a shard name",
	} {
		command := newRootCommand()
		command.SetArgs(strings.Fields(arguments))
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected, arguments)
	}
}
