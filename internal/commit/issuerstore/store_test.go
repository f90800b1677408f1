package issuerstore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/wal"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func drawIssuers(random *rand.Rand, count int) (issuers []ct.Issuer) {
	for range count {
		issuers = append(issuers, ct.NewIssuer(fmt.Appendf(nil, "%0*d", random.IntN(60), random.Uint64())))
	}
	return issuers
}

func requireContent(t *testing.T, store *Store, expected []ct.Issuer) {
	t.Helper()
	var listed [][]byte
	for offset := int64(0); ; {
		page, next, isLast, err := store.ReadPage(offset, 500)
		require.NoError(t, err)
		if listed, offset = append(listed, page...), next; isLast {
			break
		}
	}
	require.Len(t, listed, len(expected))
	for i, issuer := range expected {
		require.Equal(t, issuer.DER, listed[i])
		require.Equal(t, issuer.DER, testutil.Must(store.Read(issuer.Fingerprint)))
	}
}

func TestReopeningAtAnEarlierStateDiscardsLaterIssuers(t *testing.T) {
	random, fs, state := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem(), State{Salt: 7}
	var expected []ct.Issuer
	for range 20 {
		store, added := testutil.Must(Open(pebblefs.Adapt(fs), "/", state)), drawIssuers(random, random.IntN(80))
		store.Add(added)
		expected = append(expected, added...)
		requireContent(t, store, expected)
		state = testutil.Must(store.Flush())
		require.Empty(t, store.pendingDER)

		lost := drawIssuers(random, random.IntN(80))
		store.Add(lost)
		testutil.Must(store.Flush())
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		store = testutil.Must(Open(pebblefs.Adapt(fs), "/", state))
		requireContent(t, store, expected)
		for _, issuer := range lost {
			require.False(t, testutil.Must(store.Contains(issuer.Fingerprint)))
		}
	}
}

func createStore(issuers []ct.Issuer) (*Store, *vfs.MemFS) {
	fs := vfs.NewMem()
	store := testutil.Must(Open(pebblefs.Adapt(fs), "/", State{}))
	store.Add(issuers)
	testutil.Must(store.Flush())
	return store, fs
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	issuers := drawIssuers(rand.New(rand.NewPCG(2, 2)), 20)
	for position := range firstTableSlotCount * slotLength {
		store, fs := createStore(issuers)
		testutil.Must(fs.UnsafeGetFileDataBuffer(indexFileName))[position] ^= 1 << (position % 8)
		requireContent(t, store, issuers)
	}
	store, fs := createStore(issuers)
	clear(testutil.Must(fs.UnsafeGetFileDataBuffer(indexFileName)))
	require.NoError(t, store.Verify(t.Context().Err))
	requireContent(t, store, issuers)
	require.NoError(t, fs.Remove(indexFileName))
	requireContent(t, testutil.Must(Open(pebblefs.Adapt(fs), "/", store.getState())), issuers)
}

func TestDamagedDataIsNeverReportedAsAbsent(t *testing.T) {
	issuers := drawIssuers(rand.New(rand.NewPCG(3, 3)), 3)
	for bit := range 8 * getFrameLength(issuers[0].DER) {
		store, fs := createStore(issuers)
		testutil.Must(fs.UnsafeGetFileDataBuffer(dataFileName))[bit/8] ^= 1 << (bit % 8)
		_, err := store.Read(issuers[0].Fingerprint)
		require.ErrorIs(t, err, wal.ErrCorrupt)
		require.ErrorIs(t, store.Verify(t.Context().Err), wal.ErrCorrupt)
	}
}

func FuzzParseFrame(f *testing.F) {
	_, fs := createStore([]ct.Issuer{ct.NewIssuer([]byte("issuer"))})
	f.Add(testutil.Must(fs.UnsafeGetFileDataBuffer(dataFileName)))
	f.Fuzz(func(t *testing.T, content []byte) {
		if der, err := parseFrame(bytes.NewReader(content), 0, int64(len(content))); err == nil {
			require.True(t, bytes.HasPrefix(content[headerLength:], der))
		} else {
			require.ErrorIs(t, err, wal.ErrCorrupt)
		}
	})
}
