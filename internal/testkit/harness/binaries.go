package harness

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
)

const modulePath = "navarretrust.example/tilelog"

// Programs that the harness runs, as package paths within the module.
const (
	// Tilelog is the product.
	Tilelog Program = "cmd/tilelog"
	// FaultNode is `tilelog serve` with an injectable clock and file system.
	FaultNode Program = "internal/testkit/harness/cmd/faultnode"
	// Etcd is the external lock.
	Etcd Program = "internal/testkit/harness/cmd/etcd"
	// Harness is the command that runs the long scenarios.
	Harness Program = "cmd/tilelog-harness"
)

// Program identifies a main package of this module.
type Program string

// Binaries maps programs to the absolute paths of their executables.
type Binaries map[Program]string

// AddFlags lets a test run against other executables, such as those of an earlier release.
func (binaries Binaries) AddFlags(flags *flag.FlagSet) {
	for name, program := range map[string]Program{"binary": Tilelog, "node-binary": FaultNode} {
		flags.Func(name, "executable to use instead of building "+string(program), func(path string) (err error) {
			binaries[program], err = filepath.Abs(path)
			return err
		})
	}
}

// Build compiles those of programs that have no path yet into outputDirectory.
// The working directory must then be within the module.
func (binaries Binaries) Build(ctx context.Context, outputDirectory string, programs ...Program) error {
	var packages []string
	for _, program := range programs {
		if binaries[program] == "" {
			binaries[program] = filepath.Join(outputDirectory, filepath.Base(string(program)))
			packages = append(packages, modulePath+"/"+string(program))
		}
	}
	if len(packages) == 0 {
		return nil
	}
	arguments := append([]string{"build", "-o", outputDirectory + "/"}, packages...)
	if output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("go %v: %w: %s", arguments, err, output)
	}
	return nil
}
