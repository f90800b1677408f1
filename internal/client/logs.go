// Package client submits to, reads and monitors any c2sp.org/static-ct-api log. It
// trusts the metadata that gives it a log's key, and verifies everything else.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"navarretrust.example/tilelog/internal/base/httpclient"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/metadata"
)

const maxListedLogs = 256

// Log is one shard at one address. Its name is the one in its metadata, or the last element of its origin.
type Log struct {
	*ct.Log
	// Interval is zero for a log that accepts any NotAfter.
	Interval metadata.Interval
	Status   metadata.Status
	// isStatusAssumed means that the metadata has no status, or says isNotCreated.
	isStatusAssumed, isNotCreated bool
	// SubmissionURL and MonitoringURL end in a slash.
	SubmissionURL, MonitoringURL string
	// externalMonitoringURL is the monitoring prefix in the metadata, unless that is the submission prefix. ViaNode keeps it.
	externalMonitoringURL string
	// nodeURLs are the tilelog nodes to which requests fail over.
	nodeURLs []string
}

// ViaNode returns the log as the tilelog node at nodeURL serves it.
func (l Log) ViaNode(nodeURL string) Log {
	l.SubmissionURL = joinURL(nodeURL, string(l.Name)+"/")
	l.MonitoringURL = l.SubmissionURL
	return l
}

func joinURL(prefix, suffix string) string { return strings.TrimRight(prefix, "/") + "/" + suffix }

func checkURL(text string) error {
	if parsed, err := url.Parse(text); err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Host == "" {
		return fmt.Errorf("%q is not an https or http URL", text)
	}
	return nil
}

// Catalog is the content of an operator list.
type Catalog struct {
	Logs []Log
	// InactiveOrigins are the listed logs that are shut down.
	InactiveOrigins []string
	// Unreadable names the listed logs that are missing from Logs, or is nil. One halted
	// shard must not keep a client from the others.
	Unreadable      error
	unreadableCount int
	// transientError is the failure of a request that may succeed later, or nil.
	transientError error
}

// ReadCatalog reads an operator list, a browser's log list or one log's metadata from location, a URL or a
// file. If nodeURL is set, that tilelog node receives all further requests, and location
// defaults to its operator list.
func ReadCatalog(ctx context.Context, location, nodeURL string) (catalog Catalog, err error) {
	if nodeURL != "" {
		if err := checkURL(nodeURL); err != nil {
			return catalog, err
		}
		location = cmp.Or(location, joinURL(nodeURL, metadata.OperatorListPath))
	}
	var content []byte
	if strings.Contains(location, "://") {
		content, err = catalog.fetchDocument(ctx, location)
	} else {
		content, err = config.ReadTextFile(location)
	}
	if status, isStatus := errors.AsType[*httpclient.StatusError](err); isStatus && status.Code == http.StatusNotFound && location == joinURL(nodeURL, metadata.OperatorListPath) {
		return catalog, fmt.Errorf("%w; --url must name a tilelog node or load balancer, without a shard name", err)
	}
	if err != nil {
		return catalog, err
	}
	var list struct {
		metadata.OperatorList
		browserList
	}
	if err := json.Unmarshal(content, &list); err != nil {
		return catalog, fmt.Errorf("%s is not an operator list, a browser's log list or a log's metadata: %w", location, err)
	}
	if len(list.Logs) > maxListedLogs {
		return catalog, fmt.Errorf("%s lists %d logs, expected at most %d", location, len(list.Logs), maxListedLogs)
	}
	var errs []error
	if list.Operators != nil {
		errs = catalog.addBrowserLogs(ctx, list.browserList, nodeURL)
	} else if list.Logs == nil {
		errs = append(errs, catalog.addLog(content, nodeURL))
	}
	for i, logURL := range list.Logs {
		if name := path.Base(path.Dir(logURL)); nodeURL != "" {
			if i < len(list.ShardNames) {
				name = list.ShardNames[i]
			}
			logURL = joinURL(nodeURL, path.Join(url.PathEscape(name), metadata.LogPath))
		}
		if content, err := catalog.fetchDocument(ctx, logURL); err != nil {
			errs = append(errs, err)
		} else if err := catalog.addLog(content, nodeURL); err != nil {
			errs = append(errs, fmt.Errorf("%q: %w", logURL, err))
		}
	}
	errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	catalog.Unreadable, catalog.unreadableCount = errors.Join(errs...), len(errs)
	if len(catalog.Logs) == 0 {
		return catalog, errors.Join(fmt.Errorf("%s gives no usable static-ct-api log", location), catalog.Unreadable)
	}
	return catalog, nil
}

func (c *Catalog) fetchDocument(ctx context.Context, documentURL string) ([]byte, error) {
	if err := checkURL(documentURL); err != nil {
		return nil, err
	}
	content, err := sendRequest(ctx, http.MethodGet, documentURL, nil)
	if err != nil && !httpclient.IsPermanent(err) {
		c.transientError = err
	}
	return content, err
}

// CatalogSource holds the arguments of ReadCatalog, with any number of nodes.
type CatalogSource struct {
	Location string
	NodeURLs []string
}

// ReadCatalog uses the first node whose catalog is complete, or else the one with the most logs. After an error, the catalog has no Logs.
func (s CatalogSource) ReadCatalog(ctx context.Context) (catalog Catalog, err error) {
	if len(s.NodeURLs) == 0 {
		return ReadCatalog(ctx, s.Location, "")
	}
	indexes, candidates, errs := make([]int, len(s.NodeURLs)), make([]Catalog, len(s.NodeURLs)), make([]error, len(s.NodeURLs))
	for i := range indexes {
		indexes[i] = i
	}
	complete, err := hedgeAddresses(ctx, indexes, func(ctx context.Context, i int) (Catalog, error) {
		candidates[i], errs[i] = ReadCatalog(ctx, s.Location, s.NodeURLs[i])
		return candidates[i], cmp.Or(errs[i], candidates[i].Unreadable)
	})
	if err == nil {
		return complete, nil
	}
	for _, candidate := range candidates {
		transientError := cmp.Or(catalog.transientError, candidate.transientError)
		if len(candidate.Logs)+len(candidate.InactiveOrigins) > len(catalog.Logs)+len(catalog.InactiveOrigins) {
			catalog = candidate
		}
		catalog.transientError = transientError
	}
	if len(catalog.Logs) > 0 {
		return catalog, nil
	}
	return catalog, errors.Join(errs...)
}

// FindLog returns the log that selectLog chooses. While a transient failure may hide that log,
// it reads the catalog again, until ctx ends.
func (s CatalogSource) FindLog(ctx context.Context, selectLog func(Catalog) (Log, error)) (log Log, _ error) {
	var lastError error
	_ = httpclient.Retry(ctx, func() (bool, error) { // lastError includes its result.
		catalog, err := s.ReadCatalog(ctx)
		if err == nil {
			log, err = selectLog(catalog)
		}
		if err != nil && catalog.Unreadable == nil && len(catalog.Logs) > 0 && len(s.NodeURLs) > 1 {
			// The node that has answered may have an outdated configuration.
			if merged, mergeErr := s.readMergedCatalog(ctx); mergeErr == nil {
				log, err = selectLog(merged)
			}
		}
		if err == nil || lastError == nil || ctx.Err() == nil {
			lastError = err
		}
		return err == nil, catalog.transientError
	})
	log.nodeURLs = s.NodeURLs
	return log, lastError
}

func (c *Catalog) addLog(content []byte, nodeURL string) error {
	var file metadata.Log
	if err := json.Unmarshal(content, &file); err != nil {
		return err
	}
	return c.addFile(file, nodeURL)
}

// addFile skips a log that has another API.
func (c *Catalog) addFile(file metadata.Log, nodeURL string) error {
	if file.IsNotCreated {
		file.Status = "" // A shard that has lost its data must still be checked.
	}
	if cmp.Or(file.Specification, metadata.StaticAPI) != metadata.StaticAPI {
		return nil
	}
	submissionURL, monitoringURL := cmp.Or(file.Submission.URL, file.SubmissionURL), cmp.Or(file.Monitoring.URL, file.MonitoringURL)
	_, origin, _ := strings.Cut(strings.TrimRight(submissionURL, "/"), "://")
	if file.Status == metadata.Inactive {
		c.InactiveOrigins = append(c.InactiveOrigins, origin)
		return nil
	}
	if err := cmp.Or(checkURL(submissionURL), checkURL(monitoringURL)); err != nil {
		return fmt.Errorf("submission or monitoring URL: %w", err)
	}
	log := Log{Interval: file.Interval, Status: cmp.Or(file.Status, metadata.Active), SubmissionURL: joinURL(submissionURL, ""), MonitoringURL: joinURL(monitoringURL, "")}
	log.isStatusAssumed, log.isNotCreated = file.Status == "", file.IsNotCreated
	if log.MonitoringURL != log.SubmissionURL {
		log.externalMonitoringURL = log.MonitoringURL
	}
	parsed, err := x509.ParsePKIXPublicKey(file.Key)
	key, isECDSA := parsed.(*ecdsa.PublicKey)
	if err != nil || !isECDSA {
		return errors.New("key is not an ECDSA SubjectPublicKeyInfo")
	}
	name := ct.ShardName(file.ShardName)
	if !config.IsShardName(name) {
		name = ct.ShardName(path.Base(origin))
	}
	if log.Log, err = ct.NewLog(name, origin, key); err != nil {
		return err
	}
	if file.ID != nil && !bytes.Equal(file.ID, log.ID[:]) {
		return errors.New("log_id is not the hash of key")
	}
	if nodeURL != "" {
		log = log.ViaNode(nodeURL)
	}
	c.Logs = append(c.Logs, log)
	return nil
}

// FindByName returns the log with the given origin, or the only one with that name.
func (c Catalog) FindByName(name string) (Log, error) {
	if index := slices.IndexFunc(c.Logs, func(log Log) bool { return log.Origin == name }); index >= 0 {
		return c.Logs[index], nil
	}
	first, err := c.findLog(fmt.Sprintf("is named %q", name), func(log Log) bool { return string(log.Name) == name })
	for _, other := range c.Logs {
		if err == nil && other.Name == first.Name && other.Origin != first.Origin {
			return Log{}, fmt.Errorf("%q is the name of both %s and %s; give the origin instead", name, first.Origin, other.Origin)
		}
	}
	return first, err
}

// FindByNotAfter returns the first active log that accepts notAfter. Logs without a status come last.
func (c Catalog) FindByNotAfter(notAfter time.Time) (Log, error) {
	declared := Catalog{Logs: slices.DeleteFunc(slices.Clone(c.Logs), func(log Log) bool { return log.isStatusAssumed })}
	if log, err := declared.findActiveLog(notAfter); err == nil {
		return log, nil
	}
	return c.findActiveLog(notAfter)
}

func (c Catalog) findActiveLog(notAfter time.Time) (Log, error) {
	return c.findLog("is active and accepts NotAfter "+notAfter.Format(time.RFC3339), func(log Log) bool {
		return log.Status == metadata.Active && (log.Interval == metadata.Interval{} || log.Interval.Contains(notAfter))
	})
}

func (c Catalog) findLog(condition string, matches func(Log) bool) (Log, error) {
	var names []ct.ShardName
	for _, log := range c.Logs {
		if matches(log) {
			return log, nil
		}
		names = append(names, log.Name)
	}
	return Log{}, errors.Join(fmt.Errorf("none of the shards %v %s", names, condition), c.Unreadable)
}
