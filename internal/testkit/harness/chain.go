package harness

import (
	"crypto/rand"
	"time"

	"navarretrust.example/tilelog/internal/testkit/testca"
)

// ChainOptions describes a chain. The zero value is an ordinary certificate for the first shard.
type ChainOptions struct {
	ShardIndex     int
	Precertificate bool
	// HasNewIssuer makes a new intermediate sign the leaf.
	HasNewIssuer bool
	// LeafPaddingBytes enlarges the leaf, and IssuerPaddingBytes the new intermediate.
	LeafPaddingBytes, IssuerPaddingBytes int
}

// IssueChain returns a new certificate for the shard, followed by its issuers.
func (cluster *Cluster) IssueChain(shardIndex int) ([][]byte, error) {
	return cluster.IssueCustomChain(ChainOptions{ShardIndex: shardIndex})
}

// IssueCustomChain returns a new leaf, followed by its issuers.
func (cluster *Cluster) IssueCustomChain(options ChainOptions) (chain [][]byte, err error) {
	issuer := cluster.authority.Issuers[testca.IssuerIndex(testca.P256, 0)]
	leafOptions := testca.LeafOptions{
		NotBefore: time.Now(), NotAfter: cluster.Target.Logs[options.ShardIndex].NotAfterLimit.Add(-time.Second),
		Precertificate: options.Precertificate, PaddingBytes: options.LeafPaddingBytes,
	}
	_, _ = rand.Read(leafOptions.Seed[:])
	if options.HasNewIssuer {
		if issuer, err = issuer.IssueSubordinate(leafOptions.Seed, options.IssuerPaddingBytes); err != nil {
			return nil, err
		}
	}
	leaf, err := issuer.IssueLeaf(leafOptions)
	return append([][]byte{leaf.DER}, issuer.Chain...), err
}
