package kubernetes

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
)

// projectedVolume has the fields of the API that the manifests use.
type projectedVolume struct {
	DefaultMode fs.FileMode
	Sources     []struct{ Secret, ConfigMap *projection }
}

type projection struct {
	Name  string
	Items []struct{ Key, Path string }
}

func (c *controlPlane) readProjectedFiles(ctx context.Context, volume *projectedVolume) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, source := range volume.Sources {
		var object struct{ Data map[string][]byte }
		selected := source.Secret
		if selected != nil {
			if err := c.getObject(ctx, "secrets/"+selected.Name, &object); err != nil {
				return nil, err
			}
		} else {
			selected = source.ConfigMap
			configMap := struct {
				Data       map[string]string
				BinaryData map[string][]byte
			}{BinaryData: map[string][]byte{}}
			if err := c.getObject(ctx, "configmaps/"+selected.Name, &configMap); err != nil {
				return nil, err
			}
			object.Data = configMap.BinaryData
			for key, text := range configMap.Data {
				object.Data[key] = []byte(text)
			}
		}
		if selected.Items == nil {
			maps.Copy(files, object.Data)
		}
		for _, item := range selected.Items {
			files[item.Path] = object.Data[item.Key]
		}
	}
	return files, nil
}

// mountedVolume belongs to root and to the pod's fsGroup.
type mountedVolume struct {
	*projectedVolume
	directory string
	groupID   int
	files     map[string][]byte
}

// updateFiles does what a kubelet does: it fills a new directory, points the link ..data at it,
// and only then links the new top-level names.
func (v *mountedVolume) updateFiles(ctx context.Context, api *controlPlane) error {
	files, err := api.readProjectedFiles(ctx, v.projectedVolume)
	if err != nil || maps.EqualFunc(files, v.files, bytes.Equal) {
		return err
	}
	versionName, dataLink := ".."+rand.Text(), filepath.Join(v.directory, "..data")
	for name, content := range files {
		path := filepath.Join(v.directory, versionName, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, v.DefaultMode), os.Chown(path, 0, v.groupID))
	}
	previousName, _ := os.Readlink(dataLink)
	err = errors.Join(err, os.Symlink(versionName, dataLink+"_tmp"), os.Rename(dataLink+"_tmp", dataLink))
	for path := range files {
		name, _, _ := strings.Cut(path, "/")
		if linkErr := os.Symlink(filepath.Join("..data", name), filepath.Join(v.directory, name)); !errors.Is(linkErr, fs.ErrExist) {
			err = errors.Join(err, linkErr)
		}
	}
	if v.files = files; previousName != "" {
		err = errors.Join(err, os.RemoveAll(filepath.Join(v.directory, previousName)))
	}
	return err
}

// createClaimedVolume returns the directory of a claim, as a new ext4 volume looks after fsGroup was applied.
func (c *controlPlane) createClaimedVolume(ctx context.Context, parentDirectory, claimName string, groupID int) (string, error) {
	var claim struct{ Metadata objectMetadata }
	if err := c.getObject(ctx, "persistentvolumeclaims/"+claimName, &claim); err != nil {
		return "", err
	} else if claim.Metadata.DeletionTimestamp != "" {
		return "", errors.New("the claim is being deleted")
	}
	directory := filepath.Join(parentDirectory, claim.Metadata.UID)
	return directory, errors.Join(os.MkdirAll(filepath.Join(directory, "lost+found"), 0o700), os.Chown(directory, 0, groupID), os.Chmod(directory, 0o775|fs.ModeSetgid))
}
