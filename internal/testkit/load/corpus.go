package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history"
	"navarretrust.example/tilelog/internal/testkit/history/stream"
)

var corpusFormat = stream.Format{Name: "corpus", Version: 1}

// corpusHeader holds what a log must match to accept the corpus. Log keys and
// addresses are not part of it.
type corpusHeader struct {
	IssuerFingerprints []byte
	NotAfterRanges     []string
}

func (r *run) buildCorpusHeader() corpusHeader {
	header := corpusHeader{IssuerFingerprints: r.issuers[0].fingerprints}
	for _, log := range r.logs {
		header.NotAfterRanges = append(header.NotAfterRanges,
			log.NotAfterStart.UTC().Format(time.RFC3339)+"/"+log.NotAfterLimit.UTC().Format(time.RFC3339))
	}
	return header
}

// WriteCorpus writes leafCount new leaves to options.CorpusFile, which must not
// exist. The corpus suits any logs with the same test CA and NotAfter ranges.
func WriteCorpus(ctx context.Context, options Options, leafCount int) error {
	if leafCount < 1 {
		return fmt.Errorf("leaf count is %d, expected at least 1", leafCount)
	}
	options.Connections = 1
	r, err := newRun(options)
	if err != nil {
		return err
	}
	writer, err := stream.Create[leaf](options.CorpusFile, corpusFormat, r.buildCorpusHeader())
	if err != nil {
		return err
	}
	err = r.generateLeaves(ctx, int64(leafCount), func(next *leaf) error { return writer.Write(*next) })
	if err = errors.Join(err, ctx.Err(), writer.Close()); err != nil {
		return errors.Join(err, os.Remove(options.CorpusFile))
	}
	return nil
}

func (r *run) readCorpus(emit func(*leaf) error) error {
	path, expected := r.options.CorpusFile, r.buildCorpusHeader()
	var header corpusHeader
	reader, err := stream.Open[leaf](path, corpusFormat, &header)
	if err != nil {
		return err
	}
	defer reader.Close()
	if !bytes.Equal(header.IssuerFingerprints, expected.IssuerFingerprints) {
		return fmt.Errorf("corpus %s was not issued by the test CA in %s", path, r.options.Target.CADirectory)
	}
	if !slices.Equal(header.NotAfterRanges, expected.NotAfterRanges) {
		return fmt.Errorf("corpus %s has NotAfter ranges %q, but the selected shards have %q", path, header.NotAfterRanges, expected.NotAfterRanges)
	}
	return reader.ForEach(func(next *leaf) error {
		if next.Log < 0 || next.Log >= len(r.logs) || next.Issuer < 0 || next.Issuer >= len(r.issuers) ||
			next.Class > history.ClassOld || len(next.DER) < corruptionEnd {
			return fmt.Errorf("corpus %s has a malformed leaf", path)
		}
		return emit(next)
	})
}
