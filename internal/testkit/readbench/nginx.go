package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"navarretrust.example/tilelog/internal/format/ct"
	"navarretrust.example/tilelog/internal/testkit/harness"
	"navarretrust.example/tilelog/internal/testkit/harness/process"
)

// nginxConfig is for one process without a log, which is nginx's lowest cost per request.
const nginxConfig = `daemon off;
master_process off;
pid nginx.pid;
events {}
http {
    access_log off;
    sendfile on;
    keepalive_requests 1000000000;
    ssl_protocols TLSv1.3;
    server { root .; %s }
}
`

// startNginx serves the files of log on the first node's port.
func startNginx(ctx context.Context, log *sealedLog, certificateFile string, o options) (_ server, stop func(), err error) {
	directory := filepath.Join(o.Directory, "nginx")
	address := fmt.Sprint("127.0.0.1:", o.BasePort)
	prefix, listen := "http://"+address+"/", "listen "+address+";"
	if o.hasTLS {
		prefix = "https://" + address + "/"
		listen = fmt.Sprintf("listen %s ssl http2; ssl_certificate %[2]q; ssl_certificate_key %[2]q;", address, certificateFile)
	}
	files := map[string][]byte{"nginx.conf": fmt.Appendf(nil, nginxConfig, listen), ct.CheckpointPath: log.checkpoint}
	for index := range log.dataTiles {
		files[ct.Tile{Index: uint64(index), Width: ct.TileWidth}.Path()] = log.hashTiles[index]
		files[ct.Tile{Kind: ct.DataTile, Index: uint64(index), Width: ct.TileWidth}.Path()] = log.dataTiles[index]
	}
	for path, content := range files {
		path = filepath.Join(directory, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			return server{}, nil, err
		}
	}
	group, err := process.NewGroup()
	if err != nil {
		return server{}, nil, err
	}
	stop = func() {
		group.Close()
		os.RemoveAll(directory)
	}
	command := []string{"nginx", "-p", directory, "-c", "nginx.conf"}
	if o.CPUs != "" {
		command = append([]string{"taskset", "--cpu-list", o.CPUs}, command...)
	}
	started, err := group.Start(command, nil, filepath.Join(o.Directory, "nginx.log"))
	if err == nil {
		err = harness.WaitUntil(ctx, func() error {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			if err != nil {
				return err
			}
			return connection.Close()
		})
	}
	if err != nil {
		stop()
		return server{}, nil, err
	}
	return server{name: "nginx", pids: []int{started.PID()}, workloads: []workload{
		{"local-data", [][]request{log.listRequests(prefix, ct.DataTile, selectAny)}},
		{"local-hash", [][]request{log.listRequests(prefix, ct.HashTile, selectAny)}},
		{"checkpoint", [][]request{log.listCheckpointRequests(prefix)}},
	}}, stop, nil
}
