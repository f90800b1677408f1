// Package version identifies the build of the running program.
package version

import "runtime/debug"

// Get returns the tag or pseudo-version that the go command recorded, or "(devel)".
func Get() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Version
	}
	return "(devel)"
}
