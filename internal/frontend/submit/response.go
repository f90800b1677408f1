package submit

import (
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/segmentio/encoding/json"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/admission"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

var jsonContentType = []string{"application/json"}

// writeReceipt sends the SCT of RFC 6962, section 4.1.
func writeReceipt(response http.ResponseWriter, logID ct.LogID, signed receipt) {
	buffer := buffers.Get().(*[pooledBufferBytes]byte)
	defer buffers.Put(buffer)
	body := base64.StdEncoding.AppendEncode(append(buffer[:0], `{"sct_version":0,"id":"`...), logID[:])
	body = strconv.AppendUint(append(body, `","timestamp":`...), uint64(signed.leaf.Timestamp()), 10)
	body = base64.StdEncoding.AppendEncode(append(body, `,"extensions":"`...), signed.leaf.Extensions())
	body = base64.StdEncoding.AppendEncode(append(body, `","signature":"`...), signed.signature)
	response.Header()["Content-Type"] = jsonContentType
	_, _ = response.Write(append(body, `"}`...)) // An error means that the client has gone.
}

// rootsResponse is the get-roots body of one root set.
type rootsResponse struct {
	set *roots.Set
	// body is a string so that responses can share it.
	body string
}

func (h *Handler) serveRoots(response http.ResponseWriter, request *http.Request, headerTime time.Time) error {
	if err := refusal.RequireMethod(response, request, http.MethodGet); err != nil {
		return err
	}
	// After a quick restart, the node is still in a load balancer's rotation.
	if !h.roots.IsSynchronized() {
		ctx, cancel := context.WithDeadline(request.Context(), headerTime.Add(admission.HoldTimeout))
		defer cancel()
		if err := h.roots.WaitUntilSynchronized(ctx); err != nil {
			return err
		}
	}
	set, cached := h.roots.Current(), h.rootsResponse.Load()
	if cached == nil || cached.set != set {
		body, err := json.Marshal(map[string][][]byte{"certificates": set.Certificates()})
		if err != nil {
			return err
		}
		cached = &rootsResponse{set, string(body)}
		h.rootsResponse.Store(cached)
	}
	response.Header().Set("Cache-Control", "no-cache")
	response.Header().Set("Content-Length", strconv.Itoa(len(cached.body)))
	response.Header()["Content-Type"] = jsonContentType
	_, _ = io.WriteString(response, cached.body)
	return nil
}
