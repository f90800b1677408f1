// Package simulation tests the production protocol code (sequencer machine, write
// set member, WAL and checkpoint read) on a simulated network, disks, clocks and
// lock. One goroutine runs all events, so a seed replays a failure:
//
//	go test ./internal/testkit/simulation -run RandomFaults -first-seed 17 -seeds 1 -trace-events
package simulation
