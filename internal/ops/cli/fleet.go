package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/lab/fleet"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
)

func newFleetCommand() *cobra.Command {
	return newGroup("fleet", "Simulate a fleet of devices, and check what they see",
		newFleetRunCommand(),
		newFleetLoadCommand(),
		newFleetMergeCommand(),
		newFleetCheckCommand(),
		newFleetFaultsCommand(),
		newFleetLinkCommand(),
	)
}

// fleetFlags are the flags that say which fleet, and against which cluster.
type fleetFlags struct {
	fleet.Options
	urls, key, worker string
	scale             float64
	settings          []string
}

func (f *fleetFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.urls, "url", "", "every node's `URL`, with commas between (SHAPESHIFT_URL)")
	flags.StringVar(&f.key, "auth-key", "", "`file` of a private key, to sign a token for each device (SHAPESHIFT_AUTH_KEY)")
	flags.StringVar(&f.Token, "token", "",
		"an admin's token for all devices to share, if there is no key (SHAPESHIFT_TOKEN)")
	flags.StringVar(&f.AuthorityFile, "ca", "", "`file` of the certificates to trust for https (SHAPESHIFT_CA)")
	flags.Float64Var(&f.scale, "scale", 1, "multiply the devices, depots, nodes and live rate by this")
	flags.StringArrayVar(&f.settings, "set", nil, "change the scenario before it is scaled, as in `live.rate=100`")
	flags.StringVar(&f.worker, "worker", "0/1", "take share `I/N` of the fleet, counting from 0")
	flags.IntVar(&f.Loaders, "loaders", 16, "how many spaces to load at once")
	bindEnvironment(flags, "url", "auth-key", "token", "ca")
}

// read loads the scenario, and fills in the options.
func (f *fleetFlags) read(cmd *cobra.Command, path string) (_ *scenario.Scenario, err error) {
	f.Progress = cmd.ErrOrStderr()
	if _, err := fmt.Sscanf(f.worker, "%d/%d", &f.Worker, &f.Workers); err != nil || f.Worker < 0 || f.Worker >= f.Workers {
		return nil, fmt.Errorf("--worker: %q is not a share such as 0/4, which counts from 0", f.worker)
	}
	for url := range strings.FieldsFuncSeq(f.urls, func(r rune) bool { return r == ',' }) {
		if err := checkURL("--url", url); err != nil {
			return nil, err
		}
		f.URLs = append(f.URLs, url)
	}
	if f.key != "" {
		if f.Signer, err = auth.NewSigner(f.key); err != nil {
			return nil, fmt.Errorf("--auth-key: %w", err)
		}
	}
	return scenario.Load(path, f.scale, f.settings...)
}

func newFleetRunCommand() *cobra.Command {
	var f fleetFlags
	var out fleetOutput
	var startAt, profile string
	cmd := &cobra.Command{
		Use:   "run SCENARIO.yaml",
		Short: "Run a scenario, and check it",
		Long: "Run a scenario, and check it. Records that are missing are loaded first.\n" +
			"With no --url, it runs against a local cluster of the scenario's size, with auth on.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.read(cmd, args[0])
			if err != nil {
				return err
			}
			if f.StartAt, err = parseStart(startAt); err != nil {
				return err
			}
			if f.Workers > 1 && ((startAt == "") == (f.Meeting == "") || len(f.URLs) == 0) {
				return errors.New("several workers need --url, and either --meet or --start-at")
			}
			if f.CheckLater && f.History == "" {
				return errors.New("--check-later needs --history")
			}
			if len(f.URLs) == 0 {
				stop, err := f.startCluster(cmd.Context(), s.Nodes)
				if err != nil {
					return err
				}
				defer stop()
			}
			stop, err := startProfile(profile)
			if err != nil {
				return err
			}
			defer stop()
			limitMemory()
			f.Reserve = keepGeneratorsHeap(cmd.Context())
			result, err := fleet.Run(cmd.Context(), s, f.Options)
			if err != nil {
				return err
			}
			return out.write(cmd, result)
		},
	}
	f.bind(cmd)
	out.bind(cmd)
	cmd.Flags().StringVar(&startAt, "start-at", "", "begin the warm-up at this `time`: RFC 3339, or Unix seconds")
	cmd.Flags().StringVar(&f.Meeting, "meet", "", "begin once all the workers with this `name` are ready; each run needs a new one")
	cmd.Flags().StringVar(&f.History, "history", "", "keep the recorded history in this `file` (.jsonl or .jsonl.zst)")
	cmd.Flags().StringVar(&f.Timelines, "timelines", "", "write what each returning device met to this `file` (.jsonl)")
	cmd.Flags().BoolVar(&f.CheckLater, "check-later", false, "only record the history, and leave it to fleet check")
	cmd.Flags().StringVar(&profile, "cpu-profile", "", "write a profile of the generator to this `file`")
	return cmd
}

func parseStart(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	at, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return at, fmt.Errorf("--start-at: %q is neither RFC 3339 nor Unix seconds", text)
	}
	return at, nil
}

// startCluster starts a cluster that lasts for one run.
func (f *fleetFlags) startCluster(ctx context.Context, nodes int) (stop func(), err error) {
	dir, err := os.MkdirTemp("", "shapeshift-fleet-")
	if err != nil {
		return nil, err
	}
	key := filepath.Join(dir, "key.pem")
	if err = auth.GenerateKey(key); err == nil {
		f.Signer, err = auth.NewSigner(key)
	}
	var cluster *local.Cluster
	if err == nil {
		cluster, err = local.Start(ctx, local.Config{Dir: dir, Nodes: nodes, AuthKey: key})
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	f.URLs = cluster.URLs()
	fmt.Fprintf(f.Progress, "a cluster of %d is running in %s\n", nodes, dir)
	return func() {
		if err := errors.Join(cluster.Kill(), os.RemoveAll(dir)); err != nil {
			fmt.Fprintln(f.Progress, "cannot remove the cluster:", err)
		}
	}, nil
}

func startProfile(path string) (stop func(), err error) {
	if path == "" {
		return func() {}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, pprof.StartCPUProfile(file)
}

func newFleetLoadCommand() *cobra.Command {
	var f fleetFlags
	cmd := &cobra.Command{
		Use:   "load SCENARIO.yaml",
		Short: "Load a scenario's records, carrying on from any earlier attempt",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			s, err := f.read(cmd, args[0])
			if err != nil {
				return err
			} else if len(f.URLs) == 0 {
				return errors.New("loading needs --url")
			}
			return fleet.Load(cmd.Context(), s, f.Options)
		},
	}
	f.bind(cmd)
	return cmd
}

func newFleetMergeCommand() *cobra.Command {
	var out fleetOutput
	cmd := &cobra.Command{
		Use:   "merge REPORT.json...",
		Short: "Join the reports of a run's workers",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			parts := make([]*report.Report, len(paths))
			for i, path := range paths {
				if parts[i], err = report.Read(path); err != nil {
					return err
				}
			}
			merged, err := report.Merge(parts)
			if err != nil {
				return err
			}
			return out.write(cmd, merged)
		},
	}
	out.bind(cmd)
	return cmd
}

// fleetOutput is the flags that say where a report goes.
type fleetOutput struct {
	path string
	json bool
}

func (o *fleetOutput) bind(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.path, "report", "",
		"write the report to this JSON `file`, and a page of plots beside it as .html")
	cmd.Flags().BoolVar(&o.json, "json", false, "print the report as JSON")
}

// write fails if the report has a violation, but only after it has written it.
func (o *fleetOutput) write(cmd *cobra.Command, r *report.Report) (err error) {
	if o.json {
		err = printJSON(cmd.OutOrStdout(), r)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), r)
	}
	if o.path != "" {
		err = errors.Join(err, r.WriteJSON(o.path), r.WriteHTML(strings.TrimSuffix(o.path, ".json")+".html"))
	}
	if r.Violations > 0 {
		err = errors.Join(err, fmt.Errorf("the run has %d violations", r.Violations))
	}
	return err
}
