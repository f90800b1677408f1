package config

import (
	"crypto/ecdsa"
	"crypto/x509"
	"fmt"
	"os"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/format/pemfile"
)

// Keys holds the shards' identities, in the order of Node.Shards.
type Keys struct {
	Logs []*ct.Log
	// Signers is empty on a node that holds no log keys.
	Signers []*ct.Signer
}

// LoadKeys reads the shards' key files. It refuses a key that two shards share,
// because signatures do not cover the origin.
func (n *Node) LoadKeys() (Keys, error) {
	var keys Keys
	for _, shard := range n.Shards {
		if err := keys.AddShard(shard); err != nil {
			return Keys{}, fmt.Errorf("shard %s: %w", shard.Name, err)
		}
	}
	return keys, nil
}

// AddShard reads and checks the key files of one more shard.
func (k *Keys) AddShard(shard Shard) error {
	publicKey, err := readKey[*ecdsa.PublicKey](shard.PublicKeyFile)
	if err != nil {
		return err
	}
	log, err := ct.NewLog(shard.Name, shard.Origin, publicKey)
	if err != nil {
		return err
	}
	for _, other := range k.Logs {
		if other.ID == log.ID {
			return fmt.Errorf("%s holds the key of shard %s; each shard needs its own", shard.PublicKeyFile, other.Name)
		}
	}
	k.Logs = append(k.Logs, log)
	if shard.PrivateKeyFile == "" {
		return nil
	}
	privateKey, err := ReadPrivateKey(shard.PrivateKeyFile)
	if err != nil {
		return err
	}
	if !publicKey.Equal(privateKey.Public()) {
		return fmt.Errorf("%s does not match %s", shard.PrivateKeyFile, shard.PublicKeyFile)
	}
	signer, err := ct.NewSigner(shard.Name, shard.Origin, privateKey)
	k.Signers = append(k.Signers, signer)
	return err
}

// ReadPrivateKey reads a log key from a PEM file, which age may have encrypted.
func ReadPrivateKey(path string) (*ecdsa.PrivateKey, error) { return readKey[*ecdsa.PrivateKey](path) }

// ReadPublicKey reads a log's public key from a PEM file.
func ReadPublicKey(path string) (*ecdsa.PublicKey, error) { return readKey[*ecdsa.PublicKey](path) }

// readKey returns the only key in a PEM file, in PKIX, PKCS #8 or SEC 1 form.
func readKey[Key *ecdsa.PublicKey | *ecdsa.PrivateKey](path string) (Key, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content, err = DecryptKey(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	blocks, err := pemfile.Decode(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var keys []Key
	for _, block := range blocks {
		var parsed any
		switch block.Label {
		case "PUBLIC KEY":
			parsed, err = x509.ParsePKIXPublicKey(block.DER)
		case "PRIVATE KEY":
			parsed, err = x509.ParsePKCS8PrivateKey(block.DER)
		case "EC PRIVATE KEY":
			parsed, err = x509.ParseECPrivateKey(block.DER)
		case "EC PARAMETERS", pemfile.LabelCertificate: // OpenSSL writes these beside a key.
			continue
		default:
			err = fmt.Errorf("PEM block is %q, expected an unencrypted PEM key for P-256", block.Label)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		key, ok := parsed.(Key)
		if ok {
			keys = append(keys, key)
		} else if len(keys) == 0 {
			return nil, fmt.Errorf("%s holds a %T, expected a %T", path, parsed, key)
		}
	}
	switch len(keys) {
	case 0:
		return nil, fmt.Errorf("%s holds no unencrypted PEM key", path)
	case 1:
		return keys[0], nil
	default:
		return nil, fmt.Errorf("%s holds %d keys, expected one", path, len(keys))
	}
}
