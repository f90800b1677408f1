package metadata

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"html/template"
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
func (b Builder) BuildIndexPage(start, end int) ([]byte, error) {
	type section struct {
		Name                                                         ct.ShardName
		Start, Limit, SubmissionURL, MonitoringURL, LogID, PublicKey string
	}
	var sections []section
	for i := start; i < end; i++ {
		shard, log := b.Shards[i], b.Logs[i]
		publicKey, err := x509.MarshalPKIXPublicKey(log.PublicKey)
		if err != nil {
			return nil, err
		}
		sections = append(sections, section{
			Name: shard.Name, Start: shard.NotAfterStart.UTC().Format(time.RFC3339), Limit: shard.NotAfterLimit.UTC().Format(time.RFC3339),
			SubmissionURL: shard.FormatSubmissionURL(), MonitoringURL: b.Settings.FormatMonitoringURL(shard),
			LogID: base64.StdEncoding.EncodeToString(log.ID[:]), PublicKey: base64.StdEncoding.EncodeToString(publicKey),
		})
	}
	var page bytes.Buffer
	err := indexTemplate.Execute(&page, sections)
	return page.Bytes(), err
}
