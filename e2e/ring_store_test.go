package e2e

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/ring"
	"navarretrust.example/tilelog/internal/evidence/mirror"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// ringFixture is a ring of its own in a real S3 server.
type ringFixture struct {
	t      *testing.T
	signer *ct.Signer
	store  mirror.RingStore
	loop   *ring.Loop
	ring   *ring.Ring
}

func openRing(t *testing.T, bucket *mirror.Bucket, shard ct.ShardName) ringFixture {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	signer := testutil.Must(ct.NewSigner(shard, "log.example/ring", testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))))
	f := ringFixture{t: t, signer: signer, store: bucket.OpenRing(shard), loop: ring.NewLoop(ctx)}
	f.ring = ring.New(ring.Options{Signer: signer, Store: f.loop.AdaptStore(f.store), Environment: f.loop, MinInterval: time.Millisecond})
	for state := f.find(0); state.HasMissingKeys; state = f.find(0) {
		isDone := false
		f.ring.CreateKeys(state, func(error) { isDone = true })
		f.runUntil(func() bool { return isDone })
	}
	return f
}

func (f ringFixture) runUntil(condition func() bool) {
	f.t.Helper()
	require.NoError(f.t, f.loop.RunUntil(condition))
}

// find outlasts the timeouts of a busy machine.
func (f ringFixture) find(hint uint64) ring.State {
	for {
		state, err := ring.ReadState(f.t.Context(), f.signer, f.store, "", hint)
		if !errors.Is(err, ring.ErrTimeout) {
			require.NoError(f.t, err)
			return state
		}
	}
}

// raceClaims returns the writers whose claim succeeded.
func (f ringFixture) raceClaims(state ring.State, claimCount int) (writers []*ring.Writer) {
	remainingCount := claimCount
	for i := range claimCount {
		epoch := protocol.Epoch{Counter: state.Epoch.Counter + 1, Nonce: uint64(i)}
		f.ring.Claim(state, ring.Claim{Epoch: epoch}, func(writer *ring.Writer, err error) {
			if remainingCount--; err == nil {
				writers = append(writers, writer)
			}
		})
	}
	f.runUntil(func() bool { return remainingCount == 0 })
	return writers
}

func (f ringFixture) takeOver() *ring.Writer {
	for {
		if writers := f.raceClaims(f.find(0), 1); len(writers) > 0 {
			return writers[0]
		}
	}
}

// appendHeads adds one entry, whose block is given, with each head. The tiles lack only the last.
func (f ringFixture) appendHeads(writer *ring.Writer, headCount int, block []byte) {
	head, _ := writer.GetConfirmed()
	for range headCount {
		writer.SetCoveredSize(head.Size)
		f.runUntil(func() bool { return writer.CanAppend() || writer.Err() != nil })
		require.NoError(f.t, writer.Err())
		head = protocol.Head{TreeHead: ct.TreeHead{Size: head.Size + 1}, Membership: protocol.Membership{Current: protocol.WriteSet{"a"}}}.Authenticate(f.signer)
		writer.Append(ring.Commit{Head: head, Start: head.Size - 1, Blocks: [][]byte{block}})
	}
	f.runUntil(func() bool { return writer.GetStallDuration() == 0 || writer.Err() != nil })
	require.NoError(f.t, writer.Err())
}

func TestRingOnEachS3Server(t *testing.T) {
	runOnEachS3Server(t, func(t *testing.T, server harness.S3Server) {
		options, _, err := startEvidenceCluster(t).StartMirrorOn(t.Context(), server)
		require.NoError(t, err)
		bucket, client := testutil.Must(mirror.OpenBucket(options)), testutil.Must(harness.NewS3Client(options))

		t.Run("laps and restores", func(t *testing.T) {
			f, block := openRing(t, bucket, "laps"), make([]byte, 10<<20)
			_, _ = rand.Read(block)
			f.appendHeads(f.takeOver(), 10, []byte("entry"))
			writer := f.takeOver()
			f.appendHeads(writer, ring.DefaultSlotCount, []byte("entry"))
			f.appendHeads(writer, 1, block)
			state := f.find(265)
			require.EqualValues(t, 269, state.Number)
			require.Empty(t, state.RestoreEvidence)
			require.True(t, bytes.Equal(block, testutil.Must(state.ReadRun(t.Context(), f.store, state.Head.Size-1)).Blocks))

			nextKey := fmt.Sprintf("%s/laps/mirror/ring/%03d", options.Prefix, (state.Number+1)%ring.DefaultSlotCount)
			require.Equal(t, "no-store", testutil.Must(client.StatObject(t.Context(), options.Bucket, nextKey, minio.StatObjectOptions{})).Metadata.Get("Cache-Control"))
			upload := func(content []byte) {
				testutil.Must(client.PutObject(t.Context(), options.Bucket, nextKey, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{}))
			}
			content := testutil.Must(f.store.GetSlot(t.Context(), int(state.Number+1)%ring.DefaultSlotCount, ring.MaxObjectBytes)).Content
			time.Sleep(4 * time.Second) // An earlier upload is within the tolerance of the server's clock.
			upload(content)
			require.Contains(t, f.find(265).RestoreEvidence, "was modified at")
			upload(nil)
			require.Contains(t, f.find(265).RestoreEvidence, "no authentic object")
			require.NoError(t, client.RemoveObject(t.Context(), options.Bucket, nextKey, minio.RemoveObjectOptions{}))
			require.Empty(t, f.raceClaims(state, 1), "If-Match on an absent key")
			require.True(t, f.find(265).HasMissingKeys)
		})

		// The ring's safety depends on the next two properties of the server.
		t.Run("one of concurrent claims succeeds", func(t *testing.T) {
			f, raceCount := openRing(t, bucket, "claims"), uint64(100)
			if server == harness.SeaweedFS {
				raceCount = 6 // It answers the losers after 1 s.
			}
			for number := range raceCount {
				require.LessOrEqual(t, len(f.raceClaims(f.find(number), 8)), 1, "after object %d", number)
			}
			require.Greater(t, f.find(0).Number, raceCount/2)
		})

		t.Run("a read has the tag of its content", func(t *testing.T) {
			store, key := bucket.OpenRing("reads"), options.Prefix+"/reads/mirror/ring/000"
			ctx, cancel := context.WithCancel(t.Context())
			var contentByTag sync.Map
			var readers sync.WaitGroup
			for range 4 {
				readers.Go(func() {
					for ctx.Err() == nil {
						if object, err := store.GetSlot(ctx, 0, 100); err == nil {
							first, _ := contentByTag.LoadOrStore(object.Tag, string(object.Content))
							assert.Equal(t, first, string(object.Content), "tag %q", object.Tag)
						}
					}
				})
			}
			for i := range 300 {
				content := fmt.Appendf(nil, "%04d", i)
				_, err := client.PutObject(ctx, options.Bucket, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
				assert.NoError(t, err)
			}
			cancel()
			readers.Wait()
		})
	})
}
