package mirror

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/config"
)

func TestDefaultCredentialSources(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/role", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"AccessKeyId": "container", "SecretAccessKey": "secret", "Token": "session", "Expiration": "2200-01-01T00:00:00Z"}`)
	})
	routes.HandleFunc("/bucket/", func(response http.ResponseWriter, request *http.Request) {
		_, credential, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
		keyID, _, _ := strings.Cut(credential, "/")
		response.Header().Set("ETag", keyID+request.Header.Get("X-Amz-Security-Token"))
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	file := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, []byte("[log]\naws_access_key_id = profile\naws_secret_access_key = secret\n"), 0o600))
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	// This variable stays set, so that the instance metadata service is never asked.
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", server.URL+"/absent")
	readUsedCredentials := func() (entityTag, error) {
		bucket, err := OpenBucket(config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", UsesDefaultCredentials: true})
		require.NoError(t, err)
		return bucket.writeObject(t.Context(), "key", nil, mutableHeaders)
	}

	_, err := readUsedCredentials()
	require.ErrorContains(t, err, "no S3 credentials")
	for _, step := range []struct {
		variables map[string]string
		expected  entityTag
	}{
		{map[string]string{"AWS_CONTAINER_CREDENTIALS_FULL_URI": server.URL + "/role"}, "containersession"},
		{map[string]string{"AWS_PROFILE": "log"}, "profile"},
		{map[string]string{"AWS_ACCESS_KEY_ID": "environment", "AWS_SECRET_ACCESS_KEY": "secret"}, "environment"},
	} {
		for name, value := range step.variables {
			t.Setenv(name, value)
		}
		actual, err := readUsedCredentials()
		require.NoError(t, err)
		require.Equal(t, step.expected, actual)
	}
}
