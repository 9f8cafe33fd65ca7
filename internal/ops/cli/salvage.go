package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func newClusterSalvageCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "salvage FILE...",
		Short: "Print the edits in the files of a node's log.abandoned, as NDJSON",
		Long: `Print the edits in logs that "cluster abandon" gave up, oldest first. Each is in the words of its own
version, for which the cluster's catalog is read. One that was rejected has the code of that as "rejected".

A log does not say whether an entry was committed. So an edit may never have been acknowledged, may be
listed twice, or may be in the cluster all the same. Devices send their lost edits again by themselves.
Compare with "shapeshift log" before making any again.`,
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
	Space    string         `json:"space"`
	Time     time.Time      `json:"time"`
	Version  uint32         `json:"version"`
	Subject  string         `json:"subject,omitempty"`
	Author   string         `json:"author"`
	Launch   uint64         `json:"launch,omitempty"`
	Seq      uint64         `json:"seq"`
	Rejected lens.Code      `json:"rejected,omitempty"`
	Ops      []lens.NamedOp `json:"ops,omitempty"`
	// Raw takes the place of Ops if the catalog no longer has the edit's version.
	Raw []byte `json:"raw,omitempty"`
}

func salvage(out io.Writer, t *lens.Translator, content []byte) error {
	commands, unread := cluster.AbandonedCommands(content)
	transactions, incomplete := command.Transactions(commands)
	for _, tx := range transactions {
		for i := range tx.Entries {
			if err := wire.EachChange(tx.Entries[i].Frame, func(change *wire.Change) error { return salvageChange(out, t, change) }); err != nil {
				return err
			}
		}
	}
	return errors.Join(unread, incomplete)
}

func salvageChange(out io.Writer, t *lens.Translator, change *wire.Change) error {
	codes := map[int]lens.Code{}
	edits, err := change.Edits.Unpack()
	if err := errors.Join(err, change.EachResult(func(r *wire.Result) { codes[r.Index] = r.Code })); err != nil {
		return err
	}
	for i, body := range edits.All {
		var edit wire.Edit
		if change.IsOwn() || body == "" || edit.Decode(body) != nil {
			continue // nobody could make it again
		}
		line := salvagedEdit{
			Space: change.Space, Time: time.UnixMilli(int64(change.Time)).UTC(), Version: change.Version,
			Subject: change.Subject, Author: change.Author, Launch: change.Writer, Seq: change.Seq + uint64(i), Rejected: codes[i],
		}
		if t.Catalog().Version(change.Version) == nil {
			line.Raw, edit.Ops = []byte(body), nil
		}
		for j := range edit.Ops {
			line.Ops = append(line.Ops, t.Describe(change.Version, &edit.Ops[j]))
		}
		if err := printJSON(out, line); err != nil {
			return err
		}
	}
	return nil
}
