package setup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/config/kubernetes"
)

// applyKubernetesDefaults sets the fields that the manifests determine, and refuses other values for them.
func (f *clusterFile) applyKubernetesDefaults() (p config.Problems) {
	if f.Kubernetes == nil {
		return nil
	}
	f.Kubernetes.ApplyDefaults()
	for i := range f.Nodes {
		node := &f.Nodes[i]
		p.Require(node.Address == "" && node.Host == "" && node.DataDirectory == "" && node.BasePort == 0 && node.Listen == config.Listen{}, fmt.Sprintf("nodes[%d].name", i),
			"with kubernetes, a node has no address, host, data_directory, base_port or listen")
		node.Address, node.Host = f.Kubernetes.FormatAddress(node.Name), string(node.Name)
		node.Listen.Admin = fmt.Sprint("0.0.0.0:", defaultBasePort+1) // The kubelet probes the pod's address.
	}
	return p
}

func (f *clusterFile) validateKubernetes(p *config.Problems, plan bundle.Plan) {
	if f.Kubernetes == nil {
		return
	}
	f.Kubernetes.Validate(p, plan.Nodes)
	p.Require(f.PublicTLS.ACME.IsZero(), "public_tls.acme", "excludes kubernetes, whose balancers terminate TLS")
	p.Require(f.LoadBalancer.NodeCAFile == "", "load_balancer.node_ca_file", "excludes kubernetes, whose balancers mount no such file")
	for _, path := range f.ListPaths() {
		p.Require(!filepath.IsAbs(*path.Value), path.Field, "must be a relative path with kubernetes, because a pod has only the files of its bundle")
		if info, err := os.Stat(filepath.Join(plan.SourceDirectory, *path.Value)); err == nil && kubernetes.IsPublicField(path.Field) {
			p.Require(info.Size() <= kubernetes.MaxObjectBytes, path.Field, "has %d bytes, but a ConfigMap holds at most %d; split it into several files", info.Size(), kubernetes.MaxObjectBytes)
		}
	}
}

func (f *clusterFile) writeManifests(plan bundle.Plan, output io.Writer) error {
	cluster := kubernetes.Cluster{
		Settings: *f.Kubernetes, Bundles: bundle.Directory(plan.SourceDirectory), Nodes: plan.Nodes,
		Balancer: f.buildBalancerOptions(plan.Nodes), PublicPort: f.getPublicPort(), IsHTTPS: f.isHTTPS(),
	}
	outputDirectory := filepath.Join(plan.SourceDirectory, "kubernetes")
	if err := cluster.WriteFiles(outputDirectory); err != nil {
		return fmt.Errorf("write the manifests: %w", err)
	}
	fmt.Fprintf(output, "Wrote the manifests to %s.\n", outputDirectory)
	return nil
}
