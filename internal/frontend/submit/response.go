package submit

import (
	"encoding/base64"
	"net/http"
	"strconv"

	"navarretrust.example/tilelog/internal/format/ct"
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
