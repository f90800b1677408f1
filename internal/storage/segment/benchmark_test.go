package segment_test

import (
	"bytes"
	standardgzip "compress/gzip"
	"fmt"
	"io"
	"testing"

	"github.com/klauspost/compress/gzip"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/segment/segmenttest"
)

type compressor interface {
	io.WriteCloser
	Reset(io.Writer)
}

func reportTimePerEntry(b *testing.B, entryCount int) {
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*entryCount), "µs/entry")
}

func BenchmarkCompressionLevel(b *testing.B) {
	tiles := segmenttest.ReadRealTiles(b)
	measure := func(name string, writer compressor) {
		b.Run(name, func(b *testing.B) {
			var output bytes.Buffer
			for b.Loop() {
				output.Reset()
				for _, tile := range tiles {
					writer.Reset(&output)
					_, _ = writer.Write(tile)
					_ = writer.Close()
				}
			}
			reportTimePerEntry(b, len(tiles)*ct.TileWidth)
			b.ReportMetric(float64(output.Len())/float64(len(tiles)*ct.TileWidth), "bytes/entry")
		})
	}
	for level := range gzip.BestCompression + 1 {
		writer, _ := gzip.NewWriterLevel(nil, level)
		measure(fmt.Sprint("klauspost-", level), writer)
	}
	for _, level := range []int{1, 6} {
		writer, _ := standardgzip.NewWriterLevel(nil, level)
		measure(fmt.Sprint("standard-", level), writer)
	}
}

type discardingFile struct{}

func (discardingFile) WriteAt(content []byte, _ int64) (int, error) { return len(content), nil }

func BenchmarkSegment(b *testing.B) {
	measure := func(b *testing.B, log *segmenttest.Log) {
		file := log.BuildSegment(b, testID)
		b.Run("build", func(b *testing.B) {
			for b.Loop() {
				if _, err := segment.Build(discardingFile{}, testID, log.ReadTile); err != nil {
					b.Fatal(err)
				}
			}
			reportTimePerEntry(b, ct.SegmentSize)
			b.ReportMetric(float64(len(file))/ct.SegmentSize, "bytes/entry")
		})
		b.Run("verify", func(b *testing.B) {
			for b.Loop() {
				if err := openSegment(b, file).VerifyEntries(nil); err != nil {
					b.Fatal(err)
				}
			}
			reportTimePerEntry(b, ct.SegmentSize)
		})
	}
	b.Run("minimal", func(b *testing.B) { measure(b, &segmenttest.Log{}) })
	b.Run("real", func(b *testing.B) { measure(b, segmenttest.NewRealisticLog(b)) })
}
