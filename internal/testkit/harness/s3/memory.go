package s3

import (
	"bytes"
	"cmp"
	"crypto/md5" //nolint:gosec // It is S3's entity tag.
	"encoding/xml"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// DefaultMaxDataTileBytes is the MaxDataTileBytes of measurements.
const DefaultMaxDataTileBytes = 512 << 20

// MemoryServer implements path-style GET, HEAD, conditional PUT, DELETE and ListObjectsV2. Every bucket
// exists. It checks no signature, and supports no chunked one. The zero value is usable.
type MemoryServer struct {
	// MaxDataTileBytes, if positive, bounds the content of data tiles. The oldest lose theirs: they are still listed, and GET answers 410.
	MaxDataTileBytes int

	mutex   sync.RWMutex
	objects map[string]*object
	// dataTiles holds the data tiles that have content, oldest first.
	dataTiles     []*object
	dataTileBytes int
}

// object is also an element of a listing.
type object struct {
	Key          string
	LastModified time.Time
	ETag         string
	Size         int

	// content is nil once it has been discarded.
	content []byte
	header  http.Header
}

func (s *MemoryServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	switch {
	case request.URL.Query().Has("list-type"):
		s.listObjects(response, request, bucket)
	case key == "" || request.URL.RawQuery != "" || strings.HasPrefix(request.Header.Get("X-Amz-Content-Sha256"), "STREAMING"):
		writeError(response, http.StatusNotImplemented, "NotImplemented")
	case request.Method == http.MethodPut:
		s.putObject(response, request, key)
	case request.Method == http.MethodDelete:
		s.mutex.Lock()
		delete(s.objects, request.URL.Path)
		s.mutex.Unlock()
		response.WriteHeader(http.StatusNoContent)
	default:
		s.getObject(response, request)
	}
}

func (s *MemoryServer) getObject(response http.ResponseWriter, request *http.Request) {
	var found object
	s.mutex.RLock()
	stored := s.objects[request.URL.Path]
	if stored != nil {
		found = *stored
	}
	s.mutex.RUnlock()
	switch {
	case stored == nil:
		writeError(response, http.StatusNotFound, "NoSuchKey")
	case found.content == nil:
		writeError(response, http.StatusGone, "ContentDiscarded")
	default:
		maps.Copy(response.Header(), found.header)
		response.Header().Set("Content-Length", strconv.Itoa(found.Size))
		http.ServeContent(response, request, "", found.LastModified, bytes.NewReader(found.content))
	}
}

func (s *MemoryServer) putObject(response http.ResponseWriter, request *http.Request, key string) {
	content, err := readBody(request)
	if err != nil {
		writeError(response, http.StatusBadRequest, "IncompleteBody")
		return
	}
	tag := fmt.Sprintf(`"%x"`, md5.Sum(content)) //nolint:gosec // See the import.
	created := &object{Key: key, LastModified: time.Now().UTC().Truncate(time.Millisecond), ETag: tag, Size: len(content), content: content, header: http.Header{"Etag": {tag}}}
	for name, values := range request.Header {
		if name == "Content-Type" || name == "Content-Encoding" || name == "Cache-Control" || strings.HasPrefix(name, "X-Amz-Meta-") {
			created.header[name] = values
		}
	}
	switch s.storeObject(request, created) {
	case http.StatusNotFound:
		writeError(response, http.StatusNotFound, "NoSuchKey")
	case http.StatusPreconditionFailed:
		writeError(response, http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		response.Header().Set("ETag", tag)
		response.WriteHeader(http.StatusOK)
	}
}

func (s *MemoryServer) storeObject(request *http.Request, created *object) (statusCode int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replaced, expectedTag := s.objects[request.URL.Path], request.Header.Get("If-Match")
	if replaced == nil && expectedTag != "" {
		return http.StatusNotFound
	}
	if replaced != nil && (request.Header.Get("If-None-Match") == "*" || expectedTag != "" && expectedTag != replaced.ETag) {
		return http.StatusPreconditionFailed
	}
	if s.objects == nil {
		s.objects = map[string]*object{}
	}
	s.objects[request.URL.Path] = created
	if s.MaxDataTileBytes > 0 && strings.Contains(request.URL.Path, "/tile/data/") {
		s.dataTiles = append(s.dataTiles, created)
		for s.dataTileBytes += created.Size; s.dataTileBytes > s.MaxDataTileBytes; s.dataTiles = s.dataTiles[1:] {
			s.dataTileBytes -= s.dataTiles[0].Size
			s.dataTiles[0].content = nil
		}
	}
	return http.StatusOK
}

type commonPrefix struct{ Prefix string }

type listing struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	NextContinuationToken string
	Contents              []object
	CommonPrefixes        []commonPrefix
}

func (s *MemoryServer) listObjects(response http.ResponseWriter, request *http.Request, bucket string) {
	query := request.URL.Query()
	prefix, delimiter, after := query.Get("prefix"), query.Get("delimiter"), cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
	// The element of a common prefix is empty.
	elements, pathPrefix := map[string]object{}, "/"+bucket+"/"+prefix
	s.mutex.RLock()
	for objectPath, stored := range s.objects {
		if rest, hasPrefix := strings.CutPrefix(objectPath, pathPrefix); hasPrefix {
			if directory, _, isNested := strings.Cut(rest, delimiter); isNested && delimiter != "" {
				elements[prefix+directory+delimiter] = object{}
			} else {
				elements[stored.Key] = *stored
			}
		}
	}
	s.mutex.RUnlock()
	var keys []string
	for key := range elements {
		if key > after {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	var result listing
	maxKeys, _ := strconv.Atoi(query.Get("max-keys"))
	if maxKeys = min(cmp.Or(max(maxKeys, 0), 1000), 1000); len(keys) > maxKeys {
		keys = keys[:maxKeys]
		result.IsTruncated, result.NextContinuationToken = true, keys[maxKeys-1]
	}
	for _, key := range keys {
		if element := elements[key]; element.ETag == "" {
			result.CommonPrefixes = append(result.CommonPrefixes, commonPrefix{key})
		} else {
			result.Contents = append(result.Contents, element)
		}
	}
	_ = xml.NewEncoder(response).Encode(result)
}
