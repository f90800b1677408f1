package remote

import (
	"context"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/storage/catalog"
	"navarretrust.example/tilelog/internal/storage/placement"
	"navarretrust.example/tilelog/internal/storage/segment"
	"navarretrust.example/tilelog/internal/storage/storagepb"
)

const (
	// maxCachedGroups bounds the location cache. A group has at most 768
	// holders and takes under 250 kB, whatever the size of the cluster.
	maxCachedGroups = 128
	locateTimeout   = 300 * time.Millisecond
	// locateInterval separates two Locate calls for one group.
	locateInterval = 2 * time.Second
	// searchWidth is the number of highest-ranked nodes that are asked for a
	// segment in addition to its cataloged holders.
	searchWidth = 9
)

// location is the outcome of one Locate call.
type location struct {
	// view is nil if the coordinator did not answer.
	view       catalog.View
	receivedAt time.Time
	// isStale is set once a segment was not on the nodes that view lists.
	isStale bool
}

func getGroup(id segment.ID) segment.ID {
	id.Index -= id.Index % storagepb.LocationGroupSize
	return id
}

// locateHolders returns the cataloged holders of segment id, which are only a hint,
// and whether the coordinator has answered.
func (c *Client) locateHolders(ctx context.Context, id segment.ID) (holders []topology.NodeName, hasCatalog bool) {
	table := c.GetTable()
	if len(table) <= placement.CopyCount {
		return table.Names(), false
	}
	cached, _ := c.locations.Get(getGroup(id))
	holders = cached.view.FindHolders(id.Index)
	if (len(holders) == 0 || cached.isStale) && time.Since(cached.receivedAt) >= locateInterval {
		results := make(chan location, 1)
		go func() {
			fetched := location{view: c.fetchLocations(ctx, table.ListCoordinatorCandidates(id.Log), id), receivedAt: time.Now()}
			c.locations.Add(getGroup(id), fetched)
			results <- fetched
		}()
		select {
		case cached = <-results:
			holders = cached.view.FindHolders(id.Index)
		case <-ctx.Done():
		}
	}
	return holders, cached.view != nil
}

// listFormerHolders returns the nodes that have lost segment id according to the
// last Locate call. They may have a damaged copy with intact tiles.
func (c *Client) listFormerHolders(id segment.ID) (names []topology.NodeName) {
	cached, _ := c.locations.Peek(getGroup(id))
	for name, inventory := range cached.view {
		if inventory.Lost.Contains(uint32(id.Index)) {
			names = append(names, name)
		}
	}
	return names
}

func (c *Client) invalidateLocation(id segment.ID) {
	if cached, found := c.locations.Peek(getGroup(id)); found {
		cached.isStale = true
		c.locations.Add(getGroup(id), cached)
	}
}

// fetchLocations returns nil if the coordinator gives no valid answer.
func (c *Client) fetchLocations(ctx context.Context, candidates []topology.NodeName, id segment.ID) catalog.View {
	// The outcome is cached, so it must not depend on one reader's cancellation.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), locateTimeout)
	defer cancel()
	response, err := callCoordinator(c, candidates, func(coordinator storagepb.CoordinatorClient) (*storagepb.Locations, error) {
		return coordinator.Locate(ctx, storagepb.EncodeID(id))
	})
	if err != nil {
		return nil
	}
	view := make(catalog.View, len(response.GetInventories()))
	for name, encoded := range response.GetInventories() {
		view[topology.NodeName(name)], err = catalog.ParseInventory(encoded)
		if err != nil {
			return nil
		}
	}
	return view
}
