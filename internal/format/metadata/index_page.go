package metadata

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/base64"
	"html/template"
	"net"
	"net/url"
	"sync"
	"time"

	"navarretrust.example/tilelog/internal/format/ct"
)

var indexTemplate = template.Must(template.New("index").Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Certificate Transparency log</title>
<style>body { max-width: 52em; margin: 2em auto; font-family: system-ui } dd { font-family: monospace; overflow-wrap: anywhere }</style>
<h1>Certificate Transparency log</h1>
<p>This log implements <a href="https://c2sp.org/static-ct-api">static-ct-api</a>.
{{range .}}<h2>{{.Name}}</h2>
<dl>
<dt>Expiry times of certificates<dd>from {{.Start}}, before {{.Limit}}
<dt>Submission prefix<dd>{{.SubmissionURL}}
<dt>Monitoring prefix<dd>{{.MonitoringURL}}
<dt>Log ID<dd>{{.LogID}}
<dt>Public key<dd>{{.PublicKey}}
</dl>
<p><a href="/{{.Name}}/checkpoint">Checkpoint</a>, <a href="/{{.Name}}/ct/v1/get-roots">accepted roots</a>, <a href="/{{.Name}}/log.v3.json">metadata</a>
{{end}}`))

// BuildIndexPage returns an HTML page of the shards from index start up to end.
// hasTLS says whether the nodes' public listeners use TLS.
func (b Builder) BuildIndexPage(ctx context.Context, start, end int, hasTLS bool) ([]byte, error) {
	type section struct {
		Name                                                         ct.ShardName
		Start, Limit, SubmissionURL, MonitoringURL, LogID, PublicKey string
	}
	// During an outage, each ReadState lasts until its timeout.
	states := make([]ShardState, end)
	var group sync.WaitGroup
	for i := start; i < end; i++ {
		group.Go(func() { states[i] = b.ReadState(ctx, b.Shards[i]) })
	}
	group.Wait()
	var sections []section
	for i := start; i < end; i++ {
		shard, log := states[i].Shard, b.Logs[i]
		publicKey, err := x509.MarshalPKIXPublicKey(log.PublicKey)
		if err != nil {
			return nil, err
		}
		sections = append(sections, section{
			Name: shard.Name, Start: shard.NotAfterStart.UTC().Format(time.RFC3339), Limit: shard.NotAfterLimit.UTC().Format(time.RFC3339),
			SubmissionURL: adjustScheme(shard.FormatSubmissionURL(), hasTLS), MonitoringURL: adjustScheme(b.Settings.FormatMonitoringURL(shard), hasTLS),
			LogID: base64.StdEncoding.EncodeToString(log.ID[:]), PublicKey: base64.StdEncoding.EncodeToString(publicKey),
		})
	}
	var page bytes.Buffer
	err := indexTemplate.Execute(&page, sections)
	return page.Bytes(), err
}

// adjustScheme returns prefix with the scheme http if it names a loopback address of a cluster
// without TLS, as the prefixes of `tilelog dev` do. Any other host may be a proxy that terminates TLS.
func adjustScheme(prefix string, hasTLS bool) string {
	parsed, err := url.Parse(prefix)
	if err != nil || hasTLS || !net.ParseIP(parsed.Hostname()).IsLoopback() {
		return prefix
	}
	parsed.Scheme = "http"
	return parsed.String()
}
