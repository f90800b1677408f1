package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// AddChainPath is relative to a shard's prefix.
const AddChainPath = "ct/v1/add-chain"

// Response is a complete HTTP response.
type Response struct {
	StatusCode int
	Header     http.Header
	Body       []byte
}

// String formats the response for an error message.
func (response Response) String() string {
	return fmt.Sprintf("status %d with body %.300q", response.StatusCode, response.Body)
}

// SendRequest makes one attempt on a new connection.
func (cluster *Cluster) SendRequest(ctx context.Context, method, url string, body []byte) (Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return Response{}, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := cluster.client.Do(request)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return Response{StatusCode: response.StatusCode, Header: response.Header, Body: content}, err
}

func expectSuccess(response Response, err error) ([]byte, error) {
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("expected status 200, got %v", response)
	}
	return response.Body, err
}

// FetchBody sends a GET request and expects status 200.
func (cluster *Cluster) FetchBody(ctx context.Context, url string) ([]byte, error) {
	return expectSuccess(cluster.SendRequest(ctx, http.MethodGet, url, nil))
}

// EncodeChain returns the body of an add-chain request.
func EncodeChain(chain [][]byte) []byte {
	body, _ := json.Marshal(map[string][][]byte{"chain": chain}) // Byte slices always encode.
	return body
}

// GetShardURL returns the URL of path under the shard's prefix on this node.
func (node *Node) GetShardURL(path string) string {
	return node.URL + "/" + node.cluster.Target.Logs[0].Name + "/" + path
}

// SubmitChain posts chain to add-chain once. VerifyHistory later checks the receipt, if any.
func (node *Node) SubmitChain(ctx context.Context, chain [][]byte) (Response, error) {
	cluster, request := node.cluster, EncodeChain(chain)
	response, err := cluster.SendRequest(ctx, http.MethodPost, node.GetShardURL(AddChainPath), request)
	if err == nil && response.StatusCode == http.StatusOK {
		cluster.receiptsMutex.Lock()
		defer cluster.receiptsMutex.Unlock()
		cluster.receipts = append(cluster.receipts, receipt{request, response.Body})
	}
	return response, err
}

type receipt struct{ request, response []byte }

// verifyReceipts resubmits every chain that SubmitChain logged. A lost entry
// would get a new timestamp.
func (cluster *Cluster) verifyReceipts(ctx context.Context) error {
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *Node) bool { return !node.Process().IsAlive() })
	for index, original := range cluster.receipts {
		var body []byte
		err := WaitUntil(ctx, func() (err error) {
			body, err = expectSuccess(cluster.SendRequest(ctx, http.MethodPost, nodes[index%len(nodes)].GetShardURL(AddChainPath), original.request))
			return err
		})
		if err != nil {
			return fmt.Errorf("resubmit a logged chain: %w", err)
		}
		if !bytes.Equal(body, original.response) {
			return fmt.Errorf("a resubmission returned %s, expected the original receipt %s", body, original.response)
		}
	}
	return nil
}

// Checkpoint is a checkpoint whose signature has not been verified.
type Checkpoint struct {
	TreeSize int64
	RootHash string
	// Text is the whole note. It differs for each commit, even at one tree size.
	Text string
}

// ReadCheckpoint fetches the shard's checkpoint once.
func (node *Node) ReadCheckpoint(ctx context.Context) (Checkpoint, error) {
	body, err := node.cluster.FetchBody(ctx, node.GetShardURL("checkpoint"))
	if err != nil {
		return Checkpoint{}, err
	}
	checkpoint := Checkpoint{Text: string(body)}
	_, err = fmt.Sscanf(checkpoint.Text, "%s\n%d\n%s\n", new(string), &checkpoint.TreeSize, &checkpoint.RootHash)
	return checkpoint, err
}

// WaitForWrites waits until each node has returned a receipt for a new certificate.
func WaitForWrites(ctx context.Context, nodes ...*Node) error {
	return waitForEach(ctx, nodes, func(node *Node) error {
		chain, err := node.cluster.IssueChain(0)
		if err != nil {
			return err
		}
		_, err = expectSuccess(node.SubmitChain(ctx, chain))
		return err
	})
}
