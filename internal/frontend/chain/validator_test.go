package chain

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

var realChains = []string{"lets-encrypt-certificate", "lets-encrypt-precertificate", "google-trust-services-certificate"}

func loadRealChain(t testing.TB, name string) (v *Validator, chain [][]byte, isPrecertificate bool) {
	set := testutil.Must(roots.Load(roots.Files{Roots: []string{testutil.GetRealPath(t, "chains/roots.pem")}}))
	chain = chaintest.DecodePEM(testutil.ReadRealFile(t, "chains/"+name+".pem"))
	return NewValidator(Options{Roots: roots.NewStore(set)}), chain, strings.HasSuffix(name, "precertificate")
}

func TestRealChains(t *testing.T) {
	const expectedTBSHash = "c181f606e1cde9410a515d459caff6d94d774f6c9119465213ead0cb825a012c"
	for _, name := range realChains {
		v, chain, isPrecertificate := loadRealChain(t, name)
		leaf, issuers, err := validateChain(v, chain, isPrecertificate, defaultPolicy)
		if err != nil || len(issuers) != 2 || !v.roots.Current().Contains(issuers[1].DER) {
			t.Fatalf("%s: %d issuers, error %v; expected an intermediate and a root", name, len(issuers), err)
		}
		if hash := fmt.Sprintf("%x", sha256.Sum256(leaf.Entry().Certificate)); isPrecertificate && hash != expectedTBSHash {
			t.Errorf("%s: TBSCertificate hash is %s, expected %s", name, hash, expectedTBSHash)
		}
	}
}

func TestEveryBitIsAuthenticated(t *testing.T) {
	for _, issuer := range (list{intermediate, rsaIssuer}) {
		v, chain := newTestValidator(root), chaintest.ListDER(issue(issuer, "leaf", withPoison), issuer, root)
		_, _, err := validateChain(v, chain, true, defaultPolicy)
		checkReason(t, err, "")
		for index, original := range chain {
			for bit := range 8 * len(original) {
				chain[index] = bytes.Clone(original)
				chain[index][bit/8] ^= 1 << (bit % 8)
				if _, _, err := validateChain(v, chain, true, defaultPolicy); err == nil {
					t.Fatalf("chain[%d] was accepted with bit %d flipped", index, bit)
				}
			}
			chain[index] = original
		}
	}
}

func TestFrequentIssuerGivesSameResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newTestValidator(root)
		for range 300 {
			leaf := issue(intermediate, "leaf")
			_, _, err := validateChain(v, chaintest.ListDER(leaf, intermediate), false, defaultPolicy)
			checkReason(t, err, "")
			_, _, err = validateChain(v, chaintest.ListDER(corruptSignature(leaf), intermediate), false, defaultPolicy)
			checkReason(t, err, ReasonInvalidSignature)
			// Let the issuer's table be built.
			time.Sleep(time.Minute)
		}
	})
}

func FuzzValidate(f *testing.F) {
	var v *Validator
	for _, name := range realChains {
		validator, chain, isPrecertificate := loadRealChain(f, name)
		f.Add(chain[0], chain[1], isPrecertificate)
		v = validator
	}
	f.Fuzz(func(t *testing.T, leaf, issuer []byte, isPrecertificate bool) {
		_, issuers, err := validateChain(v, [][]byte{leaf, issuer}, isPrecertificate, defaultPolicy)
		if err != nil {
			if rejection, ok := errors.AsType[*Error](err); !ok || len(rejection.Message) > 5000 || strings.ContainsAny(rejection.Message, "\r\n") {
				t.Fatalf("error %#v is not an Error with a short, single-line message", err)
			}
			return
		}
		child := testutil.Must(x509.ParseCertificate(leaf))
		for _, issuer := range issuers {
			parent := testutil.Must(x509.ParseCertificate(issuer.DER))
			if err := child.CheckSignatureFrom(parent); err != nil {
				t.Fatalf("crypto/x509 rejects an accepted chain: %v", err)
			}
			child = parent
		}
	})
}

func BenchmarkRealChains(b *testing.B) {
	for _, name := range realChains {
		v, chain, isPrecertificate := loadRealChain(b, name)
		runBenchmark := func(variant string, operation func() error) {
			b.Run(name+"/"+variant, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := operation(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		runBenchmark("uncached", func() error {
			_, _, err := validateChain(NewValidator(Options{Roots: v.roots}), chain, isPrecertificate, defaultPolicy)
			return err
		})
		runBenchmark("cached", func() error {
			_, _, err := validateChain(v, chain, isPrecertificate, defaultPolicy)
			return err
		})
		runBenchmark("parse", func() error {
			_, err := v.Parse(chain, isPrecertificate, defaultPolicy)
			return err
		})
		runBenchmark("x509-parse-leaf", func() error {
			_, err := x509.ParseCertificate(chain[0])
			return err
		})
	}
}
