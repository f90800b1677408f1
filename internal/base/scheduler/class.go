package scheduler

// Class is a kind of work with its own queue and its own floor.
type Class int

const (
	// Reads are the responses of the monitoring API.
	Reads Class = iota
	// Sealing builds, sends, receives and verifies new segments.
	Sealing
	// CatchUp sends and receives the entries that a member lacks.
	CatchUp
	// Index builds and merges the deduplication index. Its unit is a key.
	Index
	// Mirror uploads tiles to the bucket.
	Mirror
	// Repair sends, receives and verifies copies of old segments, for repair or an import.
	Repair
	// Verification reads local files for their checksums.
	Verification
	// Duplicates answers resubmissions of old entries.
	Duplicates
	classCount
)

const (
	// guaranteedMonitors can follow the log however late the receipts are.
	guaranteedMonitors = 40
	// maxMonitorsByProcessors is a node's share in a cluster of five. More could fill its link.
	maxMonitorsByProcessors = guaranteedMonitors / 5
)

// A class's floor is growthMultiple times the growth of all shards, and at least minimumRate.
// Both are in entries per second.
var classes = [classCount]struct {
	name                        string
	growthMultiple, minimumRate float64
}{
	// The monitors read at 1.5 times the growth, as Chrome requires, and a quarter more covers
	// their hash tiles and partial tiles. Each node has a share of this multiple.
	Reads: {"reads", guaranteedMonitors * 1.5 * 1.25, 16_000},
	// One node may build a segment and send it twice. The minimum keeps a transfer within its timeout.
	Sealing:      {"sealing", 8, 64_000},
	CatchUp:      {"catch_up", 8, 100_000},
	Index:        {"index", 64, 200_000},
	Mirror:       {"mirror", 4, 25_000},
	Repair:       {"repair", 4, 16_000},
	Verification: {"verification", 4, 48_000},
	Duplicates:   {"duplicates", 0.25, 1_000},
}

func (c Class) String() string { return classes[c].name }

// nominalEntryBytes is about the stored size of an entry with an RSA certificate.
const nominalEntryBytes = 1024

// ConvertBytes returns the entry count of work that only has a size in bytes.
func ConvertBytes(byteCount int) int { return (byteCount + nominalEntryBytes - 1) / nominalEntryBytes }
