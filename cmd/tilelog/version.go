package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"navarretrust.example/tilelog/internal/base/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version, Go release and platform",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "tilelog", version.Get(), runtime.Version(), runtime.GOOS+"/"+runtime.GOARCH)
		},
	}
}
