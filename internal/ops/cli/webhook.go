package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/webhook"
)

func newWebhookCommand() *cobra.Command {
	var (
		r remote
		s webhook.Sink
	)
	cmd := &cobra.Command{
		Use:   "webhook --version N --to URL --state FILE",
		Short: "Post each edit to a URL, at one version, signed and at least once, until stopped",
		Args:  cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			if s.Version == 0 || s.URL == "" || s.State == "" {
				return errors.New("give --version, --to and --state, as in --version 5 --to https://office.example/hook --state hook.db")
			} else if s.Batch < 1 || s.Requests < 1 {
				return errors.New("--batch and --requests must be at least 1")
			} else if err := checkURL("--to", s.URL); err != nil {
				return err
			}
			report := sinkReport{bar: progressBar{out: cmd.ErrOrStderr()}}
			s.Client, s.Trouble, s.Progress = client, report.trouble, report.delivered
			s.Gap = func(err error) { report.say("the receiver has been told of a gap: %v", err) }
			s.Started = func(isNew bool) {
				report.say("sending edits at version %d, %s", s.Version, when(!isNew, "from the cursors in "+s.State)+
					when(isNew && !s.FromNow, "from the start")+when(isNew && s.FromNow, "from now on; earlier ones are left out"))
			}
			return s.Run(cmd.Context())
		}),
	}
	flags := cmd.Flags()
	flags.Uint32Var(&s.Version, "version", 0, "the version at which the receiver reads")
	flags.StringVar(&s.URL, "to", "", "the receiver's `URL` (SHAPESHIFT_TO)")
	flags.StringSliceVar(&s.Secrets, "secret", nil, "the signing `secret`, or several while one replaces another (SHAPESHIFT_SECRET)")
	flags.StringVar(&s.State, "state", "", "the `file` in which the sink keeps its cursors")
	flags.StringSliceVar(&s.Spaces, "spaces", nil, "`patterns` of the spaces to follow, such as 'north:*' (default all that the token may read)")
	flags.BoolVar(&s.FromNow, "from-now", false, "with a new state file, leave out the edits that the logs already hold")
	flags.IntVar(&s.Batch, "batch", 1, "the most edits in one request")
	flags.IntVar(&s.Requests, "requests", webhook.DefaultRequests, "the most requests at once, each for another space")
	flags.BoolVar(&s.Once, "once", false, "stop once every edit so far has been delivered")
	bindEnvironment(flags, "to", "secret")
	r.bind(cmd)
	return cmd
}

// delivered says when a webhook sink has caught up, and from time to time how far it is behind.
func (r *sinkReport) delivered(asOf time.Time) {
	lag := time.Since(asOf)
	if lag <= tolerableLag && !r.following {
		r.following = true
		r.say("up to date")
	} else if lag > tolerableLag && time.Since(r.checked) > lagCheck {
		r.following, r.checked = false, time.Now()
		r.say("%.1f s behind", lag.Seconds())
	}
}
