package history

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"runtime"
	"time"

	"navarretrust.example/tilelog/internal/testkit/history/stream"
)

const (
	// DefaultClockTolerance allows for a log's clock being slightly ahead of the client's.
	DefaultClockTolerance = 2 * time.Second
	// maxRecordDuration bounds the memory of a GapTracker.
	maxRecordDuration = 7 * 24 * time.Hour
)

// ErrVacuous reports records that hold too little evidence to support the promises.
var ErrVacuous = errors.New("the records hold no receipt followed by a checkpoint read, so they prove nothing")

// VerifyOptions configures Verify.
type VerifyOptions struct {
	// RecordFiles are the records to check. Real-time order is used only within each.
	RecordFiles []string
	// Logs, if set, replaces the recorded endpoints of logs with the same public key.
	Logs []Log
	// MaxWriteGap is the longest permitted write gap. Zero means no limit.
	MaxWriteGap time.Duration
	// ClockTolerance is how far a timestamp may be ahead of the recording
	// client's clock. Zero means DefaultClockTolerance.
	ClockTolerance time.Duration
	// TLS configures https endpoints; nil uses the system's roots.
	TLS *tls.Config
	// SkipsEarlierEntries omits the download of the data tiles before the first that any response concerns,
	// rounded down to a multiple of 128. RuleUniqueKey then ignores their entries.
	SkipsEarlierEntries bool
	// TemporaryDirectory needs room for about the size of the records. Empty means the system's.
	TemporaryDirectory string
}

// verification is the state of one call of Verify.
type verification struct {
	options   VerifyOptions
	client    *http.Client
	directory string
	result    *Result
	trees     []*treeChecker
}

// Verify checks the records against the final tree, which it downloads from the
// running log. An error means that the check was incomplete or vacuous. The
// result is never nil; Result.Err reports the violations found.
func Verify(ctx context.Context, options VerifyOptions) (*Result, error) {
	result := &Result{Version: 1, Violations: make(map[Rule]*Violation)}
	if options.MaxWriteGap < 0 || options.ClockTolerance < 0 {
		return result, fmt.Errorf("maximum write gap %s and clock tolerance %s must not be negative", options.MaxWriteGap, options.ClockTolerance)
	}
	directory, err := os.MkdirTemp(options.TemporaryDirectory, "tilelog-verify-")
	if err != nil {
		return result, err
	}
	v := &verification{options: options, directory: directory, result: result, client: &http.Client{
		Timeout:       requestTimeout,
		Transport:     &http.Transport{TLSClientConfig: options.TLS, MaxIdleConnsPerHost: 2 * runtime.GOMAXPROCS(0)},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	err = v.checkRecords(ctx)
	result.Passed = err == nil && len(result.Violations) == 0
	v.client.CloseIdleConnections()
	for _, tree := range v.trees {
		tree.claims.close()
		tree.keys.close()
		tree.frozenKeys.close()
	}
	return result, errors.Join(err, os.RemoveAll(directory))
}

func (v *verification) checkRecords(ctx context.Context) error {
	// All records are opened before any final checkpoint is read, so the final
	// tree is newer than every event, even in a record that is still growing.
	records := make([]openedRecord, len(v.options.RecordFiles))
	for i, path := range v.options.RecordFiles {
		reader, err := OpenRecord(path, &records[i].header)
		if err != nil {
			return err
		}
		defer reader.Close()
		records[i].path, records[i].reader = path, reader
	}
	for i := range records {
		for _, log := range records[i].header.Logs {
			tree, err := v.openTree(ctx, log)
			if err != nil {
				return fmt.Errorf("log %s: %w", log.Name, err)
			}
			records[i].trees = append(records[i].trees, tree)
		}
	}
	truncations := make([]error, len(records))
	group, scanContext := newWorkerGroup(ctx)
	for i, record := range records {
		group.Go(func() error {
			err := v.scanRecord(scanContext, record)
			// The events before a truncation are still evidence, so they are checked.
			if errors.Is(err, stream.ErrTruncated) {
				truncations[i], err = err, nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	incomplete := errors.Join(truncations...)
	for _, tree := range v.trees {
		if err := tree.checkTree(ctx, v.options.SkipsEarlierEntries); err != nil {
			return fmt.Errorf("log %s: %w", tree.log.Name, err)
		}
	}
	if v.result.CheckpointsAfterReceipt == 0 && len(v.result.Violations) == 0 {
		return errors.Join(incomplete, ErrVacuous)
	}
	return incomplete
}

type openedRecord struct {
	path   string
	header Header
	reader *stream.Reader[Event]
	// trees is parallel to header.Logs.
	trees []*treeChecker
}

func (v *verification) scanRecord(ctx context.Context, record openedRecord) error {
	header := record.header
	scanners := make([]*scanner, len(header.Logs))
	counts := new(Result)
	defer v.result.addRecordCounts(counts)
	for i, log := range header.Logs {
		scanners[i] = &scanner{
			tree: record.trees[i], result: counts, endpoints: log.Endpoints, start: header.Start,
			clockTolerance: cmp.Or(v.options.ClockTolerance, DefaultClockTolerance),
		}
	}
	err := record.reader.ForEach(func(event *Event) error {
		if !isWellFormed(event, header.Logs) {
			return fmt.Errorf("read %s: malformed event %+v", record.path, *event)
		}
		return cmp.Or(scanners[event.Log].scanEvent(event), ctx.Err())
	})
	for _, s := range scanners {
		s.checkFreeze()
		s.checkGaps(v.options.MaxWriteGap)
	}
	return err
}

func isWellFormed(event *Event, logs []Log) bool {
	return event.Kind >= KindSubmission && event.Kind <= KindIssuer && event.Class <= ClassInvalid &&
		event.Log >= 0 && event.Log < len(logs) && event.Endpoint >= 0 && event.Endpoint < len(logs[event.Log].Endpoints) &&
		event.FirstStart >= 0 && event.FirstStart <= event.Start && event.Start <= event.End && event.End <= maxRecordDuration
}

// openTree returns the one checker for log's public key.
func (v *verification) openTree(ctx context.Context, log Log) (*treeChecker, error) {
	for _, tree := range v.trees {
		if bytes.Equal(tree.log.PublicKey, log.PublicKey) {
			return tree, nil
		}
	}
	for _, replacement := range v.options.Logs {
		if bytes.Equal(replacement.PublicKey, log.PublicKey) {
			log.Endpoints = replacement.Endpoints
		}
	}
	tree, err := newTreeChecker(log, v.client, v.directory, v.result)
	if err != nil {
		return nil, err
	}
	v.trees = append(v.trees, tree)
	return tree, tree.fetchFinalCheckpoint(ctx)
}
