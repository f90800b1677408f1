// Command faultnode is `tilelog serve` with a clock and a file system whose
// faults the harness controls. The product has no such switch.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"

	"navarretrust.example/tilelog/internal/node"
	"navarretrust.example/tilelog/internal/testkit/harness/inject"
	"navarretrust.example/tilelog/internal/testkit/pebblefs"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatalf("usage: %s=FILE faultnode serve --config FILE", inject.FileVariable)
	}
	node.RaiseTimerSlack()
	injector, err := inject.Watch(os.Getenv(inject.FileVariable))
	if err != nil {
		log.Fatal(err)
	}
	if err := injector.InterceptSyncs(); err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err = node.Serve(ctx, node.Options{ConfigFile: os.Args[3], Now: injector.Now, FS: pebblefs.Adapt(injector.FS())})
	stop()
	if err != nil {
		log.Fatal(err)
	}
}
