package admin

import (
	"embed"
	"io/fs"
	"net/http"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/frontend/traffic"
	"navarretrust.example/tilelog/internal/operator/diagnosis"
)

//go:embed page
var pageFiles embed.FS

// Overview is the status page's data. Unlike Status, it is not a stable interface.
type Overview struct {
	Status
	diagnosis.Report
	Submissions traffic.Report `json:"submissions"`
	Reads       traffic.Report `json:"reads"`
	// Time is when the query began, by the answering node's clock.
	Time       ct.Timestamp `json:"time"`
	Redundancy []Redundancy `json:"redundancy,omitempty"`
	// Activity omits the nodes that did not answer.
	Activity []Activity `json:"activity"`
}

// DataKind is a separately replicated part of a shard.
type DataKind string

// The kinds of data.
const (
	WriteSetData DataKind = "write_set"
	SegmentData  DataKind = "segments"
	IndexData    DataKind = "index"
)

// Redundancy is the number of live copies of the least replicated item of one kind.
type Redundancy struct {
	Shard          ct.ShardName `json:"shard"`
	Data           DataKind     `json:"data"`
	Copies         int          `json:"copies"`
	ExpectedCopies int          `json:"expected_copies"`
}

func servePage(writer http.ResponseWriter, request *http.Request) {
	files, _ := fs.Sub(pageFiles, "page") // It fails only for an invalid path.
	writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	writer.Header().Set("Cache-Control", "no-store")
	http.FileServerFS(files).ServeHTTP(writer, request)
}
