package public

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// evictionLog records the names of the connections that a limiter evicts.
type evictionLog struct {
	*limiter
	names []string
}

func newEvictionLog(connectionLimit, streamLimit int) *evictionLog {
	return &evictionLog{limiter: newLimiter(newDropReporter(), connectionLimit, streamLimit)}
}

// openConnection derives the peer's address from the first letter of name.
func (l *evictionLog) openConnection(name string) *slot {
	return l.addConnection(admission.Client(netip.AddrFrom4([4]byte{192, 0, 2, name[0]})), func() { l.names = append(l.names, name) })
}

func TestPollersDisplaceOnlyPollers(t *testing.T) {
	log := newEvictionLog(4, 0)
	completeRequest := func(connection *slot, kind requestKind) {
		require.True(t, connection.protect(kind))
		connection.startResponse()
	}
	completeRequest(log.openConnection("ca"), submissionRequest)
	log.openConnection("new")
	for _, name := range []string{"p1", "p2", "p3", "p4"} {
		completeRequest(log.openConnection(name), readRequest)
	}
	require.Equal(t, []string{"p1", "p2"}, log.names)
}

func TestFloodDisplacesOnlyItsOwnAddress(t *testing.T) {
	log := newEvictionLog(5, 0)
	for _, name := range []string{"c1", "c2", "f1", "f2", "f3", "f4", "f5"} {
		log.openConnection(name)
	}
	require.Equal(t, []string{"f1", "f2"}, log.names)
}

func TestLargeBuffersCountTowardsTheMemoryLimit(t *testing.T) {
	log := newEvictionLog(maxConnections, 0)
	log.openConnection("ca")
	for _, name := range []string{"f1", "f2", "f3"} {
		log.openConnection(name).setExtraBytes(MaxMemoryBytes / 3)
	}
	require.Equal(t, []string{"f1"}, log.names)
}

// Two nodes that hold the worst day's 24,000 submissions a second for HoldTimeout have 18,000 each.
func TestConnectionsOfAFailoverFit(t *testing.T) {
	const recordBufferBytes = 8 << 10
	log := newEvictionLog(maxConnections, 0)
	for range 18_000 {
		log.openConnection("ca").setExtraBytes(recordBufferBytes)
	}
	require.Empty(t, log.names)
}

func TestReadsLeaveSlotsToOtherPeersAndToSubmissions(t *testing.T) {
	log := newEvictionLog(4, 0)
	for i, name := range []string{"a1", "a2", "a3", "b1", "c1"} {
		require.Equal(t, i != 2 && i != 4, log.openConnection(name).protect(readRequest), name)
	}
	require.True(t, log.openConnection("ca").protect(submissionRequest))
	require.Nil(t, log.openConnection("refused"))
	require.Equal(t, []string{"a3", "c1"}, log.names)
}

func TestOnlyAStalledDownloadIsEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newEvictionLog(100, 2)
		download, other := log.openConnection("download").addStream(typicalHeaderBytes), log.openConnection("other")
		require.True(t, other.addStream(typicalHeaderBytes).protect(submissionRequest))
		for range 10 {
			download.observeProgress()
			download.startResponse()
			time.Sleep(stallTimeout - time.Millisecond)
			require.Nil(t, other.addStream(typicalHeaderBytes))
		}
		time.Sleep(2 * time.Millisecond)
		require.NotNil(t, other.addStream(typicalHeaderBytes))
		require.Equal(t, []string{"download"}, log.names)
	})
}

func TestRandomOperationsLeakNoSlot(t *testing.T) {
	random, log := rand.New(rand.NewPCG(1, 2)), newEvictionLog(8, 8)
	slots := []*slot{log.openConnection("a")}
	for range 20000 {
		var added *slot
		switch chosen := slots[max(0, len(slots)-1-random.IntN(24))]; random.IntN(8) {
		case 0:
			added = log.openConnection("abc"[random.IntN(3):])
		case 1:
			if chosen.parent == nil {
				added = chosen.addStream(typicalHeaderBytes)
			}
		case 2:
			chosen.protect(readRequest + requestKind(random.IntN(2)))
		case 3:
			chosen.observeProgress()
		case 4:
			chosen.startResponse()
		case 5:
			chosen.unprotect()
		case 6:
			chosen.release()
		case 7:
			chosen.setExtraBytes(random.IntN(MaxMemoryBytes / 4))
		}
		if added != nil {
			slots = append(slots, added)
		}
		require.LessOrEqual(t, max(log.connections.count, log.streams.count), 8)
	}
	for _, occupied := range slots {
		occupied.release()
	}
	for _, emptied := range []*pool{&log.connections, &log.streams} {
		require.Nil(t, emptied.removeEvictable())
		require.Zero(t, emptied.count)
		require.Zero(t, emptied.readCount)
		require.Zero(t, emptied.extraBytes)
		require.Empty(t, emptied.peerReadCounts)
	}
}
