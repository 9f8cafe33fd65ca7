package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func newLogCommand() *cobra.Command {
	var (
		r     remote
		space string
		after uint64
		bases bool
	)
	cmd := &cobra.Command{
		Use:   "log [SPACE]",
		Short: "Show edits as they were written, and the migrations among them",
		Long: `Show a space's log: each edit as it was written, with its writer's version, and each change to
the catalog at the place where it took effect. Without a space, show every space's log in turn; each
migration then appears once, before the first edit shown that came after it.`,
		Args: cobra.MaximumNArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			if space = append(args, space)[0]; space == "" && after != 0 {
				return errors.New("--after needs a space, since each has positions of its own")
			}
			out := bufio.NewWriter(cmd.OutOrStdout())
			p := &logPrinter{remote: &r, read: client.Log, client: client, out: out}
			if bases {
				p.read = client.LogWithBases
			}
			return errors.Join(p.printAll(cmd.Context(), space, after), out.Flush())
		}),
	}
	cmd.Flags().StringVar(&space, "space", "", "the space, if not given as an argument")
	cmd.Flags().Uint64Var(&after, "after", 0, "start after this `position`")
	cmd.Flags().BoolVar(&bases, "bases", false, "with --json, add the values that each op's author saw")
	r.bind(cmd)
	return cmd
}

// A logPrinter merges catalog entries into logs of edits. An edit records the revision of its
// shard's catalog, which says exactly which entries stand before it in that shard's log.
type logPrinter struct {
	*remote
	client *admin.Client
	read   func(ctx context.Context, space string, after uint64) (model.Log, error)
	out    io.Writer

	entries []schema.Entry
	shown   uint64 // how many of them have been printed
}

func (p *logPrinter) printAll(ctx context.Context, only string, after uint64) error {
	if only != "" {
		if err := p.printSpace(ctx, only, after); err != nil {
			return err
		}
		return p.printEntries(ctx, math.MaxUint64)
	}
	for space, err := range p.client.Spaces(ctx) {
		if err == nil {
			err = p.printSpace(ctx, space.Name, 0)
		}
		if err != nil {
			return err
		}
	}
	return p.printEntries(ctx, math.MaxUint64)
}

// printSpace stops at the head that it first saw, so that it ends however busy the space is.
func (p *logPrinter) printSpace(ctx context.Context, space string, after uint64) error {
	for end := uint64(math.MaxUint64); after < end; {
		page, err := p.read(ctx, space, after)
		if err == nil && page.Floor > after {
			err = p.printTrimmed(space, page.Floor)
		}
		if err != nil {
			return err
		}
		for _, edit := range page.Edits {
			if err := errors.Join(p.printEntries(ctx, edit.Revision), p.printEdit(space, edit)); err != nil {
				return err
			}
		}
		if page.Next == nil {
			break
		}
		after, end = page.Next.Position, min(end, page.Head)
	}
	return nil
}

func (p *logPrinter) printTrimmed(space string, floor uint64) error {
	line := map[string]any{"type": "trimmed", "space": space, "through": floor}
	return p.print(p.out, line, func() { fmt.Fprintf(p.out, "%s is trimmed through #%d\n", space, floor) })
}

// printEntries prints the catalog's entries through a revision, or as many as there are.
func (p *logPrinter) printEntries(ctx context.Context, revision uint64) error {
	if revision > uint64(len(p.entries)) {
		catalog, err := p.client.Catalog(ctx)
		if err != nil {
			return err
		}
		p.entries = catalog.Entries
	}
	for ; p.shown < min(revision, uint64(len(p.entries))); p.shown++ {
		if err := p.printEntry(p.entries[p.shown]); err != nil {
			return err
		}
	}
	return nil
}

func (p *logPrinter) printEntry(e schema.Entry) error {
	line := struct {
		Type        string           `json:"type"`
		Revision    uint64           `json:"revision"`
		Time        time.Time        `json:"time"`
		Action      schema.EntryKind `json:"action"`
		Version     uint32           `json:"version"`
		Amends      bool             `json:"amends,omitempty"`
		Description string           `json:"description,omitempty"`
		By          string           `json:"by,omitempty"`
	}{
		Type: "migration", Revision: e.Revision, Time: time.UnixMilli(e.Time).UTC(),
		Action: e.Kind, Version: e.Number, By: e.By,
	}
	if e.Version != nil {
		line.Amends, line.Description = e.Kind != schema.Publish, e.Version.Description
	}
	return p.print(p.out, line, func() {
		action := fmt.Sprintf("%s%s v%d", e.Kind, when(line.Amends && e.Kind != schema.Amend, " and amend"), e.Number)
		fmt.Fprintf(p.out, "%s  migration #%d  %s\n", line.Time.Format(time.RFC3339), e.Revision,
			words(action, line.Description, when(e.By != "", "by "+printable(e.By))))
	})
}

func (p *logPrinter) printEdit(space string, edit model.Logged) error {
	line := struct {
		Type  string `json:"type"`
		Space string `json:"space"`
		model.Logged
	}{"edit", space, edit}
	return p.print(p.out, line, func() { fmt.Fprintln(p.out, editLine(space, edit)) })
}

func editLine(space string, edit model.Logged) string {
	var ops []string
	for _, op := range edit.Ops {
		var set strings.Builder
		if op.Set != nil {
			_ = printJSON(&set, op.Set) // it has just come from JSON
		}
		text := fmt.Sprintf("%s %s %s%s %s", op.Op, op.Collection, printable(op.ID),
			when(op.Parent != "", " in "+printable(op.Parent)), set.String())
		if op.To != "" {
			text = fmt.Sprintf("move %s %s to %s", op.Collection, printable(op.ID), printable(op.To))
		} else if edit.Keep != nil {
			text = fmt.Sprintf("keep the side that %s in a conflict over %s %s", edit.Keep.Side, op.Collection, printable(op.ID))
		}
		ops = append(ops, strings.TrimSpace(text))
	}
	if edit.Rejection != nil {
		ops = []string{rejectionText(edit.Rejection)}
	}
	writer, nothing := fmt.Sprintf("%s seq %d%s", printable(edit.Author), edit.Seq, when(edit.Via != "", " via "+edit.Via)), edit.Status
	if edit.MovedTo != "" {
		writer, nothing = "move to "+edit.MovedTo, "begun"
	} else if edit.MovedFrom != "" {
		writer, nothing = "move from "+edit.MovedFrom, fmt.Sprint("stands for #", edit.Seen, " there")
	}
	return fmt.Sprintf("%s  %s #%d  v%d  %s%s  %s", edit.Time.Format(time.RFC3339), space,
		edit.Position, edit.Version, writer, madeBy(edit.Origin), cmp.Or(strings.Join(ops, "; "), nothing))
}

// madeBy says whose token an edit came with, and when its device says that it was made.
func madeBy(edit model.Origin) string {
	return when(edit.Subject != "", " by "+printable(edit.Subject)) +
		when(!edit.DeviceTime.IsZero(), ", made "+edit.DeviceTime.Format(time.RFC3339))
}
