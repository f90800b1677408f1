package traffic

import (
	"net/netip"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

// testTime has a window of 10 s.
var testTime = processStart.Add(10 * periodDuration)

func newClient(index int) admission.Client {
	return admission.Client(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}))
}

func TestHeaviestClientsSurviveManyLightOnes(t *testing.T) {
	var meter Meter
	for i := range 200_000 {
		meter.RecordRequest(newClient(100+i), testTime, "a", 100, nil)
		if i%100 == 0 {
			meter.RecordRequest(newClient(1), testTime, "a", 0, nil)
		}
		if i == 0 {
			meter.RecordRequest(newClient(1<<23), testTime, "a", 1e6, nil)
		}
	}
	report := meter.BuildReport(testTime)
	require.InDelta(t, 20_200.1, report.PerSecond.Requests, 0.01)
	require.Equal(t, "10.0.0.1", report.Clients[0].Client)
	require.InDelta(t, 199, report.Clients[0].PerSecond.Requests, 1)
	require.Contains(t, report.Clients, ClientRates{"10.128.0.0", Counts{Requests: 0.1, Bytes: 1e5}})
	require.LessOrEqual(t, len(report.Clients), 2*reportedClientCount)
	require.Less(t, int(unsafe.Sizeof(meter)), 512<<10)

	require.NotEmpty(t, meter.BuildReport(testTime.Add(periodDuration)).Clients)
	require.Zero(t, meter.BuildReport(testTime.Add(2*periodDuration)))
}

func TestLimitAppliesToEachClientSeparately(t *testing.T) {
	meter := Meter{Limit: Limit{RequestsPerSecond: 50, Exempt: []netip.Prefix{netip.MustParsePrefix("10.0.0.2/32")}}}
	countAdmitted := func(client admission.Client, now time.Time, requestCount int) (count int) {
		for range requestCount {
			err := meter.AdmitRequest(client, now)
			if meter.RecordRequest(client, now, "a", 0, err); err == nil {
				count++
			}
		}
		return count
	}
	require.Equal(t, 50, countAdmitted(newClient(1), testTime, 200))
	require.Equal(t, 200, countAdmitted(newClient(2), testTime, 200))
	for i := range 50_000 {
		require.Equal(t, 1, countAdmitted(newClient(100+i), testTime, 1))
	}
	require.Equal(t, 10, countAdmitted(newClient(1), testTime.Add(200*time.Millisecond), 200))
	require.Equal(t, 50, countAdmitted(newClient(1), testTime.Add(time.Hour), 200))
}

func TestRareCauseKeepsItsSample(t *testing.T) {
	var meter Meter
	meter.RecordRequest(newClient(1), testTime, "a", 0, refusal.ShardFrozen.Errorf("rare"))
	for i := range 9000 {
		meter.RecordRequest(newClient(2), testTime.Add(time.Duration(i)*time.Millisecond), "b", 0, refusal.MalformedRequest.Errorf("%s", strings.Repeat("é", 1000)))
	}
	report := meter.BuildReport(testTime.Add(periodDuration))
	require.Equal(t, []Sample{{testTime, "10.0.0.1", "a", "rare"}}, report.Errors[1].Samples)

	merged := MergeReports([]Report{report, report})
	require.Equal(t, ClientRates{"10.0.0.2", Counts{Requests: 1800, Errors: 1800}}, merged.Clients[0])
	require.InDelta(t, 1800, merged.Errors[0].PerSecond, 0.01)
	require.Len(t, merged.Errors[0].Samples, samplesPerCause)
	require.Equal(t, Sample{testTime.Add(8 * time.Second), "10.0.0.2", "b", strings.Repeat("é", maxSampleLength)}, merged.Errors[0].Samples[0])
}

func BenchmarkRequest(b *testing.B) {
	for name, clientCount := range map[string]int{"one client": 1, "distinct clients": 1 << 24} {
		b.Run(name, func(b *testing.B) {
			meter := Meter{Limit: Limit{RequestsPerSecond: 1e9}}
			for i := 0; b.Loop(); i++ {
				client := newClient(i % clientCount)
				meter.RecordRequest(client, testTime, "a", 100, meter.AdmitRequest(client, testTime))
			}
		})
	}
}
