package client

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"navarretrust.example/tilelog/internal/format/metadata"
)

// browserList is a version 3 log list, as Chrome and Apple publish it. It omits the RFC 6962 logs.
type browserList struct {
	Operators []struct {
		TiledLogs []browserLog `json:"tiled_logs"`
	} `json:"operators"`
}

type browserLog struct {
	metadata.Log
	// State has at most one key.
	State map[string]json.RawMessage `json:"state"`
}

// statusByState omits "pending", so that FindByNotAfter prefers a log whose SCTs the browser accepts.
var statusByState = map[string]metadata.Status{
	"qualified": metadata.Active, "usable": metadata.Active, "readonly": metadata.ReadOnly, "retired": metadata.Inactive, "rejected": metadata.Inactive,
}

// addBrowserLogs returns an error for each unusable log. With nodeURL, it skips the logs that this node does not list.
func (c *Catalog) addBrowserLogs(ctx context.Context, list browserList, nodeURL string) (errs []error) {
	var served metadata.OperatorList
	if nodeURL != "" {
		content, err := c.fetchDocument(ctx, joinURL(nodeURL, metadata.OperatorListPath))
		if err == nil {
			err = json.Unmarshal(content, &served)
		}
		if err != nil {
			return []error{fmt.Errorf("read the shards of %s: %w", nodeURL, err)}
		}
	}
	for _, operator := range list.Operators {
		for _, log := range operator.TiledLogs {
			for state := range log.State {
				log.Status = statusByState[state]
			}
			switch index := slices.Index(served.Logs, joinURL(log.SubmissionURL, metadata.LogPath)); {
			case index < 0 && nodeURL != "":
				continue
			case index >= 0 && index < len(served.ShardNames):
				log.ShardName = served.ShardNames[index]
			}
			if err := c.addFile(log.Log, nodeURL); err != nil {
				errs = append(errs, fmt.Errorf("log %q: %w", log.Description, err))
			}
		}
	}
	return errs
}
