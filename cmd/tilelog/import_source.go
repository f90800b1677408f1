package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/client/staticlog"
	"navarretrust.example/tilelog/internal/config"
	"navarretrust.example/tilelog/internal/evidence/mirror"
)

const bucketScheme = "s3://"

// addSourceFlags returns a function that opens a URL, a directory or a private bucket.
func addSourceFlags(command *cobra.Command) func(location string) (staticlog.Source, error) {
	var options config.Mirror
	flags := command.Flags()
	flags.StringVar(&options.Endpoint, "s3-endpoint", "", "for an s3:// source: `URL` of the S3 service")
	flags.StringVar(&options.Region, "s3-region", "", "for an s3:// source: the bucket's `region`")
	flags.StringVar(&options.CredentialsFile, "s3-credentials-file", "", "for an s3:// source: AWS credentials `file`; by default, the sources that AWS tools search")
	return func(location string) (staticlog.Source, error) {
		path, isBucket := strings.CutPrefix(location, bucketScheme)
		if !isBucket {
			return staticlog.Open(location)
		}
		if options.Endpoint == "" || options.Region == "" {
			return nil, errors.New("an s3:// source needs --s3-endpoint and --s3-region")
		}
		options.Bucket, options.Prefix, _ = strings.Cut(path, "/")
		options.UsesDefaultCredentials = options.CredentialsFile == ""
		bucket, err := mirror.OpenBucket(options)
		if err != nil {
			return nil, err
		}
		return bucket.ReadLogObject, nil
	}
}
