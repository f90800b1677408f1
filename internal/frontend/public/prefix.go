package public

import (
	"cmp"
	"net/url"
	"slices"
	"strings"

	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/metadata"
)

// Prefixes maps the shards' advertised URLs to the paths /NAME/, which every host name serves.
// The zero value maps none.
type Prefixes struct {
	// routesByHost has the most specific route first.
	routesByHost map[string][]prefixRoute
	// isTopLevel has the first path elements that a shard at the root of a host name does not shadow.
	isTopLevel map[string]bool
}

type prefixRoute struct {
	config.Prefix
	shardPath string
}

// NewPrefixes includes the retired shards, whose metadata is still served.
func NewPrefixes(node *config.Node) Prefixes {
	p := Prefixes{routesByHost: map[string][]prefixRoute{}, isTopLevel: map[string]bool{"health": true, metadata.OperatorListPath: true}}
	shards := slices.Clone(node.Shards)
	for _, retired := range node.RetiredShards {
		shards = append(shards, retired.Shard)
	}
	for _, shard := range shards {
		p.isTopLevel[string(shard.Name)] = true
		for _, prefix := range node.Metadata.ListPrefixes(shard) {
			p.routesByHost[prefix.Host] = append(p.routesByHost[prefix.Host], prefixRoute{prefix, "/" + string(shard.Name) + "/"})
		}
	}
	for host, routes := range p.routesByHost {
		slices.SortStableFunc(routes, func(a, b prefixRoute) int { return cmp.Or(len(b.Path)-len(a.Path), len(b.Port)-len(a.Port)) })
		if !slices.ContainsFunc(routes, func(route prefixRoute) bool { return route.Path != route.shardPath }) {
			delete(p.routesByHost, host)
		}
	}
	return p
}

// ResolvePath replaces an advertised prefix of path by /NAME/. host is the request's Host field.
func (p Prefixes) ResolvePath(host, path string) string {
	if len(p.routesByHost) == 0 {
		return path
	}
	authority := url.URL{Host: host}
	for _, route := range p.routesByHost[strings.ToLower(strings.TrimSuffix(authority.Hostname(), "."))] {
		rest, isMatch := strings.CutPrefix(path, route.Path)
		if !isMatch || route.Port != "" && route.Port != authority.Port() {
			continue
		}
		if first, _, _ := strings.Cut(rest, "/"); route.Path == "/" && p.isTopLevel[first] {
			break
		}
		return route.shardPath + rest
	}
	return path
}

// SetPrefixes replaces the prefixes for later requests.
func (s *Server) SetPrefixes(prefixes Prefixes) { s.router.prefixes.Store(&prefixes) }
