package kubernetes

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
)

// MaxObjectBytes is the API server's limit on the data of a Secret or ConfigMap.
const MaxObjectBytes = 1 << 20

// fieldReplacer turns a field such as roots_files[0] into the name of a key and of an object.
var fieldReplacer = strings.NewReplacer("_", "-", "[", "-", "]", "")

// nodeVolume is the content of a pod's /etc/tilelog.
type nodeVolume struct {
	config.Node
	Settings
	// BootDigest changes exactly when the pod needs a restart.
	BootDigest  config.RestartDigest
	SecretFiles map[string][]byte
	// PublicFiles are the same for all submit nodes, and may be large. Each has its own ConfigMap.
	PublicFiles map[string][]byte
}

// IsPublicField reports whether the file that field names gets its own ConfigMap.
func IsPublicField(field string) bool {
	return strings.HasPrefix(field, "roots_files[") || strings.HasPrefix(field, "blocked_keys_files[")
}

// readNodeVolume flattens a bundle. A subdirectory would need a list of items in the pod's
// specification, so that a new shard's key would reach a pod only after a restart.
func readNodeVolume(configFile string) (volume nodeVolume, err error) {
	volume.SecretFiles, volume.PublicFiles = map[string][]byte{}, map[string][]byte{}
	if volume.BootDigest, err = config.ComputeBootDigest(configFile); err != nil {
		return volume, err
	}
	if _, err := config.DecodeFile(configFile, &volume.Node); err != nil {
		return volume, err
	}
	for _, path := range volume.ListPaths() {
		files, key := volume.SecretFiles, fieldReplacer.Replace(path.Field)
		if strings.HasPrefix(path.Field, "shards[") {
			key = filepath.Base(*path.Value) // A shard's index changes when an earlier one is retired.
		} else if IsPublicField(path.Field) {
			files = volume.PublicFiles
		}
		if files[key], err = os.ReadFile(filepath.Join(filepath.Dir(configFile), *path.Value)); err != nil {
			return volume, err
		}
		*path.Value = key
	}
	volume.SecretFiles[filepath.Base(configFile)], err = config.Encode(&volume.Node)
	return volume, err
}

type operatorFile struct {
	Key, Path string
	Content   []byte
}

// readOperatorFiles omits the markers of unused keys: a command could not delete one from a Secret.
func readOperatorFiles(directory string) (map[string]operatorFile, error) {
	contents, err := bundle.ReadFiles(directory)
	if err != nil {
		return nil, err
	}
	contents[config.OperatorFile], err = os.ReadFile(filepath.Join(directory, config.OperatorFile))
	files := map[string]operatorFile{}
	for path, content := range contents {
		files[path] = operatorFile{fmt.Sprintf("%.8x", sha256.Sum256([]byte(path))), path, content}
	}
	return files, err
}
