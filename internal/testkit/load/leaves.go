package load

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

// keyMixes gives the key type of each issuer rank, cyclically. Under Zipf's law
// "mix" is 55% RSA-2048, 28% P-384 and 17% P-256.
var keyMixes = map[string][]testca.KeyType{
	"rsa2048": {testca.RSA2048},
	"p256":    {testca.P256},
	"p384":    {testca.P384},
	"mix":     {testca.RSA2048, testca.P384, testca.RSA2048, testca.P256, testca.P256, testca.RSA2048, testca.P384, testca.P384},
}

const (
	// CAs backdate NotBefore by about an hour.
	freshAge = time.Hour
	oldAge   = 60 * 24 * time.Hour
)

// issuer is a test CA issuer with the values that its submissions share.
type issuer struct {
	*testca.Issuer
	fingerprints []byte
	// bodySuffix follows the leaf in a request. Like a CA, it omits the root.
	bodySuffix string
}

func openIssuers(directory string) ([]issuer, error) {
	if directory == "" {
		return nil, errors.New("the target has no test CA: make one with `tilelog load create-ca`, add its roots.pem to the log's roots, and pass --ca")
	}
	ca, err := testca.Open(directory)
	if err != nil {
		return nil, err
	}
	issuers := make([]issuer, len(ca.Issuers))
	for i, opened := range ca.Issuers {
		issuers[i] = issuer{Issuer: opened, bodySuffix: `","` + base64.StdEncoding.EncodeToString(opened.Chain[0]) + `"]}`}
		for _, certificate := range opened.Chain {
			issuers[i].fingerprints = append(issuers[i].fingerprints, history.Digest(certificate)...)
		}
	}
	return issuers, nil
}

// leaf is immutable once issued. Field names are part of the corpus format.
type leaf struct {
	// Log indexes run.logs, and Issuer run.issuers.
	Log, Issuer           int
	Class                 history.Class
	Precertificate        bool
	DER, Key, ChainDigest []byte
	// Subordinate, if set, is the DER of an intermediate between the leaf and Issuer.
	Subordinate []byte
}

// generateLeaves issues leaves in parallel until leafCount or the end of ctx.
func (r *run) generateLeaves(ctx context.Context, leafCount int64, emit func(*leaf) error) error {
	now := time.Now()
	var sequence atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() error {
			generator := new(testca.Generator)
			for number := sequence.Add(1); number <= leafCount && ctx.Err() == nil; number = sequence.Add(1) {
				next, err := r.issueLeaf(generator, number, now)
				if err == nil {
					err = emit(next)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// issueLeaf is a function of the options, number and now, except for an ECDSA signature.
func (r *run) issueLeaf(generator *testca.Generator, number int64, now time.Time) (*leaf, error) {
	random := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "choices %d %d", r.options.Seed, number))))
	rank, mix := drawZipf(random, testca.IssuersPerKeyType), keyMixes[r.options.KeyMix]
	result := &leaf{
		Log:            drawZipf(random, len(r.logs)),
		Issuer:         testca.IssuerIndex(mix[rank%len(mix)], rank),
		Class:          history.ClassCertificate,
		Precertificate: random.Float64() < r.options.PrecertificateShare,
	}
	age := freshAge
	if random.Float64() < r.options.OldShare {
		result.Class, age = history.ClassOld, oldAge
	} else if result.Precertificate {
		result.Class = history.ClassPrecertificate
	}
	// Leaves issued together expire together. The end of the range is the part least likely to be past.
	log := &r.logs[result.Log]
	spread := min(24*time.Hour, log.NotAfterLimit.Sub(log.NotAfterStart)/2)
	notAfter := log.NotAfterLimit.Add(-time.Second - time.Duration(random.Int64N(int64(spread))))
	notBefore := now.Add(-age)
	if notAfter.Before(notBefore) {
		notBefore = notAfter.Add(-oldAge)
	}
	options := testca.LeafOptions{
		// now makes the leaves of two runs with one seed distinct.
		Seed:      sha256.Sum256(fmt.Appendf(nil, "content %d %d %d", r.options.Seed, number, now.UnixNano())),
		NotBefore: notBefore, NotAfter: notAfter, Precertificate: result.Precertificate,
	}
	if random.Float64() < r.options.LargeLeafShare {
		options.PaddingBytes = r.options.LeafPaddingBytes
	}
	signer, fingerprints := r.issuers[result.Issuer].Issuer, r.issuers[result.Issuer].fingerprints
	if random.Float64() < r.options.NewIssuerShare {
		subordinate, err := signer.IssueSubordinate(options.Seed, r.options.IssuerPaddingBytes)
		if err != nil {
			return nil, err
		}
		result.Subordinate = subordinate.Chain[0]
		signer, fingerprints = subordinate, append(history.Digest(result.Subordinate), fingerprints...)
	}
	issued, err := generator.IssueLeaf(signer, options)
	if err != nil {
		return nil, err
	}
	result.DER = issued.DER
	result.Key, result.ChainDigest = history.DigestEntry(issued.DER, issued.LoggedTBS, signer.KeyHash[:], fingerprints)
	return result, nil
}
