package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/lab/faults"
)

func newFleetFaultsCommand() *cobra.Command {
	var suite faults.Suite
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "Break local clusters under load, and check every promise",
		Long: "Break local clusters under load, and check every promise. The nodes are the faultnode binary,\n" +
			"which `make faultnode` builds. The kinds of fault are:\n\n  " + strings.Join(faults.Kinds(), "\n  "),
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := prepareSuite(&suite); err != nil {
				return err
			}
			defer os.Remove(suite.Dir) // unless a failed run is in it
			suite.Progress = cmd.ErrOrStderr()
			summary, err := suite.Run(cmd.Context())
			if failed := summary.Failed(); len(failed) > 0 {
				err = errors.Join(err, fmt.Errorf("these seeds failed: %v", failed))
			}
			if asJSON {
				return errors.Join(err, printJSON(cmd.OutOrStdout(), summary))
			}
			return errors.Join(err, summary.Print(cmd.OutOrStdout()))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&suite.Node, "node", "", "the faultnode `binary` (default: the one beside this program)")
	flags.StringVar(&suite.Dir, "dir", "", "where clusters run, and failed runs are kept (default: a temporary `directory`)")
	flags.Uint64Var(&suite.Seed, "seed", 1, "the first run's seed")
	flags.IntVar(&suite.Runs, "runs", 1, "how many runs to make, with consecutive seeds")
	flags.IntVar(&suite.Parallel, "parallel", runtime.GOMAXPROCS(0), "how many runs to make at once")
	flags.IntVar(&suite.Nodes, "nodes", 0, "nodes in each cluster (default: 3, 4 or 5, by the seed)")
	flags.IntVar(&suite.Replicas, "replicas", 3, "replicas of each shard; more than 3 adds faults that take several disks at once")
	flags.IntVar(&suite.Zones, "zones", 0, "deal the nodes into this many zones, and add faults that strike a whole zone")
	flags.DurationVar(&suite.Apart, "apart", 0, "the round trip between those zones")
	flags.DurationVar(&suite.Lasting, "lasting", faults.DefaultLasting, "how long each of the long faults lasts")
	flags.IntVar(&suite.Faults, "faults", 25, "faults on nodes in each run")
	flags.StringSliceVar(&suite.Kinds, "kinds", nil, "the kinds of fault (default: all that need not be named)")
	flags.BoolVar(&suite.Moves, "moves", false, "also move records between spaces, and kill leaders at each step of that")
	flags.BoolVar(&suite.Splits, "splits", false, "also split shards throughout")
	flags.BoolVar(&suite.Spans, "spans", false, "have devices change shard at about every other edit")
	flags.BoolVar(&suite.Reverts, "reverts", false, "also revert bad scripts throughout, with interruptions and repeats")
	flags.IntVar(&suite.Rate, "rate", 6000, "edits a second that each run's devices try to make")
	flags.BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func prepareSuite(suite *faults.Suite) (err error) {
	if min(suite.Runs, suite.Parallel, suite.Faults, suite.Rate) < 1 {
		return errors.New("--runs, --parallel, --faults and --rate must be at least 1")
	}
	if suite.Replicas < 3 || suite.Zones != 0 && suite.Zones < 3 {
		return errors.New("--replicas and --zones must be at least 3")
	}
	if least := max(suite.Replicas, suite.Zones); suite.Nodes != 0 && suite.Nodes < least {
		return fmt.Errorf("--nodes must be at least %d", least)
	}
	if suite.Node == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		suite.Node = filepath.Join(filepath.Dir(self), "faultnode")
	}
	if suite.Node, err = exec.LookPath(suite.Node); err != nil {
		return fmt.Errorf("%w; `make faultnode` builds it", err)
	}
	if suite.Dir == "" {
		suite.Dir, err = os.MkdirTemp("", "shapeshift-faults")
		return err
	}
	return os.MkdirAll(suite.Dir, 0o755)
}
