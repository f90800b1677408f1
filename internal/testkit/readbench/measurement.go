package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"
)

// warmUpDuration opens the connections and the files.
const warmUpDuration = 500 * time.Millisecond

// fetcher appends the body of a 200 response to buffer, without decoding it.
type fetcher func(url string, buffer []byte) ([]byte, error)

// newHTTP1Fetcher costs less CPU than the server, which net/http would not.
func newHTTP1Fetcher(clientTLS *tls.Config) fetcher {
	client := &fasthttp.Client{TLSConfig: clientTLS, MaxIdleConnDuration: time.Second}
	return func(url string, buffer []byte) ([]byte, error) {
		status, body, err := client.Get(buffer, url)
		return body, checkStatus(url, status, body, err)
	}
}

func newHTTP2Fetcher(clientTLS *tls.Config) fetcher {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS.Clone(), ForceAttemptHTTP2: true, DisableCompression: true}}
	return func(url string, buffer []byte) ([]byte, error) {
		response, err := client.Get(url)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body := bytes.NewBuffer(buffer)
		_, err = body.ReadFrom(response.Body)
		return body.Bytes(), checkStatus(url, response.StatusCode, body.Bytes(), err)
	}
}

func checkStatus(url string, status int, body []byte, err error) error {
	if err == nil && status != http.StatusOK {
		return fmt.Errorf("%s: status %d: %.200s", url, status, body)
	}
	return err
}

func measureServer(ctx context.Context, measured server, filter *regexp.Regexp, clientTLS *tls.Config, o options) error {
	for _, load := range measured.workloads {
		if !filter.MatchString(load.name) || len(load.requests) == 0 {
			continue
		}
		clients := &clientGroup{workload: load, positions: make([]atomic.Int64, len(load.requests))}
		for range o.connectionCount {
			if o.usesHTTP2 {
				clients.fetchers = append(clients.fetchers, newHTTP2Fetcher(clientTLS))
			} else {
				clients.fetchers = append(clients.fetchers, newHTTP1Fetcher(clientTLS))
			}
		}
		if err := measureWorkload(ctx, measured, clients, o); err != nil {
			return fmt.Errorf("%s, %s: %w", measured.name, load.name, err)
		}
	}
	return nil
}

func measureWorkload(ctx context.Context, measured server, clients *clientGroup, o options) error {
	if _, _, err := clients.sendRequests(ctx, warmUpDuration); err != nil {
		return err
	}
	var profiling errgroup.Group
	for i, url := range measured.profileURLs {
		if o.profileDirectory == "" {
			break
		}
		profiling.Go(func() error {
			profile, err := newHTTP1Fetcher(nil)(fmt.Sprintf("%s?seconds=%.0f", url, o.duration.Seconds()), nil)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(o.profileDirectory, fmt.Sprintf("%s.%d.pprof", clients.name, i+1)), profile, 0o600)
		})
	}
	before, err := readUsage(measured.pids)
	if err != nil {
		return err
	}
	responseCount, byteCount, err := clients.sendRequests(ctx, o.duration)
	if err != nil {
		return err
	}
	after, err := readUsage(measured.pids)
	if err != nil {
		return err
	}
	seconds, cpuSeconds := after.time.Sub(before.time).Seconds(), after.cpuSeconds-before.cpuSeconds
	fmt.Printf("%-8s %-20s %7.1f CPU µs %7.0f /s %6.1f KB %5.1f Gbit/s %4.1f cores, %.1f cores of steal\n", measured.name, clients.name,
		cpuSeconds*1e6/responseCount, responseCount/seconds, byteCount/responseCount/1e3, byteCount*8/seconds/1e9,
		cpuSeconds/seconds, (after.stealSeconds-before.stealSeconds)/seconds)
	return profiling.Wait()
}

type usage struct {
	time time.Time
	// stealSeconds is that of the whole machine.
	cpuSeconds, stealSeconds float64
}

func readUsage(pids []int) (total usage, _ error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return total, err
	}
	for _, pid := range pids {
		process, err := fileSystem.Proc(pid)
		if err != nil {
			return total, err
		}
		stat, err := process.Stat()
		if err != nil {
			return total, err
		}
		total.cpuSeconds += stat.CPUTime()
	}
	machine, err := fileSystem.Stat()
	total.time, total.stealSeconds = time.Now(), machine.CPUTotal.Steal
	return total, err
}

// clientGroup runs a closed loop. The clients of a node share a position, so no tile repeats before all others.
type clientGroup struct {
	workload
	fetchers  []fetcher
	positions []atomic.Int64
}

func (c *clientGroup) sendRequests(ctx context.Context, duration time.Duration) (responseCount, byteCount float64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var responses, bodyBytes atomic.Int64
	for i, fetch := range c.fetchers {
		requests, position := c.requests[i%len(c.requests)], &c.positions[i%len(c.requests)]
		group.Go(func() (err error) {
			for body := []byte(nil); ctx.Err() == nil; {
				next := requests[position.Add(1)%int64(len(requests))]
				if body, err = fetch(next.url, body[:0]); err != nil {
					return err
				}
				if !next.isRight(body) {
					return fmt.Errorf("%s has a wrong body of %d bytes", next.url, len(body))
				}
				responses.Add(1)
				bodyBytes.Add(int64(len(body)))
			}
			return nil
		})
	}
	err := group.Wait()
	return float64(responses.Load()), float64(bodyBytes.Load()), err
}
