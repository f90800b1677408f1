package submit

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"slices"
	"testing"
)

type standardRequest struct {
	Chain [][]byte `json:"chain"`
}

// FuzzParseChain compares parseChain with encoding/json.
func FuzzParseChain(f *testing.F) {
	for _, seed := range []string{`{"chain":["AAEC","\/w=="]}`, `{"x":{"y":[1]},"Chain":[null,""]}`, `{"chain":["` + string(bytes.Repeat([]byte("QUJD"), 40)) + `"]}`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		buffer := bytes.Clone(body)
		actual, err := parseChain(buffer)
		clear(buffer)
		var expected standardRequest
		if json.Unmarshal(body, &expected) != nil || bytes.Count(body, []byte("["))+bytes.Count(body, []byte("{")) > maxJSONContainers {
			return
		}
		if err != nil || !slices.EqualFunc(actual, expected.Chain, bytes.Equal) {
			t.Errorf("parsed %x with error %v, expected %x", actual, err, expected.Chain)
		}
	})
}

func BenchmarkParseChain(b *testing.B) {
	certificates := make([]byte, 2600)
	rand.Read(certificates)
	body, err := json.Marshal(standardRequest{[][]byte{certificates[:1300], certificates[1300:]}})
	if err != nil {
		b.Fatal(err)
	}
	for name, parse := range map[string]func() error{
		"parseChain":    func() error { _, err := parseChain(body); return err },
		"encoding/json": func() error { return json.Unmarshal(body, new(standardRequest)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := parse(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
