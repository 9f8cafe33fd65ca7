package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// Remote gives the flags for a cluster to a command that is passed to [MainWith].
type Remote struct{ remote }

// Bind adds the flags to a command.
func (r *Remote) Bind(cmd *cobra.Command) { r.bind(cmd) }

// Run returns the body of a command that needs a client.
func (r *Remote) Run(body func(*cobra.Command, *admin.Client, []string) error) func(*cobra.Command, []string) error {
	return r.run(body)
}

// Print writes a result: as one line of JSON if that was asked for, and otherwise as text.
func (r *Remote) Print(out io.Writer, result any, text func()) error {
	return r.print(out, result, text)
}

// EraseAgain applies some erasures as "shapeshift erase again" does, and returns an error for each that has failed.
func EraseAgain(ctx context.Context, client *admin.Client, erasures []model.Erasure) (failures []error) {
	var all []listedErasure
	for i, e := range erasures {
		all = append(all, listedErasure{Erasure: e, line: i + 1})
	}
	for _, e := range eraseAgain(ctx, client, all) {
		failures = append(failures, fmt.Errorf("%s: %w", cmp.Or(e.Field, e.Space), e.err))
	}
	return failures
}
