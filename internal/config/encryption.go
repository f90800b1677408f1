package config

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"filippo.io/age"
	"filippo.io/age/armor"

	"navarretrust.example/tilelog/internal/cluster/pki"
)

// IdentityVariable is the environment variable that names the age identity file which
// decrypts log keys.
const IdentityVariable = "TILELOG_AGE_IDENTITY"

// ErrNoIdentity reports an encrypted key in a process without IdentityVariable.
var ErrNoIdentity = errors.New("the key is encrypted; set " + IdentityVariable + " to the path of an age identity file")

// AgeRecipient is a public key that age-keygen prints.
type AgeRecipient string

// Parse does not quote an invalid value, which may be a secret key given by mistake.
func (r AgeRecipient) Parse() (age.Recipient, error) {
	recipients, err := age.ParseRecipients(strings.NewReader(string(r)))
	if err != nil || len(recipients) != 1 {
		return nil, errors.New(`is not an age recipient, expected the "age1..." line that "age-keygen -y" prints`)
	}
	return recipients[0], nil
}

// EncodePrivateKey returns a file for ReadPrivateKey: PKCS #8 in PEM, encrypted if there are recipients.
func EncodePrivateKey(key *ecdsa.PrivateKey, recipients ...AgeRecipient) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return EncryptKey(pki.EncodePEM("PRIVATE KEY", der), recipients...)
}

// EncryptKey returns an armored age file, or plaintext itself if there is no recipient.
func EncryptKey(plaintext []byte, recipients ...AgeRecipient) (_ []byte, err error) {
	if len(recipients) == 0 {
		return plaintext, nil
	}
	parsed := make([]age.Recipient, len(recipients))
	for i, recipient := range recipients {
		if parsed[i], err = recipient.Parse(); err != nil {
			return nil, fmt.Errorf("recipient %d %w", i+1, err)
		}
	}
	var file bytes.Buffer
	armored := armor.NewWriter(&file)
	encrypted, err := age.Encrypt(armored, parsed...)
	if err != nil {
		return nil, err
	}
	_, err = encrypted.Write(plaintext)
	err = errors.Join(err, encrypted.Close(), armored.Close())
	return file.Bytes(), err
}

// openCiphertext returns nil unless content is an age file, binary or armored.
func openCiphertext(content []byte) io.Reader {
	if bytes.HasPrefix(content, []byte("age-encryption.org/")) {
		return bytes.NewReader(content)
	}
	if text := bytes.TrimSpace(normalizeText(content)); bytes.HasPrefix(text, []byte(armor.Header)) {
		return armor.NewReader(bytes.NewReader(text))
	}
	return nil
}

// IsEncrypted reports whether content is an age file.
func IsEncrypted(content []byte) bool { return openCiphertext(content) != nil }

// IsPrivateKeyIntact needs no identity, so of an age file it checks only the armor.
func IsPrivateKeyIntact(path string) bool {
	content, err := os.ReadFile(path)
	if ciphertext := openCiphertext(content); ciphertext != nil {
		_, err = io.Copy(io.Discard, ciphertext)
	} else if err == nil {
		_, err = ReadPrivateKey(path)
	}
	return err == nil
}

// DecryptKey returns the plaintext of an age file, or content itself if it is not one.
func DecryptKey(content []byte) ([]byte, error) {
	ciphertext := openCiphertext(content)
	if ciphertext == nil {
		return content, nil
	}
	path := os.Getenv(IdentityVariable)
	if path == "" {
		return nil, ErrNoIdentity
	}
	text, err := ReadTextFile(path)
	if err != nil {
		// It is not wrapped, because fs.ErrNotExist means to callers that the key is missing.
		return nil, fmt.Errorf("%s: %s", IdentityVariable, err.Error())
	}
	identities, err := age.ParseIdentities(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("%s is not an unencrypted identity file from age-keygen", path)
	}
	plaintext, err := age.Decrypt(ciphertext, identities...)
	if err != nil {
		return nil, fmt.Errorf("decrypt with %s: %w", path, err)
	}
	return io.ReadAll(plaintext)
}
