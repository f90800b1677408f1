package client

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// readMergedCatalog returns the logs that any node lists, because a node's configuration may be outdated.
// Unreadable is nil if one node's catalog is complete, and no node lists more logs than the result has.
func (s CatalogSource) readMergedCatalog(ctx context.Context) (merged Catalog, _ error) {
	if len(s.NodeURLs) <= 1 {
		return s.ReadCatalog(ctx)
	}
	catalogs, errs := make([]Catalog, len(s.NodeURLs)), make([]error, len(s.NodeURLs))
	var reads sync.WaitGroup
	for i, nodeURL := range s.NodeURLs {
		reads.Go(func() { catalogs[i], errs[i] = ReadCatalog(ctx, s.Location, nodeURL) })
	}
	reads.Wait()
	hasCompleteCatalog := false
	for i, catalog := range catalogs {
		hasCompleteCatalog = hasCompleteCatalog || errs[i] == nil && catalog.Unreadable == nil
		merged.addCatalog(catalog)
	}
	// One node's file must not end the checks of a shard that another node serves.
	merged.InactiveOrigins = slices.DeleteFunc(merged.InactiveOrigins, func(origin string) bool {
		return slices.ContainsFunc(merged.Logs, func(log Log) bool { return log.Origin == origin })
	})
	for _, catalog := range catalogs {
		if !hasCompleteCatalog || catalog.countListedLogs() > merged.countListedLogs() {
			merged.Unreadable = errors.Join(merged.Unreadable, catalog.Unreadable)
		}
	}
	if len(merged.Logs) == 0 {
		return merged, errors.Join(errors.New("no node lists a usable static-ct-api log"), errors.Join(errs...))
	}
	return merged, nil
}

// addCatalog keeps the first key of each origin, and the first status that is declared with that key.
func (c *Catalog) addCatalog(other Catalog) {
	for _, log := range other.Logs {
		switch index := slices.IndexFunc(c.Logs, func(known Log) bool { return known.Origin == log.Origin }); {
		case index < 0:
			c.Logs = append(c.Logs, log)
		case c.Logs[index].isStatusAssumed && c.Logs[index].ID == log.ID:
			c.Logs[index] = log
		}
	}
	c.InactiveOrigins = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.InactiveOrigins, other.InactiveOrigins))))
}

func (c Catalog) countListedLogs() int {
	return len(c.Logs) + len(c.InactiveOrigins) + c.unreadableCount
}
