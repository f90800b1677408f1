package member

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/testkit/testutil"
)

// See journal/bug-any-node-writes-membership.md.
func TestReadNodeCannotWriteRecordsOfOtherNodes(t *testing.T) {
	t.Parallel()
	c := startMembers(t, 1)
	const original = `{"version":1,"name":"n1","host":"h1","roles":["lock"],"address":"127.0.0.1:1","state":"ready"}`
	readRecord := func() (value string, revision int64) {
		response := testutil.Must(c.client.Etcd().Get(t.Context(), "/nodes/n1"))
		return string(response.Kvs[0].Value), response.Kvs[0].ModRevision
	}
	for _, role := range []topology.Role{topology.RoleRead, topology.RoleStorage} {
		testutil.Must(c.client.Etcd().Put(t.Context(), "/nodes/n1", original))
		client := lock.NewEmbeddedClient(c.peers.Add("writer-"+topology.NodeName(role), role).Pool, c.peers.Nodes, nil, lock.FastRetries)
		runOperation := func(operation clientv3.Op) (code codes.Code) {
			testutil.WaitUntil(t, time.Minute, "the lock accepts or denies the write", func() bool {
				_, err := client.Etcd().Do(t.Context(), operation)
				code = status.Code(err)
				return code == codes.OK || code == codes.PermissionDenied
			})
			return code
		}
		putFields := func(fields string) clientv3.Op {
			return clientv3.OpPut("/nodes/n1", strings.TrimSuffix(original, "}")+","+fields+"}")
		}
		newSwap := func(success, failure []clientv3.Op) clientv3.Op {
			_, revision := readRecord()
			return clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.ModRevision("/nodes/n1"), "=", revision)}, success, failure)
		}
		putOwn := func(fields string) clientv3.Op {
			return clientv3.OpPut("/nodes/writer-"+string(role), `{"name":"writer-`+string(role)+`",`+fields+"}")
		}
		for name, operation := range map[string]clientv3.Op{
			"roots":                 clientv3.OpPut("/roots/v1/records/nodes/n1", "{}"),
			"import":                clientv3.OpPut("/imports/00/state", "{}"),
			"empty record":          clientv3.OpPut("/nodes/n1", "{}"),
			"newer version":         clientv3.OpPut("/nodes/x", `{"version": 2}`),
			"new node":              clientv3.OpPut("/nodes/x", `{"name":"x","state":"down"}`),
			"deletion":              clientv3.OpDelete("/nodes/n1"),
			"drain":                 newSwap([]clientv3.Op{putFields(`"draining":true`)}, nil),
			"unconditional report":  putFields(`"suspected":true`),
			"report after conflict": newSwap(nil, []clientv3.Op{putFields(`"suspected":true`)}),
			"own newer version":     putOwn(`"version":2`),
			"own other role":        putOwn(`"roles":["lock"]`),
			"own large record":      putOwn(`"fault":"` + strings.Repeat("x", 1<<20) + `"`),
		} {
			require.Equal(t, codes.PermissionDenied, runOperation(operation), "%s by %s", name, role)
		}
		require.Equal(t, role == topology.RoleStorage, runOperation(clientv3.OpPut("/segments/00/writer", "")) == codes.OK)
		require.Equal(t, codes.OK, runOperation(putOwn(`"roles":["`+string(role)+`"]`)))

		// A report of a failure changes no other field.
		for fields, expected := range map[string]string{
			`"state":"down","removed":true`:    strings.Replace(original, "ready", "down", 1),
			`"suspected":true,"draining":true`: strings.Replace(original, "}", `,"suspected":true}`, 1),
		} {
			testutil.Must(c.client.Etcd().Put(t.Context(), "/nodes/n1", original))
			require.Equal(t, codes.OK, runOperation(newSwap([]clientv3.Op{putFields(fields), clientv3.OpPut("/nodes/~sequence", "1")}, nil)))
			value, _ := readRecord()
			require.JSONEq(t, expected, value)
		}
	}
}
