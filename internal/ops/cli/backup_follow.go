package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

// followFlags are the flags of "backup" that are about a continuous backup.
type followFlags struct {
	backup.Retention
	follow, status bool
	every, maxLag  time.Duration
}

// backupLag says how current a continuous backup is.
type backupLag struct {
	// CompleteUntil is the time before which it has every acknowledged edit.
	CompleteUntil time.Time `json:"completeUntil,omitzero"`
	LagSeconds    float64   `json:"lagSeconds,omitzero"`
}

func lagOf(latest backup.Point) backupLag {
	if latest.Number == 0 {
		return backupLag{}
	}
	return backupLag{latest.Began, time.Since(latest.Began).Seconds()}
}

func (l backupLag) String() string {
	if l.CompleteUntil.IsZero() {
		return "The backup has no restore point yet."
	}
	return fmt.Sprintf("The backup is %.1f s behind, with every edit acknowledged before %s.", l.LagSeconds, l.CompleteUntil.Format(backup.TimeLayout))
}

func (f *followFlags) bind(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.follow, "follow", false, "keep a backup current, in a directory or at the URL of an S3 bucket, until stopped")
	flags.DurationVar(&f.every, "every", time.Minute, "with --follow, how often to add a restore point")
	flags.DurationVar(&f.Keep, "keep", 24*time.Hour, "with --follow, how far back a restore can go")
	flags.DurationVar(&f.EraseWithin, "erase-within", time.Hour, "with --follow, how long after an erasure the restore points from before it are removed")
	flags.BoolVar(&f.status, "status", false, "say how far a backup that --follow keeps is behind, and how far back it reaches; this needs no cluster")
	flags.DurationVar(&f.maxLag, "max-lag", 0, "with --status, fail if the backup is further behind than this")
}

func (f *followFlags) check(cmd *cobra.Command, location string) error {
	for _, flag := range []struct {
		name, needs string
		isAllowed   bool
	}{{"every", "follow", f.follow}, {"keep", "follow", f.follow}, {"erase-within", "follow", f.follow}, {"max-lag", "status", f.status}} {
		if !cmd.Flags().Changed(flag.name) {
			continue
		} else if !flag.isAllowed {
			return fmt.Errorf("--%s needs --%s", flag.name, flag.needs)
		} else if value, _ := cmd.Flags().GetDuration(flag.name); value <= 0 {
			return fmt.Errorf("--%s must be more than zero", flag.name)
		}
	}
	if f.follow && f.status {
		return errors.New("give either --follow or --status")
	} else if !f.follow && !f.status && backup.IsBucket(location) {
		return errors.New("a single backup goes to a directory: only --follow writes to a bucket")
	}
	return nil
}

func warnOn(cmd *cobra.Command) func(error) {
	return func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), "WARNING:", err) }
}

func (f *followFlags) run(cmd *cobra.Command, r *remote, client *admin.Client, location string) error {
	out, warn := cmd.OutOrStdout(), warnOn(cmd)
	follower, err := backup.NewFollower(cmd.Context(), client, location, f.Retention, warn)
	if err != nil {
		return err
	}
	return follower.Run(cmd.Context(), f.every, func(report backup.Report, failure error) {
		line := struct {
			backupLag
			SentBytes int64    `json:"sentBytes"`
			Lacking   []string `json:"lacking,omitempty"`
			Error     string   `json:"error,omitempty"`
		}{lagOf(report.Latest), report.Sent, report.Lacking, ""}
		if failure != nil {
			line.Error = failure.Error()
			warn(fmt.Errorf("this round failed, and another will follow: %w", failure))
		}
		for _, hash := range report.Lacking {
			warn(fmt.Errorf("the backup lacks the file %s, which is damaged or missing in the file store", hash))
		}
		// The backup matters more than its report.
		_ = r.print(out, line, func() { fmt.Fprintf(out, "Sent %.2f MB. %v\n", float64(report.Sent)/1e6, line.backupLag) })
	})
}

func restorePoints(cmd *cobra.Command, location string) (*backup.Archive, []backup.Point, error) {
	archive, err := backup.OpenArchive(location)
	if err != nil {
		return nil, nil, err
	}
	points, err := archive.Points(cmd.Context(), warnOn(cmd))
	return archive, points, err
}

func (f *followFlags) printStatus(cmd *cobra.Command, r *remote, location string) error {
	_, points, err := restorePoints(cmd, location)
	if err != nil {
		return err
	}
	status := struct {
		backupLag
		Points []string `json:"points"`
	}{backupLag: lagOf(points[len(points)-1])}
	for _, p := range points {
		status.Points = append(status.Points, p.Finished.Format(backup.TimeLayout))
	}
	err = r.print(cmd.OutOrStdout(), status, func() {
		fmt.Fprintf(cmd.OutOrStdout(), "%v\nIt has %s, from %s to %s.\n",
			status.backupLag, plural(uint64(len(points)), "restore point"), status.Points[0], status.Points[len(points)-1])
	})
	if f.maxLag > 0 && status.LagSeconds > f.maxLag.Seconds() {
		return fmt.Errorf("the backup is more than %v behind", f.maxLag)
	}
	return err
}

// openBackupAt opens a single backup, or extracts a restore point from a continuous one. The caller must call discard.
func openBackupAt(cmd *cobra.Command, location, at string) (_ *backup.Backup, discard func(), _ error) {
	hasTime := cmd.Flags().Changed("at")
	moment, err := time.Parse(time.RFC3339, at)
	if hasTime && err != nil {
		return nil, nil, fmt.Errorf("--at: %q is not a time with its zone, such as 2027-01-08T14:30:00Z", at)
	} else if moment.After(time.Now()) {
		return nil, nil, fmt.Errorf("--at: %s is in the future; leave it out for the latest restore point", at)
	} else if isSingle := !backup.IsArchive(location); isSingle && hasTime {
		return nil, nil, fmt.Errorf("--at needs a backup that `backup --follow` has kept, and %s is not one", location)
	} else if isSingle {
		return openBackup(cmd, location)
	}
	archive, points, err := restorePoints(cmd, location)
	if err != nil {
		return nil, nil, err
	}
	point := points[len(points)-1]
	if hasTime {
		if point, err = backup.PointAt(points, moment); err != nil {
			return nil, nil, err
		}
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Using the restore point that --at %s names.\n", point.Finished.Format(backup.TimeLayout))
	dir, err := os.MkdirTemp("", "shapeshift-restore-")
	if err != nil {
		return nil, nil, err
	}
	b, err := archive.Extract(cmd.Context(), point, dir, showProgress(cmd.ErrOrStderr(), "fetched"))
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(dir))
	}
	if b.LaterEntries > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "A field was erased after that, so the schema and the rules go back only to its erasure, at revision %d.\n", len(b.Catalog))
	}
	return b, func() { _ = os.RemoveAll(dir) }, nil
}
