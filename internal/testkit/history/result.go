package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
)

// Rule names a promise and one of its checks.
type Rule string

// The rules that Verify checks.
const (
	// RuleReceiptFormat requires the log's ID and a leaf_index in each SCT.
	RuleReceiptFormat Rule = "P1/receipt-format"
	// RuleReceiptSignature requires a valid signature on each SCT.
	RuleReceiptSignature Rule = "P1/receipt-signature"
	// RuleReceiptInTree requires the submitted leaf, with the SCT's timestamp, at that index of the final tree.
	RuleReceiptInTree Rule = "P1/receipt-in-tree"
	// RuleChain requires the submitted precertificate and the chain's fingerprints, root included, in the entry.
	RuleChain Rule = "P1/chain"
	// RuleIssuer requires that each issuer matches its fingerprint.
	RuleIssuer Rule = "P1/issuer"
	// RuleInvalidAccepted forbids status 200 for an invalid submission.
	RuleInvalidAccepted Rule = "P1/invalid-accepted"
	// RuleTimestamp forbids a timestamp beyond the client's clock and its tolerance, an entry that is newer
	// than the final checkpoint, and a checkpoint that is older than its last entry.
	RuleTimestamp Rule = "P1/timestamp"
	// RuleCheckpointFormat requires the log's signature on each checkpoint.
	RuleCheckpointFormat Rule = "P2/checkpoint-signature"
	// RuleConsistency requires that each checkpoint is a prefix of the final tree.
	RuleConsistency Rule = "P2/consistency"
	// RuleCheckpointOrder requires at least the size and timestamp of each checkpoint served before the request.
	RuleCheckpointOrder Rule = "P2/checkpoint-order"
	// RuleTileContent requires that each tile that was read equals the final tree's, and that all levels agree.
	RuleTileContent Rule = "P3/tile-content"
	// RuleTileAvailable forbids 404 and other final errors for published data.
	RuleTileAvailable Rule = "P3/published-data-missing"
	// RuleCheckpointCoverage requires that a checkpoint covers each receipt returned before its request.
	RuleCheckpointCoverage Rule = "P3/checkpoint-coverage"
	// RuleFinalError forbids a final error for a valid submission, and one other than 4xx for an invalid one.
	RuleFinalError Rule = "P4/final-error"
	// RuleFreeze forbids 403 shard_frozen if the final tree has that certificate, or a later new one gets a receipt.
	RuleFreeze Rule = "P4/freeze"
	// RuleRetryAfter requires Retry-After, in seconds, with each 429 and 503.
	RuleRetryAfter Rule = "P4/retry-after"
	// RuleWriteGap limits the duration of each write gap.
	RuleWriteGap Rule = "P4/write-gap"
	// RuleIdenticalReceipt requires that all SCTs of one leaf are byte-identical.
	RuleIdenticalReceipt Rule = "P5/identical-receipt"
	// RuleUniqueKey forbids a leaf that is in the tree twice.
	RuleUniqueKey Rule = "P5/unique-key"
)

const maxExamplesPerRule = 5

// Violation summarizes the failures of one rule.
type Violation struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// Result holds what Verify checked and what it found.
type Result struct {
	Version int `json:"version"`
	// Passed means that the check was complete, not vacuous, and found no violation.
	Passed bool `json:"passed"`
	// Unanswered counts valid submissions that the client stopped retrying.
	Unanswered        int64 `json:"unanswered"`
	Receipts          int64 `json:"receipts"`
	DuplicateReceipts int64 `json:"duplicate_receipts"`
	Refusals          int64 `json:"refusals"`
	Checkpoints       int64 `json:"checkpoints"`
	TileReads         int64 `json:"tile_reads"`
	Entries           int64 `json:"entries"`
	Issuers           int64 `json:"issuers"`
	// CheckpointsAfterReceipt counts the checkpoints that had to cover an earlier receipt.
	CheckpointsAfterReceipt int64               `json:"checkpoints_after_receipt"`
	LongestWriteGap         Gap                 `json:"longest_write_gap"`
	Violations              map[Rule]*Violation `json:"violations"`

	mutex sync.Mutex // guards the other fields while records are scanned, and Violations while Verify runs
}

func (result *Result) addViolation(rule Rule, format string, arguments ...any) {
	result.mutex.Lock()
	defer result.mutex.Unlock()
	violation := result.Violations[rule]
	if violation == nil {
		violation = new(Violation)
		result.Violations[rule] = violation
	}
	if violation.Count++; violation.Count <= maxExamplesPerRule {
		violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...))
	}
}

// addRecordCounts adds what the scanners of one record have counted.
func (result *Result) addRecordCounts(record *Result) {
	result.mutex.Lock()
	defer result.mutex.Unlock()
	result.Unanswered += record.Unanswered
	result.Receipts += record.Receipts
	result.DuplicateReceipts += record.DuplicateReceipts
	result.Refusals += record.Refusals
	result.Checkpoints += record.Checkpoints
	result.TileReads += record.TileReads
	result.CheckpointsAfterReceipt += record.CheckpointsAfterReceipt
	if record.LongestWriteGap.Seconds > result.LongestWriteGap.Seconds {
		result.LongestWriteGap = record.LongestWriteGap
	}
}

// Err returns nil if no promise was violated, and otherwise lists the violations.
func (result *Result) Err() error {
	var failures []error
	for _, rule := range slices.Sorted(maps.Keys(result.Violations)) {
		violation := result.Violations[rule]
		failures = append(failures, fmt.Errorf("%s: %d violations\n  %s", rule, violation.Count, strings.Join(violation.Examples, "\n  ")))
	}
	return errors.Join(failures...)
}

// String summarizes what was checked.
func (result *Result) String() string {
	return fmt.Sprintf("checked %d receipts (%d for duplicates), %d refusals, %d checkpoints and %d tile reads "+
		"against %d entries and %d issuers\nlongest write gap %.3f s; %d valid submissions unanswered",
		result.Receipts, result.DuplicateReceipts, result.Refusals, result.Checkpoints, result.TileReads,
		result.Entries, result.Issuers, result.LongestWriteGap.Seconds, result.Unanswered)
}
