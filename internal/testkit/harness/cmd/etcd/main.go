// Command etcd is the unmodified etcd server, built from its Go module so that
// tests of an external lock need nothing installed.
package main

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() { etcdmain.Main(os.Args) }
