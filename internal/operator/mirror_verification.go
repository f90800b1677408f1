package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/evidence/evidencepb"
	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	// maxVerifyingNodes each download about 30,000 entries a second.
	maxVerifyingNodes = 32
	// verificationTimeout lets a node verify evidencepb.MaxVerifiedEntries over a link of 3 Mbit/s.
	verificationTimeout = 10 * time.Minute
	issuersPerRequest   = 4096
)

var (
	errMirrorDamaged = errors.New("the mirror is damaged")
	errNoVerifier    = errors.New("no storage node can verify the mirror; each needs this release and outside_evidence.mirror")
)

// mirrorVerification has the storage nodes download a shard's objects from the mirror, and verify them.
type mirrorVerification struct {
	connection *Connection
	log        *ct.Log
	final      ct.TreeHead
	// idleNodes has the nodes without a call.
	idleNodes chan topology.NodeName

	mutex sync.Mutex
	// location is empty until a node has answered, unless the caller knows it.
	location      string
	nodeCount     int
	verifiedCount ct.TreeSize
	// issuers has the fingerprints that the verified tiles name.
	issuers   map[string]bool
	lastError error
}

// verifyMirror returns once the mirror has a checkpoint of final, and all its tiles and issuers. Nodes that still have
// the shard replace what is missing or altered. An empty location stands for that of the first node that answers.
func (c *Connection) verifyMirror(ctx context.Context, progress io.Writer, log *ct.Log, final ct.TreeHead, location string) error {
	v := &mirrorVerification{connection: c, log: log, final: final, location: location, issuers: map[string]bool{}}
	nodes := topology.SelectByRole(c.Table.Nodes(), topology.RoleStorage)
	v.idleNodes, v.nodeCount = make(chan topology.NodeName, len(nodes)), len(nodes)
	for _, node := range nodes {
		v.idleNodes <- node.Name
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- v.verifyObjects(ctx) }()
	return waitUntilDone(ctx, progress, func() ([]string, error) {
		select {
		case err := <-result:
			return nil, err
		default:
			return v.describeProgress(), nil
		}
	})
}

func (v *mirrorVerification) describeProgress() []string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	pending := problemList{fmt.Sprintf("the storage nodes have verified %d of the mirror's %d entries", v.verifiedCount, v.final.Size)}
	pending.addIf(v.lastError != nil, "the last failure was: %v", v.lastError)
	return pending
}

func (v *mirrorVerification) verifyObjects(ctx context.Context) error {
	response, err := v.callAnyNode(ctx, &evidencepb.VerifyRequest{})
	if err != nil {
		return err
	}
	if checkpoint, err := v.log.VerifyCheckpoint(response.Checkpoint); err != nil || checkpoint.Size != v.final.Size || checkpoint.Root != v.final.Root {
		return fmt.Errorf("%w: %s has no valid checkpoint of the final %d entries", errMirrorDamaged, response.Location, v.final.Size)
	}
	var requests []*evidencepb.VerifyRequest
	for start, size := uint64(0), uint64(v.final.Size); start < size; start += evidencepb.MaxVerifiedEntries {
		tiles := &evidencepb.TileRange{TreeSize: size, Root: v.final.Root[:], Start: start, End: min(size, start+evidencepb.MaxVerifiedEntries)}
		requests = append(requests, &evidencepb.VerifyRequest{Tiles: tiles})
	}
	if err := v.runRequests(ctx, requests); err != nil {
		return err
	}
	requests = nil
	for fingerprints := range slices.Chunk(slices.Collect(maps.Keys(v.issuers)), issuersPerRequest) {
		requests = append(requests, &evidencepb.VerifyRequest{Issuers: []byte(strings.Join(fingerprints, ""))})
	}
	return v.runRequests(ctx, requests)
}

func (v *mirrorVerification) runRequests(ctx context.Context, requests []*evidencepb.VerifyRequest) error {
	calls, callContext := errgroup.WithContext(ctx)
	calls.SetLimit(maxVerifyingNodes)
	for _, request := range requests {
		calls.Go(func() error {
			_, err := v.callAnyNode(callContext, request)
			return err
		})
	}
	return calls.Wait()
}

// callAnyNode repeats request on one node after another, until one has a verdict.
func (v *mirrorVerification) callAnyNode(ctx context.Context, request *evidencepb.VerifyRequest) (*evidencepb.VerifyResponse, error) {
	for {
		v.mutex.Lock()
		request.Shard, request.Location = string(v.log.Name), v.location
		nodeCount, lastError := v.nodeCount, v.lastError
		v.mutex.Unlock()
		if nodeCount == 0 {
			return nil, errors.Join(errNoVerifier, lastError)
		}
		var name topology.NodeName
		select {
		case name = <-v.idleNodes:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		callContext, cancel := context.WithTimeout(ctx, verificationTimeout)
		response, err := evidencepb.NewUploadsClient(v.connection.Pool.Conn(name, peer.Repair)).Verify(callContext, request)
		cancel()
		if err != nil {
			v.recordFailure(ctx, name, err)
			continue
		}
		v.idleNodes <- name
		if response.Damage != "" {
			return nil, fmt.Errorf("%w: %s/%s/%s", errMirrorDamaged, response.Location, v.log.Name, response.Damage)
		}
		v.recordResponse(request, response)
		return response, nil
	}
}

// recordFailure gives a node further calls after a delay, unless it will never answer them.
func (v *mirrorVerification) recordFailure(ctx context.Context, name topology.NodeName, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.lastError = describeCallError(name, err)
	if code := status.Code(err); code == codes.Unimplemented || code == codes.FailedPrecondition {
		v.nodeCount--
		return
	}
	go func() {
		wait.Sleep(ctx, time.Second)
		v.idleNodes <- name
	}()
}

func (v *mirrorVerification) recordResponse(request *evidencepb.VerifyRequest, response *evidencepb.VerifyResponse) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.location = response.Location
	v.verifiedCount += ct.TreeSize(request.Tiles.GetEnd() - request.Tiles.GetStart())
	for fingerprint := range slices.Chunk(response.Issuers, len(ct.Fingerprint{})) {
		v.issuers[string(fingerprint)] = true
	}
}
