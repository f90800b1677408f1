// Package importer moves a static-ct-api log into a cluster, with its key and origin.
//
// While the source runs, copy.go has the storage nodes build and index its full segments.
// Then cutover.go fences the source, and has the sequencer create the shard from
// the segment roots and the remaining entries. Nothing is signed before that.
package importer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/storage/remote"
)

// retryTimeout outlasts the replacement of a failed node.
const retryTimeout = time.Minute

// ErrCreated reports a shard that exists already.
var ErrCreated = errors.New("the shard exists already, and an import never replaces one")

// Options configures an Importer.
type Options struct {
	Cluster *operator.Connection
	Log     *ct.Log
	Source  staticlog.Source
	// SourceURL, unless empty, is an http or https prefix from which the storage nodes read Source themselves.
	SourceURL string
	// WorkerCount segments are copied at a time.
	WorkerCount int
	StartPhase  staticlog.StartPhase
	Logger      *slog.Logger
}

// Importer imports one shard. It is not safe for concurrent use, but several
// importers may copy the same shard at once.
type Importer struct {
	Options
	state           *state
	precertificates *staticlog.PrecertificateChecker
	// copiedCount segments, from the first, were found durable by this importer.
	copiedCount ct.SegmentIndex
}

// New reads the state of earlier runs. It changes nothing.
func New(ctx context.Context, options Options) (*Importer, error) {
	state, err := loadState(ctx, options.Cluster.Lock.Etcd(), options.Log)
	return &Importer{Options: options, state: state, precertificates: staticlog.NewPrecertificateChecker(options.Source)}, err
}

func isPermanent(err error) bool {
	code := status.Code(err)
	return code == codes.AlreadyExists || code == codes.InvalidArgument || code == codes.DataLoss || code == codes.PermissionDenied ||
		errors.Is(err, ErrCreated) || errors.Is(err, remote.ErrSource) || errors.As(err, new(*staticlog.ObjectError))
}

// retryOperation repeats operation while its error may be transient.
func retryOperation(ctx context.Context, operation func() error) error {
	delays := backoff.NewExponentialBackOff()
	delays.InitialInterval, delays.MaxInterval = 50*time.Millisecond, 2*time.Second
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := operation()
		if isPermanent(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(retryTimeout))
	return err
}

// reserveShard keeps the cluster from signing an empty tree with the source's key.
func (m *Importer) reserveShard(ctx context.Context) error {
	if _, err := m.Source.ReadCheckpoint(ctx, m.Log); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	return retryOperation(ctx, func() error {
		record, err := m.Cluster.ReadLockRecord(ctx, m.Log)
		if record.Head.IsCreated() {
			return ErrCreated
		}
		if err != nil || record.Exists() {
			return err
		}
		return m.Cluster.Sequencer.ReserveImport(ctx, m.Log.Name)
	})
}

// openTree opens head, which must extend every tree that was copied from.
func (m *Importer) openTree(ctx context.Context, source staticlog.Source, head ct.TreeHead) (*staticlog.Tree, error) {
	tree, err := staticlog.OpenTree(ctx, source, head, func(damage *staticlog.ObjectError) {
		m.Logger.Warn("recomputed a bad hash tile", "error", damage)
	})
	if err == nil {
		err = tree.VerifyPrefix(ctx, m.state.checkpoint.TreeHead)
	}
	return tree, err
}
