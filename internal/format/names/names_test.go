package names

import (
	"bytes"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"strings"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestRealTiles(t *testing.T) {
	for _, index := range []string{"000", "001", "002"} {
		data := testutil.ReadRealFile(t, "navigli2025h2/tile/data/"+index)
		if !bytes.Equal(testutil.Must(BuildTile(data)), testutil.ReadRealFile(t, "navigli2025h2/tile/names/"+index)) {
			t.Errorf("names tile %s differs from the real one", index)
		}
	}
}

func encodeTile(der []byte) []byte {
	leaf := testutil.Must((&ct.Entry{Certificate: der}).Encode())
	leaf.Assign(0, 7)
	return leaf.Bytes()
}

func issueWithNames(name pkix.Name, alternativeNames string) []byte {
	return chaintest.Issue(nil, "", func(c *chaintest.Certificate) {
		c.Subject.FullBytes = testutil.Must(asn1.Marshal(name.ToRDNSequence()))
		c.Extensions = []pkix.Extension{{Id: []int{2, 5, 29, 17}, Value: append([]byte{0x30, byte(len(alternativeNames))}, alternativeNames...)}}
	}).DER
}

func TestLines(t *testing.T) {
	full := pkix.Name{
		Country: []string{"C"}, Organization: []string{"O1", "O2"}, OrganizationalUnit: []string{"OU"}, Locality: []string{"Zürich"},
		Province: []string{"ST"}, StreetAddress: []string{"S"}, PostalCode: []string{"1"}, CommonName: "CN", SerialNumber: "ignored",
	}
	teletex := pkix.Name{ExtraNames: []pkix.AttributeTypeAndValue{{Type: []int{2, 5, 4, 3}, Value: asn1.RawValue{Tag: asn1.TagT61String, Bytes: []byte("a")}}}}
	for expected, der := range map[string][]byte{
		``: []byte("not a certificate"),
		`,"Subject":{"Country":["C"],"Organization":["O1","O2"],"OrganizationalUnit":["OU"],"Locality":["Zürich"],` +
			`"Province":["ST"],"StreetAddress":["S"],"PostalCode":["1"],"CommonName":"CN"}`: issueWithNames(full, ""),
		`,"IP":["192.0.2.1","::1"]`:                     issueWithNames(pkix.Name{}, "\x87\x04\xc0\x00\x02\x01\x87\x10"+strings.Repeat("\x00", 15)+"\x01"),
		`,"DNS":["\"\n\u003c"]`:                         issueWithNames(pkix.Name{}, "\x82\x03\"\n<"),
		`,"Subject":{"CommonName":"a"},"DNS":["valid"]`: issueWithNames(teletex, "\x82\x01\xff\x87\x01\x00\x81\x01a\x82\x05valid"),
	} {
		if actual := testutil.Must(BuildTile(encodeTile(der))); string(actual) != `{"Timestamp":7`+expected+"}\n" {
			t.Errorf("line is %s, expected the fields %s", actual, expected)
		}
	}
	if _, err := BuildTile(encodeTile(nil)[:12]); err == nil {
		t.Error("a truncated data tile was accepted")
	}
}

func FuzzBuildTile(f *testing.F) {
	f.Add(issueWithNames(pkix.Name{CommonName: "a", Country: []string{"b"}}, "\x82\x01c\x87\x04\xc0\x00\x02\x01"))
	f.Fuzz(func(t *testing.T, der []byte) {
		if tile, err := BuildTile(encodeTile(der)); err != nil || !json.Valid(tile) || bytes.Count(tile, []byte("\n")) != 1 {
			t.Fatalf("tile is %q, error %v; expected one JSON line", tile, err)
		}
	})
}

func BenchmarkBuildTile(b *testing.B) {
	data := testutil.ReadRealFile(b, "navigli2025h2/tile/data/000")
	for b.Loop() {
		testutil.Must(BuildTile(data))
	}
}
