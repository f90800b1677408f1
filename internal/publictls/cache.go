package publictls

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/acme/autocert"
	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	grpcpeer "google.golang.org/grpc/peer"

	"navarretrust.example/tilelog/internal/peer"
	"navarretrust.example/tilelog/internal/publictls/publictlspb"
	"navarretrust.example/tilelog/internal/topology"
)

// The entry names that autocert uses, besides the domain itself.
const (
	accountKeyEntry = "acme_account+key"
	challengeSuffix = "+token"
)

const peerTimeout = time.Second

var publicRoles = []topology.Role{topology.RoleSubmit, topology.RoleRead}

// clusterCache is an autocert.Cache that writes to the local disk and reads from
// every public node. It needs no lock, and keeps private keys off the other nodes.
type clusterCache struct {
	publictlspb.UnimplementedCacheServer
	autocert.DirCache
	options ACMEOptions
	// reads bounds the calls that unauthenticated challenge handshakes cause.
	reads singleflight.Group
}

func listPublicNodes(nodes []topology.Node) (names []topology.NodeName) {
	for _, node := range nodes {
		if node.State != topology.StateDown && slices.ContainsFunc(publicRoles, node.HasRole) {
			names = append(names, node.Name)
		}
	}
	return names
}

// parseExpiry returns the zero time unless content has a key and its certificate.
func parseExpiry(content []byte) time.Time {
	certificate, err := tls.X509KeyPair(content, content)
	if err != nil {
		return time.Time{}
	}
	return certificate.Leaf.NotAfter
}

// readLocalEntry treats an unknown name and damaged content as absent.
func (c *clusterCache) readLocalEntry(ctx context.Context, name string) []byte {
	if !slices.Contains([]string{c.options.Domain, c.options.Domain + challengeSuffix, accountKeyEntry}, name) {
		return nil
	}
	content, _ := c.DirCache.Get(ctx, name) // An error leaves no content.
	if block, _ := pem.Decode(content); block != nil {
		if _, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
			return content
		}
	}
	return nil
}

// GetEntry implements the Cache service.
func (c *clusterCache) GetEntry(ctx context.Context, request *publictlspb.EntryRequest) (*publictlspb.Entry, error) {
	if err := peer.RequireRole(ctx, publicRoles...); err != nil {
		return nil, err
	}
	return &publictlspb.Entry{Content: c.readLocalEntry(ctx, request.Name)}, nil
}

// Get returns the version of an entry that expires last.
func (c *clusterCache) Get(ctx context.Context, name string) ([]byte, error) {
	result, _, _ := c.reads.Do(name, func() (any, error) { return c.findNewestEntry(ctx, name), nil })
	if content := result.([]byte); len(content) > 0 {
		return content, nil
	}
	return nil, autocert.ErrCacheMiss
}

func (c *clusterCache) findNewestEntry(ctx context.Context, name string) []byte {
	local := c.readLocalEntry(ctx, name)
	newest := local
	for _, content := range c.fetchEntries(ctx, name) {
		if len(newest) == 0 || parseExpiry(content).After(parseExpiry(newest)) {
			newest = content
		}
	}
	if !bytes.Equal(newest, local) && name != c.options.Domain+challengeSuffix {
		if err := c.Put(ctx, name, newest); err != nil {
			slog.Warn("cannot store another node's ACME entry", "name", name, "error", err)
		}
	}
	return newest
}

// fetchEntries returns nil for each node that lacks the entry or does not answer.
func (c *clusterCache) fetchEntries(ctx context.Context, name string) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	sources := slices.DeleteFunc(listPublicNodes(c.options.Nodes()), func(source topology.NodeName) bool { return source == c.options.Name })
	contents := make([][]byte, len(sources))
	var group sync.WaitGroup
	for i, source := range sources {
		group.Go(func() {
			var responder grpcpeer.Peer
			entry, err := publictlspb.NewCacheClient(c.options.Pool.Conn(source, peer.Read)).GetEntry(ctx, &publictlspb.EntryRequest{Name: name}, grpc.Peer(&responder))
			// Roles in the membership table are not certified.
			if err == nil && peer.RequireRole(grpcpeer.NewContext(ctx, &responder), publicRoles...) == nil {
				contents[i] = entry.Content
			}
		})
	}
	group.Wait()
	return contents
}
