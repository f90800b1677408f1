// Package e2e tests the tilelog binary from outside, on clusters of real processes.
package e2e

import (
	"context"
	"flag"
	"log"
	"os"
	"testing"

	"navarretrust.example/tilelog/internal/testkit/harness"
)

// binaries is read-only once the tests run.
var binaries = harness.Binaries{}

var inputScale = flag.Int("scale", 1, "factor for the sizes and durations in the tests of resource bounds, degraded reads and lock stalls")

func TestMain(m *testing.M) {
	binaries.AddFlags(flag.CommandLine)
	flag.Parse()
	directory, err := os.MkdirTemp("", "tilelog-e2e-")
	if err != nil {
		log.Panic(err)
	}
	defer os.RemoveAll(directory)
	if err := binaries.Build(context.Background(), directory, harness.Tilelog, harness.FaultNode, harness.Etcd); err != nil {
		log.Panic(err)
	}
	if err := os.Setenv("XDG_STATE_HOME", directory+"/state"); err != nil {
		log.Panic(err)
	}
	m.Run()
}
