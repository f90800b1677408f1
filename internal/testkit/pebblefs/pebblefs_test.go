package pebblefs

import (
	"os"
	"path/filepath"
	"testing"

	pebble "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/vfs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestOnlyAReplacedFileCountsAsReplaced(t *testing.T) {
	system, path := Adapt(pebble.Default), filepath.Join(t.TempDir(), "file")
	defer testutil.Must(system.Create(path)).Close()
	opened := testutil.Must(system.Stat(path))
	_, err := vfs.StatSameFile(system, path, opened)
	require.NoError(t, err)

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err = vfs.StatSameFile(system, path, opened)
	require.ErrorContains(t, err, "was replaced")
}
