package tiles

import (
	"fmt"
	"os"
	"testing"

	"navarretrust.example/tilelog/internal/ct"
	"navarretrust.example/tilelog/internal/segment"
)

// BenchmarkPartialWidths serves one real data tile at every step-th width.
func BenchmarkPartialWidths(b *testing.B) {
	content, err := os.ReadFile("../../../shared/testdata/navigli2025h2/tile/data/000")
	if err != nil {
		b.Skipf("real test data is absent: %v", err)
	}
	for _, step := range []int{255, 15, 1} {
		var prefixes [][]byte
		for width := step; width < ct.TileWidth; width += step {
			prefix, err := ct.TruncateTile(ct.Tile{Kind: ct.DataTile, Width: width}, content)
			if err != nil {
				b.Fatal(err)
			}
			prefixes = append(prefixes, prefix)
		}
		b.Run(fmt.Sprintf("stream/step=%d", step), func(b *testing.B) {
			var stream prefixStream
			for b.Loop() {
				stream = prefixStream{}
				for _, prefix := range prefixes {
					if stream, err = stream.extendTo(prefix); err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(len(stream.compressed)), "bytes")
		})
		b.Run(fmt.Sprintf("recompress/step=%d", step), func(b *testing.B) {
			var compressed []byte
			for b.Loop() {
				for _, prefix := range prefixes {
					compressed = segment.CompressTile(prefix)
				}
			}
			b.ReportMetric(float64(len(compressed)), "bytes")
		})
	}
}
