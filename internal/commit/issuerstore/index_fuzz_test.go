package issuerstore

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func FuzzDamagedIndex(f *testing.F) {
	issuers := drawIssuers(rand.New(rand.NewPCG(4, 4)), firstTableSlotCount/2+1) // Two tables.
	_, fs := createStore(issuers)
	firstSlots := testutil.Must(fs.UnsafeGetFileDataBuffer(indexFileName))[:4*slotLength]
	f.Add(uint16(slotLength), firstSlots)
	f.Add(uint16(0), make([]byte, len(firstSlots)))
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte) {
		store, fs := createStore(issuers)
		content := testutil.Must(fs.UnsafeGetFileDataBuffer(indexFileName))
		copy(content[int(offset)%len(content):], replacement)
		require.NoError(t, store.Verify(t.Context().Err))
		requireContent(t, store, issuers)
	})
}
