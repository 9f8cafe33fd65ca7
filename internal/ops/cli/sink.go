package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/sink"
)

// Every lagCheck, a sink that is more than tolerableLag behind says so, and which side is the limit.
const lagCheck, tolerableLag = 5 * time.Second, 2 * time.Second

func newSinkCommand() *cobra.Command {
	var (
		r remote
		s sink.Sink
	)
	cmd := &cobra.Command{
		Use:   "postgres --version N --to POSTGRES_URL",
		Short: "Keep a table for each collection in PostgreSQL, at one version, until stopped",
		Args:  cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			if s.Version == 0 || s.URL == "" {
				return errors.New("give --version and --to, as in --version 5 --to postgres://localhost/reports")
			}
			s.Client = client
			report := sinkReport{bar: progressBar{out: cmd.ErrOrStderr()}, version: s.Version}
			s.Started, s.Progress, s.Trouble = report.started, report.progress, report.trouble
			defer report.bar.end()
			return s.Run(cmd.Context())
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var(&s.Version, "version", 0, "the version that the tables show, even a retired one")
	flags.StringVar(&s.URL, "to", "", "the database's `URL` (SHAPESHIFT_TO); PGPASSWORD and its like work too")
	flags.StringSliceVar(&s.Spaces, "spaces", nil, "`patterns` of the spaces to copy, such as 'north:*' (default all)")
	flags.StringVar(&s.Schema, "schema", "", "the database schema for the tables (default the connection's, or vN if another version has that)")
	flags.BoolVar(&s.Once, "once", false, "stop once the tables are up to date")
	bindEnvironment(flags, "to")
	r.bind(cmd)
	return newGroup("sink", "Keep a copy of the records in another database, or send each edit to a webhook", cmd, newWebhookCommand())
}

// A sinkReport tells what a sink is doing, whenever that changes.
type sinkReport struct {
	bar       progressBar
	version   uint32
	copied    uint64 // by earlier copies in this stream
	following bool
	troubles  map[string]time.Time // when each was last told
	checked   time.Time            // when the lag last was
	reached   sink.Progress        // by then

	// unannounced is the schema of a stream that the cluster may yet refuse.
	unannounced string
}

func (r *sinkReport) say(format string, args ...any) {
	r.bar.end()
	fmt.Fprintf(r.bar.out, time.Now().Format(time.DateTime)+" "+format+"\n", args...)
}

func (r *sinkReport) started(schema string) {
	r.copied, r.following, r.bar.tenths, r.checked, r.reached = 0, false, 0, time.Now(), sink.Progress{}
	r.unannounced = schema
}

func (r *sinkReport) progress(p sink.Progress) {
	if r.unannounced != "" {
		r.say("writing version %d to the schema %s", r.version, r.unannounced)
		r.unannounced = ""
	}
	if p.Copied < p.ToCopy || !r.following && p.ToCopy > r.copied {
		r.bar.show(float64(p.Copied-r.copied)/float64(p.ToCopy-r.copied), p.Copied-r.copied)
	}
	if p.Copied < p.ToCopy {
		r.following = false
	} else if r.copied = p.Copied; !r.following && !p.AsOf.IsZero() {
		r.following, r.bar.tenths = true, 0
		r.say("up to date")
	}
	if time.Since(r.checked) > lagCheck {
		starved, blocked := p.Starved-r.reached.Starved, p.Blocked-r.reached.Blocked
		if lag := time.Since(p.AsOf); r.following && !p.AsOf.IsZero() && lag > tolerableLag {
			r.say("%.1f s behind; the limit is %s (lately waited %.1f s for the cluster, and %.1f s for writes)", lag.Seconds(),
				when(starved > blocked, "the cluster")+when(starved <= blocked, "writing to PostgreSQL"), starved.Seconds(), blocked.Seconds())
		}
		r.checked, r.reached = time.Now(), p
	}
}

func (r *sinkReport) trouble(err error) {
	if r.troubles == nil || len(r.troubles) > 1000 {
		r.troubles = map[string]time.Time{}
	}
	if time.Since(r.troubles[err.Error()]) > time.Minute {
		r.troubles[err.Error()] = time.Now()
		r.say("%v; trying again", err)
	}
}
