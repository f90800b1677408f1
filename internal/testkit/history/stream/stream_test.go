package stream

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func readItems(path string, format Format) (items []string, err error) {
	reader, err := Open[string](path, format, new(int))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	err = reader.ForEach(func(item *string) error {
		items = append(items, *item)
		return nil
	})
	return items, err
}

func TestDamageAndNewerVersionsAreDetected(t *testing.T) {
	path, format, expected := filepath.Join(t.TempDir(), "file"), Format{"test", 2}, []string{"first", "", "third"}
	writer, err := Create[string](path, format, 7)
	if err != nil {
		t.Fatal(err)
	}
	writeErr := errors.Join(writer.Write(expected[0]), writer.Write(expected[1]), writer.Write(expected[2]), writer.Close())
	content, readErr := os.ReadFile(path)
	if items, err := readItems(path, format); errors.Join(writeErr, readErr, err) != nil || !slices.Equal(items, expected) {
		t.Fatalf("read %q with errors %v, %v and %v, expected %q", items, writeErr, readErr, err, expected)
	}
	if _, err := readItems(path, Format{"test", 1}); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("error is %v, expected one that names version 2", err)
	}
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{content[:offset], flipped} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if items, err := readItems(path, format); err == nil && !slices.Equal(items, expected) {
				t.Errorf("damage at byte %d gave %q without an error", offset, items)
			}
		}
	}
}

func TestReaderIgnoresLaterItems(t *testing.T) {
	path, format := filepath.Join(t.TempDir(), "file"), Format{"test", 1}
	writer, createErr := Create[string](path, format, 7)
	reader, openErr := Open[string](path, format, new(int))
	if err := errors.Join(createErr, openErr); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if err := errors.Join(writer.Write("later"), writer.Close()); err != nil {
		t.Fatal(err)
	}
	if err := reader.ForEach(func(item *string) error { return errors.New(*item) }); !errors.Is(err, ErrTruncated) {
		t.Errorf("error is %v, expected ErrTruncated", err)
	}
}
