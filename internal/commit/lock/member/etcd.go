package member

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/protobuf/proto"

	"navarretrust.example/tilelog/internal/cluster/pki"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock/lockpb"
)

func init() {
	// etcd has no option for this. Small files bound what a cold start reads.
	wal.SegmentSizeBytes = 4 << 20
}

func (m *Member) getPeerURL() *url.URL {
	return &url.URL{Scheme: "https", Host: m.options.AdvertisedAddress}
}

// newConfig returns the configuration of a member in a new directory. That member
// founds a cluster, unless createLearnerWAL has assigned it to one.
func (m *Member) newConfig() config.ServerConfig {
	name, urls, lockName := string(m.options.Name), types.URLs{*m.getPeerURL()}, pki.RoleDNSName(topology.RoleLock)
	return config.ServerConfig{
		Name: name, DataDir: filepath.Join(m.options.Directory, rand.Text()), PeerURLs: urls,
		NewCluster: true, InitialPeerURLsMap: types.URLsMap{name: urls}, InitialClusterToken: rand.Text(),
		PeerTLSInfo: transport.TLSInfo{
			CertFile: m.options.TLS.CertificateFile, KeyFile: m.options.TLS.KeyFile, TrustedCAFile: m.options.TLS.CAFile, MinVersion: tls.VersionTLS13,
			ClientCertAuth: true, SkipClientSANVerify: true, ServerName: lockName, AllowedHostnames: []string{lockName}, Logger: m.etcdLogger,
		},
		TickMs: uint(heartbeatInterval.Milliseconds()), ElectionTicks: 10, PreVote: true,
		// The strict check refuses a rejoin unless all members were connected for 5 s.
		StrictReconfigCheck: false,
		// A dead learner must not block the other nodes.
		MaxLearners:        16,
		AutoCompactionMode: v3compactor.ModePeriodic, AutoCompactionRetention: 10 * time.Second,
		SnapshotCount: 5000, SnapshotCatchUpEntries: 1000,
		BackendBatchInterval: time.Second,
		Logger:               m.etcdLogger, ServerFeatureGate: features.NewDefaultServerFeatureGate(name, m.etcdLogger),
		// The rest are the defaults of etcd's own command.
		MaxSnapFiles: 5, MaxWALFiles: 5, MaxTxnOps: 128, MaxRequestBytes: 3 << 19, BcryptCost: uint(bcrypt.DefaultCost),
		WarningApplyDuration: 100 * time.Millisecond, V2Deprecation: config.V2DeprDefault,
	}
}

// createLearnerWAL writes an empty WAL with the IDs of admission, so that etcd learns the members from
// the leader's log. Without a WAL, etcd asks every member, waits up to 10 s for a silent or starting
// one, and fails if the list has changed since the admission.
func createLearnerWAL(configuration *config.ServerConfig, admission *lockpb.JoinResponse) error {
	metadata, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: &admission.MemberId, ClusterID: &admission.ClusterId})
	if err := errors.Join(err, os.MkdirAll(configuration.MemberDir(), 0o700)); err != nil {
		return err
	}
	log, err := wal.Create(configuration.Logger, configuration.WALDir(), metadata)
	if err != nil {
		return err
	}
	return log.Close()
}

// checkTLSFiles refuses a byte order mark, after which etcd silently skips a PEM block.
func checkTLSFiles(files pki.Files) error {
	for _, path := range []string{files.CAFile, files.CertificateFile, files.KeyFile} {
		// etcd reports a read error itself.
		if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte("\ufeff-----")) {
			return fmt.Errorf("%s starts with a byte order mark, which etcd cannot read; remove it", path)
		}
	}
	return nil
}
