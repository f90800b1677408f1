package admin

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	metricspb "github.com/prometheus/client_model/go"
	"google.golang.org/grpc"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator/admin/adminpb"
	"navarretrust.example/tilelog/internal/operator/operatorpb"
)

// Activity is what one node has done in its current boot.
type Activity struct {
	Node       topology.NodeName `json:"node"`
	BootID     string            `json:"boot_id"`
	LockLeader bool              `json:"lock_leader"`
	Takeovers  []Takeover        `json:"takeovers,omitempty"`
	Traffic
	operatorpb.NodeDescription
	operatorpb.Observations
}

// Takeover is a change of a shard's sequencer.
type Takeover struct {
	Time  time.Time         `json:"time"`
	Shard ct.ShardName      `json:"shard"`
	Epoch uint64            `json:"epoch"`
	From  topology.NodeName `json:"from"`
	To    topology.NodeName `json:"to"`
	Cause string            `json:"cause"`
	// IsPlanned is set unless the predecessor failed.
	IsPlanned        bool    `json:"is_planned"`
	Seconds          float64 `json:"seconds"`
	CommitGapSeconds float64 `json:"commit_gap_seconds"`
}

// Traffic has the counters of the submission API.
type Traffic struct {
	// Receipts and Latency cover new entries only, because duplicates are answered even during an outage.
	Receipts   uint64 `json:"receipts"`
	Duplicates uint64 `json:"duplicates"`
	// Rejections counts the errors that are not Refusals.
	Rejections uint64 `json:"rejections"`
	// Refusals counts those with status 429 or 503.
	Refusals uint64   `json:"refusals"`
	Latency  []Bucket `json:"latency,omitempty"`
}

// Bucket counts the receipts that took at most Seconds.
type Bucket struct {
	Seconds float64 `json:"seconds"`
	Count   uint64  `json:"count"`
}

// ReadTraffic sums the submission metrics of gatherer.
func ReadTraffic(gatherer prometheus.Gatherer) (traffic Traffic) {
	families, _ := gatherer.Gather() // With an error, it returns all the valid families.
	for _, family := range families {
		for _, metric := range family.Metric {
			switch family.GetName() {
			case "tilelog_receipt_duration_seconds":
				if hasLabel(metric, "kind", "duplicate") {
					traffic.Duplicates += metric.Histogram.GetSampleCount()
				} else {
					traffic.addReceipts(metric.Histogram)
				}
			case "tilelog_http_refusals_total":
				switch count := uint64(metric.Counter.GetValue()); {
				case !hasLabel(metric, "endpoint", "add-chain", "add-pre-chain"):
				case hasLabel(metric, "code", "429", "503"):
					traffic.Refusals += count
				default:
					traffic.Rejections += count
				}
			}
		}
	}
	return traffic
}

func (t *Traffic) addReceipts(histogram *metricspb.Histogram) {
	t.Receipts += histogram.GetSampleCount()
	for i, bucket := range histogram.Bucket {
		if i == len(t.Latency) {
			t.Latency = append(t.Latency, Bucket{Seconds: bucket.GetUpperBound()})
		}
		t.Latency[i].Count += bucket.GetCumulativeCount()
	}
}

func hasLabel(metric *metricspb.Metric, name string, values ...string) bool {
	return slices.ContainsFunc(metric.Label, func(label *metricspb.LabelPair) bool {
		return label.GetName() == name && slices.Contains(values, label.GetValue())
	})
}

type activityServer struct {
	adminpb.UnimplementedAdminServer
	readActivity func() Activity
}

// RegisterActivityServer lets other nodes call FetchActivity.
func RegisterActivityServer(registrar grpc.ServiceRegistrar, readActivity func() Activity) {
	adminpb.RegisterAdminServer(registrar, activityServer{readActivity: readActivity})
}

func (s activityServer) ReadActivity(context.Context, *adminpb.ActivityRequest) (*adminpb.Activity, error) {
	content, err := json.Marshal(s.readActivity())
	return &adminpb.Activity{Json: content}, err
}

// FetchActivity asks the node at the other end of connection.
func FetchActivity(ctx context.Context, connection grpc.ClientConnInterface) (activity Activity, err error) {
	response, err := adminpb.NewAdminClient(connection).ReadActivity(ctx, &adminpb.ActivityRequest{})
	if err == nil {
		err = json.Unmarshal(response.Json, &activity)
	}
	return activity, err
}
