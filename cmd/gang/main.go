// Command gang runs MPI programs on a cluster, and checkpoints, restores and migrates them.
package main

import (
	"os"

	"github.com/gang-cluster/gang/internal/app/cli"
)

func main() {
	os.Exit(cli.Main(cli.AddLinkCommand(os.Args)))
}
