package roots

import (
	"fmt"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/chain/chaintest"
)

func formatHashes(count int) string {
	var lines strings.Builder
	for index := range count {
		fmt.Fprintf(&lines, "%064x\n", index)
	}
	return lines.String()
}

func TestLoadAndNewManagerApplyTheSameLimits(t *testing.T) {
	root := chaintest.EncodePEM(rootA)
	for name, test := range map[string]struct{ roots, blockedKeys, expectedError string }{
		"at the limit":    {root, formatHashes(1984), "<nil>"},
		"above the limit": {root, formatHashes(1985), "1986 distinct roots and blocked keys, expected at most 1985"},
		"repeated items":  {root + root, formatHashes(1984) + formatHashes(1984), "<nil>"},
		"oversized root":  {chaintest.EncodePEM(issuePaddedRoot(maxRecordBytes)), formatHashes(1), "line 1: root certificate has"},
	} {
		t.Run(name, func(t *testing.T) {
			options := newOptions(t, unavailableLock{}, "first", rootA)
			options.Files = Files{Roots: createFiles(t, test.roots), BlockedKeys: createFiles(t, test.blockedKeys)}
			_, err := Load(options.Files)
			require.Contains(t, fmt.Sprint(err), test.expectedError)
			_, err = NewManager(options)
			require.Contains(t, fmt.Sprint(err), test.expectedError)
		})
	}
}

func TestCCADBRootsBeyondALimitAreSkipped(t *testing.T) {
	var sameSubject []*chaintest.Certificate
	for range maxKeysPerSubject + 1 {
		sameSubject = append(sameSubject, chaintest.IssueCA(nil, "same subject"))
	}
	for name, test := range map[string]struct{ listed, expected []*chaintest.Certificate }{
		"oversized root": {[]*chaintest.Certificate{issuePaddedRoot(maxRecordBytes)}, nil},
		"too many keys":  {sameSubject, sameSubject[:maxKeysPerSubject]},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestManager(t, unavailableLock{}, "first", rootA)
			server := httptest.NewTLSServer(serveText(formatReport(append(slices.Clone(test.listed), rootB)...)))
			defer server.Close()
			m.options.CCADBURL, m.options.HTTPClient = server.URL, server.Client()
			for range 2 {
				require.NoError(t, m.addCCADBRoots(t.Context()))
				require.True(t, hasExactly(m.Store().Current(), append(slices.Clone(test.expected), rootA, rootB)...))
			}
		})
	}
}
