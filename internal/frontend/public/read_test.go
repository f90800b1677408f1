package public

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func TestStaticResources(t *testing.T) {
	f, issuer := newFixture(t), ct.NewIssuer([]byte("issuer"))
	f.GrowTo(300)
	f.AppendLeaves(nil, []ct.Issuer{issuer})
	type expectation struct{ contentType, body string }
	resources := map[string]expectation{
		"checkpoint": {"text/plain; charset=utf-8", string(f.LatestCheckpoint(tilestest.Shard).Note)},
		fmt.Sprintf("issuer/%x", issuer.Fingerprint): {"application/pkix-cert", "issuer"},
	}
	for _, path := range []string{"tile/0/000", "tile/0/000.p/1", "tile/0/001.p/44", "tile/1/000.p/1", "tile/data/000", "tile/data/001.p/44"} {
		resources[path] = expectation{"application/octet-stream", string(f.BuildTile(testutil.Must(ct.ParseTilePath(path))))}
	}
	for path, expected := range resources {
		get, head := f.expectSuccess("GET", "/2027h1/"+path, ""), f.expectSuccess("HEAD", "/2027h1/"+path, "")
		if get.body != expected.body || get.Uncompressed != strings.Contains(path, "data") || head.ContentLength <= 0 {
			t.Errorf("%s: wrong body or encoding: %v", path, head.Header)
		}
		for _, header := range []http.Header{get.Header, head.Header} {
			cacheDirective := "immutable"
			if path == "checkpoint" {
				cacheDirective = "no-store"
			}
			if header.Get("Content-Type") != expected.contentType || header.Get("Access-Control-Allow-Origin") != "*" ||
				!strings.Contains(header.Get("Cache-Control"), cacheDirective) {
				t.Errorf("%s: wrong header %v", path, header)
			}
		}
	}
	if preflight := f.sendRequest("OPTIONS", addChainPath, ""); preflight.StatusCode != http.StatusNoContent ||
		!strings.Contains(preflight.Header.Get("Access-Control-Allow-Methods"), "POST") {
		t.Errorf("preflight: %s %v", preflight.Status, preflight.Header)
	}
}

func TestNamesTilesEqualRealOnes(t *testing.T) {
	f := newFixture(t)
	dataTile, expected := testutil.ReadRealFile(t, "navigli2025h2/tile/data/000"), string(testutil.ReadRealFile(t, "navigli2025h2/tile/names/000"))
	f.AppendLeaves(testutil.Must(ct.ParseLeaves(dataTile)), nil)
	f.ModifyTile = func(_ ct.Tile, content []byte) { copy(content, dataTile) } // Restores the timestamps.
	firstLine, _, _ := strings.Cut(expected, "\n")
	for path, expected := range map[string]string{"000": expected, "000.p/1": firstLine + "\n"} {
		if actual := f.expectSuccess("GET", "/2027h1/tile/names/"+path, ""); actual.body != expected || !actual.Uncompressed {
			t.Errorf("names tile %s differs: %.200s", path, actual.body)
		}
	}
}

func TestAbsenceRequiresMajority(t *testing.T) {
	f := newFixture(t)
	f.GrowTo(300)
	absent := []string{"tile/0/001", "tile/data/001.p/45", "tile/names/001", "tile/1/000.p/2", "tile/5/000.p/1", "issuer/" + strings.Repeat("0", 64)}
	for _, path := range absent {
		f.expectRefusal("GET", "/2027h1/"+path, "", refusal.NotFound)
	}
	f.HasNoMajority.Store(true)
	for _, path := range absent {
		f.expectRefusal("GET", "/2027h1/"+path, "", refusal.Unavailable)
	}
	f.expectRefusal("GET", "/2027h1/checkpoint", "", refusal.NoMajority)
	f.expectSuccess("GET", "/2027h1/tile/data/001.p/44", "")
}

func TestBadReadRequests(t *testing.T) {
	f := newFixture(t)
	f.GrowTo(300)
	for _, path := range []string{
		"tile/0/0", "tile/00/000", "tile/0/x000/000", "tile/0/000.p/0", "tile/0/000.p/256", "tile/0/000.p/01", "tile/6/000",
		"tile/-1/000", "tile/0//000", "tile/0/000/", "tile/../checkpoint", "tile/0/%0a", "tile/names/0",
		"issuer/00", "issuer/" + strings.Repeat("A", 64),
		"ct/v1/get-entries", "ct/v1/get-entries?start=-1&end=1", "ct/v1/get-entries?start=2&end=1", "ct/v1/get-entries?start=300&end=400",
		"ct/v1/get-sth-consistency?first=1&second=301", "ct/v1/get-sth-consistency?first=1&second=9223372036854775807",
		"ct/v1/get-entry-and-proof?leaf_index=5&tree_size=5", "ct/v1/get-entry-and-proof?leaf_index=5&tree_size=301",
	} {
		f.expectRefusal("GET", "/2027h1/"+path, "", refusal.MalformedRequest)
	}
	f.expectRefusal("GET", "/", "", refusal.UnknownShard)
	f.expectRefusal("GET", "/2027h1//checkpoint", "", refusal.UnknownEndpoint)
	f.expectRefusal("POST", "/2027h1/checkpoint", "", refusal.MethodNotAllowed)
}

func TestHealth(t *testing.T) {
	f := newFixture(t)
	f.HasNoMajority.Store(true)
	f.expectRefusal("GET", "/health", "", refusal.Unavailable)
	f.expectRefusal("GET", "/health/read", "", refusal.Unavailable)
	f.HasNoMajority.Store(false)
	f.GrowTo(1)
	f.expectSuccess("GET", "/health", "")
	f.submit.Drain()
	f.expectRefusal("GET", "/health", "", refusal.Unavailable)
	f.expectSuccess("GET", "/health/read", "")
}

func TestStalledReadersAreEvictedWithoutBlockingOthers(t *testing.T) {
	f := newFixture(t)
	leaves := make([]ct.Leaf, ct.TileWidth)
	for i := range leaves {
		incompressible := make([]byte, 8<<10)
		rand.Read(incompressible)
		leaves[i] = testutil.Must((&ct.Entry{Certificate: incompressible}).Encode())
	}
	f.AppendLeaves(leaves, nil)
	const path = "/2027h1/tile/data/000"
	expected := f.expectSuccess("GET", path, "").body
	// The readers outnumber the budget's slots, and each overflows its socket buffers.
	const readerCount, maxPendingWrites = 70, 32
	for range readerCount {
		f.sendRaw(strings.Repeat("GET "+path+" HTTP/1.1\r\nHost: log\r\n\r\n", 40))
	}
	f.waitUntil("the excess readers are evicted", func() bool {
		return f.sumMetric("tilelog_read_evicted_responses_total") >= readerCount-maxPendingWrites
	})
	if f.expectSuccess("GET", path, "").body != expected {
		t.Error("the tile changed")
	}
}
