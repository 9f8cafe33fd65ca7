package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// settlePoll is how often --wait asks whether replicas have finished moving.
const settlePoll = 500 * time.Millisecond

func newClusterCommand() *cobra.Command {
	r := new(remote)
	cmd := newGroup("cluster", "See and change the cluster's nodes",
		newClusterStatusCommand(r),
		membersCommand(r, (*admin.Client).AddNodes, &cobra.Command{
			Use:   "add ADDRESS...",
			Short: "Take back nodes that were removed; a new node joins by itself",
		}),
		membersCommand(r, (*admin.Client).RemoveNodes, &cobra.Command{
			Use:   "remove ADDRESS...",
			Short: "Move the replicas of nodes elsewhere, and then forget those nodes",
		}),
		newClusterSplitCommand(r),
		newClusterDestroyedCommand(r),
		newClusterAbandonCommand(r),
		newClusterSalvageCommand(r),
		newClusterCertsCommand(),
		newClusterFoundCommand(),
		newClusterAdoptFilesCommand(r),
	)
	r.bind(cmd)
	return cmd
}

func newClusterStatusCommand(r *remote) *cobra.Command {
	var everyShard bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "List the nodes, and the shards that need attention",
		Args:  cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			status, err := client.Cluster(cmd.Context())
			if err != nil {
				return err
			}
			return r.print(cmd.OutOrStdout(), status, func() {
				printNodes(cmd.OutOrStdout(), status)
				printShards(cmd.OutOrStdout(), status, everyShard)
			})
		}),
	}
	cmd.Flags().BoolVar(&everyShard, "shards", false, "list every shard")
	return cmd
}

func printNodes(out io.Writer, status cluster.Status) {
	fmt.Fprintf(out, "shards: %d, replicas of each: %d, %s\n\n", status.Shards, status.Replicas,
		cmp.Or(when(status.Settled, "settled"), "not settled"))
	table := newTable(out, "NODE", "URL", "ZONE", "REPLICAS", "LEADS", "STATE")
	for _, n := range status.Nodes {
		state := words(cmp.Or(when(n.Live, "live"), "down"), when(n.Leaving, "leaving"), n.Problem)
		table.row(n.Address, n.URL, n.Zone, n.Replicas, n.Leaders, state)
	}
	table.flush()
}

func printShards(out io.Writer, status cluster.Status, everyShard bool) {
	var rows [][]any
	note := func(name any, shard cluster.ShardStatus) {
		var replicas []string
		healthy := shard.Leader != ""
		for _, r := range shard.Replicas {
			doubt := words(when(!r.Voter, "not voting"), when(!r.Current, "waiting for "+cmp.Or(r.Waiting, "its log")))
			replicas = append(replicas, r.Address+when(doubt != "", " ("+doubt+")"))
			healthy = healthy && doubt == ""
		}
		if everyShard || !healthy {
			rows = append(rows, []any{name, shard.Leader, words(replicas...)})
		}
	}
	note("directory", status.Directory)
	for _, shard := range status.Placement {
		note(shard.Shard, shard)
	}
	if len(rows) > 0 {
		fmt.Fprintln(out)
		table := newTable(out, "SHARD", "LEADER", "REPLICAS")
		for _, row := range rows {
			table.row(row...)
		}
		table.flush()
	}
}

// membersCommand completes a command that changes which nodes the cluster has.
func membersCommand(
	r *remote, change func(*admin.Client, context.Context, ...string) error, cmd *cobra.Command,
) *cobra.Command {
	wait := cmd.Flags().Bool("wait", false, "return only once every replica has moved")
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = r.run(func(cmd *cobra.Command, client *admin.Client, addresses []string) error {
		if err := change(client, cmd.Context(), addresses...); err != nil {
			return err
		}
		outcome := "Accepted. `shapeshift cluster status` says when the cluster has settled."
		if *wait {
			if err := waitSettled(cmd.Context(), client); err != nil {
				return err
			}
			outcome = "Done. The cluster has settled."
		}
		out := cmd.OutOrStdout()
		return r.print(out, model.Members{Addresses: addresses}, func() { fmt.Fprintln(out, outcome) })
	})
	return cmd
}

// awaitLeaders follows a command that should start shards which are waiting. It fails if any still has no leader
// when the cluster has stopped acting on it.
func awaitLeaders(cmd *cobra.Command, client *admin.Client) error {
	var last cluster.Status
	end := time.Now().Add(cluster.DirectiveLifetime)
	err := waitUntil(cmd.Context(), client, func(status cluster.Status) bool {
		last = status
		return allLed(status) || time.Now().After(end)
	})
	if err != nil || allLed(last) {
		return err
	}
	printShards(cmd.ErrOrStderr(), last, false)
	return errors.New("the cluster has acted on the command, but some shards still have no leader")
}

// allLed needs a directory that has applied its log, since that may have the beginning of a split.
func allLed(status cluster.Status) bool {
	hasApplied := func(r cluster.ReplicaStatus) bool { return r.Address == status.Directory.Leader && r.Current }
	return slices.ContainsFunc(status.Directory.Replicas, hasApplied) && !slices.ContainsFunc(status.Placement, func(s cluster.ShardStatus) bool { return s.Leader == "" })
}

func waitSettled(ctx context.Context, client *admin.Client) error {
	return waitUntil(ctx, client, func(status cluster.Status) bool {
		return status.Settled && !slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Leaving })
	})
}

func waitUntil(ctx context.Context, client *admin.Client, done func(cluster.Status) bool) error {
	for {
		status, err := client.Cluster(ctx)
		if done(status) || (err != nil && !admin.Is(err, model.Unavailable)) {
			return err
		}
		if !pause.For(ctx, settlePoll) {
			return fmt.Errorf("stopped waiting; the change goes on: %w", ctx.Err())
		}
	}
}

func newClusterSplitCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "split SHARD...",
		Short: "Give half of each shard's spaces to a new shard, one shard after another",
		Long: `Edits to the spaces that move wait while those are copied. Reads and other spaces go on. The command
returns when the last split is finished. If it is interrupted, the split that has begun is finished without it.`,
		Args: cobra.MinimumNArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			shards := make([]model.Split, len(args))
			for i, arg := range args {
				shard, err := strconv.ParseUint(arg, 10, 32)
				if err != nil {
					return fmt.Errorf("%q is not the number of a shard", arg)
				}
				shards[i].Shard = uint32(shard)
			}
			for _, split := range shards {
				if err := splitAndWait(cmd.Context(), client, split.Shard); err != nil {
					return fmt.Errorf("shard %d: %w", split.Shard, err)
				}
			}
			return r.print(cmd.OutOrStdout(), shards, func() { fmt.Fprintln(cmd.OutOrStdout(), "Done.") })
		}),
	}
}

func splitAndWait(ctx context.Context, client *admin.Client, shard uint32) error {
	before, err := client.Cluster(ctx)
	if err != nil {
		return err
	}
	if err := client.SplitShard(ctx, shard); err != nil {
		return err
	}
	return waitUntil(ctx, client, func(status cluster.Status) bool { return status.Shards > before.Shards })
}

func newClusterDestroyedCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "destroyed ADDRESS...",
		Short: "Stop waiting for a node that went down with others, and whose disk is gone",
		Long: `Start the replicas that are waiting to hear from the nodes named, as if each had come back with an
empty disk. That counts as one bad disk, so nothing acknowledged is lost and devices notice nothing. A
shard that it would leave with too many bad disks goes on waiting.

Use it only for a node that is not running, and only if the other nodes have their own, current disks.`,
	}
	return membersCommand(r, func(client *admin.Client, ctx context.Context, addresses ...string) error {
		if err := client.DeclareDestroyed(ctx, addresses...); err != nil {
			return err
		}
		return awaitLeaders(cmd, client)
	}, cmd)
}

func newClusterCertsCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "certs HOST...",
		Short: "Make a certificate for each node, and the cluster's authority if there is none",
		Long: `Make a certificate for each node. HOST is the name or IP address in the node's peer address.
Run it again with the same directory to add nodes. Give each node ca.crt and its own two files, and
keep ca.key away from all of them.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, hosts []string) error {
			if err := auth.IssueCertificates(dir, hosts); err != nil {
				return err
			}
			for _, host := range hosts {
				fmt.Fprintf(cmd.OutOrStdout(),
					"%[2]s: --peer-ca %[1]s/ca.crt --peer-cert %[1]s/%[2]s.crt --peer-key %[1]s/%[2]s.key\n", dir, host)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "certs", "the `directory` of the certificates")
	return cmd
}
