package read

import (
	"mime"
	"net/http"
	"strconv"
	"strings"

	"navarretrust.example/tilelog/internal/base/paged"
	"navarretrust.example/tilelog/internal/format/ct"
)

// convertedCacheBytes lets the readers that follow a log share each conversion.
const convertedCacheBytes = 16 << 20

// convertedKey names a response that is computed from entries: the names of
// namesTile, or, if that is zero, the range of get-entries.
type convertedKey struct {
	shard                 ct.ShardName
	namesTile             ct.Tile
	firstEntry, lastEntry int64
}

// describeConverted returns a resource with the gzip encoding of what open reads.
func (h *Handler) describeConverted(key convertedKey, header http.Header, open func() paged.Reader) resource {
	result := resource{header: header, budget: h.conversion, workingBytes: conversionWorkingBytes, open: func() paged.Reader {
		return paged.OpenCached(h.converted, key, func() paged.Reader { return h.tiles.CompressPages(open()) })
	}}
	result.entryCount = max(key.namesTile.Width, int(key.lastEntry-key.firstEntry+1))
	if content, _ := h.converted.Peek(key); content != nil {
		result.budget = h.bulk
	}
	return result
}

// acceptsGzip reports whether the values of Accept-Encoding name gzip with a quality above 0.
func acceptsGzip(values []string) bool {
	for element := range strings.SplitSeq(strings.Join(values, ","), ",") {
		if coding, parameters, err := mime.ParseMediaType(element); err == nil && coding == "gzip" {
			quality, _ := strconv.ParseFloat(parameters["q"], 64) // A malformed value counts as 0.
			return parameters["q"] == "" || quality > 0
		}
	}
	return false
}
