package bundle

import (
	"crypto/x509"
	"time"

	"navarretrust.example/tilelog/internal/config"
)

// describeRetiredShard keeps the record of the retirement in log-keys/, which is backed up.
func (d Directory) describeRetiredShard(shard config.Shard) (config.RetiredShard, error) {
	shard.PublicKeyFile, shard.PrivateKeyFile = "", ""
	retired := config.RetiredShard{Shard: shard, Retirement: config.Retirement{RetiredAt: time.Now().UTC().Truncate(time.Second)}}
	publicKey, err := config.ReadPublicKey(d.PublicKeyFile(shard.Name))
	if err == nil {
		retired.PublicKey, err = x509.MarshalPKIXPublicKey(publicKey)
	}
	path := retirementPath(shard.Name)
	// A run that preceded `tilelog shard retire` has left a record without the final tree.
	if sources := append(d.listMatches(config.RetirementFile(shard.Name)), d.listMatches(path)...); err == nil && len(sources) > 0 {
		_, err = config.DecodeFile(d.join(sources[0]), &retired.Retirement)
	}
	if err != nil {
		return retired, err
	}
	return retired, retired.Save(d.join(path))
}
