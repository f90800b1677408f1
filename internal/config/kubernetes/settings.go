package kubernetes

import (
	"cmp"
	"fmt"
	"regexp"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
)

// maxNameLength leaves room for the suffixes that Kubernetes adds to a StatefulSet's name in a label of 63 bytes.
const maxNameLength = 52 - len(namePrefix)

var (
	namespacePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)
	labelPattern     = regexp.MustCompile(`^([A-Za-z0-9]([A-Za-z0-9._-]{0,61}[A-Za-z0-9])?)?$`)
	quantityPattern  = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?(m|k|Ki|[MGTP]i?)?$`)
	imagePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:/@-]*$`)
)

// Settings is the section "kubernetes" of a cluster file. docs/kubernetes.md describes each field.
type Settings struct {
	Namespace    string `json:"namespace"`
	Image        string `json:"image"`
	VolumeSize   string `json:"volume_size"`
	StorageClass string `json:"storage_class"`
	CPU          string `json:"cpu"`
	Memory       string `json:"memory"`
	HAProxyImage string `json:"haproxy_image"`
}

// ApplyDefaults sets the optional fields that are empty.
func (s *Settings) ApplyDefaults() {
	s.CPU = cmp.Or(s.CPU, "4")
	s.Memory = cmp.Or(s.Memory, "8Gi")
	s.HAProxyImage = cmp.Or(s.HAProxyImage, "docker.io/library/haproxy:2.6")
}

// FormatAddress returns the DNS name of a node's Service.
func (s *Settings) FormatAddress(name topology.NodeName) string {
	return fmt.Sprintf("%s%s.%s.svc", namePrefix, name, s.Namespace)
}

// Validate adds the values that an API server would refuse.
func (s *Settings) Validate(p *config.Problems, nodes []config.Node) {
	requireMatch := func(field, value string, pattern *regexp.Regexp, expected string) {
		p.Require(pattern.MatchString(value), field, "is %q, expected %s", value, expected)
	}
	requireMatch("kubernetes.namespace", s.Namespace, namespacePattern, "a lowercase DNS label")
	requireMatch("kubernetes.image", s.Image, imagePattern, "an image reference")
	requireMatch("kubernetes.haproxy_image", s.HAProxyImage, imagePattern, "an image reference")
	requireMatch("kubernetes.volume_size", s.VolumeSize, quantityPattern, "a quantity such as 500Gi")
	requireMatch("kubernetes.cpu", s.CPU, quantityPattern, "a quantity such as 4")
	requireMatch("kubernetes.memory", s.Memory, quantityPattern, "a quantity such as 8Gi")
	for i, node := range nodes {
		p.Require(len(node.Name) <= maxNameLength, fmt.Sprintf("nodes[%d].name", i), "has %d characters, expected at most %d with kubernetes", len(node.Name), maxNameLength)
		requireMatch(fmt.Sprintf("nodes[%d].zone", i), node.Zone, labelPattern, "a value of the label topology.kubernetes.io/zone")
	}
}
