package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/console"
	"github.com/shapeshift-sync/shapeshift/internal/ops/drafts"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/services/check"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// watchInterval is how often dev looks at its migrations, and for nodes that have gone down or come back.
const watchInterval = 250 * time.Millisecond

type devOptions struct {
	local.Config
	only  []int
	gen   []string
	watch bool
	json  bool
}

func newDevCommand() *cobra.Command {
	var o devOptions
	cmd := &cobra.Command{
		Use:   "dev [flags] [-- flags for every node]",
		Short: "Run a local cluster, one process a node, on loopback and with no auth",
		Long: `Run a local cluster until SIGTERM or Ctrl-C, which stops every node.

Node i, counting from 0, serves on 127.0.0.1:PORT+i. It keeps its data in DIR/node-i, its pid in
DIR/node-i.pid and its log in DIR/node-i.log. Uploaded files are in DIR/files.
Run dev on the same DIR to bring the cluster back.

A node that is killed stays down. To start it again: shapeshift dev --dir DIR --only i

The files in --migrations are drafts. A new one is published as soon as it is saved. If a published one
changes, the cluster is rebuilt, and keeps the data that still fits. A file that is wrong changes nothing.`,
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.ArgsLenAtDash() == 0 {
				return nil
			}
			return cobra.NoArgs(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if o.Args = args; !cmd.Flags().Changed("port") && local.Exists(o.Dir) {
				o.Port = 0
			}
			return o.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.Nodes, "nodes", 0, "how many nodes (default 1, or as many as DIR has)")
	flags.StringVar(&o.Dir, "dir", ".shapeshift", "the cluster's `directory`")
	flags.IntVar(&o.Port, "port", defaultPort, "the first node's port, unless DIR has one; 0 picks free addresses")
	flags.StringVar(&o.Migrations, "migrations", "", "a `directory` of migrations to publish before any node is ready")
	flags.BoolVar(&o.watch, "watch", true, "apply changes to --migrations; never done with auth on, or with --only")
	flags.StringArrayVar(&o.gen, "gen", nil,
		"keep the newest version's types in this `file`, or each version's if it has "+eachVersion+"; may be repeated")
	flags.IntVar(&o.Shards, "shards", 0, "how many shards a new cluster has (default 4 a node, and at least 8)")
	flags.IntVar(&o.Replicas, "replicas", 0, "how many copies of each shard a new cluster keeps (default 3, or one a node)")
	flags.StringVar(&o.AuthKey, "auth-key", "", "turn auth on, with the key in this `file`")
	flags.StringVar(&o.AuthJWKS, "auth-jwks", "", "turn auth on, with the keys at this `URL`, such as an OIDC provider's")
	cmd.MarkFlagsMutuallyExclusive("auth-key", "auth-jwks")
	flags.IntSliceVar(&o.only, "only", nil, "run only these `nodes`, such as one that was killed")
	flags.BoolVar(&o.json, "json", false, `once ready, print {"urls": [...]}`)
	return cmd
}

func (o *devOptions) run(ctx context.Context, out, notes io.Writer) error {
	isNew := !local.Exists(o.Dir)
	o.watch = o.watch && o.Migrations != "" && o.AuthKey == "" && o.AuthJWKS == "" && o.only == nil
	cluster, err := o.layOut(notes, isNew)
	if err != nil {
		return err
	}
	var keeper *drafts.Keeper
	if o.watch {
		if keeper, err = drafts.Open(cluster, o.Dir, notes); errors.Is(err, drafts.ErrTaken) {
			cluster.PublishNothing() // that is for the other run to do
		} else if err != nil {
			return err
		}
	}
	look := func(context.Context) error { return nil }
	if keeper != nil {
		defer keeper.Close()
		if err := keeper.Finish(ctx); err != nil {
			return err
		}
		look = (&folderWatch{keeper: keeper, folder: o.Migrations, gen: o.gen, notes: notes}).look
	}
	if err := upgradeNodes(ctx, notes, cluster); err != nil {
		return err
	}
	err = startNodes(ctx, notes, cluster, isNew)
	if err != nil && ctx.Err() == nil && keeper != nil && !isNew {
		// The nodes may have refused a draft. If so, it is dealt with before any app finds them ready.
		cluster.PublishNothing()
		if err = keeper.Privately(ctx, look); err == nil {
			err = startNodes(ctx, notes, cluster, isNew)
		}
	}
	if err != nil && ctx.Err() == nil {
		return err
	}
	if err = look(ctx); err == nil && ctx.Err() == nil {
		o.announce(out, cluster)
		err = o.attend(ctx, notes, cluster, look)
	}
	return errors.Join(err, cluster.Stop())
}

// startNodes starts those that are down. If that fails it stops only them: another run may own the rest.
func startNodes(ctx context.Context, notes io.Writer, cluster *local.Cluster, isNew bool) error {
	started := cluster.Only(isDown)
	err := cluster.Start()
	if err == nil {
		err = awaitNodes(ctx, notes, cluster, started, isNew)
	}
	if err != nil && ctx.Err() == nil {
		return errors.Join(err, started.Stop())
	}
	return err
}

func isDown(n *local.Node) bool { return n.Pid() == 0 }

// awaitNodes waits until every node is ready or down. One that cannot start is fatal only to a new
// cluster, or to one that is left without a majority. One that is killed is somebody's experiment.
func awaitNodes(ctx context.Context, notes io.Writer, cluster, started *local.Cluster, isNew bool) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range cluster.Nodes {
		group.Go(func() error {
			err := awaitNode(ctx, notes, n)
			if err != nil && ctx.Err() == nil && !slices.Contains(started.Nodes, n) {
				// What looked like a running node was one on its way out.
				if err := n.Start(); err != nil {
					return err
				}
				err = awaitNode(ctx, notes, n)
			}
			if err == nil || !n.Failed() {
				return nil
			}
			if isNew || 2*len(cluster.Only(isDown).Nodes) >= len(cluster.Nodes) {
				return err
			}
			fmt.Fprintln(notes, err)
			return nil
		})
	}
	return group.Wait()
}

// awaitNode says from time to time what the node is waiting for.
func awaitNode(ctx context.Context, notes io.Writer, n *local.Node) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, waitingNotice)
		err := n.WaitReady(attempt)
		cancel()
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		fmt.Fprintln(notes, strings.TrimSuffix(err.Error(), ": "+context.DeadlineExceeded.Error()))
	}
}

func (o *devOptions) layOut(notes io.Writer, isNew bool) (*local.Cluster, error) {
	switch {
	case o.Nodes < 0:
		return nil, errors.New("--nodes must be at least 1")
	case o.Port < 0 || o.Port+max(o.Nodes, 1)-1 > math.MaxUint16:
		return nil, fmt.Errorf("--port: every node's port must be from 1 to %d", math.MaxUint16)
	case o.gen != nil && !o.watch:
		return nil, errors.New("--gen needs --migrations to be watched")
	case o.only != nil && isNew:
		return nil, fmt.Errorf("--only: there is no cluster in %s; name its directory with --dir", o.Dir)
	}
	if err := o.checkMigrations(notes); err != nil && (isNew || !o.watch) {
		return nil, fmt.Errorf("--migrations: %w", err)
	}
	cluster, err := local.New(o.Config)
	if err != nil || o.only == nil {
		return cluster, err
	}
	chosen := map[*local.Node]bool{}
	for _, i := range o.only {
		if i < 0 || i >= len(cluster.Nodes) {
			return nil, fmt.Errorf("--only: the nodes in %s are numbered from 0 to %d", o.Dir, len(cluster.Nodes)-1)
		}
		chosen[cluster.Nodes[i]] = true
	}
	return cluster.Only(func(n *local.Node) bool { return chosen[n] }), nil
}

// checkMigrations reports a file that is not YAML once, before anything starts, and warns here of
// lenses that lose data, since nobody is watching the nodes' logs.
func (o *devOptions) checkMigrations(notes io.Writer) error {
	if o.Migrations == "" {
		return nil
	}
	files, err := migration.Load(o.Migrations)
	if err != nil || o.watch { // a watch gives its own warnings
		return err
	}
	// Files that make no catalog alone may continue the cluster's, so their errors are left to the nodes.
	if proposal, err := check.Propose(schema.NewCatalog(), files, false); err == nil {
		report, _ := proposal.Report()
		drafts.Warn(notes, report)
	}
	return nil
}

func (o *devOptions) announce(out io.Writer, cluster *local.Cluster) {
	if o.json {
		_ = printJSON(out, map[string]any{"urls": cluster.URLs()}) // the cluster is of use even if nobody reads this
		return
	}
	for _, n := range cluster.Nodes {
		fmt.Fprintf(out, "%s  %s  log %s\n", n.Name, n.URL, n.LogFile())
	}
	fmt.Fprintf(out, "Ready. The console is at %s%s\nCtrl-C stops every node.\n", cluster.Nodes[0].URL, console.Path)
}

// flagsToRepeat returns the flags that the directory does not remember, each after a space.
// A node that was started again without them would have no auth.
func (o *devOptions) flagsToRepeat() (flags string) {
	if o.AuthKey != "" {
		flags += " --auth-key " + o.AuthKey
	}
	if o.AuthJWKS != "" {
		flags += " --auth-jwks " + o.AuthJWKS
	}
	if len(o.Args) > 0 {
		flags += " -- " + strings.Join(o.Args, " ")
	}
	return flags
}

// attend looks at the migrations, and reports each node that goes down or comes back, until ctx ends.
func (o *devOptions) attend(ctx context.Context, notes io.Writer, cluster *local.Cluster, look func(context.Context) error) error {
	down := map[*local.Node]bool{}
	for pause.For(ctx, watchInterval) {
		if err := look(ctx); err != nil {
			return err
		}
		for _, n := range cluster.Nodes {
			switch gone := isDown(n); {
			case gone == down[n] || ctx.Err() != nil:
			case gone:
				down[n] = true
				fmt.Fprintf(notes, "%s is down. To start it again: shapeshift dev --dir %s --only %d%s\n",
					n.Name, o.Dir, n.Index, o.flagsToRepeat())
			default:
				down[n] = false
				fmt.Fprintf(notes, "%s is back.\n", n.Name)
			}
		}
	}
	return nil
}
