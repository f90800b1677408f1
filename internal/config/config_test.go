package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func readExample(t testing.TB) string {
	t.Helper()
	content, err := os.ReadFile("testdata/node.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func loadText(t *testing.T, directory, text string) (*Node, error) {
	t.Helper()
	path := filepath.Join(directory, "config.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadExample(t *testing.T) {
	directory, example := t.TempDir(), readExample(t)
	node, err := loadText(t, directory, example)
	if err != nil {
		t.Fatal(err)
	}
	if node.Advertise.Peer != "192.0.2.1:8402" || node.Listen.Admin != "127.0.0.1:8401" || len(node.Roles) != 5 ||
		node.RootsFiles[0] != filepath.Join(directory, "roots.pem") || node.TrustedProxies[0].Bits() != 28 {
		t.Errorf("unexpected defaults or paths: %+v", node)
	}
	withBOM, err := loadText(t, directory, "\ufeff"+strings.ReplaceAll(example, "\n", "\r\n"))
	if !reflect.DeepEqual(node, withBOM) {
		t.Errorf("with a BOM and CRLF: %+v, %v", withBOM, err)
	}
	path := filepath.Join(directory, "saved.yaml")
	if err := node.Save(path); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(path); !reflect.DeepEqual(node, saved) {
		t.Errorf("after Save: %+v, %v", saved, err)
	}
}

func TestLoadNamesEachMistake(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{"version: 1", "version: 2\nfuture: true", "version 2 is newer"},
		{"zone: a\n", "zoen: a\n", `config.yaml:4: zoen: unknown field "zoen"`},
		{"zone: a\n", "name: n2\n", `config.yaml:4: mapping key "name" already defined`},
		{"name: n1", "name: ../n1", "config.yaml:2: name:"},
		{"zone: a\n", "roles: [storge]\n", `config.yaml:4: roles: unknown role "storge"`},
		{"zone: a\n", "roles: [storage]\n", "config.yaml:26: shards[0].private_key_file:"},
		{"zone: a\n", "write_set_size: 2\n", "config.yaml:4: write_set_size: is 2"},
		{"zone: a\n", "roles: [lock]\nexternal_lock: {endpoints: [\"http://127.0.0.1:1\"]}\n", "excludes the lock role"},
		{"peer: 192.0.2.1", "peer: 0.0.0.0", "advertise.peer:"},
		{":8400", ":84000", "config.yaml:7: listen.public:"},
		{"  key_file: key.pem\n", "", "config.yaml:11: cluster_tls.key_file: is required"},
		{"{name: n2", "{name: n1", "config.yaml:16: seeds[1].name:"},
		{"{name: n1", "{name: n4", "must list this node"},
		{"shards:\n", "shards:\n" + strings.Repeat("  - {name: a}\n", 128), "has 129 shards"},
		{"128/28", "128/33", "config.yaml:19: trusted_proxies[0]:"},
		{"2027-07-01", "2026-07-01", "config.yaml:28: shards[0].not_after_limit:"},
		{"2027-01-01T00:00:00Z", "January", "config.yaml:27: shards[0].not_after_start:"},
	} {
		_, err := loadText(t, t.TempDir(), strings.Replace(readExample(t), test.original, test.replacement, 1))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q gave error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(readExample(f))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		if node, err := loadText(t, directory, text); err == nil && !filepath.IsAbs(node.DataDirectory) {
			t.Errorf("data_directory %q is not absolute", node.DataDirectory)
		}
	})
}
