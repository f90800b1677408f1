package operatorserver

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"navarretrust.example/tilelog/internal/commit/lock"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
)

func TestOnlyKnownReadsAreNotLogged(t *testing.T) {
	for method, expected := range map[string]bool{
		"ListNodes": true, "ReadInventory": true, "Range": true,
		"DeleteRange": false, "Put": false, "Upload": false, "DeleteLog": false, "SetDraining": false, "RunCommand": false, "Readmit": false,
	} {
		require.Equal(t, expected, isReadOnly("/service/"+method, nil), method)
	}
	swap := lock.NewSwap([]byte("key"), nil, []byte("value"))
	require.False(t, isReadOnly("/service/Txn", swap))
	require.True(t, isReadOnly("/service/Txn", &etcdserverpb.TxnRequest{Success: swap.Failure}))
	require.False(t, isReadOnly("/service/Call", &protocolpb.Request{Operation: &protocolpb.Request_Fence{}}))
}
