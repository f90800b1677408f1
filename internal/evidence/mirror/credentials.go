package mirror

import (
	"errors"
	"fmt"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"navarretrust.example/tilelog/internal/config"
)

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

func (c *defaultChain) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, err := c.Chain.RetrieveWithCredContext(context)
	if err == nil && value.SignerType.IsAnonymous() {
		err = errors.New("no S3 credentials in the environment, the shared AWS files, a web identity, or a container or instance role")
	}
	return value, err
}
