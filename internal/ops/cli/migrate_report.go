package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

// asideTimeout bounds what a command asks only in order to tell the operator more.
const asideTimeout = 3 * time.Second

// aside asks for something that a command can do without, and returns nil if that takes too long.
func aside[T any](cmd *cobra.Command, what string, get func(context.Context) (T, error)) *T {
	ctx, cancel := context.WithTimeout(cmd.Context(), asideTimeout)
	defer cancel()
	answer, err := get(ctx)
	if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s cannot be read just now: %v\n", what, err)
		return nil
	}
	return &answer
}

// A standing is a version and, if they could be counted, its devices.
type standing struct {
	model.Version
	Devices  *uint64   `json:"devices"`
	Refused  uint64    `json:"refused"`
	LastSeen time.Time `json:"lastSeen,omitzero"`
}

type status struct {
	Revision uint64     `json:"revision"`
	Head     uint32     `json:"head"`
	Versions []standing `json:"versions"`
	// Held has the devices whose version is not published.
	Held []model.Cohort `json:"held,omitempty"`
}

func newMigrateStatusCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "status [VERSION]",
		Short: "List the versions and count their devices, or list the devices on one",
		Args:  cobra.MaximumNArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			if len(args) == 1 {
				version, err := parseVersion(args[0])
				if err != nil {
					return err
				}
				return r.printDevices(cmd, client, version, "")
			}
			catalog, err := client.Catalog(cmd.Context())
			if err != nil {
				return err
			}
			s := statusOf(catalog, aside(cmd, "the devices", client.Census))
			return r.print(cmd.OutOrStdout(), s, func() { printStatus(cmd.OutOrStdout(), s) })
		}),
	}
}

func statusOf(catalog model.Catalog, census *model.Census) status {
	s := status{Revision: catalog.Revision, Head: catalog.Head, Versions: make([]standing, len(catalog.Versions))}
	published := map[uint32]bool{}
	for i, v := range catalog.Versions {
		s.Versions[i], published[v.Version] = standing{Version: v}, true
		if census != nil {
			cohort := census.Of(v.Version)
			s.Versions[i] = standing{v, &cohort.Devices, cohort.Refused, cohort.LastSeen}
		}
	}
	for _, cohort := range cmp.Or(census, &model.Census{}).Versions {
		if !published[cohort.Version] {
			s.Held = append(s.Held, cohort)
		}
	}
	return s
}

func printStatus(out io.Writer, s status) {
	if len(s.Versions) == 0 {
		fmt.Fprintln(out, "No version is published.")
	} else {
		table := newTable(out, "VERSION", "PARENT", "STATE", "DEVICES", "LAST SEEN", "FINGERPRINT", "DESCRIPTION")
		for _, v := range s.Versions {
			number, devices := v.Version.Version, ""
			state := words(when(number == s.Head, "newest"), when(v.Amended, "amended"),
				when(v.Withdrawn, "rolled back"), when(v.Retired, "retired"))
			if v.Devices != nil {
				devices = fmt.Sprint(*v.Devices, when(v.Refused > 0, fmt.Sprintf(" (%d refused)", v.Refused)))
			}
			table.row(number, when(v.Parent != 0, fmt.Sprint(v.Parent)), cmp.Or(state, "live"),
				devices, ago(v.LastSeen), v.Fingerprint, v.Description)
		}
		table.flush()
	}
	for _, cohort := range s.Held {
		fmt.Fprintf(out, "Held at version %d, which is not published: %s, last seen %s.\n",
			cohort.Version, plural(cohort.Devices, "device"), ago(cohort.LastSeen))
	}
}

// A listing is all the devices on a version, in the shape of one last page.
type listing struct {
	Devices []model.Device `json:"devices"`
	Next    *string        `json:"next"`
	Unsent  model.Unsent   `json:"unsent"`
}

// printDevices lists the devices on a version, and says of how many something is true.
func (r *remote) printDevices(cmd *cobra.Command, client *admin.Client, version uint32, verb string) error {
	all := listing{Devices: []model.Device{}}
	for after := new(string); after != nil; {
		page, err := client.Devices(cmd.Context(), version, *after)
		if err != nil {
			return err
		}
		all.Devices, after = append(all.Devices, page.Devices...), page.Next
	}
	for _, d := range all.Devices {
		all.Unsent = all.Unsent.Plus(d.Unsent())
	}
	out := cmd.OutOrStdout()
	return r.print(out, all, func() {
		if len(all.Devices) > 0 {
			table := newTable(out, "DEVICE", "SUBJECT", "LAST SEEN", "REFUSED", "UNSENT EDITS", "UNSENT FILES")
			for _, d := range all.Devices {
				var edits, files string
				if u := d.Unsent(); u.Unreported == 0 {
					edits, files = fmt.Sprint(u.Edits.Count), fmt.Sprint(u.Files.Count)
				}
				table.row(printable(d.Author), printable(d.Subject), d.LastSeen.Format(time.RFC3339),
					printable(d.Refused)+when(d.Refused != "" && d.LastRefusal.Unverified, unverified), edits, files)
			}
			table.flush()
		}
		fmt.Fprintf(out, "%s on version %d%s.\n", plural(uint64(len(all.Devices)), "device"), version, verb)
		if len(all.Devices) > 0 {
			printUnsent(out, all.Unsent)
		}
	})
}

func printShutOut(out io.Writer, cohort model.Cohort) {
	fmt.Fprintf(out, "This shuts out %s%s.\n", plural(cohort.Devices, "device"), when(cohort.Devices > 0,
		fmt.Sprintf(", %d seen within a week. They keep their edits, and send them once upgraded", cohort.Week)))
	if cohort.Devices > 0 {
		printUnsent(out, cohort.Unsent)
	}
}

func newMigrateImpactCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "impact VERSION",
		Short: "Count the edits, devices and values that amending or rolling back a version touches",
		Args:  cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			version, err := parseVersion(args[0])
			if err != nil {
				return err
			}
			impact, err := client.Impact(cmd.Context(), version)
			if err != nil {
				return err
			}
			if _, err = allUnrepaired(cmd.Context(), client, version, &impact); err != nil {
				err = fmt.Errorf("the records that an amendment cannot repair could not all be listed: %w", err)
			}
			return errors.Join(r.print(cmd.OutOrStdout(), impact, func() { printImpact(cmd.OutOrStdout(), impact) }), err)
		}),
	}
}

// allUnrepaired completes an impact's list of the records that an amendment cannot repair, and returns it.
func allUnrepaired(ctx context.Context, client *admin.Client, version uint32, impact *model.Impact) ([]model.Unrepaired, error) {
	if !impact.Complete || impact.MoreUnrepaired {
		all, err := client.Unrepaired(ctx, version)
		if err != nil {
			return nil, err
		}
		impact.Unrepaired, impact.MoreUnrepaired = all, false
	}
	return impact.Unrepaired, nil
}

func printUnrepaired(out io.Writer, records []model.Unrepaired) {
	for _, record := range records {
		fmt.Fprintf(out, "  an amendment may not repair every value of %s %q in %s\n", record.Collection, record.ID, record.Space)
	}
}

func printImpact(out io.Writer, impact model.Impact) {
	var edits uint64
	for _, u := range impact.Versions {
		edits += u.Edits
		fmt.Fprintf(out, "  under version %d: %s written, %s still on it\n",
			u.Version, plural(u.Edits, "edit"), plural(u.Devices, "device"))
	}
	for _, held := range impact.Only {
		fmt.Fprintf(out, "  no other version sees %s%s: %s%s\n", when(held.Partly, "all of "), held.Field, plural(held.Values, "value"),
			when(impact.Sampled, " in a sample of "+plural(impact.Records, "record")))
	}
	printUnrepaired(out, impact.Unrepaired)
	version := impact.Versions[0].Version
	if !impact.Complete {
		fmt.Fprintf(out,
			"  Some shards did not answer in time, so these are too low: run `shapeshift migrate impact %d`.\n", version)
	}
	if edits > 0 {
		fmt.Fprintf(out, "  `shapeshift migrate review %d` lists the edits that a wrong lens may have misled.\n", version)
	}
}

func newMigrateReviewCommand(r *remote) *cobra.Command {
	return &cobra.Command{
		Use:   "review VERSION",
		Short: "List the edits made while a version's lenses were wrong",
		Long: `An amendment repairs every view, but not a value that somebody typed in because of what they saw.
This lists the edits that a wrong lens may have misled, each with a reason:

  wrote   a version with the lens wrote one of its fields
  saw     a version with the lens changed something else in a record that has its fields
  older   a version without the lens changed one of its fields, perhaps to correct it
  late    as well: it arrived after the amendment, from a device that may not have had that yet`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			version, err := parseVersion(args[0])
			if err != nil {
				return err
			}
			out := bufio.NewWriter(cmd.OutOrStdout())
			return errors.Join(r.printReview(cmd, client, out, version), out.Flush())
		}),
	}
}

func (r *remote) printReview(cmd *cobra.Command, client *admin.Client, out io.Writer, version uint32) error {
	var count uint64
	for after := new(string); after != nil; {
		page, err := client.Review(cmd.Context(), version, *after)
		if err != nil {
			return err
		}
		for _, space := range page.Trimmed {
			fmt.Fprintf(cmd.ErrOrStderr(), "warning: the log of %s is trimmed, so some of its edits may be missing\n", space)
		}
		for _, edit := range page.Edits {
			if err := r.print(out, edit, func() {
				fmt.Fprintf(out, "%-11s  %s\n",
					words(string(edit.Why), when(edit.Late, "late")), editLine(edit.Space, edit.Logged))
			}); err != nil {
				return err
			}
		}
		count, after = count+uint64(len(page.Edits)), page.Next
	}
	if !r.json {
		fmt.Fprintf(out, "%s to review.\n", plural(count, "edit"))
	}
	return nil
}
