package protocol

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"math/rand/v2"
	"reflect"
	"testing"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

func newRecord(t testing.TB, origin string) (*ct.Signer, LockRecord) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{1}, 32))
	if err != nil {
		t.Fatal(err)
	}
	signer, err := ct.NewSigner("shard", origin, key)
	if err != nil {
		t.Fatal(err)
	}
	head := Head{
		TreeHead: ct.TreeHead{Size: 5, Root: ct.Hash{1}, Timestamp: 9}, Epoch: Epoch{2, 3, "a"}, Checksum: 7, CommittedSize: 4,
		Membership: Membership{Current: WriteSet{"a", "b"}, Next: WriteSet{"c"}}, Lifecycle: Frozen,
	}
	return signer, NewLockRecord(signer, Epoch{4, 5, "b"}, head.Authenticate(signer))
}

func TestLockRecordIsBoundToItsOrigin(t *testing.T) {
	signer, record := newRecord(t, "log.example/a")
	if parsed, err := VerifyLockRecord(signer, record.Encoded); err != nil || !reflect.DeepEqual(parsed, record) {
		t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, record)
	}
	otherSigner, _ := newRecord(t, "log.example/b")
	if _, err := VerifyLockRecord(otherSigner, record.Encoded); err == nil {
		t.Error("accepted the record of another origin")
	}
}

func FuzzVerifyLockRecord(f *testing.F) {
	signer, record := newRecord(f, "log.example/a")
	for i := range record.Encoded {
		changed := bytes.Clone(record.Encoded)
		changed[i] ^= 1
		f.Add(changed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, err := VerifyLockRecord(signer, encoded); err == nil && len(encoded) > 0 && !bytes.Equal(encoded, record.Encoded) {
			t.Error("accepted a changed record")
		}
	})
}

func TestMergedBindingsSupersedeWhatTheFullHistoryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawBinding := func() Binding {
		return Binding{topology.NodeName(rune('a' + random.IntN(2))), BootID(random.IntN(4)), EpochCounter(random.IntN(8))}
	}
	for range 2000 {
		var history, merged Bindings
		for range 10 {
			binding, subject := drawBinding(), drawBinding()
			history, merged = append(history, binding), merged.Merge(Bindings{binding})
			if len(merged) > 4 || merged.Supersedes(subject) != history.Supersedes(subject) {
				t.Fatalf("%v and %v disagree about %v", merged, history, subject)
			}
		}
	}
}
