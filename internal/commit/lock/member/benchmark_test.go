package member

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"navarretrust.example/tilelog/internal/commit/lock"
)

// BenchmarkFiveVoters reports what all five members use in each interval: with one
// transaction on the leader that swaps eight records, or with none.
func BenchmarkFiveVoters(b *testing.B) {
	const interval, recordCount, recordBytes = 10 * time.Millisecond, 8, 400
	c := startMembers(b, 5)
	leader, _ := c.findLeader()
	var record []byte
	swapRecords := func() {
		request, next := &etcdserverpb.TxnRequest{}, fmt.Append(bytes.Repeat([]byte{1}, recordBytes), time.Now())
		for index := range recordCount {
			swap := lock.NewSwap(fmt.Appendf(nil, "%s%064d", lock.RecordPrefix, index), record, next)
			request.Success = append(request.Success, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: swap}})
		}
		_, err := leader.member.RunTransaction(b.Context(), request)
		c.checkError(err)
		record = next
	}
	readUsage := func() map[string]float64 {
		self, err := procfs.Self()
		c.checkError(err)
		times, err := self.Stat()
		c.checkError(err)
		counts, err := self.IO()
		c.checkError(err)
		return map[string]float64{"cpu-µs/op": 1e6 * times.CPUTime(), "writes/op": float64(counts.SyscW), "disk-B/op": float64(counts.WriteBytes)}
	}
	for name, action := range map[string]func(){"idle": func() {}, "swaps": swapRecords} {
		b.Run(name, func(b *testing.B) {
			initial := readUsage()
			for tick := time.Tick(interval); b.Loop(); <-tick {
				action()
			}
			for unit, total := range readUsage() {
				b.ReportMetric((total-initial[unit])/float64(b.N), unit)
			}
		})
	}
}
