package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/testkit/harness/network/sites"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

const pollInterval = 200 * time.Millisecond

type objectMetadata struct {
	Name, UID, DeletionTimestamp string
	Labels                       map[string]string
}

// pod has the fields of the API that the manifests use.
type pod struct {
	Metadata objectMetadata
	Spec     struct {
		TerminationGracePeriodSeconds int
		SecurityContext               struct{ RunAsUser, RunAsGroup, FSGroup int }
		Containers                    [1]struct {
			Command, Args  []string
			Env            []struct{ Name, Value string }
			ReadinessProbe struct{ HTTPGet, TCPSocket *probe }
			VolumeMounts   []struct {
				Name, MountPath string
				ReadOnly        bool
			}
		}
		Volumes []struct {
			Name                  string
			Projected             *projectedVolume
			PersistentVolumeClaim struct{ ClaimName string }
		}
	}
}

type probe struct {
	Path string
	Port int
}

// getHostName names the host of a node, of the operator, or of one balancer.
func (p *pod) getHostName() string {
	if node := p.Metadata.Labels["app.kubernetes.io/instance"]; node != "" {
		return node
	}
	return p.Metadata.Labels["app.kubernetes.io/component"]
}

// podRunner replaces the kubelets. A node's Service and its successive pods share one address. It runs one balancer.
type podRunner struct {
	t                            *testing.T
	api                          *controlPlane
	group                        *process.Group
	hosts                        map[string]*sites.Host
	directory, binary, hostsFile string

	mutex sync.Mutex
	// starts has the host's name for each container that has started.
	starts []string
}

func (r *podRunner) listStarts() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.starts), func(name string) bool { return name == "operator" })
}

// serveHost runs the host's pods, one at a time.
func (r *podRunner) serveHost(ctx context.Context, hostName string) {
	for wait.SleepPeriod(ctx, pollInterval) {
		var list struct{ Items []*pod }
		_ = r.api.getObject(ctx, "pods?fieldSelector=status.phase%3DPending", &list)
		if index := slices.IndexFunc(list.Items, func(p *pod) bool { return p.getHostName() == hostName }); index >= 0 {
			if err := r.runPod(ctx, list.Items[index]); err != nil && ctx.Err() == nil {
				r.t.Logf("pod %s: %v", list.Items[index].Metadata.Name, err)
			}
		}
	}
}

func (r *podRunner) startContainer(ctx context.Context, p *pod) (_ *process.Process, volumes []*mountedVolume, err error) {
	container, security := p.Spec.Containers[0], p.Spec.SecurityContext
	directories := map[string]string{}
	for _, volume := range p.Spec.Volumes {
		if volume.Projected == nil {
			directories[volume.Name], err = r.api.createClaimedVolume(ctx, r.directory, volume.PersistentVolumeClaim.ClaimName, security.FSGroup)
		} else {
			mounted := &mountedVolume{projectedVolume: volume.Projected, directory: filepath.Join(r.directory, p.Metadata.UID+volume.Name), groupID: security.FSGroup}
			volumes, directories[volume.Name], err = append(volumes, mounted), mounted.directory, mounted.updateFiles(ctx, r.api)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	command := []string{"unshare", "--mount", "sh", "testdata/start-container.sh", r.hostsFile, r.binary, fmt.Sprint(security.RunAsUser, ":", security.RunAsGroup)}
	for _, mount := range container.VolumeMounts {
		command = append(command, directories[mount.Name], mount.MountPath, map[bool]string{true: "ro", false: "rw"}[mount.ReadOnly])
	}
	if container.Command == nil {
		container.Command = []string{"tilelog"}
	}
	var environment []string
	for _, variable := range container.Env {
		environment = append(environment, variable.Name+"="+variable.Value)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.starts = append(r.starts, p.getHostName())
	command = r.hosts[p.getHostName()].WrapCommand(slices.Concat(command, []string{"--"}, container.Command, container.Args)...)
	started, err := r.group.Start(command, environment, filepath.Join(r.directory, p.getHostName()+".log"))
	return started, volumes, err
}

// runPod returns once the pod is deleted and its container has stopped, or the operator's command has ended.
func (r *podRunner) runPod(ctx context.Context, p *pod) error {
	container, volumes, err := r.startContainer(ctx, p)
	if err != nil {
		return err
	}
	if p.getHostName() == "operator" {
		err := container.Wait(ctx)
		return errors.Join(err, r.api.setPodStatus(ctx, p, map[bool]string{true: "Succeeded", false: "Failed"}[err == nil], "False"))
	}
	reportedReadiness := ""
	for wait.SleepPeriod(ctx, pollInterval) {
		var current struct{ Items []pod }
		if r.api.getObject(ctx, "pods?fieldSelector=metadata.name%3D"+p.Metadata.Name, &current) != nil {
			continue
		}
		if len(current.Items) == 0 || current.Items[0].Metadata.UID != p.Metadata.UID {
			break
		}
		if !container.IsAlive() {
			r.t.Errorf("the container of %s has exited", p.Metadata.Name)
			return nil
		}
		for _, volume := range volumes {
			_ = volume.updateFiles(ctx, r.api) // The next iteration repeats it.
		}
		readiness := map[bool]string{true: "True", false: "False"}[r.isReady(ctx, p)]
		if readiness != reportedReadiness && r.api.setPodStatus(ctx, p, "Running", readiness) == nil {
			reportedReadiness = readiness
		}
	}
	stopContext, cancel := context.WithTimeout(ctx, time.Duration(p.Spec.TerminationGracePeriodSeconds)*time.Second)
	defer cancel()
	if err := container.Stop(stopContext, syscall.SIGTERM); err != nil && ctx.Err() == nil {
		r.t.Errorf("%s did not stop cleanly within its grace period: %v", p.Metadata.Name, err)
	}
	return nil
}

func (r *podRunner) isReady(ctx context.Context, p *pod) bool {
	address, probes := r.hosts[p.getHostName()].Address, p.Spec.Containers[0].ReadinessProbe
	if probes.HTTPGet == nil {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", fmt.Sprint(address, ":", probes.TCPSocket.Port))
		return err == nil && connection.Close() == nil
	}
	client := http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Do(testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://", address, ":", probes.HTTPGet.Port, probes.HTTPGet.Path), nil)))
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}
