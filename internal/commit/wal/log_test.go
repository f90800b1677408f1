package wal

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"strings"
	"testing"
)

func encodeFile(payloads ...string) []byte {
	content := encodeFileHeader()
	for _, payload := range payloads {
		content = appendRecord(content, Record{Metadata: []byte("metadata"), Payload: []byte(payload)})
	}
	return content
}

func parseFile(number FileNumber, content []byte) (records []Record, err error) {
	damage, err := scanFile(number, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))), func(record Record) error {
		record.Payload = bytes.Clone(record.Payload)
		records = append(records, record)
		return nil
	})
	return records, cmp.Or(err, damage)
}

func TestTornAppendIsNotCorruption(t *testing.T) {
	complete, extended := encodeFile("one"), encodeFile("one", "two")
	for length := len(complete); length < len(extended); length++ {
		zeroFilled := append(bytes.Clone(extended[:length]), make([]byte, 100)...)
		for _, content := range [][]byte{extended[:length], zeroFilled} {
			if records, err := parseFile(1, content); err != nil || len(records) != 1 {
				t.Errorf("append torn at %d: %d records, error %v", length, len(records), err)
			}
		}
	}
}

func TestFlippedBitNeverYieldsOtherContent(t *testing.T) {
	payloads := []string{"one", "two", "three"}
	for bit := range 8 * len(encodeFile(payloads...)) {
		content := encodeFile(payloads...)
		content[bit/8] ^= 1 << (bit % 8)
		records, err := parseFile(1, content)
		if len(records) == len(payloads) || err != nil && !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d: %d records, error %v", bit, len(records), err)
		}
		for i, record := range records {
			if string(record.Payload) != payloads[i] {
				t.Fatalf("bit %d: record %d is %q", bit, i, record.Payload)
			}
		}
	}
}

func TestNewerFormatIsRefusedByName(t *testing.T) {
	_, err := parseFile(1, appendRecord(nil, Record{Metadata: []byte(fileMagic), Payload: []byte{4}}))
	if err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "version 4") {
		t.Errorf("error %v, expected a refusal of version 4", err)
	}
}

func FuzzParseFile(f *testing.F) {
	f.Add(encodeFile("one", ""))
	f.Fuzz(func(t *testing.T, content []byte) {
		records, _ := parseFile(1, content)
		for _, record := range records {
			if !bytes.HasPrefix(content[record.Position.Offset:], record.Payload) {
				t.Errorf("position %v does not locate the payload", record.Position)
			}
		}
	})
}
