package load

import "navarretrust.example/tilelog/internal/testkit/history"

// Target is the system under test.
type Target struct {
	// Logs all have the same number of endpoints; equal indexes are the same node.
	Logs []history.Log
	// CADirectory holds a test CA whose roots the logs accept.
	CADirectory string
}
