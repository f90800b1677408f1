package roots

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"

	"navarretrust.example/tilelog/internal/format/pemfile"
)

const (
	ccadbCertificateColumn = "X.509 Certificate (PEM)"
	ccadbUsageColumn       = "Intended Use Case(s) Served"
	ccadbServerAuth        = "Server Authentication"
	// ccadbMonitoring marks the root under which a browser tests a log's merge delay.
	ccadbMonitoring = "CT Monitoring"

	ccadbTimeout  = time.Minute
	maxCCADBBytes = 16 << 20
)

func fetchCCADB(ctx context.Context, client *http.Client, url string, reportSkipped func(error)) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, ccadbTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	for hop := response; hop != nil; hop = hop.Request.Response {
		if hop.TLS == nil {
			return nil, fmt.Errorf("%s redirects to a URL without TLS", url)
		}
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s returned HTTP status %d", url, response.StatusCode)
	}
	return parseCCADB(http.MaxBytesReader(nil, response.Body, maxCCADBBytes), reportSkipped)
}

// parseCCADB returns the report's usable roots for TLS servers and for CT monitoring.
func parseCCADB(report io.Reader, reportSkipped func(error)) ([][]byte, error) {
	rows, err := csv.NewReader(unicode.UTF8BOM.NewDecoder().Reader(report)).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("read CCADB report: %w", err)
	}
	if len(rows) == 0 {
		return nil, errors.New("CCADB report is empty")
	}
	certificateIndex, usageIndex := slices.Index(rows[0], ccadbCertificateColumn), slices.Index(rows[0], ccadbUsageColumn)
	if certificateIndex < 0 || usageIndex < 0 {
		return nil, fmt.Errorf("CCADB report lacks the column %q or %q", ccadbCertificateColumn, ccadbUsageColumn)
	}
	var certificates [][]byte
	for index, row := range rows[1:] {
		if row[certificateIndex] == "" || !strings.Contains(row[usageIndex], ccadbServerAuth) && !strings.Contains(row[usageIndex], ccadbMonitoring) {
			continue
		}
		parsed, err := pemfile.Parse([]byte(row[certificateIndex]), parseRootBlock)
		if err != nil {
			reportSkipped(fmt.Errorf("row %d: %w", index+2, err))
		}
		certificates = append(certificates, parsed...)
	}
	if len(certificates) == 0 {
		return nil, errors.New("CCADB report lists no TLS server root")
	}
	return certificates, nil
}
