package ring

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"navarretrust.example/tilelog/internal/format/ct"
)

const (
	objectDomain = "ring object"
	// MaxObjectBytes is the length of the largest object that can be read.
	MaxObjectBytes = 1 << 30
)

// Run is the entries from Start to End, and the issuers of the Commit that added them.
type Run struct {
	Start, End ct.TreeSize
	// Blocks is a concatenation of blocks of package block.
	Blocks  []byte
	Issuers [][]byte
}

// Content is an object without its final MAC. It is immutable, and shares the memory of its Commit.
type Content struct {
	signer *ct.Signer
	parts  [][]byte
}

// Encode returns the parts whose concatenation is the object. It hashes the body, so a Store calls it outside the event loop.
func (c Content) Encode() [][]byte {
	return append(slices.Clip(c.parts), computeObjectMAC(c.signer, c.parts...))
}

func (c Content) getLength() int { return sumLengths(c.parts) + macBytes }

func sumLengths(parts [][]byte) (length int) {
	for _, part := range parts {
		length += len(part)
	}
	return length
}

func computeObjectMAC(signer *ct.Signer, parts ...[]byte) []byte {
	digest := sha256.New()
	for _, part := range parts {
		digest.Write(part)
	}
	return signer.ComputeMAC(objectDomain, digest.Sum(nil))
}

// appendRun adds a run to the parts of a body. It does not copy blocks.
func appendRun(parts [][]byte, start, end ct.TreeSize, issuers [][]byte, blocks ...[]byte) [][]byte {
	prefix := binary.BigEndian.AppendUint64(nil, uint64(start))
	prefix = binary.BigEndian.AppendUint64(prefix, uint64(end))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(issuers)))
	for _, issuer := range issuers {
		prefix = append(binary.BigEndian.AppendUint32(prefix, uint32(len(issuer))), issuer...)
	}
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(sumLengths(blocks)))
	return append(append(parts, prefix), blocks...)
}

// parseObject authenticates a whole object. The runs share the memory of content.
func parseObject(signer *ct.Signer, content []byte) (*header, []Run, error) {
	h, err := parseHeader(signer, content)
	if err != nil {
		return nil, nil, err
	}
	bodyStart, macStart := getHeaderLength(content), len(content)-macBytes
	if macStart < bodyStart || !hmac.Equal(content[macStart:], computeObjectMAC(signer, content[:macStart])) {
		return nil, nil, errors.New("the object's MAC is wrong")
	}
	runs, err := parseRuns(content[bodyStart:macStart])
	return h, runs, err
}

func parseRuns(body cryptobyte.String) (runs []Run, _ error) {
	readBytes := func(output *[]byte) bool {
		var length uint32
		return body.ReadUint32(&length) && body.ReadBytes(output, int(length))
	}
	for !body.Empty() {
		var run Run
		var issuerCount uint32
		if !body.ReadUint64((*uint64)(&run.Start)) || !body.ReadUint64((*uint64)(&run.End)) || !body.ReadUint32(&issuerCount) {
			return nil, errTruncated
		}
		for range issuerCount {
			var issuer []byte
			if !readBytes(&issuer) {
				return nil, errTruncated
			}
			run.Issuers = append(run.Issuers, issuer)
		}
		if !readBytes(&run.Blocks) {
			return nil, errTruncated
		}
		runs = append(runs, run)
	}
	return runs, nil
}

// findRun returns the run that holds extent.
func findRun(runs []Run, extent Extent) (Run, bool) {
	for _, run := range runs {
		if run.Start <= extent.Start && run.End == extent.End {
			return run, true
		}
	}
	return Run{}, false
}
