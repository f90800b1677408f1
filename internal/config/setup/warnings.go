package setup

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"navarretrust.example/tilelog/internal/cluster/topology"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/config/bundle"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/roots"
)

// The limits of Chrome's log policy. Apple's has none for static-ct-api logs.
const (
	minRangeMonths   = 3
	maxRangeMonths   = 12
	minCoverageYears = 3
	// A monitor must be able to read at minReadFactor times the log's growth, which is assumed to be at most growthPerSecond entries.
	minReadFactor, growthPerSecond = 1.5, 3000
	monitorRootName                = "Merge Delay Monitor Root"
)

// listWarnings returns the settings that are correct only in unusual deployments. Like
// validate, it needs a plan with all of the file's shards.
func (f *clusterFile) listWarnings(plan bundle.Plan) (p config.Problems) {
	f.comparePublicTLS(&p, plan)
	f.checkZones(&p, plan.Nodes)
	if f.Metadata.IntendedUse != config.TestUse {
		f.checkRanges(&p, plan.Shards)
		f.checkReadLimit(&p)
		f.checkMonitorRoot(&p, plan.SourceDirectory)
	}
	for i := range p {
		p[i].Message = "warning: " + p[i].Message
	}
	return p
}

func (f *clusterFile) checkZones(p *config.Problems, configured []config.Node) {
	nodes := make([]topology.Node, len(configured))
	for i, node := range configured {
		nodes[i] = node.AsSeed().AsNode()
	}
	for _, zone := range topology.ListCriticalZones(nodes, cmp.Or(f.WriteSetSize, 3)) {
		p.Require(false, "nodes", "the loss of zone %q would stop the log, because too few hosts in other zones have the roles %v", zone.Name, zone.Roles)
	}
}

// comparePublicTLS finds what works only if a proxy serves clients with another scheme or certificate.
func (f *clusterFile) comparePublicTLS(p *config.Problems, plan bundle.Plan) {
	if f.PublicTLS.IsZero() {
		return
	}
	p.Require(f.isHTTPS(), "url", "the scheme is http, but with public_tls the nodes accept only https")
	field, leaf := "public_tls.acme.domain", &x509.Certificate{DNSNames: f.PublicTLS.ACME.ListDomains()}
	if path := f.PublicTLS.CertificateFile; filepath.IsAbs(path) {
		return
	} else if path != "" {
		field = "public_tls.certificate_file"
		chain, err := roots.ReadChainFile(filepath.Join(plan.SourceDirectory, path))
		if err == nil {
			leaf, err = x509.ParseCertificate(chain[0])
		}
		if err != nil {
			return // validate has loaded the file as a node does.
		}
	}
	urls := []string{f.URL}
	for i, shard := range plan.Shards {
		if !f.Shards[i].Retired {
			urls = append(urls, shard.FormatSubmissionURL())
		}
	}
	for _, url := range urls {
		host := config.ParsePrefix(url).Host
		p.Require(leaf.VerifyHostname(host) == nil, field, "the certificate does not cover %s; clients will refuse it unless a proxy terminates their TLS", host)
	}
}

// checkRanges finds the NotAfter ranges with which browsers do not accept a log.
func (f *clusterFile) checkRanges(p *config.Problems, shards []config.Shard) {
	var indexes []int
	for i := range shards {
		if !f.Shards[i].Retired {
			indexes = append(indexes, i)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return shards[a].NotAfterStart.Compare(shards[b].NotAfterStart) })
	coveredUntil := shards[indexes[0]].NotAfterStart
	for _, i := range indexes {
		start, limit, prefix := shards[i].NotAfterStart, shards[i].NotAfterLimit, fmt.Sprintf("shards[%d].", i)
		p.Require(!limit.Before(start.AddDate(0, minRangeMonths, 0)) && !limit.After(start.AddDate(0, maxRangeMonths, 0)), prefix+"not_after_limit",
			"the range is %.0f days long, but Chrome's log policy requires %d to %d months", limit.Sub(start).Hours()/24, minRangeMonths, maxRangeMonths)
		p.Require(!start.After(coveredUntil), prefix+"not_after_start",
			"no shard accepts a NotAfter from %s until this time, but Chrome's log policy requires contiguous ranges", coveredUntil.Format(time.RFC3339))
		p.Require(shards[i].FreezeAt.IsZero() || !shards[i].FreezeAt.Before(limit), prefix+"freeze_at",
			"precedes not_after_limit, but Chrome's log policy requires a log to accept certificates until its range ends")
		if limit.After(coveredUntil) {
			coveredUntil = limit
		}
	}
	p.Require(!coveredUntil.Before(time.Now().AddDate(minCoverageYears, 0, 0)), "shards",
		"the last range ends on %s, but Chrome's log policy expects shards for at least %d years ahead", coveredUntil.Format(time.DateOnly), minCoverageYears)
}

func (f *clusterFile) checkReadLimit(p *config.Problems) {
	// Each data tile also needs its hash tile.
	maxGrowth := float64(f.ClientLimits.ReadsPerSecond) * ct.TileWidth / 2 / minReadFactor
	p.Require(maxGrowth == 0 || maxGrowth >= growthPerSecond, "client_limits.reads_per_second",
		"Chrome's log policy requires that a monitor can read at %v times the growth rate, so with this limit all shards together may grow by only %.0f entries a second", minReadFactor, maxGrowth)
}

// checkMonitorRoot skips the roots that are on the hosts or in a CCADB report, which lists that root.
func (f *clusterFile) checkMonitorRoot(p *config.Problems, sourceDirectory string) {
	if f.CCADBURL != "" || slices.ContainsFunc(f.RootsFiles, filepath.IsAbs) {
		return
	}
	var files roots.Files
	for _, path := range f.RootsFiles {
		files.Roots = append(files.Roots, filepath.Join(sourceDirectory, path))
	}
	set, err := roots.Load(files)
	p.Require(err != nil || slices.ContainsFunc(set.Certificates(), func(der []byte) bool { return bytes.Contains(der, []byte(monitorRootName)) }), "roots_files",
		"Chrome's log policy requires Google's %s among the accepted roots", monitorRootName)
}
