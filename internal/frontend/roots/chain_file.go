package roots

import (
	"fmt"

	"navarretrust.example/tilelog/internal/format/pemfile"
)

// ReadChainFile returns the certificates of a PEM file in order, without parsing them.
func ReadChainFile(path string) ([][]byte, error) {
	return readPEMFiles([]string{path}, func(block pemfile.Block) ([]byte, error) {
		if block.Label != pemfile.LabelCertificate {
			return nil, fmt.Errorf("a chain has only %s blocks, but this is %q", pemfile.LabelCertificate, block.Label)
		}
		return block.DER, nil
	})
}
