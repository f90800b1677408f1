package wal

import (
	"bytes"
	"errors"
	"testing"
)

func FuzzScanBatch(f *testing.F) {
	f.Add([]byte("\x01\x00\x00\x00\x02\x00\x00\x00\x03ammppp"))
	f.Fuzz(func(t *testing.T, content []byte) {
		err := scanBatch(Record{Payload: content}, "a", func(record Record) error {
			if !bytes.HasPrefix(content[record.Position.Offset:], record.Payload) {
				t.Errorf("position %v does not locate the payload", record.Position)
			}
			return nil
		})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("error %v, expected ErrCorrupt", err)
		}
	})
}
