package cli

import (
	"io"

	"github.com/spf13/cobra"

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
