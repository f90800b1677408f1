package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"sort"
	"strconv"
	"time"
)

// runningMaximum is the largest value observed, as a function of time. It may
// underestimate, which can hide a violation but never invents one: an
// observation added out of order counts as late as its predecessor, and those
// older than retention are forgotten.
type runningMaximum []observation

type observation struct {
	time  time.Duration
	value int64
}

const retention = 2 * time.Minute

func (maximum *runningMaximum) addValue(at time.Duration, value int64) {
	steps := *maximum
	if len(steps) > 0 {
		last := steps[len(steps)-1]
		if value <= last.value {
			return
		}
		at = max(at, last.time)
	}
	for len(steps) > 1 && steps[1].time < at-retention {
		steps = steps[1:]
	}
	steps = append(steps, observation{at, value})
	*maximum = steps
}

func (maximum *runningMaximum) getValueBefore(at time.Duration) int64 {
	steps := *maximum
	count := sort.Search(len(steps), func(i int) bool { return steps[i].time >= at })
	if count == 0 {
		return 0
	}
	return steps[count-1].value
}

// scanner checks one log's events in one record: statuses and real-time order.
// It passes whatever must be compared with the final tree to the treeChecker.
type scanner struct {
	tree *treeChecker
	// result receives the counts of this record. Violations go to the tree's.
	result         *Result
	endpoints      []Endpoint
	start          time.Time
	clockTolerance time.Duration

	receiptSize, checkpointSize, checkpointTime runningMaximum
	gaps                                        GapTracker
	// firstFreezeError ended first, and lastNewReceipt started last, among their kinds. Either may be nil.
	firstFreezeError, lastNewReceipt *Event
}

func (s *scanner) getSource(event *Event) source {
	return source{Endpoint: s.endpoints[event.Endpoint].Name, UnixMicro: s.start.Add(event.End).UnixMicro()}
}

func (s *scanner) scanEvent(event *Event) error {
	from := s.getSource(event)
	if event.IsRefusal() {
		s.result.Refusals++
		if _, err := strconv.ParseUint(event.RetryAfter, 10, 32); err != nil && event.Status != http.StatusRequestTimeout {
			s.tree.addViolation(RuleRetryAfter, from, "status %d has Retry-After %q, expected seconds", event.Status, event.RetryAfter)
		}
	}
	if event.Kind == KindSubmission {
		return s.scanSubmission(event, from)
	}
	if event.IsFinalError() && event.Status != http.StatusNotFound {
		s.tree.addViolation(RuleTileAvailable, from, "%q has status %d: %q", event.Path, event.Status, event.Detail)
	}
	switch {
	case event.Kind == KindTile:
		return s.scanTile(event, from)
	case event.Status == http.StatusNotFound:
		s.tree.addViolation(RuleTileAvailable, from, "%q has status 404", event.Path)
	case event.Status != http.StatusOK:
	case event.Kind == KindCheckpoint:
		return s.scanCheckpoint(event, from)
	case event.Path != "issuer/"+hex.EncodeToString(event.Content):
		s.tree.addViolation(RuleIssuer, from, "%q has SHA-256 %x", event.Path, event.Content)
	}
	return nil
}

func (s *scanner) scanSubmission(event *Event, from source) error {
	s.gaps.AddEvent(event, s.start)
	invalid := event.Class == ClassInvalid
	if event.Last && !invalid && event.Receipt == nil && !event.IsFinalError() {
		s.result.Unanswered++
	}
	if event.isFreezeError() {
		if s.firstFreezeError == nil || event.End < s.firstFreezeError.End {
			s.firstFreezeError = new(*event)
		}
		if !invalid && len(event.Key) == sha256.Size {
			return s.tree.frozenKeys.addItem(s.tree.getKeyPartition(event.Key), refusedKey{event.Key, from})
		}
	} else if event.IsFinalError() && (!invalid || event.Status/100 != 4) {
		s.tree.addViolation(RuleFinalError, from, "%s submission has status %d: %q", ClassNames[event.Class], event.Status, event.Detail)
	}
	if event.Status != http.StatusOK {
		return nil
	}
	if invalid {
		s.tree.addViolation(RuleInvalidAccepted, from, "invalid submission has status 200")
		return nil
	}
	receipt := event.Receipt
	if receipt == nil {
		s.tree.addViolation(RuleReceiptFormat, from, "status 200 without a receipt: %q", event.Detail)
		return nil
	}
	index, found := parseLeafIndex(receipt.Extensions)
	if !found || receipt.Version != 0 || !bytes.Equal(receipt.LogID, s.tree.logID) {
		s.tree.addViolation(RuleReceiptFormat, from, "receipt has version %d, log ID %x and extensions %x, expected 0, %x and a leaf_index",
			receipt.Version, receipt.LogID, receipt.Extensions, s.tree.logID)
		return nil
	}
	s.result.Receipts++
	if event.Class == ClassDuplicate {
		s.result.DuplicateReceipts++
	} else if event.Last && (s.lastNewReceipt == nil || event.FirstStart > s.lastNewReceipt.FirstStart) {
		s.lastNewReceipt = new(*event)
	}
	s.checkTimestamp("receipt", receipt.Timestamp, from)
	s.receiptSize.addValue(event.End, index+1)
	claimed := claim{Source: from, Kind: KindSubmission, Size: index + 1, Content: event.Key, ChainDigest: event.ChainDigest, Receipt: *receipt}
	if event.Class == ClassDuplicate {
		return s.tree.addRepeatableClaim(claimed)
	}
	return s.tree.addClaim(claimed)
}

func (s *scanner) scanCheckpoint(event *Event, from source) error {
	head, err := s.tree.addCheckpoint(event.Content, from)
	if head == nil {
		return err
	}
	size, timestamp := int64(head.TreeSize), int64(head.Timestamp)
	s.result.Checkpoints++
	s.checkTimestamp("checkpoint", head.Timestamp, from)
	required := s.receiptSize.getValueBefore(event.Start)
	if required > 0 {
		s.result.CheckpointsAfterReceipt++
	}
	if size < required {
		s.tree.addViolation(RuleCheckpointCoverage, from, "checkpoint has size %d, but was requested after a receipt for index %d", size, required-1)
	}
	earlierSize, earlierTime := s.checkpointSize.getValueBefore(event.Start), s.checkpointTime.getValueBefore(event.Start)
	if size < earlierSize || timestamp < earlierTime {
		s.tree.addViolation(RuleCheckpointOrder, from, "checkpoint has size %d and timestamp %d, but was requested after size %d and timestamp %d were served",
			size, timestamp, earlierSize, earlierTime)
	}
	s.checkpointSize.addValue(event.End, size)
	s.checkpointTime.addValue(event.End, timestamp)
	return err
}

func (s *scanner) scanTile(event *Event, from source) error {
	tile, size, err := parseTilePath(event.Path)
	if err != nil {
		return err
	}
	published := max(s.checkpointSize.getValueBefore(event.Start), s.receiptSize.getValueBefore(event.Start))
	if event.Status == http.StatusNotFound && size <= published {
		s.tree.addViolation(RuleTileAvailable, from, "%s has status 404, but size %d was published", event.Path, published)
	}
	if event.Status != http.StatusOK {
		return nil
	}
	s.result.TileReads++
	return s.tree.addRepeatableClaim(claim{Source: from, Kind: KindTile, Size: size, Tile: tile, Content: event.Content})
}

func (s *scanner) checkTimestamp(subject string, timestamp uint64, from source) {
	if limit := time.UnixMicro(from.UnixMicro).Add(s.clockTolerance); timestamp > uint64(limit.UnixMilli()) {
		s.tree.addViolation(RuleTimestamp, from, "%s timestamp %d is more than %s ahead of the client's clock", subject, timestamp, s.clockTolerance)
	}
}

// checkFreeze requires that a freeze is permanent, because clients do not retry status 403.
func (s *scanner) checkFreeze() {
	if frozen, accepted := s.firstFreezeError, s.lastNewReceipt; frozen != nil && accepted != nil && accepted.FirstStart > frozen.End {
		s.tree.addViolation(RuleFreeze, s.getSource(accepted), "a new submission that started %s after status 403 shard_frozen has a receipt", accepted.FirstStart-frozen.End)
	}
}

func (s *scanner) checkGaps(limit time.Duration) {
	s.gaps.VisitGaps(s.tree.log.Name, s.start, func(gap Gap) {
		if gap.Seconds > s.result.LongestWriteGap.Seconds {
			s.result.LongestWriteGap = gap
		}
		if limit > 0 && gap.Seconds > limit.Seconds() {
			s.tree.result.addViolation(RuleWriteGap, "%s: no new receipt for %.3f s from %s, limit %s",
				gap.Log, gap.Seconds, gap.Start.UTC().Format(timeLayout), limit)
		}
	})
}
