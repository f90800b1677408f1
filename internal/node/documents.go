package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"

	"navarretrust.example/tilelog/internal/commit/protocol"
	"navarretrust.example/tilelog/internal/commit/writeset"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/metadata"
	"navarretrust.example/tilelog/internal/frontend/public"
	"navarretrust.example/tilelog/internal/frontend/refusal"
	"navarretrust.example/tilelog/internal/frontend/tiles"
)

// listDocumentRoutes returns the handlers of the metadata files and cosigned checkpoints.
func (n *node) listDocumentRoutes(c *components) map[string]http.Handler {
	const jsonType, textType = "application/json", "text/plain; charset=utf-8"
	routes := map[string]http.Handler{}
	addRoute := func(directory, name, contentType string, build func(context.Context) ([]byte, error)) {
		document := public.Document{Endpoint: refusal.Endpoint(name), ContentType: contentType, Build: build}
		routes[path.Join("/", directory, name)] = document.NewHandler(c.refusals)
	}
	file := n.getFile()
	builder := file.newMetadataBuilder(c)
	cosigned := evidence.CosignedReader{Pool: c.pool, WriteSets: c.writeSets, HasWitnesses: len(n.config.OutsideEvidence.Witnesses) > 0}
	addRoute("", metadata.OperatorListPath, jsonType, builder.BuildOperatorList)
	for _, shard := range file.RetiredShards {
		addRoute(string(shard.Name), metadata.LogPath, jsonType, func(context.Context) ([]byte, error) { return builder.BuildRetiredLog(shard) })
	}
	addIndexPage := func(pagePath string, start, end int) {
		build := func(ctx context.Context) ([]byte, error) {
			return builder.BuildIndexPage(ctx, start, end, !n.config.PublicTLS.IsZero())
		}
		routes[pagePath] = public.Document{Endpoint: "index", ContentType: "text/html; charset=utf-8", Build: build}.NewHandler(c.refusals)
	}
	addIndexPage("/", 0, len(file.Logs))
	for i, log := range file.Logs {
		addIndexPage("/"+string(log.Name)+"/", i, i+1)
		routes["/"+string(log.Name)] = routes["/"+string(log.Name)+"/"]
		addRoute(string(log.Name), metadata.LogPath, jsonType, func(ctx context.Context) ([]byte, error) { return builder.BuildLog(ctx, i) })
		routes[path.Join("/", string(log.Name), evidence.CosignedPath)] = public.Document{
			Endpoint: evidence.CosignedPath, ContentType: textType, IsUncached: true,
			Build: func(ctx context.Context) ([]byte, error) { return cosigned.ReadNote(ctx, log) },
		}.NewHandler(c.refusals)
	}
	return routes
}

func (f *loadedFile) newMetadataBuilder(c *components) metadata.Builder {
	return metadata.Builder{
		Settings: f.Metadata, Shards: f.Shards, RetiredShards: f.RetiredShards, Logs: f.Logs, ReadEntry: c.tiles.ReadEntry,
		ReadState: c.readShardState,
	}
}

// buildMirroredMetadata returns a shard's metadata file as of a head whose lifecycle is committed.
func (n *node) buildMirroredMetadata(ctx context.Context, c *components, name ct.ShardName, head protocol.Head) ([]byte, error) {
	file := n.getFile()
	index := slices.Index(file.ShardNames(), name)
	if index < 0 {
		return nil, fmt.Errorf("shard %q is not configured", name)
	}
	state := metadata.ShardState{Shard: file.Shards[index], Head: head.TreeHead, IsFrozen: head.Lifecycle != protocol.Active, StatusTimestamp: head.StatusTimestamp}
	if head.Settings.Exists() {
		state.Shard = applySettings(state.Shard, head.Settings)
	}
	return file.newMetadataBuilder(c).BuildLogInState(ctx, index, state)
}

func (c *components) readShardState(ctx context.Context, shard config.Shard) metadata.ShardState {
	ctx, cancel := context.WithTimeout(ctx, tiles.ProbeTimeout)
	defer cancel()
	state := metadata.ShardState{Shard: shard}
	if description, err := c.writeSets.Describe(ctx, shard.Name); err == nil {
		state.Head, state.IsFrozen = description.Checkpoint.TreeHead, description.Frozen
	} else {
		state.Head, state.IsFrozen = c.writeSets.GetCommittedHead(shard.Name)
		state.IsNotCreated = errors.Is(err, writeset.ErrNotCreated)
	}
	state.StatusTimestamp = c.writeSets.GetStatusTimestamp(shard.Name, state.IsFrozen)
	if settings, err := c.writeSets.GetSettings(ctx, shard.Name); err == nil && settings.Exists() {
		state.Shard = applySettings(shard, settings)
	}
	return state
}
