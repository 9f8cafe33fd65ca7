// This is the shapeshift binary with the new core inside its nodes. It shares its flags, and the commands that only call the
// HTTP API, with the released one.
package main

import (
	"os"

	// Certificate authorities, for a system that has none, such as the container image.
	_ "golang.org/x/crypto/x509roots/fallback"

	released "github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/gateway"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
	commands "github.com/shapeshift-sync/shapeshift/next/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/quota"
)

// bytesPerIndexedID turns --indexed-ids into memory for marks. By default that is a quarter of the machine's, which 1,500 spaces need of 16 GB.
const bytesPerIndexedID = 60

func main() {
	os.Exit(cli.MainWith(start, commands.Fleet(), commands.Backup(), commands.Restore(), commands.Upgrade()))
}

func start(flags released.Config) (cli.Node, error) {
	return node.Start(node.Config{
		Cluster: flags.Cluster, Verifier: flags.Verifier, API: api.Options(flags.API), Collectors: flags.Collectors,
		Migrations: flags.Migrations, MemoryBytes: flags.MemoryBytes, Quotas: quota.Quotas(flags.Quotas),
		LogBytes: flags.LogBytes, HistoryBytes: flags.HistoryBytes, CacheBytes: flags.CacheBytes, MemoBytes: int(flags.IndexedIDs * bytesPerIndexedID),
		Files: files.Options{
			Store: flags.Files.Store, InDataDirectory: flags.Files.InDataDirectory, FileBytes: flags.Files.FileBytes, Quotas: files.Quotas(flags.Files.Quotas),
		},
		Retention: flags.Retention, EraseWithin: flags.EraseWithin,
		MaxConnections: flags.MaxConnections, FanOut: flags.FanOut, Steer: gateway.Steer(flags.Steer),
	})
}
