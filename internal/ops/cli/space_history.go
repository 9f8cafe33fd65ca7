package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func newHistoryCommand(r *remote) *cobra.Command {
	var version uint32
	cmd := &cobra.Command{
		Use:   "history SPACE COLLECTION ID --version N",
		Short: "Show the edits to a record, in every space that it has been in",
		Long: `Show the edits to a record and to the items of its lists, oldest first, as they were written. If it has moved, each of its
spaces has a part of them. The command warns of each part that the token may not read, or that a log no longer has.`,
		Example: "  shapeshift space history north:crew-9 jobs pump-7 --version 5",
		Args:    cobra.ExactArgs(3),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			h := &historian{client: client, collection: args[1], id: args[2], version: version, spaces: []string{args[0]}}
			if err := h.readAll(cmd.Context()); err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			for _, e := range h.events {
				line := editLine(e.Space, model.Logged{Origin: e.Origin, Ops: []lens.NamedOp{e.Written}, Keep: e.Keep})
				if err := r.print(out, e, func() { fmt.Fprintln(out, line) }); err != nil {
					return err
				}
			}
			for _, gap := range h.gaps {
				fmt.Fprintln(cmd.ErrOrStderr(), "warning:", gap)
			}
			return nil
		}),
	}
	cmd.Flags().Uint32Var(&version, "version", 0, "the version that has a collection of that name")
	_ = cmd.MarkFlagRequired("version") // it has just been defined
	return cmd
}

// A historian puts together the parts that a record's spaces have of its history.
type historian struct {
	client         *admin.Client
	collection, id string
	version        uint32
	spaces         []string // grows as each part names others
	events         []placedEvent
	gaps           []string
}

type placedEvent struct {
	Space string `json:"space"`
	model.Event
}

// readAll fails if the first space has no such record, or may not be read. Any other is then only a gap.
func (h *historian) readAll(ctx context.Context) error {
	for i := 0; i < len(h.spaces); i++ {
		err := h.read(ctx, h.spaces[i])
		isGap := admin.Is(err, model.Forbidden) || admin.Is(err, model.NoRecord)
		if isGap && i > 0 {
			h.gaps = append(h.gaps, fmt.Sprintf("any edits in %s are left out: %v", h.spaces[i], err))
		} else if err != nil {
			return err
		}
	}
	// Positions rise along a record's life, although it may leave one space only after it has been edited in the next.
	slices.SortStableFunc(h.events, func(a, b placedEvent) int { return cmp.Compare(a.Position, b.Position) })
	return nil
}

func (h *historian) read(ctx context.Context, space string) error {
	for after := new(model.Cursor); after != nil; {
		page, err := h.client.HistoryPart(ctx, space, h.collection, h.id, h.version, after.Position)
		if err != nil {
			return err
		}
		h.follow(page.FormerSpaces...)
		h.follow(page.MovedTo)
		for _, e := range page.History {
			h.follow(e.MovedFrom)
			if e.MovedTo == "" { // its arrival stands for the move
				h.events = append(h.events, placedEvent{space, e})
			}
		}
		if page.Trimmed && page.Next == nil {
			h.gaps = append(h.gaps, fmt.Sprintf("the log of %s is trimmed, so its oldest edits may be missing", space))
		}
		after = page.Next
	}
	return nil
}

func (h *historian) follow(spaces ...string) {
	for _, space := range spaces {
		if space != "" && !slices.Contains(h.spaces, space) {
			h.spaces = append(h.spaces, space)
		}
	}
}
