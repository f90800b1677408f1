package multihash

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// forEachBackend runs test with this processor's backend, and with crypto/sha256.
func forEachBackend[T interface{ Run(string, func(T)) bool }](t T, test func(T)) {
	defer func(original bool) { hasLanes = original }(hasLanes)
	for _, hasLanes = range slices.Compact([]bool{hasLanes, false}) {
		t.Run(fmt.Sprint("lanes=", hasLanes), test)
	}
}

func checkBatch(t *testing.T, messages [][]byte, prefixLength int) {
	outputs, batch := make([][sha256.Size]byte, len(messages)), NewBatch()
	for i, message := range messages {
		split := min(prefixLength, len(message))
		batch.Add(&outputs[i], message[:split], message[split:])
	}
	batch.Finish()
	for i, message := range messages {
		if expected := sha256.Sum256(message); outputs[i] != expected {
			t.Fatalf("message %d of %d, with %d bytes, has hash %x, expected %x", i, len(messages), len(message), outputs[i], expected)
		}
	}
}

func TestHashesEqualThoseOfTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, content := rand.New(source), make([]byte, 4*laneBytes)
	_, _ = source.Read(content)
	drawMessage := func(length int) []byte { return content[random.IntN(laneBytes):][:length] }
	forEachBackend(t, func(t *testing.T) {
		for length := range laneBytes + sha256.BlockSize {
			// Each length occurs in every lane at once, and then among others.
			var equal, mixed [][]byte
			for range laneCount {
				equal = append(equal, drawMessage(length))
			}
			for range length % 50 {
				mixed = append(mixed, drawMessage(random.IntN(length+1)))
			}
			checkBatch(t, equal, length%4)
			checkBatch(t, mixed, length%70)
		}
	})
}

func BenchmarkCertificates(b *testing.B) {
	random, content := rand.New(rand.NewPCG(1, 1)), make([]byte, 2000)
	for _, count := range []int{1, 8, 16, 40, 80, 512} {
		outputs, lengths := make([][sha256.Size]byte, count), make([]int, count)
		for i := range lengths {
			lengths[i] = 550 + random.IntN(500)
		}
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			forEachBackend(b, func(b *testing.B) {
				for b.Loop() {
					batch := NewBatch()
					for i, length := range lengths {
						batch.Add(&outputs[i], nil, content[:length])
					}
					batch.Finish()
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*count), "ns/message")
			})
		})
	}
}
