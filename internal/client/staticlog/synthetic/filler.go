package synthetic

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"slices"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/testca"
)

// templateCount certificates exceed gzip's window many times, so their copies compress like distinct ones.
const templateCount = 251

// template is an entry whose copies differ in 8 bytes at each of offsets.
type template struct {
	leaf    ct.Leaf
	offsets []int
}

// newTemplates returns the entries that the log repeats between its certificates.
func (o *Options) newTemplates() ([]template, error) {
	if !o.IsRealSize {
		marker := []byte("8 bytes.")
		minimal, err := newTemplate(ct.Entry{Certificate: marker}, marker)
		return []template{minimal}, err
	}
	templates := make([]template, templateCount)
	for i := range templates {
		entry, chain, err := o.issueCertificate(sha256.Sum256([]byte{byte(i)}), testca.RSA2048)
		if err != nil {
			return nil, err
		}
		parsed, err := x509.ParseCertificate(chain[0])
		if err != nil {
			return nil, err
		}
		if templates[i], err = newTemplate(entry, parsed.SerialNumber.Bytes()[8:16]); err != nil {
			return nil, err
		}
	}
	return templates, nil
}

// newTemplate makes each occurrence of the 8 bytes of marker variable.
func newTemplate(entry ct.Entry, marker []byte) (template, error) {
	leaf, err := entry.Encode()
	content := leaf.Bytes()
	offsets := []int{bytes.Index(content, marker), bytes.LastIndex(content, marker)}
	return template{leaf, slices.Compact(offsets)}, err
}

// appendCopy appends to buffer a copy that number makes unique. A certificate's signature is then invalid.
func (t template) appendCopy(buffer []byte, number ct.LeafIndex) (ct.Leaf, []byte) {
	leaf, buffer := t.leaf.CopyTo(buffer)
	for _, offset := range t.offsets {
		binary.BigEndian.PutUint64(leaf.Bytes()[offset:], uint64(number))
	}
	return leaf, buffer
}
