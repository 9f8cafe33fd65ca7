package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/peer"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// build describes this binary. docs/operations.md says what the four numbers mean for an upgrade.
type build struct {
	Version        string `json:"version"`
	Commit         string `json:"commit"`
	Go             string `json:"go"`
	Platform       string `json:"platform"`
	DeviceProtocol uint64 `json:"deviceProtocol"`
	NodeProtocol   uint64 `json:"nodeProtocol"`
	DiskFormat     uint64 `json:"diskFormat"`
	BackupFormat   uint64 `json:"backupFormat"`
}

func newVersionCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Print this binary's release, and the protocols and formats that it uses",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			b := build{
				Version: wire.Release, Commit: commit(), Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
				DeviceProtocol: wire.Protocol, NodeProtocol: peer.ThisRelease.Newest,
				DiskFormat: cluster.DatedFormat, BackupFormat: model.BackupFormat,
			}
			if asJSON {
				return printJSON(cmd.OutOrStdout(), b)
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(),
				"shapeshift %s\ncommit %s, %s, %s\ndevice protocol %d, node protocol %d, disk format %d, backup format %d\n",
				b.Version, b.Commit, b.Go, b.Platform, b.DeviceProtocol, b.NodeProtocol, b.DiskFormat, b.BackupFormat)
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

// commit returns the commit that Go recorded, which it does only when it builds in a Git checkout.
func commit() string {
	revision, modified := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				revision = fmt.Sprintf("%.12s", setting.Value)
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				modified = " with changes"
			}
		}
	}
	return revision + modified
}
