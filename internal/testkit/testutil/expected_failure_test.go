package testutil

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type errorCounter struct {
	testing.TB
	errorCount int
}

func (c *errorCounter) Error(...any) { c.errorCount++ }

func TestExpectFailureFailsOnlyIfCheckPasses(t *testing.T) {
	counter := &errorCounter{TB: t}
	ExpectFailure(counter, func(t require.TestingT) { require.Equal(t, 1, 2) })
	require.Zero(t, counter.errorCount)
	ExpectFailure(counter, func(t require.TestingT) { require.Equal(t, 2, 1+1) })
	require.Equal(t, 1, counter.errorCount)
}
