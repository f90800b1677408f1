package ct

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"strings"
)

// Log is the public identity of one shard.
type Log struct {
	Name      ShardName
	Origin    string
	ID        LogID
	PublicKey *ecdsa.PublicKey
}

// NewLog derives the log ID from publicKey, which must be on P-256.
func NewLog(name ShardName, origin string, publicKey *ecdsa.PublicKey) (*Log, error) {
	if origin == "" || strings.ContainsFunc(origin, func(r rune) bool { return r <= ' ' || r > '~' || r == '+' }) {
		return nil, fmt.Errorf("origin %q must be printable ASCII without spaces or '+'", origin)
	}
	if publicKey.Curve != elliptic.P256() {
		return nil, fmt.Errorf("log key is on curve %s, expected P-256", publicKey.Params().Name)
	}
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("encode log key: %w", err)
	}
	return &Log{Name: name, Origin: origin, ID: sha256.Sum256(der), PublicKey: publicKey}, nil
}
