package stress

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"navarretrust.example/tilelog/internal/base/wait"
)

// streamsPerConnection is the limit that a node announces.
const streamsPerConnection = 250

// MeasureUnreadStreams opens connectionCount HTTP/2 connections to one node, in the first half of
// the phase. Each requests the checkpoint on every stream, and grants no flow control window.
func (b *Benchmark) MeasureUnreadStreams(ctx context.Context, connectionCount int) error {
	if err := b.enableTLS(ctx); err != nil {
		return err
	}
	var openedCount atomic.Int64
	openStreams, err := b.newStreamOpener(connectionCount, &openedCount)
	if err != nil {
		return err
	}
	err = b.requireReceipts(ctx, connectionCount, openStreams)
	fmt.Fprintf(b.Output, "%d connections opened, with %d streams each\n", openedCount.Load(), streamsPerConnection)
	if err == nil && openedCount.Load() == 0 {
		err = errors.New("no HTTP/2 connection was opened")
	}
	return err
}

func (b *Benchmark) newStreamOpener(connectionCount int, openedCount *atomic.Int64) (func(ctx context.Context, index int), error) {
	target, err := url.Parse(b.Cluster.Target.Logs[0].Endpoints[0].MonitoringPrefix + "checkpoint")
	if err != nil {
		return nil, err
	}
	frames, err := encodeUnreadStreams(target)
	if err != nil {
		return nil, err
	}
	dialer := tls.Dialer{Config: b.clientTLS.Clone()}
	dialer.Config.NextProtos = []string{http2.NextProtoTLS}
	return func(ctx context.Context, index int) {
		wait.Sleep(ctx, b.Duration/2*time.Duration(index)/time.Duration(connectionCount))
		sendAndStall(ctx, &dialer, target.Host, frames, func() { openedCount.Add(1) })
	}, nil
}

// sendAndStall writes content to a new connection, and returns once either side closes it.
func sendAndStall(ctx context.Context, dialer *tls.Dialer, address string, content []byte, onSent func()) {
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := connection.Write(content); err == nil {
		onSent()
		_, _ = io.Copy(io.Discard, connection)
	}
}

func encodeUnreadStreams(target *url.URL) ([]byte, error) {
	var header bytes.Buffer
	frames := bytes.NewBufferString(http2.ClientPreface)
	framer, encoder := http2.NewFramer(frames, nil), hpack.NewEncoder(&header)
	err := errors.Join(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}), framer.WriteSettingsAck())
	for index := range uint32(streamsPerConnection) {
		header.Reset()
		for name, value := range map[string]string{":method": "GET", ":scheme": target.Scheme, ":authority": target.Host, ":path": target.Path} {
			err = errors.Join(err, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
		}
		err = errors.Join(err, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: header.Bytes(), EndStream: true, EndHeaders: true}))
	}
	return frames.Bytes(), err
}
