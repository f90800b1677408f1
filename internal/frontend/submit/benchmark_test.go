package submit

import (
	"context"
	"crypto/sha512"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/frontend/admission"
)

// BenchmarkRoundTripUnderSaturation measures what a heartbeat or a commit sees: a
// loopback round trip while 1,000 requests compete for the CPU.
func BenchmarkRoundTripUnderSaturation(b *testing.B) {
	input := make([]byte, 64<<10)
	var workCount atomic.Int64
	work := func() error {
		sha512.Sum512(input)
		workCount.Add(1)
		return nil
	}
	semaphore, processors := admission.NewQueue(runtime.GOMAXPROCS(0), time.Hour), newProcessorQueue()
	for name, runRequest := range map[string]func(context.Context) error{
		"semaphore": func(ctx context.Context) error {
			if err := semaphore.Acquire(ctx, 0, admission.Client{}); err != nil {
				return err
			}
			defer semaphore.Release()
			return work()
		},
		"processorQueue": func(context.Context) error {
			defer processors.acquireSlot(stageVerify).release(true)
			return work()
		},
	} {
		b.Run(name, func(b *testing.B) {
			var group sync.WaitGroup
			b.Cleanup(group.Wait)
			ctx, connection := b.Context(), dialEchoServer(b)
			for range 1000 {
				group.Go(func() {
					for ctx.Err() == nil {
						_ = runRequest(ctx)
						time.Sleep(10 * time.Millisecond)
					}
				})
			}
			workCount.Store(0)
			var durations []time.Duration
			for message := make([]byte, 1); b.Loop(); {
				start := time.Now()
				if _, err := connection.Write(message); err != nil {
					b.Fatal(err)
				}
				if _, err := connection.Read(message); err != nil {
					b.Fatal(err)
				}
				durations = append(durations, time.Since(start))
				time.Sleep(time.Millisecond)
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(float64(workCount.Load())/b.Elapsed().Seconds(), "requests/s")
		})
	}
}

func dialEchoServer(b *testing.B) net.Conn {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	go func() {
		defer listener.Close()
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			_, _ = io.Copy(accepted, accepted)
		}
	}()
	connection, err := new(net.Dialer).DialContext(b.Context(), "tcp", listener.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { connection.Close() })
	return connection
}
