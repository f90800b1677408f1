package submit

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"

	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
)

const (
	// MaxBodyBytes is the limit of a request body.
	MaxBodyBytes = 512 << 10
	// pooledBufferBytes holds a typical body of 3 to 8 KB.
	pooledBufferBytes = 16 << 10
	// requestBytes is what a typical request retains beyond its connection: the growth of
	// its goroutine's stack, the decoded chain and the entry.
	requestBytes = 24 << 10
	// maxJSONContainers bounds the parser's recursion. A valid request needs two.
	maxJSONContainers = 64
)

var (
	buffers = sync.Pool{New: func() any { return new([pooledBufferBytes]byte) }}

	// ErrMalformedFraming marks the errors of a request body that its transport did not cause.
	ErrMalformedFraming = errors.New("malformed chunked encoding")

	errBodyTooLarge = refusal.BodyTooLarge.Errorf("the request body exceeds %d bytes", MaxBodyBytes)
)

// readChain returns the DER certificates of an add-chain or add-pre-chain request.
func readChain(request *http.Request, deadline time.Time, reservation *admission.Reservation) ([][]byte, error) {
	if request.ContentLength > MaxBodyBytes {
		return nil, errBodyTooLarge
	}
	if err := reservation.Grow(requestBytes, memoryLimitPercents[priorityPrecertificate]); err != nil {
		return nil, err
	}
	buffer := buffers.Get().(*[pooledBufferBytes]byte)
	defer buffers.Put(buffer)
	body, err := readBody(request.Body, buffer[:0], reservation)
	// An error of chunked decoding does not wrap the timeout that caused it.
	if err != nil && !time.Now().Before(deadline) {
		return nil, refusal.NewTimeout("body", deadline)
	}
	if err == nil && int64(len(body)) < request.ContentLength {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, classifyBodyError(err)
	}
	return parseChain(body)
}

// classifyBodyError blames the request only for its own framing. A failure of the transport is retryable. That
// includes a timeout before the handler's deadline, which net/http reports after a pause of the node.
func classifyBodyError(err error) error {
	if _, isClassified := errors.AsType[*refusal.Error](err); isClassified {
		return err
	}
	kind := refusal.Unavailable
	if errors.Is(err, ErrMalformedFraming) {
		kind = refusal.MalformedRequest
	}
	return kind.Errorf("read request body: %w", err)
}

// readBody appends to body. It reserves memory as bytes arrive, so a large
// Content-Length alone costs nothing.
func readBody(source io.Reader, body []byte, reservation *admission.Reservation) ([]byte, error) {
	for {
		count, err := source.Read(body[len(body):cap(body)])
		body = body[:len(body)+count]
		switch {
		case len(body) > MaxBodyBytes:
			return nil, errBodyTooLarge
		case errors.Is(err, io.EOF):
			return body, nil
		case err != nil:
			return nil, err
		case len(body) == cap(body):
			// The decoded chain and a precertificate's entry take 2.25 times the body.
			const expansion = 3
			capacity := min(2*cap(body), MaxBodyBytes+1)
			if err := reservation.Grow(expansion*(capacity-cap(body)), memoryLimitPercents[priorityCertificate]); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, capacity), body...)
		}
	}
}

// parseChain does not retain body.
func parseChain(body []byte) ([][]byte, error) {
	if count := bytes.Count(body, []byte("[")) + bytes.Count(body, []byte("{")); count > maxJSONContainers {
		return nil, refusal.MalformedRequest.Errorf("the request has %d JSON arrays and objects, and the limit is %d", count, maxJSONContainers)
	}
	var request struct {
		Chain [][]byte `json:"chain"`
	}
	const byteOrderMark = "\ufeff"
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), &request); err != nil {
		return nil, refusal.MalformedRequest.Errorf(`the body is not the JSON object {"chain": [base64 DER, ...]}: %.200q`, err.Error())
	}
	return request.Chain, nil
}
