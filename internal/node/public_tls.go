package node

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"navarretrust.example/tilelog/internal/frontend/publictls"
)

const acmeFile = "acme-v1.pem"

func (n *node) openPublicTLS(c *components) (err error) {
	var source publictls.Source
	options := publictls.ACMEOptions{
		ACME: n.config.PublicTLS.ACME, Name: n.config.Name, File: n.joinDataPath(acmeFile),
		Nodes: c.registry.Nodes, IsJoined: c.registry.Synced, Pool: c.pool, Server: c.peerServer,
	}
	if options.Domain == "" {
		publictls.MarkACMEFileUnused(options.File)
	}
	switch settings := n.config.PublicTLS; {
	case settings.IsZero():
		return nil
	case settings.CertificateFile != "":
		source, err = publictls.OpenFiles(settings.CertificateFile, settings.KeyFile)
		source = publictls.RelayChallenges(source, options)
	default:
		source, err = publictls.NewACME(options)
	}
	if err != nil {
		return fmt.Errorf("public_tls: %w", err)
	}
	c.publicTLS, c.publicServer.TLSConfig = source, source.NewTLSConfig()
	c.addComponent("public TLS", source)
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_public_certificate_expiry_timestamp_seconds", Help: "NotAfter of the public listener's certificate, or 0 until ACME has issued one.",
	}, func() float64 { return float64(source.GetExpiry().Unix()) })
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tilelog_public_certificate_start_timestamp_seconds", Help: "NotBefore of the public listener's certificate, or 0 until ACME has issued one.",
	}, func() float64 { return float64(source.GetStart().Unix()) })
	return nil
}
