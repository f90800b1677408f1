// Package deploy holds the configuration of the programs that run beside tilelog.
package deploy

import _ "embed"

// HAProxyConfig is the content of haproxy.cfg.
//
//go:embed haproxy.cfg
var HAProxyConfig string
