package public

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// sendFields takes names and values in turn, and does not decode the body.
func (f *fixture) sendFields(method, path string, fields ...string) reply {
	request := testutil.Must(http.NewRequestWithContext(f.test.Context(), method, f.url+"/2027h1/"+path, nil))
	request.Header.Set("Accept-Encoding", "gzip")
	for i := 0; i < len(fields); i += 2 {
		request.Header.Add(fields[i], fields[i+1])
	}
	response, err := f.client.Do(request)
	require.NoError(f.test, err)
	defer response.Body.Close()
	return reply{response, string(testutil.Must(io.ReadAll(response.Body)))}
}

func TestConditionalAndRangeRequests(t *testing.T) {
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			f := newProtocolFixture(t, protocol, nil)
			f.AppendRandomEntries(2*ct.TileWidth, 3000)
			unsealedTag := f.sendFields(http.MethodGet, "tile/data/001").Header.Get("ETag")
			f.GrowTo(ct.SegmentSize + 300)
			f.SealSegments()
			tags := map[string]string{}
			for _, path := range []string{"tile/data/000", "tile/data/001", "tile/data/000.p/200", "tile/data/256", "tile/0/000", "tile/0/001", "tile/0/257.p/9"} {
				tags[checkConditions(t, f, path)] = path
			}
			require.Len(t, tags, 7)
			require.Equal(t, "tile/data/001", tags[unsealedTag])
		})
	}
}

func checkConditions(t *testing.T, f *fixture, path string) (entityTag string) {
	whole := f.sendFields(http.MethodGet, path)
	tag, length := whole.Header.Get("ETag"), len(whole.body)
	require.Regexp(t, `^"[0-9a-f]+"$`, tag)
	require.Equal(t, "bytes", whole.Header.Get("Accept-Ranges"))
	for _, test := range []struct {
		fields             []string
		status, start, end int
	}{
		{[]string{"If-None-Match", tag}, 304, 0, 0},
		{[]string{"If-None-Match", `"x"`, "If-None-Match", "W/" + tag, "Range", "bytes=1-2"}, 304, 0, 0},
		{[]string{"If-None-Match", "*"}, 304, 0, 0},
		{[]string{"If-None-Match", `"x"`, "If-Match", tag}, 200, 0, length},
		{[]string{"If-Modified-Since", "Fri, 01 Jan 2100 00:00:00 GMT"}, 200, 0, length},
		{[]string{"If-Match", "W/" + tag}, 412, 0, 0},
		{[]string{"Range", "bytes=0-0"}, 206, 0, 1},
		{[]string{"Range", "BYTES=7-"}, 206, 7, length},
		{[]string{"Range", "bytes=-9"}, 206, length - 9, length},
		{[]string{"Range", fmt.Sprintf("bytes=5-%d", length-3), "If-Range", tag}, 206, 5, length - 2},
		{[]string{"Range", "bytes=5-99999999"}, 206, 5, length},
		{[]string{"Range", "bytes=5-9", "If-Range", `"x"`}, 200, 0, length},
		{[]string{"Range", "bytes=5-9", "If-Range", "W/" + tag}, 200, 0, length},
		{[]string{"Range", "bytes=0-1,5-6"}, 200, 0, length},
		{[]string{"Range", "entries=0-1"}, 200, 0, length},
		{[]string{"Range", fmt.Sprintf("bytes=%d-", length)}, 416, 0, 0},
		{[]string{"Range", "bytes=-0"}, 416, 0, 0},
		{[]string{"Range", "bytes=9-5"}, 416, 0, 0},
	} {
		actual, name := f.sendFields(http.MethodGet, path, test.fields...), fmt.Sprint(path, test.fields)
		require.Equal(t, test.status, actual.StatusCode, name)
		expectedRange := map[int]string{206: fmt.Sprintf("bytes %d-%d/%d", test.start, test.end-1, length), 416: fmt.Sprint("bytes */", length)}[test.status]
		require.Equal(t, expectedRange, actual.Header.Get("Content-Range"), name)
		if test.status >= 400 {
			require.Equal(t, "no-store", actual.Header.Get("Cache-Control"), name)
			require.Empty(t, actual.Header.Get("Content-Encoding")+actual.Header.Get("ETag"), name)
			continue
		}
		require.True(t, whole.body[test.start:test.end] == actual.body, name)
		require.Equal(t, tag, actual.Header.Get("ETag"), name)
		require.Equal(t, whole.Header.Get("Cache-Control"), actual.Header.Get("Cache-Control"), name)
		if test.status != http.StatusNotModified {
			require.Equal(t, whole.Header.Get("Content-Encoding"), actual.Header.Get("Content-Encoding"), name)
		}
	}
	head := f.sendFields(http.MethodHead, path, "Range", "bytes=0-0")
	require.Equal(t, []any{http.StatusOK, int64(length), tag}, []any{head.StatusCode, head.ContentLength, head.Header.Get("ETag")}, path)
	return tag
}

func TestResponseWithoutEntityTagIsSentWhole(t *testing.T) {
	f := newFixture(t)
	f.AppendRandomEntries(ct.TileWidth, 20_000)
	for _, path := range []string{"checkpoint", "ct/v1/get-entries?start=0&end=3", "tile/data/000"} {
		whole, actual := f.sendFields(http.MethodGet, path), f.sendFields(http.MethodGet, path, "Range", "bytes=5-9", "If-None-Match", `""`)
		require.Equal(t, http.StatusOK, actual.StatusCode, path)
		require.True(t, whole.body == actual.body, path)
		require.Empty(t, actual.Header.Get("ETag")+actual.Header.Get("Accept-Ranges"), path)
		require.Equal(t, http.StatusPreconditionFailed, f.sendFields(http.MethodGet, path, "If-Match", `"x"`).StatusCode, path)
	}
}
