package public

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/roots"
	"navarretrust.example/tilelog/internal/frontend/submit"
	"navarretrust.example/tilelog/internal/storage/dedup"
	"navarretrust.example/tilelog/internal/testkit/testca"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// emptyIndex is a local replica that has no key.
type emptyIndex struct{ submit.Index }

func (emptyIndex) LookupInMemory(_ ct.ShardName, keys []ct.DedupKey) []dedup.Result {
	return make([]dedup.Result, len(keys))
}

// receiptDriver sends one precertificate repeatedly over real connections, to a sequencer that commits at once.
// It allocates nothing per request, so the process's allocations are those of the server.
type receiptDriver struct {
	test        testing.TB
	request     []byte
	connections []net.Conn
}

func newReceiptDriver(test testing.TB, keyType testca.KeyType) *receiptDriver {
	const connectionCount = 256
	f := newProtocolFixture(test, plainHTTP1, nil, func(options *submit.Options) { options.Index = emptyIndex{} })
	f.roots.Replace(testutil.Must(roots.NewSet(getIssuer(keyType).Chain[1:], nil)))
	f.setSubmit(func(context.Context) (sequencer.Result, error) {
		return sequencer.Result{Outcome: sequencer.Committed}, nil
	})
	body := encodeChain(issueChain(keyType, true, 90))
	driver := &receiptDriver{test: test, request: fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: log\r\nContent-Length: %d\r\n\r\n%s", addPreChainPath, len(body), body)}
	for range connectionCount {
		driver.connections = append(driver.connections, f.sendRaw(""))
	}
	return driver
}

func (d *receiptDriver) obtainReceipts(count int) {
	var group sync.WaitGroup
	var sentCount atomic.Int64
	for _, connection := range d.connections {
		group.Go(func() {
			reader := bufio.NewReaderSize(connection, 1024)
			for sentCount.Add(1) <= int64(count) {
				_, _ = connection.Write(d.request) // An error fails the read too.
				line, err := reader.ReadSlice('\n')
				if err == nil && bytes.HasPrefix(line, []byte("HTTP/1.1 200 ")) {
					_, err = reader.ReadSlice('}') // A receipt ends with its only closing brace.
				} else {
					err = fmt.Errorf("status line %q: %w", string(line), err)
				}
				if err != nil {
					d.test.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
}

// BenchmarkReceipt measures the request path, from the socket to the sequencer's client. With
// -cpu 1, its time is the CPU time of the server and of the client's system calls.
func BenchmarkReceipt(b *testing.B) {
	for name, keyType := range map[string]testca.KeyType{"RSA-2048": testca.RSA2048, "P-256": testca.P256, "P-384": testca.P384} {
		b.Run(name, func(b *testing.B) {
			driver := newReceiptDriver(b, keyType)
			driver.obtainReceipts(10_000)
			b.ReportAllocs()
			b.ResetTimer()
			driver.obtainReceipts(b.N)
		})
	}
}

// TestReceiptAllocationsAreBounded notices new work on the request path, whatever the machine's speed.
// The limits leave room for batches of one, and for a verifier without vector instructions.
func TestReceiptAllocationsAreBounded(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector, which runs the short tests, changes allocations")
	}
	const receiptCount, maxAllocationCount, maxAllocatedBytes = 5000, 160, 24 << 10
	driver := newReceiptDriver(t, testca.RSA2048)
	driver.obtainReceipts(receiptCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	driver.obtainReceipts(receiptCount)
	runtime.ReadMemStats(&after)
	require.LessOrEqual(t, (after.Mallocs-before.Mallocs)/receiptCount, uint64(maxAllocationCount))
	require.LessOrEqual(t, (after.TotalAlloc-before.TotalAlloc)/receiptCount, uint64(maxAllocatedBytes))
}
