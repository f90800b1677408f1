package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/remote"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

// importHedgeDelay exceeds a verifier's queue, because an import keeps every node busy.
const importHedgeDelay = time.Minute

// ImportSegment has the least busy of the nodes that placement chooses build a segment from its source, and the others copy
// it; one of those verifies every entry again. It succeeds once IsDurable holds, and may be retried unless
// the error is remote.ErrSource. It needs an operator's certificate. The shard must be configured on the nodes,
// but need not have been created. warn receives a node's reason for not reading imported.SourceURL.
func (s *Store) ImportSegment(ctx context.Context, imported remote.Import, warn func(error)) error {
	writable := s.client.GetTable().Filter(placement.IsWritable)
	var errs []error
	for candidates := writable.Choose(imported.ID, nil); len(candidates) > 0; {
		builder := s.builders.startBuild(candidates)
		candidates = slices.DeleteFunc(candidates, func(name topology.NodeName) bool { return name == builder })
		err := s.buildCopy(ctx, builder, imported, warn)
		if s.builders.finishBuild(builder); status.Code(err) == codes.AlreadyExists || errors.Is(err, remote.ErrSource) {
			return err
		} else if err != nil {
			errs = append(errs, err)
			continue
		}
		_, failures := s.client.Replicate(ctx, remote.Replication{
			ID: imported.ID, Holders: []topology.NodeName{builder}, Candidates: writable, Priority: storagepb.Priority_PRIORITY_BACKGROUND,
			Timeout: remote.TransferTimeout, Verifier: &remote.VerifierPolicy{HedgeDelay: importHedgeDelay},
		})
		// Only a finished build has reported every issuer, so the copies of an earlier run do not suffice.
		if s.IsDurable(ctx, imported.ID, imported.Root) {
			return nil
		}
		errs = append(errs, remote.JoinErrors(failures))
		break
	}
	return errors.Join(fmt.Errorf("fewer than %d hosts confirm a cataloged copy of %s", s.GetRequiredCopies(), imported.ID), errors.Join(errs...))
}

// buildCopy relays the source if builder cannot get the segment from its URL, which may be reachable only from this host.
func (s *Store) buildCopy(ctx context.Context, builder topology.NodeName, imported remote.Import, warn func(error)) error {
	if imported.SourceURL != "" && !s.builders.needsRelay(builder) {
		err := s.client.BuildCopy(ctx, builder, imported)
		if !errors.Is(err, remote.ErrSource) {
			return err
		}
		if s.builders.startRelay(builder) {
			warn(err)
		}
	}
	imported.SourceURL = ""
	return s.client.BuildCopy(ctx, builder, imported)
}
