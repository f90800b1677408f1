package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/protocol/protocolpb"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/operator"
	"navarretrust.example/tilelog/internal/testkit/harness"
)

// generator sends new entries with the credentials of the first node.
type generator struct {
	options    options
	pool       *peer.Pool
	connection *operator.Connection
	client     *sequencer.Client
	shards     []ct.ShardName
	templates  []sequencer.Submission
	// watermarks has a recent committed size of each shard.
	watermarks []atomic.Uint64

	mutex  sync.Mutex
	totals loadTotals
}

type loadTotals struct {
	committedCount, refusedCount int
	// latencies has one element per request, from its scheduled time.
	latencies []time.Duration
}

func newGenerator(ctx context.Context, cluster *harness.Dev, o options) (*generator, error) {
	templates, err := readTemplates(o.tileDirectory)
	if err != nil {
		return nil, err
	}
	node, err := config.Load(cluster.Nodes[0].GetConfigFile())
	if err != nil {
		return nil, err
	}
	credentials, err := peer.LoadCredentials(node.ClusterTLS)
	if err != nil {
		return nil, err
	}
	g := &generator{options: o, pool: peer.NewPool(credentials), shards: node.ShardNames(), templates: templates, watermarks: make([]atomic.Uint64, o.shardCount)}
	if g.connection, err = operator.Connect(ctx, cluster.GetBundles().OperatorDirectory()); err != nil {
		return nil, err
	}
	for _, member := range g.connection.Table.Nodes() {
		g.pool.SetAddress(member.Name, member.Address)
	}
	g.client = sequencer.NewClient(sequencer.ClientOptions{Pool: g.pool, Nodes: g.connection.Table.Nodes, Shards: g.shards, WriteSets: g.connection.WriteSets})
	return g, nil
}

func (g *generator) close() {
	g.pool.Close()
	g.connection.Close()
}

// readTemplates replaces each issuer, which a tile only names, by a short string.
func readTemplates(directory string) (templates []sequencer.Submission, _ error) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		leaves, err := ct.ParseLeaves(content)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		for _, leaf := range leaves {
			entry, template := leaf.Entry(), sequencer.Submission{}
			for i, fingerprint := range entry.Chain {
				template.Issuers = append(template.Issuers, ct.NewIssuer(fingerprint[:]))
				entry.Chain[i] = template.Issuers[i].Fingerprint
			}
			if template.Leaf, err = entry.Encode(); err != nil {
				return nil, err
			}
			templates = append(templates, template)
		}
	}
	if len(templates) == 0 {
		return nil, fmt.Errorf("%s has no data tile", directory)
	}
	return templates, nil
}

// batch is a request that is sent repeatedly.
type batch struct {
	submissions []sequencer.Submission
	// serials has the bytes that make each submission unique: a part of its serial number, and the same in its precertificate.
	serials [][][]byte
}

func (g *generator) newBatch(firstTemplate int) *batch {
	// These bytes lie within a serial number of 16 bytes or more, both in a certificate and in a TBSCertificate.
	const serialOffset, serialLength, certificateHeaderLength = 17, 8, 4
	b := &batch{}
	for i := range g.options.batchSize {
		submission := g.templates[(firstTemplate+i)%len(g.templates)]
		submission.Leaf, _, _ = ct.CutLeaf(bytes.Clone(submission.Leaf.Bytes())) // The template was parsed.
		entry := submission.Leaf.Entry()
		serials := [][]byte{entry.Certificate[serialOffset:][:serialLength]}
		if entry.IsPrecertificate {
			serials = append(serials, entry.Precertificate[certificateHeaderLength+serialOffset:][:serialLength])
		}
		b.submissions, b.serials = append(b.submissions, submission), append(b.serials, serials)
	}
	return b
}

// sendBatches runs until ctx ends.
func (g *generator) sendBatches(ctx context.Context) error {
	idle := make(chan *batch, g.options.maxBatchCount)
	for i := range g.options.maxBatchCount {
		idle <- g.newBatch(i * g.options.batchSize)
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	startTime := time.Now()
	for count := 0; ctx.Err() == nil; count++ {
		b, scheduledTime := <-idle, time.Now()
		if g.options.rate > 0 {
			scheduledTime = startTime.Add(time.Duration(count*g.options.batchSize) * time.Second / time.Duration(g.options.rate))
			wait.Sleep(ctx, time.Until(scheduledTime))
		}
		requests.Go(func() {
			g.sendBatch(ctx, b, count%len(g.shards), scheduledTime)
			idle <- b
		})
	}
	return nil
}

func (g *generator) sendBatch(ctx context.Context, b *batch, shardIndex int, scheduledTime time.Time) {
	const refusalDelay = 20 * time.Millisecond
	watermark := &g.watermarks[shardIndex]
	for i, serials := range b.serials {
		b.submissions[i].Watermark = ct.TreeSize(watermark.Load())
		serial := rand.Uint64()
		for _, field := range serials {
			binary.BigEndian.PutUint64(field, serial)
		}
	}
	results, _ := g.client.Submit(ctx, g.shards[shardIndex], b.submissions) // After an error, all count as refused.
	committedCount := 0
	for _, result := range results {
		if result.Outcome == sequencer.Committed {
			committedCount++
			watermark.Store(uint64(result.Index))
		}
	}
	g.mutex.Lock()
	g.totals.committedCount += committedCount
	g.totals.refusedCount += len(b.submissions) - committedCount
	g.totals.latencies = append(g.totals.latencies, time.Since(scheduledTime))
	g.mutex.Unlock()
	if committedCount == 0 {
		wait.Sleep(ctx, refusalDelay)
	}
}

// hasRecentEntries reports whether member has accepted all that the first shard had committed 200 ms earlier.
func (g *generator) hasRecentEntries(ctx context.Context, member topology.NodeName) bool {
	expectedSize := ct.TreeSize(g.watermarks[0].Load())
	wait.Sleep(ctx, 200*time.Millisecond)
	query := &protocolpb.Request{Shard: string(g.shards[0]), Operation: &protocolpb.Request_Query{Query: &protocolpb.Query{}}}
	response, err := writeset.Transport{Pool: g.pool}.Call(ctx, member, query)
	if err != nil {
		return false
	}
	report, err := protocol.ParseReport(member, response, 0)
	return err == nil && report.Head.Size >= expectedSize
}

// takeTotals returns the totals since its last call.
func (g *generator) takeTotals() (totals loadTotals) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	totals, g.totals = g.totals, loadTotals{}
	return totals
}
