package public

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/chain"
	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

func (f *fixture) setRoots(accepted ...*chaintest.Certificate) {
	f.roots.Replace(testutil.Must(roots.NewSet(chaintest.ListDER(accepted...), nil)))
}

func encodeCertificates(certificates ...*chaintest.Certificate) string {
	return encodeChain(chaintest.ListDER(certificates...))
}

func newRejection(reason chain.Reason) refusal.Kind {
	return refusal.Kind{Status: http.StatusBadRequest, Cause: refusal.Cause(reason)}
}

func TestLoggedCertificateGetsItsReceiptWithARejectedChain(t *testing.T) {
	root, otherRoot := chaintest.IssueCA(nil, "root"), chaintest.IssueCA(nil, "other root")
	issuer, crossCertificate := chaintest.IssueCA(root, "issuer"), chaintest.IssueCA(otherRoot, "root", chaintest.WithKey(root.Key))
	final, precertificate := chaintest.Issue(issuer, "leaf"), chaintest.Issue(issuer, "leaf", chaintest.WithExtensions(chaintest.Poison))
	for name, isIndexed := range map[string]bool{"below the watermark": true, "above the watermark": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.setRoots(root)
			if !isIndexed {
				f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{Watermark: 1}, nil })
			}
			f.GrowTo(3)
			f.expectRefusal("POST", addChainPath, encodeCertificates(final), newRejection(chain.ReasonUnknownRoot))
			for path, leaf := range map[string]*chaintest.Certificate{addChainPath: final, addPreChainPath: precertificate} {
				f.setRoots(root)
				expected := f.expectSuccess("POST", path, encodeCertificates(leaf, issuer)).body
				issuerLists := [][]*chaintest.Certificate{{issuer, crossCertificate}, {root, issuer}, {issuer, issuer}}
				if leaf == final {
					issuerLists = append(issuerLists, nil, []*chaintest.Certificate{chaintest.IssueCA(root, "issuer")})
				}
				for _, issuers := range issuerLists {
					assert.Equal(t, expected, f.sendRequest("POST", path, encodeCertificates(append([]*chaintest.Certificate{leaf}, issuers...)...)).body)
				}
				f.setRoots(otherRoot)
				assert.Equal(t, expected, f.sendRequest("POST", path, encodeCertificates(leaf, issuer)).body)
			}
			f.expectRefusal("POST", addChainPath, encodeCertificates(chaintest.Issue(issuer, "new"), issuer), newRejection(chain.ReasonUnknownRoot))
			require.EqualValues(t, 2, f.submitCalls.Load())
		})
	}
}

func TestRejectionNeedsProofThatTheCertificateIsNotLogged(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.HasNoMajority.Store(true)
	f.expectRefusal("POST", addChainPath, encodeCertificates(chaintest.Issue(nil, "leaf")), refusal.IndexUnavailable)
	f.expectRefusal("POST", addChainPath, `{"chain":["MAA="]}`, newRejection(chain.ReasonMalformed))
}

// After a pause of the process, net/http's timer can fail a body before the handler's deadline.
func TestTransportErrorOfABodyIsRetryable(t *testing.T) {
	f := newFixture(t)
	for _, cause := range []error{os.ErrDeadlineExceeded, syscall.ECONNRESET, io.ErrUnexpectedEOF, io.EOF, errors.New("stream error")} {
		request := httptest.NewRequestWithContext(t.Context(), "POST", addChainPath, io.MultiReader(strings.NewReader("{"), iotest.ErrReader(cause)))
		request.ProtoMajor, request.ContentLength = 2, 100
		response := deadlineRecorder{httptest.NewRecorder()}
		f.submit.ServeShard(response, request, f.Signer.Name, "ct/v1/add-chain", admission.Timing{HeaderTime: time.Now().Add(time.Hour)})
		assert.Equal(t, http.StatusServiceUnavailable, response.Code, cause)
	}
}

func TestMalformedChunkIsFinal(t *testing.T) {
	connection := newFixture(t).sendRaw("POST " + addChainPath + " HTTP/1.1\r\nHost: log\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\nzz\r\n")
	require.Equal(t, http.StatusBadRequest, readStatus(bufio.NewReader(connection)))
}

func TestUnsynchronizedRootsDecideNothing(t *testing.T) {
	t.Parallel()
	root, directory := chaintest.IssueCA(nil, "root"), t.TempDir()
	rootsFile := filepath.Join(directory, "roots.pem")
	require.NoError(t, os.WriteFile(rootsFile, []byte(chaintest.EncodePEM(root)), 0o600))
	f := newProtocolFixture(t, plainHTTP1, nil, func(options *submit.Options) {
		options.Roots = testutil.Must(roots.NewManager(roots.Options{
			Files: roots.Files{Roots: []string{rootsFile}}, StatePath: filepath.Join(directory, "state"), Signers: []*ct.Signer{options.Shards[0].Signer},
		})).Store()
	})
	logged := chaintest.Issue(root, "logged")
	f.AppendLeaves([]ct.Leaf{testutil.Must((&ct.Entry{Certificate: logged.DER}).Encode())}, nil)
	f.setLookup(func(context.Context) (dedup.Result, error) { return dedup.Result{}, nil })

	for _, issuer := range []*chaintest.Certificate{root, chaintest.IssueCA(nil, "added root")} {
		require.Equal(t, http.StatusServiceUnavailable, f.sendRequest("POST", addChainPath, encodeCertificates(chaintest.Issue(issuer, "new"))).StatusCode)
	}
	f.expectRefusal("GET", "/2027h1/ct/v1/get-roots", "", refusal.Unavailable)
	f.expectRefusal("GET", "/health", "", refusal.Unavailable)
	f.waitUntil("the duplicate gets its receipt", func() bool {
		return f.sendRequest("POST", addChainPath, encodeCertificates(logged)).StatusCode == http.StatusOK
	})
}

func TestExpiryIsJudgedByTheCheckpointTimestamp(t *testing.T) {
	root := chaintest.IssueCA(nil, "root")
	f := newProtocolFixture(t, plainHTTP1, nil, func(options *submit.Options) {
		options.GetSettings = func(ctx context.Context, name ct.ShardName) (protocol.Settings, error) {
			settings, err := getSettings(ctx, name)
			settings.RejectExpired = true
			return settings, err
		}
	})
	f.setRoots(root)
	for _, offset := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		f.ClockOffset.Store(int64(offset))
		f.AppendLeaves(nil, nil)
		encodeLeaf := func(lifetime time.Duration) string {
			return encodeCertificates(chaintest.Issue(root, "leaf", func(c *chaintest.Certificate) { c.Validity.NotAfter = time.Now().UTC().Add(offset + lifetime) }))
		}
		f.expectSuccess("POST", addChainPath, encodeLeaf(time.Hour))
		f.expectRefusal("POST", addChainPath, encodeLeaf(-time.Hour), newRejection(chain.ReasonExpired))
	}
}

type deadlineRecorder struct{ *httptest.ResponseRecorder }

func (deadlineRecorder) SetReadDeadline(time.Time) error { return nil }
