package public

import (
	"testing"

	"navarretrust.example/tilelog/internal/frontend/refusal"
)

func TestSlowStartupRefusesRetryably(t *testing.T) {
	t.Parallel()
	for _, protocol := range []string{plainHTTP1, tlsHTTP1, tlsHTTP2} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			f, handlers := newStartingFixture(t, protocol, nil)
			body := newPrecertificateBody()
			f.expectRefusal("POST", addPreChainPath, body, refusal.Unavailable)
			f.server.SetHandlers(handlers)
			f.expectSuccess("POST", addPreChainPath, body)
		})
	}
}
