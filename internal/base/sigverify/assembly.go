package sigverify

import "navarretrust.example/tilelog/internal/base/sigverify/montgomery"

var hasAssembly = len(montgomery.ListBackends()) > 0

// HasAssembly reports whether this processor runs the package's assembly.
func HasAssembly() bool { return hasAssembly }
