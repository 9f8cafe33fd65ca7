package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/lab/history"
)

func newFleetCheckCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a recorded history against every promise",
		Long: "Check a recorded history against every promise. Each HISTORY is one process's part of it,\n" +
			"or a directory of parts. A violation is printed with the events that show it.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			h, err := history.Load(paths...)
			if err != nil {
				return err
			}
			report := history.Check(h)
			if asJSON {
				err = printJSON(cmd.OutOrStdout(), report)
			} else {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), report)
			}
			if err == nil && !report.OK() {
				return errors.New("the history does not pass")
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
