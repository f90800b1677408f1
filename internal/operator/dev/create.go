package dev

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"navarretrust.example/tilelog/internal/base/wait"
	"navarretrust.example/tilelog/internal/cluster/peer"
	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/commit/sequencer"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/format/ct"
)

// CreateShards creates, as the operator, each shard in the named node's
// configuration that does not exist yet. It retries until ctx ends. Call it only
// for keys that have never signed a receipt.
func CreateShards(ctx context.Context, bundles bundle.Directory, name topology.NodeName) error {
	node, err := config.Load(bundles.ConfigFile(name))
	if err != nil {
		return err
	}
	credentials, err := peer.LoadCredentials(bundles.OperatorFiles())
	if err != nil {
		return err
	}
	pool := peer.NewPool(credentials)
	defer pool.Close()
	for _, seed := range node.Seeds {
		pool.SetAddress(seed.Name, seed.Address)
	}
	client := sequencer.NewClient(sequencer.ClientOptions{Pool: pool, Nodes: node.SeedNodes, Shards: node.ShardNames()})
	var keys config.Keys
	for _, shard := range node.Shards {
		shard.PrivateKeyFile = ""
		if err := keys.AddShard(shard); err != nil {
			return err
		}
	}
	var group errgroup.Group
	for _, log := range keys.Logs {
		group.Go(func() error {
			if err := createShard(ctx, client, log.Name); err != nil {
				return err
			}
			return config.MarkKeyUsed(bundles.OperatorDirectory(), log.ID)
		})
	}
	return group.Wait()
}

func createShard(ctx context.Context, client *sequencer.Client, shard ct.ShardName) error {
	for {
		err := client.Create(ctx, shard)
		if err == nil || errors.Is(err, sequencer.ErrAlreadyExists) {
			return nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return fmt.Errorf("create shard %s: %w", shard, err)
		}
	}
}
