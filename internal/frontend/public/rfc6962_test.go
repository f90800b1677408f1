package public

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"slices"
	"sync"
	"testing"

	ctgo "github.com/google/certificate-transparency-go"
	"github.com/google/certificate-transparency-go/client"
	"github.com/google/certificate-transparency-go/jsonclient"
	"github.com/google/certificate-transparency-go/scanner"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// newLogClient returns a client that verifies the signature of every SCT and STH.
func (f *fixture) newLogClient() *client.LogClient {
	options := jsonclient.Options{PublicKeyDER: testutil.Must(x509.MarshalPKIXPublicKey(f.Signer.PublicKey))}
	return testutil.Must(client.New(f.url+"/2027h1", f.client, options))
}

func (f *fixture) submitWithClient(certificates [][]byte, isPrecertificate bool) {
	addChain := f.newLogClient().AddChain
	if isPrecertificate {
		addChain = f.newLogClient().AddPreChain
	}
	var converted []ctgo.ASN1Cert
	for _, der := range certificates {
		converted = append(converted, ctgo.ASN1Cert{Data: der})
	}
	if _, err := addChain(f.test.Context(), converted); err != nil {
		f.test.Fatal(err)
	}
}

func TestClientSubmitsRealChainsAfterRootReload(t *testing.T) {
	testutil.ReadRealFile(t, "chains/roots.pem")
	f := newFixture(t)
	rootsBefore := testutil.Must(f.newLogClient().GetAcceptedRoots(t.Context()))
	f.roots.Replace(testutil.Must(roots.Load(roots.Files{Roots: []string{testutil.GetRealPath(t, "chains/roots.pem")}})))
	if rootsAfter := testutil.Must(f.newLogClient().GetAcceptedRoots(t.Context())); len(rootsBefore) != 1 || len(rootsAfter) != 2 {
		t.Errorf("%d roots, then %d; expected 1, then 2", len(rootsBefore), len(rootsAfter))
	}
	for _, name := range []string{"lets-encrypt-precertificate", "lets-encrypt-certificate", "google-trust-services-certificate"} {
		var certificates [][]byte
		for block, rest := pem.Decode(testutil.ReadRealFile(t, "chains/"+name+".pem")); block != nil; block, rest = pem.Decode(rest) {
			certificates = append(certificates, block.Bytes)
		}
		f.submitWithClient(certificates, name == "lets-encrypt-precertificate")
	}
}

func TestScannerReadsEveryEntry(t *testing.T) {
	f := newFixture(t)
	chains := make([][][]byte, ct.TileWidth+20)
	for i := range chains {
		chains[i] = append(issueChain(testca.P256, i%2 == 0, 90), getIssuer(testca.P256).Chain[1])
		f.submitWithClient(chains[i][:2], i%2 == 0)
	}
	var mutex sync.Mutex
	scanned := make([][][]byte, len(chains))
	recordEntry := func(entry *ctgo.RawLogEntry) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, certificate := range append([]ctgo.ASN1Cert{entry.Cert}, entry.Chain...) {
			scanned[entry.Index] = append(scanned[entry.Index], certificate.Data)
		}
	}
	options := scanner.DefaultScannerOptions()
	options.BatchSize, options.ParallelFetch = 100, 2
	if err := scanner.NewScanner(f.newLogClient(), *options).Scan(t.Context(), recordEntry, recordEntry); err != nil {
		t.Fatal(err)
	}
	for i := range chains {
		if !slices.EqualFunc(scanned[i], chains[i], bytes.Equal) {
			t.Errorf("entry %d differs from the submitted chain", i)
		}
	}
}

func TestProofsVerify(t *testing.T) {
	f := newFixture(t)
	logClient, hasher := f.newLogClient(), rfc6962.DefaultHasher
	var heads []*ctgo.SignedTreeHead
	for _, size := range []int{0, 1, 7, 255, 256, 257, 65535, 65536, 65537, 70000} {
		f.GrowTo(size)
		heads = append(heads, testutil.Must(logClient.GetSTH(t.Context())))
	}
	f.SealSegments()
	for i, first := range heads {
		for _, second := range heads[i:] {
			hashes := testutil.Must(logClient.GetSTHConsistency(t.Context(), first.TreeSize, second.TreeSize))
			if err := proof.VerifyConsistency(hasher, first.TreeSize, second.TreeSize, hashes, first.SHA256RootHash[:], second.SHA256RootHash[:]); err != nil {
				t.Errorf("sizes %d and %d: %v", first.TreeSize, second.TreeSize, err)
			}
			if index := first.TreeSize; index < second.TreeSize {
				entry := testutil.Must(logClient.GetEntryAndProof(t.Context(), index, second.TreeSize))
				if err := proof.VerifyInclusion(hasher, index, second.TreeSize, hasher.HashLeaf(entry.LeafInput), entry.AuditPath, second.SHA256RootHash[:]); err != nil {
					t.Errorf("index %d, size %d: %v", index, second.TreeSize, err)
				}
			}
		}
	}
}
