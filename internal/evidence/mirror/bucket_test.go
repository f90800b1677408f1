package mirror

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
)

func TestCredentialsFileIsCheckedAndReadAgain(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !strings.Contains(request.Header.Get("Authorization"), "Credential=new/") {
			response.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	options := config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", CredentialsFile: filepath.Join(t.TempDir(), "credentials")}
	writeFile := func(content string) {
		require.NoError(t, os.WriteFile(options.CredentialsFile, []byte(content), 0o600))
	}

	writeFile("s3cr3t\n")
	_, err := OpenBucket(options)
	require.ErrorContains(t, err, "no [default] section")
	require.NotContains(t, err.Error(), "s3cr3t")

	writeFile("[default]\naws_secret_access_key = s3cr3t\naws_access_key_id = old")
	bucket, err := OpenBucket(options)
	require.NoError(t, err)
	writeFile("[default]\naws_secret_access_key = s3cr3t\naws_access_key_id = new")
	_, err = bucket.writeObject(t.Context(), "key", nil, mutableHeaders)
	require.NoError(t, err)
}

// A reverse proxy without a backend answers 404, and says nothing about the bucket.
func TestProxyErrorIsNotAnAbsentCheckpoint(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	file := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, []byte("[default]\naws_secret_access_key = secret\naws_access_key_id = id"), 0o600))
	bucket, err := OpenBucket(config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", CredentialsFile: file})
	require.NoError(t, err)
	_, err = bucket.OpenShard(&ct.Signer{Log: &ct.Log{Name: "2027h1"}}, nil).ReadEvidence(t.Context())
	require.ErrorContains(t, err, "status 404 without an S3 error document")
}
