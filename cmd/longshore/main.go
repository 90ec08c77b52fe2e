// Longshore is a sharded, replicated key-value cluster that restores large backups quickly.
package main

import (
	"os"

	"github.com/longshore-db/longshore/internal/cli"
)

func main() { os.Exit(cli.Main()) }
