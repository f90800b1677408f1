package public

import (
	"net"
	"net/http"
	"time"
)

// These are from RFC 9113, sections 3.4, 4.1, 6.2 and 6.10.
const (
	prefaceLength     = 24
	frameHeaderLength = 9

	frameHeaders, frameContinuation = 0x1, 0x9
	flagEndHeaders                  = 0x4
)

// headerTimer applies readTimeout to HTTP/2 request headers, which net/http does not. No other
// frame can pass an incomplete header, so the timeout ends the connection.
type headerTimer struct {
	net.Conn
	// frameHeader is the received part of the next frame's header, which follows remainingLength bytes.
	frameHeader     []byte
	remainingLength int

	isInHeader, isLastFrame bool
	// waitDuration is the time for which reads have waited for the current request header.
	waitDuration time.Duration
}

func (h *headerTimer) Read(buffer []byte) (int, error) {
	if h.isInHeader {
		startTime := time.Now()
		// If these calls fail, so does a read.
		_ = h.SetReadDeadline(startTime.Add(readTimeout - h.waitDuration))
		count, err := h.Conn.Read(buffer)
		_ = h.SetReadDeadline(time.Time{})
		h.waitDuration += time.Since(startTime)
		h.trackFrames(buffer[:count])
		return count, err
	}
	count, err := h.Conn.Read(buffer)
	h.trackFrames(buffer[:count])
	return count, err
}

func (h *headerTimer) trackFrames(input []byte) {
	for len(input) > 0 {
		if h.remainingLength > 0 {
			count := min(h.remainingLength, len(input))
			h.remainingLength, input = h.remainingLength-count, input[count:]
		} else if h.frameHeader, input = append(h.frameHeader, input[0]), input[1:]; len(h.frameHeader) == frameHeaderLength {
			header := h.frameHeader
			h.frameHeader, h.remainingLength = header[:0], int(header[0])<<16|int(header[1])<<8|int(header[2])
			h.isInHeader, h.isLastFrame = header[3] == frameHeaders || header[3] == frameContinuation, header[4]&flagEndHeaders != 0
		}
		if h.remainingLength == 0 && h.isLastFrame {
			h.isInHeader, h.waitDuration = false, 0
		}
	}
}

// measureHeader returns about the length that the request's header would have in HTTP/1.1.
func measureHeader(request *http.Request) int {
	length := len(request.Method) + len(request.RequestURI) + len(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			length += len(name) + len(": \r\n") + len(value)
		}
	}
	return length
}
