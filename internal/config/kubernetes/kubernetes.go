// Package kubernetes turns a cluster's bundles into manifests.
//
// The pods of a StatefulSet share one template, so they would all mount the same keys.
// Each node therefore has its own StatefulSet, and restart.sh orders their updates.
package kubernetes

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"text/template"

	"github.com/goccy/go-yaml"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/config/haproxy"
)

// namePrefix begins the names of a node's objects. Those of the other objects begin with "tilelog." or are "tilelog".
const namePrefix = "tilelog-"

//go:embed templates
var templateFiles embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	// JSON is valid YAML, and encodes bytes in base64.
	"json": func(value any) (string, error) {
		content, err := json.Marshal(value)
		return string(content), err
	},
	"hash":     func(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) },
	"subtract": func(a, b int) int { return a - b },
}).ParseFS(templateFiles, "templates/*"))

// Cluster is the input of WriteFiles.
type Cluster struct {
	Settings
	Bundles bundle.Directory
	Nodes   []config.Node
	// Balancer lacks the listener, which is the same in each pod.
	Balancer haproxy.Options
	// PublicPort is the port of the balancers' Service, and IsHTTPS says whether they terminate TLS.
	PublicPort string
	IsHTTPS    bool
}

type templateData struct {
	Cluster
	Volumes       []nodeVolume
	PublicFiles   map[string][]byte
	OperatorFiles map[string]operatorFile
	HAProxyConfig string
}

// WriteFiles writes manifests.yaml, operator.json and restart.sh. The bundles must be current.
func (c Cluster) WriteFiles(outputDirectory string) (err error) {
	c.Balancer.Bind, c.Balancer.CertificateFile, c.Balancer.IsUnprivileged = ":::8443 v4v6", "", true
	if c.IsHTTPS {
		c.Balancer.CertificateFile = "/etc/haproxy/tilelog.pem"
	}
	data := templateData{Cluster: c, PublicFiles: map[string][]byte{}, HAProxyConfig: haproxy.FormatConfig(c.Balancer)}
	for _, node := range c.Nodes {
		volume, err := readNodeVolume(c.Bundles.ConfigFile(node.Name))
		if err != nil {
			return fmt.Errorf("read the bundle of node %s: %w", node.Name, err)
		}
		volume.Settings = c.Settings
		data.Volumes = append(data.Volumes, volume)
		maps.Copy(data.PublicFiles, volume.PublicFiles)
	}
	if data.OperatorFiles, err = readOperatorFiles(c.Bundles.OperatorDirectory()); err != nil {
		return err
	}
	var manifests, operatorPod, script bytes.Buffer
	if err := errors.Join(templates.ExecuteTemplate(&manifests, "manifests.yaml", data),
		templates.ExecuteTemplate(&operatorPod, "operator.yaml", data), templates.ExecuteTemplate(&script, "restart.sh", data)); err != nil {
		return err
	}
	operatorJSON, err := yaml.YAMLToJSON(operatorPod.Bytes())
	if err != nil {
		return err
	}
	return errors.Join(durable.WritePrivateFile(filepath.Join(outputDirectory, "manifests.yaml"), manifests.Bytes()),
		durable.WriteFile(filepath.Join(outputDirectory, "operator.json"), operatorJSON),
		durable.WriteFile(filepath.Join(outputDirectory, "restart.sh"), script.Bytes()))
}
