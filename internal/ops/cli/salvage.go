//go:build unported

package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func newClusterSalvageCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "salvage FILE...",
		Short: "Print the edits in the files of a node's log.abandoned, as NDJSON",
		Long: `Print the edits in logs that "cluster abandon" gave up, oldest first. Each is as its writer sent it, in
the words of its own version, for which the cluster's catalog is read.

A log does not say what became of an edit. Some may have been rejected, never acknowledged, or sent twice,
and some may be in the cluster all the same. Compare with "shapeshift log" before making any again.`,
		Args: cobra.MinimumNArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, paths []string) error {
			published, err := client.Catalog(cmd.Context())
			if err != nil {
				return err
			}
			catalog, err := schema.Replay(published.Entries)
			if err != nil {
				return err
			}
			translator, err := lens.New(catalog)
			if err != nil {
				return err
			}
			for _, path := range paths {
				content, err := os.ReadFile(path)
				if err == nil {
					err = salvage(cmd.OutOrStdout(), translator, content)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			return nil
		}),
	}
}

// A salvagedEdit is one line of what salvage prints.
type salvagedEdit struct {
	Space   string         `json:"space"`
	Time    time.Time      `json:"time"`
	Version uint32         `json:"version"`
	Subject string         `json:"subject,omitempty"`
	Author  string         `json:"author"`
	Launch  uint64         `json:"launch,omitempty"`
	Seq     uint64         `json:"seq"`
	Ops     []lens.NamedOp `json:"ops,omitempty"`
	// Raw takes the place of Ops if the catalog no longer has the edit's version.
	Raw []byte `json:"raw,omitempty"`
}

func salvage(out io.Writer, t *lens.Translator, content []byte) error {
	commands, err := cluster.AbandonedCommands(content)
	for _, command := range commands {
		batch, ok := space.BatchIn(command)
		if !ok {
			continue
		}
		for _, run := range batch.Runs {
			for i, body := range run.Edits.All {
				var edit wire.Edit
				if run.Forbidden || body == "" || edit.Decode(body) != nil {
					continue // it was sure to be rejected
				}
				line := salvagedEdit{
					Space: run.Space, Time: time.UnixMilli(int64(batch.Time)).UTC(), Version: run.Version,
					Subject: batch.Subject, Author: batch.Author, Launch: run.Launch, Seq: run.Seq + uint64(i),
				}
				if t.Catalog().Version(run.Version) == nil {
					line.Raw, edit.Ops = []byte(body), nil
				}
				for j := range edit.Ops {
					line.Ops = append(line.Ops, t.Describe(run.Version, &edit.Ops[j]))
				}
				if err := printJSON(out, line); err != nil {
					return err
				}
			}
		}
	}
	return err
}
