package mirror

import (
	"bytes"
	"context"
	"log/slog"

	"navarretrust.example/tilelog/internal/base/parallel"
	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/storage/segment"
)

// ForgetCheckedIssuers makes RepairIssuers read each issuer from the bucket once more.
func (s *Shard) ForgetCheckedIssuers() { s.checkedIssuers.Purge() }

// RepairIssuers uploads each of certificates that the bucket lacks. It may overlap with Upload.
func (s *Shard) RepairIssuers(ctx context.Context, certificates [][]byte) error {
	return parallel.Visit(ctx, workerCount, certificates, func(ctx context.Context, der []byte) error {
		issuer := ct.NewIssuer(der)
		if len(der) == 0 || s.checkedIssuers.Contains(issuer.Fingerprint) {
			return nil
		}
		stored, _, err := s.bucket.readObject(ctx, s.formatKey(issuer.Fingerprint.Path()), segment.MaxTileBytes)
		if err == nil && !bytes.Equal(stored, der) {
			slog.Info("uploading an issuer that the mirror lacks", "shard", s.signer.Name, "path", issuer.Fingerprint.Path())
			err = s.bucket.writeImmutableObject(ctx, s.formatKey(issuer.Fingerprint.Path()), der, issuerHeaders)
		}
		if err == nil {
			s.checkedIssuers.Add(issuer.Fingerprint, struct{}{})
		}
		return err
	})
}
