package sigverify

import (
	"crypto/elliptic"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/base/sigverify/montgomery"
)

func TestConcurrentBatchesOfMixedAlgorithms(t *testing.T) {
	valid := slices.Concat(
		signChecks(newECDSAGenerator(elliptic.P256()), 5, 40), signChecks(newECDSAGenerator(elliptic.P384()), 3, 40),
		signChecks(newECDSAGenerator(elliptic.P224()), 1, 2), signChecks(newRSAGenerator(1024), 2, 20))
	var verifier Verifier
	var group sync.WaitGroup
	for seed := range uint64(4) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for _, size := range []int{0, 1, 2, 3, 7, 31, 64, 200} {
				checks, expected := make([]Check, size), make([]bool, size)
				for index := range checks {
					checks[index], expected[index] = valid[random.IntN(len(valid))], random.IntN(8) != 0
					if !expected[index] {
						checks[index].IsValid = true
						checks[index].Digest = flipBit(checks[index].Digest, random.IntN(224))
					}
				}
				verifier.VerifyBatch(checks)
				for index, check := range checks {
					assert.Equal(t, expected[index], check.IsValid, "check %d of %d", index, size)
				}
			}
		})
	}
	group.Wait()
}

func TestValidSignaturesDoNotReachTheCompleteVerifier(t *testing.T) {
	if len(montgomery.ListBackends()) == 0 {
		t.Skip("this processor has no backend")
	}
	checks := slices.Concat(signChecks(newECDSAGenerator(elliptic.P256()), 5, 70), signChecks(newECDSAGenerator(elliptic.P384()), 3, 70))
	var verifier Verifier
	verifier.VerifyBatch(checks)
	require.False(t, slices.ContainsFunc(checks, func(check Check) bool { return !check.IsValid }))
	require.Zero(t, verifier.complete.verificationCount)
}

func TestValidSignaturesDoNotAllocate(t *testing.T) {
	if len(montgomery.ListBackends()) == 0 || isRaceDetectorEnabled() {
		t.Skip("needs a backend, and a sync.Pool that keeps its values")
	}
	checks := slices.Concat(
		signChecks(newECDSAGenerator(elliptic.P256()), 1, 10), signChecks(newECDSAGenerator(elliptic.P384()), 1, 10), signChecks(newRSAGenerator(2048), 1, 10))
	var verifier Verifier
	// The first run builds the tables, and is not counted.
	require.Zero(t, testing.AllocsPerRun(10, func() {
		verifier.VerifyBatch(checks)
		verifier.VerifyECDSA(checks[0].ECDSAKey, checks[0].Digest, checks[0].Signature)
	}))
}

func isRaceDetectorEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
