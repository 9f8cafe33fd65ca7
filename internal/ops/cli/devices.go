package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func newDevicesCommand() *cobra.Command {
	var r remote
	var subject string
	cmd := &cobra.Command{
		Use:   "devices --subject SUBJECT",
		Short: "Show why somebody is not syncing",
		Long: `Show each device of a subject: its app and SDK, when it last connected and synced, why it was last refused, and the
work that it held when it last reported. On a node with no auth, every device has the subject "".`,
		Example: "  shapeshift devices --subject ana",
		Args:    cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			found, err := client.DevicesOf(cmd.Context(), subject)
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			err = r.print(out, found, func() {
				for _, d := range found.Devices {
					printDevice(out, &d)
				}
				fmt.Fprintf(out, "%s found for %q.\n", plural(uint64(len(found.Devices)), "device"), subject)
			})
			if err == nil && !found.Complete {
				err = errors.New("some shards did not answer, so devices may be missing: see `shapeshift cluster status`")
			}
			return err
		}),
	}
	cmd.Flags().StringVar(&subject, "subject", "", "the subject of the person's tokens")
	_ = cmd.MarkFlagRequired("subject") // it has just been defined
	cmd.AddCommand(newForgetDevicesCommand(&r))
	r.bind(cmd)
	return cmd
}

func newForgetDevicesCommand(r *remote) *cobra.Command {
	var subject string
	cmd := &cobra.Command{
		Use:   "forget --subject SUBJECT",
		Short: "Delete what the cluster knows of somebody's devices",
		Long: `Delete what the cluster knows of a subject's devices. They leave every list, count and alert, and unused files are no
longer kept for them. No record or edit is changed. A device is listed again if it connects again.`,
		Args: cobra.NoArgs,
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, _ []string) error {
			done, err := client.ForgetDevices(cmd.Context(), subject)
			if err != nil {
				return err
			}
			return r.print(cmd.OutOrStdout(), done, func() {
				fmt.Fprintf(cmd.OutOrStdout(), "Forgot %s of %q.\n", plural(uint64(done.Devices), "device"), subject)
			})
		}),
	}
	cmd.Flags().StringVar(&subject, "subject", "", "the subject to forget")
	_ = cmd.MarkFlagRequired("subject") // it has just been defined
	return cmd
}

const unverified = " (unverified)"

func printDevice(out io.Writer, d *model.Device) {
	line := func(label, text string) { fmt.Fprintf(out, "  %-16s%s\n", label, text) }
	fmt.Fprintf(out, "%s: %s%s\n", printable(d.Author), d.State, when(d.Unverified, " (unverified: it has never shown a good token for this subject)"))
	line("app", words(fmt.Sprint("version ", d.Version), when(d.SDK != "", "SDK "+printable(d.SDK))))
	line("last connected", moment(d.LastConnected))
	line("last synced", moment(d.LastSynced))
	line("last refused", moment(d.LastRefusal.Time))
	if !d.LastRefusal.Time.IsZero() {
		line("because", printable(d.LastRefusal.Reason)+when(d.LastRefusal.Unverified, unverified))
	}
	line("last reported", moment(d.Work.Reported)+when(d.Work.Unverified, unverified))
	if w := d.Work; !w.Reported.IsZero() {
		line("pending", tally(w.Pending, "edit"))
		line("rejected", tally(w.Rejected, "edit"))
		line("unsent", tally(w.Files, "file"))
		if w.OthersPending.Count+w.OthersFiles.Count > 0 {
			line("of other users", tally(w.OthersPending, "pending edit")+"; "+tally(w.OthersFiles, "unsent file"))
		}
	}
	fmt.Fprintln(out)
}

func moment(t time.Time) string {
	if t.IsZero() {
		return "never"
	}
	return t.Format(time.RFC3339) + ", " + ago(t)
}

func tally(t model.WorkTally, noun string) string {
	return plural(t.Count, noun) + when(t.Count > 0, ", the oldest made "+ago(t.Oldest))
}

func printUnsent(out io.Writer, u model.Unsent) {
	if u.Devices == 0 {
		fmt.Fprintln(out, "No device has reported unsent work. Any may have done more since its last report.")
	} else {
		fmt.Fprintf(out, "Unsent work, as last reported: %s and %s on %s, the oldest made %s.\n",
			plural(u.Edits.Count, "edit"), plural(u.Files.Count, "file"), plural(u.Devices, "device"), ago(u.Oldest()))
	}
	if u.Unreported > 0 {
		fmt.Fprintf(out, "There is no report from %s.\n", plural(u.Unreported, "device"))
	}
}
