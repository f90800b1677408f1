package sigverify

import (
	"crypto/ecdsa"
	"sync"
)

const (
	// maxTableCount bounds memory: a key's table takes at most 2.3 MiB.
	maxTableCount = 16
	// Use counts are halved every decayInterval verifications, so at most twice
	// that many keys are tracked.
	decayInterval = 1 << 14
)

// tier is a size of table. A key gets each in turn.
type tier int

const (
	narrowTier tier = iota
	wideTier
	tierCount
)

// minUseCounts are the use counts at which a key qualifies for each tier. A narrow table costs about 10 ordinary
// verifications, and saves most of each. A wide one costs up to 180, and saves little more.
var minUseCounts = [tierCount]int{narrowTier: 2, wideTier: 2048}

// keyState is zero for a key without a table.
type keyState struct {
	verify   verifyFunc
	nextTier tier
}

// completeVerifier uses filippo.io/nistec, whose additions have no exceptions.
// It keeps tables for the most frequently used P-256 and P-384 keys. They
// are built in the background, one per tier at a time; until then a key uses
// crypto/ecdsa. The zero value is ready for concurrent use.
type completeVerifier struct {
	mutex             sync.Mutex
	useCounts         map[string]int
	tables            map[string]keyState
	verificationCount uint64
	isBuilding        [tierCount]bool
}

// verifyECDSA is equivalent to ecdsa.VerifyASN1.
func (v *completeVerifier) verifyECDSA(key *ECDSAKey, digest, signature []byte) bool {
	if verify := v.recordUse(key); verify != nil && len(digest) > 0 {
		return verify(digest, signature)
	}
	return ecdsa.VerifyASN1(key.key, digest, signature)
}

// recordUse returns nil if key has no table yet.
func (v *completeVerifier) recordUse(key *ECDSAKey) verifyFunc {
	precompute := precomputeByCurve[key.key.Curve]
	if precompute == nil {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.useCounts == nil {
		v.useCounts, v.tables = map[string]int{}, map[string]keyState{}
	}
	if v.verificationCount++; v.verificationCount%decayInterval == 0 {
		v.halveUseCounts()
	}
	useCount := v.useCounts[key.encoded] + 1
	v.useCounts[key.encoded] = useCount
	state := v.tables[key.encoded]
	if next := state.nextTier; next < tierCount && useCount >= minUseCounts[next] && !v.isBuilding[next] &&
		(state.verify != nil || v.reserveTable(useCount)) {
		v.isBuilding[next] = true
		go v.buildTable(precompute[next], key.encoded, next)
	}
	return state.verify
}

func (v *completeVerifier) halveUseCounts() {
	for key := range v.useCounts {
		if v.useCounts[key] /= 2; v.useCounts[key] == 0 {
			delete(v.useCounts, key)
		}
	}
}

// reserveTable reports whether a key with useCount may have a table. It evicts
// only a key used less than half as often, so that similar keys do not thrash.
func (v *completeVerifier) reserveTable(useCount int) bool {
	if len(v.tables) == maxTableCount {
		evicted, lowestCount := "", useCount/2
		for key := range v.tables {
			if count := v.useCounts[key]; count < lowestCount {
				evicted, lowestCount = key, count
			}
		}
		delete(v.tables, evicted)
	}
	return len(v.tables) < maxTableCount
}

func (v *completeVerifier) buildTable(precompute precomputeFunc, key string, built tier) {
	verify, err := precompute([]byte(key))
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isBuilding[built] = false
	// The key's narrow table may have been evicted meanwhile.
	if err == nil && v.tables[key].nextTier == built {
		v.tables[key] = keyState{verify, built + 1}
	}
}
