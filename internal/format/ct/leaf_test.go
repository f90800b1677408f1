package ct_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"navarretrust.example/tilelog/internal/format/certificate"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var sampleEntries = []ct.Entry{
	{Certificate: []byte("certificate"), Chain: []ct.Fingerprint{{1}, {2}}},
	{IsPrecertificate: true, Certificate: []byte("tbs"), IssuerKeyHash: [32]byte{3}, Precertificate: []byte("precertificate"), Chain: []ct.Fingerprint{{4}}},
	{Certificate: []byte("without chain")},
}

func encodeLeaf(entry ct.Entry, index ct.LeafIndex, timestamp ct.Timestamp) ct.Leaf {
	leaf := testutil.Must(entry.Encode())
	leaf.Assign(index, timestamp)
	return leaf
}

func reencodeLeaves(leaves []ct.Leaf) (data []byte) {
	for _, leaf := range leaves {
		_, data = encodeLeaf(leaf.Entry(), leaf.Index(), leaf.Timestamp()).CopyTo(data)
	}
	return data
}

func TestRealTiles(t *testing.T) {
	for tileIndex := range uint64(3) {
		tile := ct.Tile{Kind: ct.DataTile, Index: tileIndex, Width: ct.TileWidth}
		data := testutil.ReadRealFile(t, "navigli2025h2/"+tile.Path())
		leaves := testutil.Must(ct.ParseLeaves(data))
		if len(leaves) != ct.TileWidth || !bytes.Equal(reencodeLeaves(leaves), data) {
			t.Fatalf("%s: %d entries do not re-encode to the full tile", tile.Path(), len(leaves))
		}
		var hashes []ct.Hash
		for offset, leaf := range leaves {
			hashes = append(hashes, leaf.Hash())
			if expected := tile.Start() + ct.LeafIndex(offset); leaf.Index() != expected {
				t.Fatalf("index is %d, expected %d", leaf.Index(), expected)
			}
			entry := leaf.Entry()
			if !bytes.Equal(testutil.Must(certificate.Parse(entry.Precertificate)).RemovePoison(), entry.Certificate) {
				t.Errorf("entry %d: the precertificate does not give the logged TBSCertificate", leaf.Index())
			}
		}
		tile.Kind = ct.HashTile
		if !bytes.Equal(ct.EncodeHashes(hashes), testutil.ReadRealFile(t, "navigli2025h2/"+tile.Path())) {
			t.Errorf("%s differs from the computed leaf hashes", tile.Path())
		}
	}
}

func TestLeafRoundTrip(t *testing.T) {
	for _, entry := range sampleEntries {
		for _, index := range []ct.LeafIndex{0, 255, 1<<32 - 1, 1 << 32, ct.MaxTreeSize - 1} {
			leaf, rest, err := ct.CutLeaf(append(encodeLeaf(entry, index, 1<<63).Bytes(), "rest"...))
			if err != nil || string(rest) != "rest" {
				t.Fatalf("rest is %q, error %v", rest, err)
			}
			if leaf.Index() != index || leaf.Timestamp() != 1<<63 || !reflect.DeepEqual(leaf.Entry(), entry) {
				t.Errorf("decoded %+v at index %d, expected %+v at index %d", leaf.Entry(), leaf.Index(), entry, index)
			}
		}
	}
}

func TestCutLeafRejectsEveryTruncation(t *testing.T) {
	for _, entry := range sampleEntries {
		encoded := encodeLeaf(entry, 1, 2).Bytes()
		for length := range encoded {
			if _, _, err := ct.CutLeaf(encoded[:length]); !errors.Is(err, ct.ErrMalformedLeaf) {
				t.Errorf("%d of %d bytes: error is %v, expected ErrMalformedLeaf", length, len(encoded), err)
			}
		}
	}
}

func TestEncodeRejectsOversizedFields(t *testing.T) {
	for index, entry := range []ct.Entry{{Certificate: make([]byte, 1<<24)}, {Chain: make([]ct.Fingerprint, 2048)}} {
		if _, err := entry.Encode(); err == nil {
			t.Errorf("entry %d was encoded", index)
		}
	}
}

func TestKeyCoversOnlyTheSignedEntry(t *testing.T) {
	original := encodeLeaf(sampleEntries[1], 0, 0).Key()
	for field, c := range map[string]struct {
		modify    func(*ct.Entry)
		isCovered bool
	}{
		"type":            {func(e *ct.Entry) { e.IsPrecertificate = false }, true},
		"certificate":     {func(e *ct.Entry) { e.Certificate = []byte("tbt") }, true},
		"issuer key hash": {func(e *ct.Entry) { e.IssuerKeyHash[31]++ }, true},
		"precertificate":  {func(e *ct.Entry) { e.Precertificate = []byte("other") }, false},
		"chain":           {func(e *ct.Entry) { e.Chain = nil }, false},
	} {
		entry := sampleEntries[1]
		c.modify(&entry)
		if changed := encodeLeaf(entry, ct.MaxTreeSize-1, 7).Key() != original; changed != c.isCovered {
			t.Errorf("%s: key changed is %t, expected %t", field, changed, c.isCovered)
		}
	}
}

func FuzzParseLeaves(f *testing.F) {
	for _, entry := range sampleEntries {
		f.Add(bytes.Repeat(encodeLeaf(entry, 1, 2).Bytes(), 2))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if leaves, err := ct.ParseLeaves(data); err == nil && !bytes.Equal(reencodeLeaves(leaves), data) {
			t.Fatal("accepted data is not the canonical encoding of its entries")
		}
	})
}
