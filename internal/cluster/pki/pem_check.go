package pki

import (
	"bytes"
	"encoding/pem"
	"errors"
)

// CheckPEMBlocks reports a block that encoding/pem, and so crypto/tls and crypto/x509, would skip silently.
func CheckPEMBlocks(content []byte) error {
	blockCount := 0
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	if bytes.Count(content, []byte("-----B")) != blockCount || bytes.Count(content, []byte("-----E")) != blockCount {
		return errors.New("a PEM block is truncated or damaged, or its BEGIN marker does not start a line")
	}
	return nil
}
