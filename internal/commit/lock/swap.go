package lock

import (
	"context"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"navarretrust.example/tilelog/internal/format/ct"
)

// MaxSwapCount keeps a transaction and those nested in it within etcd's default of 128 operations.
const MaxSwapCount = 64

// Swap replaces a shard's record by Next if it equals one of Expected. An empty value
// stands for no record, and must be the only one.
type Swap struct {
	ID       ct.LogID
	Expected [][]byte
	Next     []byte
}

func nestTransaction(request *etcdserverpb.TxnRequest) *etcdserverpb.RequestOp {
	return &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestTxn{RequestTxn: request}}
}

func (s Swap) buildTransaction() *etcdserverpb.TxnRequest {
	key := []byte(FormatKey(s.ID))
	single := NewSwap(key, s.Expected[0], s.Next)
	if len(s.Expected) == 1 {
		return single
	}
	// etcd has no disjunction, so the branches are exchanged: the record is kept if it differs from
	// every expected value. Each such comparison fails for an absent key, which is excluded first.
	inverse := &etcdserverpb.TxnRequest{Success: single.Failure, Failure: single.Success}
	for _, expected := range s.Expected {
		inverse.Compare = append(inverse.Compare, &etcdserverpb.Compare{
			Key: key, Target: etcdserverpb.Compare_VALUE, Result: etcdserverpb.Compare_NOT_EQUAL, TargetUnion: &etcdserverpb.Compare_Value{Value: expected},
		})
	}
	return &etcdserverpb.TxnRequest{Compare: NewSwap(key, nil, nil).Compare, Failure: []*etcdserverpb.RequestOp{nestTransaction(inverse)}}
}

func (s Swap) getRecord(response *etcdserverpb.TxnResponse) []byte {
	for _, result := range response.GetResponses() {
		if result.GetResponsePut() != nil {
			return s.Next
		}
		if nested := result.GetResponseTxn(); nested != nil {
			return s.getRecord(nested)
		}
	}
	return GetReadValue(response)
}

// SwapRecords runs up to MaxSwapCount swaps of distinct shards in one transaction, and returns each
// record afterwards. Each succeeds or fails by itself. After an error they may have taken effect, or may still do so.
func (c *Client) SwapRecords(ctx context.Context, swaps []Swap) ([][]byte, error) {
	request := &etcdserverpb.TxnRequest{}
	for _, swap := range swaps {
		request.Success = append(request.Success, nestTransaction(swap.buildTransaction()))
	}
	records := make([][]byte, len(swaps))
	response, err := c.runTransaction(ctx, request)
	if err != nil {
		return records, err
	}
	if len(response.Responses) != len(swaps) {
		return records, fmt.Errorf("the lock returned %d results for %d swaps", len(response.Responses), len(swaps))
	}
	for i, swap := range swaps {
		records[i] = swap.getRecord(response.Responses[i].GetResponseTxn())
	}
	if c.getMember == nil {
		c.compactIfDue(response.Header.Revision)
	}
	return records, nil
}
