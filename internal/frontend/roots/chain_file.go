package roots

import "fmt"

// ReadChainFile returns the certificates of a PEM file in order, without parsing them.
func ReadChainFile(path string) ([][]byte, error) {
	return readPEMFiles([]string{path}, func(blockType string, der []byte) ([]byte, error) {
		if blockType != blockCertificate {
			return nil, fmt.Errorf("a chain has only %s blocks, but this is %q", blockCertificate, blockType)
		}
		return der, nil
	})
}
