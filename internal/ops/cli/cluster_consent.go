package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// These two acts are commands, and not flags of serve, because a flag would stay in a node's settings and act again.

func newClusterFoundCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "found",
		Short: "Let an empty data directory begin a new cluster, once",
		Long: `Let an empty data directory begin a new cluster. Run it on one of the seeds, before or after they start, or
before the first start of a single node. The permission is kept in that directory, and ends when it is used.`,
		Example: "  shapeshift cluster found --data /var/lib/shapeshift",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cluster.PermitFounding(cluster.Config{Dir: dir}); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s may begin a new cluster.\n", dir)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "data", defaultData, "the node's data `directory`")
	bindEnvironment(cmd.Flags(), "data")
	return cmd
}

func newClusterAdoptFilesCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "adopt-files",
		Short: "Make the file store of the node at --url this cluster's",
		Long: `Make the file store of the node at --url this cluster's. Use it to restore into the store of a cluster that is
gone for good, or when the store has been lost. Any cluster that owned it can then store and delete nothing there,
and this one may delete that cluster's files.`,
		Args: cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			adopted, err := client.AdoptFiles(cmd.Context())
			if err != nil {
				return err
			}
			if adopted.EndedWait {
				cmd.PrintErrln("The unsafe recovery goes on without the lists in the former store. " + erasuresUnknown)
			}
			if adopted.RevokedTokens {
				cmd.PrintErrln(tokensRevoked)
			}
			return r.print(cmd.OutOrStdout(), adopted, func() { fmt.Fprintln(cmd.OutOrStdout(), "The file store is this cluster's.") })
		}),
	}
}
