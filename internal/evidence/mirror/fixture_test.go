package mirror

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/tiles/tilestest"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// fixture is a log and an S3 service whose writes a test can fail or delay. The
// end-to-end tests use a real service.
type fixture struct {
	*tilestest.Log
	t      *testing.T
	bucket *Bucket
	// credentialsFile is accepted by the service.
	credentialsFile string

	mutex             sync.Mutex
	objects           map[string][]byte
	writeCount        int
	ignoresConditions bool
	// formatMatchedTag, if set, converts an entity tag to the If-Match value that matches it.
	formatMatchedTag func(string) string
	// admitWrite runs before each PUT, which it may block or deny.
	admitWrite func(path string) bool
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Log: tilestest.NewLog(t), t: t, objects: map[string][]byte{}}
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	file := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(file, []byte("\ufeff[default]\r\naws_access_key_id = id\r\naws_secret_access_key = secret\r\n"), 0o600))
	f.credentialsFile = file
	var err error
	f.bucket, err = OpenBucket(config.Mirror{Endpoint: server.URL, Region: "test", Bucket: "bucket", Prefix: "/logs/", CredentialsFile: file})
	require.NoError(t, err)
	return f
}

func (f *fixture) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	refuse := func(status int, code string) { http.Error(response, "<Error><Code>"+code+"</Code></Error>", status) }
	path := strings.TrimPrefix(request.URL.Path, "/bucket/logs/2027h1/")
	body, err := io.ReadAll(request.Body)
	f.mutex.Lock()
	admitWrite := f.admitWrite
	f.mutex.Unlock()
	if err != nil || request.Method == http.MethodPut && admitWrite != nil && !admitWrite(path) {
		refuse(http.StatusForbidden, "AccessDenied")
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	formatTag := func(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }
	content, exists := f.objects[path]
	expected := request.Header.Get("If-Match")
	matchedTag := formatTag(content)
	if f.formatMatchedTag != nil {
		matchedTag = f.formatMatchedTag(matchedTag)
	}
	isConflict := expected != "" && expected != matchedTag || exists && request.Header.Get("If-None-Match") == "*"
	switch {
	case request.URL.Query().Has("list-type"):
		f.writeListing(response, request.URL.Query())
	case isConflict && !f.ignoresConditions:
		refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	case request.Method == http.MethodPut:
		f.objects[path] = body
		f.writeCount++
		response.Header().Set("ETag", formatTag(body))
	case request.Method == http.MethodDelete:
		delete(f.objects, path)
		response.WriteHeader(http.StatusNoContent)
	case exists:
		response.Header().Set("ETag", formatTag(content))
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		_, _ = response.Write(content)
	default:
		refuse(http.StatusNotFound, "NoSuchKey")
	}
}

func (f *fixture) interceptWrites(admitWrite func(path string) bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.admitWrite = admitWrite
}

func (f *fixture) getObject(path string) []byte {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.objects[path]
}

// takeWriteCount returns the number of writes since its last call.
func (f *fixture) takeWriteCount() (count int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	count, f.writeCount = f.writeCount, 0
	return count
}

func (f *fixture) newUploader() *Shard { return f.bucket.OpenShard(f.Signer, f.NewReader()) }

// growLog ends the log with an entry that has a new issuer.
func (f *fixture) growLog(size int) ct.Checkpoint {
	if size-1 > f.GetSize() {
		f.GrowTo(size - 1)
	}
	issuer := ct.NewIssuer(fmt.Append(nil, "issuer ", size))
	leaf, err := (&ct.Entry{Certificate: []byte{1}, Chain: []ct.Fingerprint{issuer.Fingerprint}}).Encode()
	require.NoError(f.t, err)
	f.AppendLeaves([]ct.Leaf{leaf}, []ct.Issuer{issuer})
	return f.LatestCheckpoint(tilestest.Shard)
}

// requireComplete checks the checkpoint and everything that it refers to.
func (f *fixture) requireComplete(expected ct.Checkpoint) {
	require.Equal(f.t, string(expected.Note), string(f.getObject(ct.CheckpointPath)))
	for _, listed := range tlog.NewTiles(ct.TileHeight, 0, int64(expected.Size)) {
		tile := ct.Tile{Level: listed.L, Index: uint64(listed.N), Width: listed.W}
		require.Equal(f.t, f.BuildTile(tile), f.getObject(tile.Path()), tile.Path())
		if tile.Level > 0 {
			continue
		}
		tile.Kind = ct.DataTile
		content, err := segment.DecompressTile(f.getObject(tile.Path()))
		require.NoError(f.t, err, tile.Path())
		require.Equal(f.t, f.BuildTile(tile), content, tile.Path())
	}
	for index := range int(expected.Size) {
		for fingerprint := range f.GetLeaf(index).Fingerprints() {
			require.Equal(f.t, fingerprint, ct.NewIssuer(f.getObject(fmt.Sprintf("issuer/%x", fingerprint))).Fingerprint)
		}
	}
}
