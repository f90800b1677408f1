package bundle

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"navarretrust.example/tilelog/internal/base/durable"
	"navarretrust.example/tilelog/internal/config"
)

// recipientsFile lists those for whom the keys in log-keys/ were last encrypted.
const recipientsFile = "log-keys/age-recipients"

// checkIdentity prevents the loss of every key to a list of recipients that lacks the operator.
func checkIdentity(recipients []config.AgeRecipient) error {
	content, err := config.EncryptKey(nil, recipients...)
	if err == nil {
		_, err = config.DecryptKey(content)
	}
	if err != nil {
		return fmt.Errorf("age_recipients must include the identity in use: %w", err)
	}
	return nil
}

func generateLogKey(path string, recipients []config.AgeRecipient) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	content, err := config.EncodePrivateKey(key, recipients...)
	if err != nil {
		return err
	}
	return durable.WritePrivateFile(path, content)
}

// copyLogKey encrypts the copy for the recipients that are not empty, if there are any.
func copyLogKey(source, destination string, recipients ...config.AgeRecipient) error {
	content, err := os.ReadFile(source)
	if err == nil {
		content, err = config.DecryptKey(content)
	}
	if err == nil {
		content, err = config.EncryptKey(content, slices.DeleteFunc(slices.Clone(recipients), func(r config.AgeRecipient) bool { return r == "" })...)
	}
	if err != nil {
		return fmt.Errorf("copy %s: %w", source, err)
	}
	return durable.WritePrivateFile(destination, content)
}

// encryptLogKeys rewrites each key in log-keys/ that is unencrypted or has other recipients,
// including those of shards that are no longer listed.
func (d Directory) encryptLogKeys(recipients []config.AgeRecipient) error {
	if len(recipients) == 0 {
		return nil
	}
	expected := fmt.Appendln(nil, recipients)
	stored, _ := os.ReadFile(d.join(recipientsFile)) // Without it, every key is rewritten.
	isCurrent := bytes.Equal(stored, expected)
	if !isCurrent {
		if err := os.RemoveAll(d.join(recipientsFile)); err != nil { // An interruption leaves keys with either list.
			return err
		}
	}
	paths, _ := fs.Glob(os.DirFS(string(d)), privateKeyPath("*")) // The pattern is valid.
	for _, path := range paths {
		if content, err := os.ReadFile(d.join(path)); err == nil && isCurrent && config.IsEncrypted(content) {
			continue
		}
		if err := copyLogKey(d.join(path), d.join(path), recipients...); err != nil {
			return err
		}
	}
	return durable.WriteFile(d.join(recipientsFile), expected)
}
