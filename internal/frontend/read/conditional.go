package read

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/storage/segment"
)

var (
	conditionalFields = []string{"Range", "If-Range", "If-Match", "If-None-Match"}
	// RequestFields are the header fields that a server must pass to a Handler.
	RequestFields = append([]string{"Accept-Encoding"}, conditionalFields...)

	acceptedRanges = []string{"bytes"}

	preconditionFailed  = refusal.Kind{Status: http.StatusPreconditionFailed, Cause: "precondition_failed"}
	rangeNotSatisfiable = refusal.Kind{Status: http.StatusRequestedRangeNotSatisfiable, Cause: "range_not_satisfiable"}
)

// selection is the outcome of a request's preconditions and range.
type selection struct {
	// status is 200, 206 or 304.
	status int
	// entityTag is empty if the response has none, and start and end are then unused.
	entityTag  string
	start, end int
}

// formatEntityTag returns a strong validator of the bytes as sent. It differs between
// two encodings of one tile, so a client never joins the ranges of both.
func formatEntityTag(body segment.Extent) string {
	var fields [8]byte
	binary.BigEndian.PutUint32(fields[:], uint32(len(body.Content)))
	binary.BigEndian.PutUint32(fields[4:], body.Checksum)
	return string(append(hex.AppendEncode(append(make([]byte, 0, 18), '"'), fields[:]), '"'))
}

// selectBytes evaluates the preconditions and the range of RFC 9110, sections 13 and 14, for a
// body with entityTag. It sets the fields of header that describe the outcome.
func selectBytes(header http.Header, q query, entityTag string, body []byte) (selection, error) {
	selected := selection{status: http.StatusOK, entityTag: entityTag, end: len(body)}
	if slices.ContainsFunc(conditionalFields, func(name string) bool { return len(q.header[name]) > 0 }) {
		// For HEAD, ServeContent only decides, and seeks to the start of the range.
		outcome, content := &headerRecorder{header: http.Header{"Etag": {entityTag}, "Content-Type": nil}}, bytes.NewReader(body)
		http.ServeContent(outcome, &http.Request{Method: http.MethodHead, Header: selectFields(q, entityTag != "")}, "", time.Time{}, content)
		length, _ := strconv.Atoi(outcome.header.Get("Content-Length")) // An error response has none.
		switch selected.status = outcome.status; {
		case selected.status == http.StatusPreconditionFailed:
			return selected, preconditionFailed.Errorf("If-Match is %.200q, and the ETag is %q", q.header.Get("If-Match"), entityTag)
		case selected.status == http.StatusRequestedRangeNotSatisfiable, selected.status == http.StatusPartialContent && length == 0:
			header.Set("Content-Range", "bytes */"+strconv.Itoa(len(body)))
			return selected, rangeNotSatisfiable.Errorf("Range is %.200q, and the body has %d bytes", q.header.Get("Range"), len(body))
		case selected.status == http.StatusPartialContent:
			header["Content-Range"] = outcome.header["Content-Range"]
			selected.start = len(body) - content.Len()
			selected.end = selected.start + length
		}
	}
	if entityTag != "" {
		header["Etag"], header["Accept-Ranges"] = []string{entityTag}, acceptedRanges
	}
	return selected, nil
}

// selectFields joins repeated fields, of which ServeContent reads only the first. It omits a range
// that must be ignored (another unit, or HEAD), and one that may be (several ranges).
func selectFields(q query, acceptsRange bool) http.Header {
	fields := http.Header{}
	for _, name := range conditionalFields {
		fields.Set(name, strings.Join(q.header[name], ","))
	}
	if ranges := strings.ToLower(fields.Get("Range")); acceptsRange && !q.isHead && strings.HasPrefix(ranges, "bytes=") && !strings.Contains(ranges, ",") {
		fields.Set("Range", ranges)
	} else {
		fields.Del("Range")
	}
	return fields
}

// headerRecorder is an http.ResponseWriter that discards the body.
type headerRecorder struct {
	header http.Header
	status int
}

func (r *headerRecorder) Header() http.Header            { return r.header }
func (r *headerRecorder) WriteHeader(status int)         { r.status = status }
func (r *headerRecorder) Write(body []byte) (int, error) { return io.Discard.Write(body) }
