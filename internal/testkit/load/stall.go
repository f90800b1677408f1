package load

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/history"
)

const (
	// pipelinedTileCount full data tiles exceed the kernel's socket buffers.
	pipelinedTileCount = 64
	// unreadDuration is how long responses stay unread. Without reading, the
	// client cannot tell when the server closes the connection.
	unreadDuration = 30 * time.Second
	// One connection in stallPatternCount does not read responses; the others
	// stall alternately in the request headers and the request body.
	stallPatternCount = 11
)

// keepConnectionStalled reopens stalled connection number until ctx ends.
func (r *run) keepConnectionStalled(ctx context.Context, number int) {
	endpoints := r.logs[0].Endpoints
	delay := time.Second * time.Duration(number) / time.Duration(r.options.StalledConnections)
	for ; wait.Sleep(ctx, delay); delay = time.Second {
		// A log may refuse or close these connections at any time.
		_ = r.stallConnection(ctx, endpoints[number%len(endpoints)], number/len(endpoints)%stallPatternCount)
	}
}

func (r *run) stallConnection(ctx context.Context, endpoint history.Endpoint, pattern int) error {
	unread := pattern == stallPatternCount-1
	method, address := "POST", history.JoinURL(endpoint.SubmissionPrefix, "ct/v1/add-pre-chain")
	if unread {
		method, address = "GET", history.JoinURL(endpoint.MonitoringPrefix, "tile/data/000")
	}
	target, err := url.Parse(address)
	if err != nil {
		return err
	}
	request := fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: %s\r\n", method, target.RequestURI(), target.Host, history.UserAgent)
	if unread {
		request = strings.Repeat(request+"Accept-Encoding: gzip\r\n\r\n", pipelinedTileCount)
	} else if pattern%2 == 1 {
		request += "Content-Type: application/json\r\nContent-Length: 4000\r\n\r\n" + `{"chain":["`
	}
	connection, err := r.dialConnection(ctx, target, time.Now().Add(r.options.AttemptTimeout))
	if err != nil {
		return err
	}
	defer connection.abort()
	if _, err := io.WriteString(connection, request); err != nil {
		return err
	}
	r.stalledCount.Add(1)
	if unread {
		wait.Sleep(ctx, unreadDuration)
		return nil
	}
	_, err = io.Copy(io.Discard, connection)
	return err
}
