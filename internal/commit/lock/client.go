// Package lock stores each shard's record in etcd, embedded or external, and gives
// the other components their etcd client.
package lock

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"navarretrust.example/tilelog/internal/base/hedge"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/format/ct"
)

// RecordPrefix starts the key of every lock record.
const RecordPrefix = "/locks/"

// Client is safe for concurrent use.
type Client struct {
	etcd *clientv3.Client
	kv   etcdserverpb.KVClient
	// local is nil unless this node runs an embedded member.
	local  LocalMember
	router *router
	// getMember is nil for an external lock.
	getMember func(index int) topology.NodeName
	isHedged  bool
}

// LocalMember is the embedded member in this process.
type LocalMember interface {
	// IsServing reports whether the member votes and has a leader.
	IsServing() bool
	RunTransaction(context.Context, *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error)
}

func newClient(connection *router) *Client {
	c := &Client{etcd: clientv3.NewCtxClient(context.Background()), kv: etcdserverpb.NewKVClient(connection), router: connection}
	c.etcd.KV = clientv3.NewKVFromKVClient(c.kv, c.etcd)
	c.etcd.Watcher = clientv3.NewWatchFromWatchClient(etcdserverpb.NewWatchClient(connection), c.etcd)
	return c
}

// ListAlarms returns the active alarms of an external etcd cluster.
func (c *Client) ListAlarms(ctx context.Context) ([]*etcdserverpb.AlarmMember, error) {
	response, err := etcdserverpb.NewMaintenanceClient(c.router).Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET})
	return response.GetAlarms(), err
}

// NewExternalClient connects to an etcd cluster that the operator runs. Each endpoint has its own
// connection, because etcd's balancer keeps using a member that has lost its peers.
func NewExternalClient(endpoints []string, tlsConfig *tls.Config) (*Client, error) {
	var connections []grpc.ClientConnInterface
	c := newClient(&router{policy: FastRetries, getConnection: func(index int) grpc.ClientConnInterface { return connections[index%len(connections)] }})
	for _, endpoint := range endpoints {
		member, err := clientv3.New(clientv3.Config{
			Endpoints: []string{endpoint}, TLS: tlsConfig, Logger: zap.NewNop(),
			DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 2 * time.Second,
			DialOptions: []grpc.DialOption{grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)), grpc.WithConnectParams(grpc.ConnectParams{
				Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.5, MaxDelay: time.Second}, MinConnectTimeout: 2 * time.Second,
			})},
		})
		if err != nil {
			_ = c.etcd.Close() // It reports its own cancellation as an error.
			return nil, fmt.Errorf("connect to the external lock: %w", err)
		}
		context.AfterFunc(c.etcd.Ctx(), func() { _ = member.Close() })
		connections = append(connections, member.ActiveConnection())
	}
	return c, nil
}

// NewEmbeddedClient reaches the embedded members through the peer port of the nodes
// with the lock role. local may be nil.
func NewEmbeddedClient(pool *peer.Pool, getNodes func() []topology.Node, local LocalMember, policy RetryPolicy) *Client {
	// Each client has its own order, so those of a failed member spread over all others.
	seed := maphash.MakeSeed()
	getMember := func(index int) topology.NodeName {
		names := ListNodes(getNodes())
		if len(names) == 0 {
			return "" // Every call fails.
		}
		slices.SortFunc(names, func(a, b topology.NodeName) int {
			return cmp.Compare(maphash.Comparable(seed, a), maphash.Comparable(seed, b))
		})
		return names[index%len(names)]
	}
	c := newClient(&router{policy: policy, getConnection: func(index int) grpc.ClientConnInterface { return pool.Conn(getMember(index), peer.Commit) }})
	c.local, c.getMember = local, getMember
	return c
}

// HoldCallsUntil makes the calls of an embedded client wait until start is closed, unless they
// are hedged. It must precede the first call.
func (c *Client) HoldCallsUntil(start <-chan struct{}) { c.router.start = start }

// WithHedging returns a client for a sequencer, whose transactions do not wait for a silent
// member. Thousands of other clients must not multiply the load of a slow lock.
func (c *Client) WithHedging() *Client {
	hedged := *c
	hedged.isHedged = true
	return &hedged
}

// SelectMember returns the embedded member that gets this client's calls, after moving
// them to the next one if it is failed. It returns "" for an external lock.
func (c *Client) SelectMember(failed topology.NodeName) topology.NodeName {
	if c.getMember == nil {
		return ""
	}
	if index := c.router.index.Load(); c.getMember(int(index)) == failed {
		c.router.index.CompareAndSwap(index, index+1)
	}
	return c.getMember(int(c.router.index.Load()))
}

// PreferMember moves the calls of an embedded client to the one of memberCount members that has the least cost.
func (c *Client) PreferMember(memberCount int, getCost func(topology.NodeName) int) {
	first := c.router.index.Load()
	best := first
	for index := first + 1; c.getMember != nil && index < first+int64(memberCount); index++ {
		if getCost(c.getMember(int(index))) < getCost(c.getMember(int(best))) {
			best = index
		}
	}
	c.router.index.CompareAndSwap(first, best)
}

// ListNodes returns the names of the nodes with the lock role.
func ListNodes(nodes []topology.Node) (names []topology.NodeName) {
	for i := range nodes {
		if nodes[i].HasRole(topology.RoleLock) {
			names = append(names, nodes[i].Name)
		}
	}
	return names
}

// Etcd returns a client with KV and Watcher for keys outside RecordPrefix. Those
// keys are lost in a cold start, and a write may be applied twice.
func (c *Client) Etcd() *clientv3.Client { return c.etcd }

// FormatKey returns the key of a shard's record.
func FormatKey(id ct.LogID) string { return fmt.Sprintf("%s%x", RecordPrefix, id[:]) }

func newRead(key []byte) []*etcdserverpb.RequestOp {
	return []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestRange{RequestRange: &etcdserverpb.RangeRequest{Key: key}}}}
}

// NewSwap returns the transaction that replaces expected, or no value if it is
// empty, by next, and otherwise reads the key.
func NewSwap(key, expected, next []byte) *etcdserverpb.TxnRequest {
	condition := &etcdserverpb.Compare{Key: key, Target: etcdserverpb.Compare_VALUE, TargetUnion: &etcdserverpb.Compare_Value{Value: expected}}
	if len(expected) == 0 {
		condition.Target, condition.TargetUnion = etcdserverpb.Compare_VERSION, &etcdserverpb.Compare_Version{}
	}
	put := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: key, Value: next}}
	return &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{condition}, Success: []*etcdserverpb.RequestOp{{Request: put}}, Failure: newRead(key),
	}
}

// Get returns the shard's record, or nil, by a linearizable read.
func (c *Client) Get(ctx context.Context, id ct.LogID) ([]byte, error) {
	response, err := c.runTransaction(ctx, &etcdserverpb.TxnRequest{Success: newRead([]byte(FormatKey(id)))})
	return GetReadValue(response), err
}

func (c *Client) runTransaction(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if c.local == nil || !c.local.IsServing() {
		return c.runRemoteTransaction(ctx, request)
	}
	// The local member answers only after its own fsync, and only while it reaches the leader.
	type answer struct {
		response *etcdserverpb.TxnResponse
		isLocal  bool
	}
	delay := c.router.getHedgeDelay()
	if c.isHedged && c.router.hasOvertakenLocal.Load() {
		delay = 0
	}
	first, err := hedge.Read(ctx, []bool{true, false}, delay, func(ctx context.Context, isLocal bool) (_ answer, err error) {
		result := answer{isLocal: isLocal}
		if isLocal {
			result.response, err = c.router.measureAttempt(func() (*etcdserverpb.TxnResponse, error) { return c.local.RunTransaction(ctx, request) })
		} else {
			result.response, err = c.runRemoteTransaction(ctx, request)
		}
		return result, err
	})
	if err == nil {
		c.router.hasOvertakenLocal.Store(!first.isLocal)
	}
	return first.response, err
}

func (c *Client) runRemoteTransaction(ctx context.Context, request *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if c.isHedged {
		return c.router.hedgeTransaction(ctx, request)
	}
	return c.kv.Txn(ctx, request)
}

// GetReadValue returns the value that a transaction read, or nil.
func GetReadValue(response *etcdserverpb.TxnResponse) []byte {
	for _, result := range response.GetResponses() {
		if pairs := result.GetResponseRange().GetKvs(); len(pairs) > 0 {
			return pairs[0].Value
		}
	}
	return nil
}
