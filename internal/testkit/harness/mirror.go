package harness

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/testkit/harness/ports"
	"navarretrust.example/tilelog/internal/testkit/harness/s3"
)

// S3Server names an implementation of S3.
type S3Server string

const (
	// Versitygw is compiled on first use.
	Versitygw S3Server = "versitygw"
	// SeaweedFS requires SeaweedFSProgram in PATH.
	SeaweedFS S3Server = "seaweedfs"

	// SeaweedFSProgram is the name of SeaweedFS's executable.
	SeaweedFSProgram = "weed"

	s3AccessKey, s3SecretKey = "tilelog", "secret"
)

// WriteS3Credentials writes the credentials that the harness's S3 servers accept.
func WriteS3Credentials(file string) error {
	return os.WriteFile(file, []byte("[default]\naws_access_key_id = "+s3AccessKey+"\naws_secret_access_key = "+s3SecretKey+"\n"), 0o600)
}

// NewS3Client returns a client for the mirror of StartMirrorOn.
func NewS3Client(mirror config.Mirror) (*minio.Client, error) {
	return minio.New(strings.TrimPrefix(mirror.Endpoint, "http://"), &minio.Options{Region: mirror.Region, Creds: credentials.NewStaticV4(s3AccessKey, s3SecretKey, "")})
}

// StartMirror is StartMirrorOn with Versitygw.
func (cluster *Cluster) StartMirror(ctx context.Context) (config.Mirror, *Node, error) {
	return cluster.StartMirrorOn(ctx, Versitygw)
}

// StartMirrorOn creates a bucket that anyone can read. A cluster has at most one.
func (cluster *Cluster) StartMirrorOn(ctx context.Context, implementation S3Server) (mirror config.Mirror, server *Node, err error) {
	dataDirectory := filepath.Join(cluster.Directory, "s3-data")
	mirror = config.Mirror{Region: "us-east-1", Bucket: "mirror", Prefix: "logs", Mode: cluster.MirrorMode, CredentialsFile: filepath.Join(cluster.Directory, "s3-credentials")}
	if err := errors.Join(os.Mkdir(dataDirectory, 0o700), WriteS3Credentials(mirror.CredentialsFile)); err != nil {
		return mirror, nil, err
	}
	switch implementation {
	case Versitygw:
		server, err = cluster.startVersitygw(ctx, dataDirectory)
	case SeaweedFS:
		server, err = cluster.startSeaweedFS(ctx, dataDirectory)
	default:
		err = fmt.Errorf("the S3 server is %q, expected %s or %s", implementation, Versitygw, SeaweedFS)
	}
	if err != nil {
		return mirror, nil, err
	}
	mirror.Endpoint = server.URL
	client, err := NewS3Client(mirror)
	if err != nil {
		return mirror, nil, err
	}
	if err := errors.Join(client.MakeBucket(ctx, mirror.Bucket, minio.MakeBucketOptions{}), client.SetBucketPolicy(ctx, mirror.Bucket,
		`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::mirror/*"}]}`)); err != nil {
		return mirror, nil, err
	}
	// SeaweedFS delays its first write until about 10 s after its start.
	const firstKey = "first-write"
	_, err = client.PutObject(ctx, mirror.Bucket, firstKey, strings.NewReader(firstKey), int64(len(firstKey)), minio.PutObjectOptions{})
	return mirror, server, errors.Join(err, client.RemoveObject(ctx, mirror.Bucket, firstKey, minio.RemoveObjectOptions{}))
}

func (cluster *Cluster) startVersitygw(ctx context.Context, dataDirectory string) (*Node, error) {
	executable, err := S3Gateway.Install(ctx)
	if err != nil {
		return nil, err
	}
	return cluster.StartServer(ctx, executable, "--port", "--quiet", "--access", s3AccessKey, "--secret", s3SecretKey, "posix", dataDirectory)
}

// startSeaweedFS runs its master, volume, filer and S3 servers in one process.
func (cluster *Cluster) startSeaweedFS(ctx context.Context, dataDirectory string) (*Node, error) {
	portFlags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	identitiesFile := filepath.Join(cluster.Directory, "s3-identities.json")
	executable, lookupErr := exec.LookPath(SeaweedFSProgram)
	firstPort, portErr := cluster.ports.Reserve(len(portFlags))
	if err := errors.Join(lookupErr, portErr, os.WriteFile(identitiesFile, fmt.Appendf(nil,
		`{"identities": [{"name": "anonymous", "actions": ["Read"]}, {"name": "log", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`,
		s3AccessKey, s3SecretKey), 0o600)); err != nil {
		return nil, err
	}
	command := []string{executable, "-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=" + dataDirectory, "-master.telemetry=false",
		"-master.electionTimeout=500ms", "-master.volumeSizeLimitMB=256", "-volume.max=100", "-volume.preStopSeconds=0", "-s3", "-s3.port.iceberg=0", "-s3.config=" + identitiesFile}
	for i, name := range portFlags {
		command = append(command, fmt.Sprintf("-%s=%d", name, firstPort+i))
	}
	return cluster.startServerAt(ctx, ports.FormatAddress(firstPort), command)
}

// StartS3Proxy points mirror at a new proxy for its endpoint. The proxy ends with the cluster.
func (cluster *Cluster) StartS3Proxy(mirror *config.Mirror, conditions s3.Conditions) (*s3.Proxy, error) {
	forwarder, err := s3.NewForwarder(mirror.Endpoint)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", ports.FormatAddress(0))
	if err != nil {
		return nil, err
	}
	proxy := s3.NewProxy(forwarder, conditions)
	server := &http.Server{Handler: proxy}
	cluster.s3Proxies = append(cluster.s3Proxies, server)
	go server.Serve(listener) //nolint:errcheck // Close ends it.
	mirror.Endpoint = "http://" + listener.Addr().String()
	return proxy, nil
}

// GetMirrorURL returns the shard's monitoring prefix in mirror.
func (cluster *Cluster) GetMirrorURL(mirror config.Mirror) string {
	return mirror.Endpoint + "/" + path.Join(mirror.Bucket, mirror.Prefix, cluster.Target.Logs[0].Name) + "/"
}
