package mirror

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"navarretrust.example/tilelog/internal/config"
)

// ErrInvalidCredentials means that the service does not know the access key, or has another secret for it.
var ErrInvalidCredentials = errors.New("the S3 service rejects the credentials")

// CheckCredentials sends one read. Any other error than ErrInvalidCredentials may be specific
// to this machine, because a firewall or the bucket's policy can admit only the nodes.
func CheckCredentials(ctx context.Context, options config.Mirror) error {
	bucket, err := OpenBucket(options)
	if err != nil {
		return err
	}
	_, _, err = bucket.readObject(ctx, path.Join(bucket.prefix, "checkpoint"), maxObjectBytes)
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.InvalidAccessKeyID || response.Code == minio.SignatureDoesNotMatch {
		return fmt.Errorf("%w: %w", ErrInvalidCredentials, err)
	}
	return err
}

// openCredentials checks a credentials file, which every request reads again. It sends no request.
func openCredentials(options config.Mirror) (*credentials.Credentials, error) {
	if options.UsesDefaultCredentials {
		providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}, &credentials.IAM{Region: options.Region}}
		return credentials.New(&defaultChain{credentials.Chain{Providers: providers}}), nil
	}
	if _, err := config.ReadTextFile(options.CredentialsFile); err != nil {
		return nil, fmt.Errorf("credentials_file of the mirror: %w", err)
	}
	keys := credentials.NewFileAWSCredentials(options.CredentialsFile, "default")
	// The parser's error is left out, because it quotes the file.
	if value, err := keys.GetWithContext(nil); err != nil || value.AccessKeyID == "" {
		return nil, fmt.Errorf("%s has no [default] section with aws_access_key_id and aws_secret_access_key", options.CredentialsFile)
	}
	return keys, nil
}

// defaultChain fails where credentials.Chain would send anonymous requests.
type defaultChain struct{ credentials.Chain }

func (c *defaultChain) RetrieveWithCredContext(credentialContext *credentials.CredContext) (credentials.Value, error) {
	value, err := c.Chain.RetrieveWithCredContext(credentialContext)
	if err == nil && value.SignerType.IsAnonymous() {
		err = errors.New("no S3 credentials in the environment, the shared AWS files, a web identity, or a container or instance role")
	}
	return value, err
}
