package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

const defaultMigrations = "migrations"

func newMigrateCommand() *cobra.Command {
	r := new(remote)
	cmd := newGroup("migrate", "Change the shape of the data",
		newMigrateNewCommand(r),
		newMigrateCheckCommand(r),
		newMigrateStatusCommand(r),
		newMigratePublishCommand(r),
		newMigrateAmendCommand(r),
		newMigrateRollbackCommand(r),
		newMigrateRetireCommand(r),
		newMigrateImpactCommand(r),
		newMigrateReviewCommand(r),
	)
	r.bind(cmd)
	return cmd
}

// An outcome is a change to the catalog and, if that could be read in time, what it touched.
type outcome struct {
	model.Evolved
	Impact  *model.Impact `json:"impact,omitempty"`
	ShutOut *model.Cohort `json:"shutOut,omitempty"`
	// Unrepaired has every record that an amendment could not repair.
	Unrepaired []model.Unrepaired `json:"unrepaired,omitempty"`
}

func (r *remote) printOutcome(out io.Writer, o outcome) error {
	return r.print(out, o, func() {
		for _, result := range o.Results {
			fmt.Fprintf(out, "version %d: %s\n", result.Version, result.Note)
		}
		for _, warning := range o.Warnings {
			fmt.Fprintln(out, "warning:", warning)
		}
		if o.Impact != nil {
			printImpact(out, *o.Impact)
		} else {
			printUnrepaired(out, o.Unrepaired)
		}
		if o.ShutOut != nil {
			printShutOut(out, *o.ShutOut)
		}
	})
}

// withImpact asks what a change touched. That comes second, so that the change never waits for it.
func withImpact(cmd *cobra.Command, client *admin.Client, evolved model.Evolved) outcome {
	return outcome{Evolved: evolved, Impact: aside(cmd, "it has taken effect, but what it touched",
		func(ctx context.Context) (model.Impact, error) { return client.Impact(ctx, evolved.Results[0].Version) })}
}

// evolveCommand completes a command that can bring new lens functions into the catalog.
func evolveCommand(r *remote, cmd *cobra.Command, change func(*admin.Client, []string) (outcome, error)) *cobra.Command {
	var allowLoss bool
	bindAllowLoss(cmd, &allowLoss)
	cmd.RunE = r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
		client.AllowLoss = allowLoss
		o, err := change(client, args)
		if err != nil {
			return err
		}
		err = o.findUnrepaired(cmd.Context(), client)
		return errors.Join(r.printOutcome(cmd.OutOrStdout(), o), err)
	})
	return cmd
}

// findUnrepaired lists the records that an amendment has left as they were. It fails if there are any, or if that cannot be checked.
func (o *outcome) findUnrepaired(ctx context.Context, client *admin.Client) (err error) {
	if len(o.Results) == 0 || !o.Results[0].MayMissItems {
		return nil
	}
	version := o.Results[0].Version
	if o.Unrepaired, err = allUnrepaired(ctx, client, version, cmp.Or(o.Impact, new(model.Impact))); err != nil {
		return fmt.Errorf("the amendment has taken effect, but whether it has repaired every record could not be checked: run `shapeshift migrate impact %d`: %w", version, err)
	} else if len(o.Unrepaired) > 0 {
		return errors.New("the amendment has taken effect, but may not have repaired some values that the wrong lens had merged: check the records listed")
	}
	return nil
}

func newMigratePublishCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "publish FILE|DIR...",
		Short: "Check and publish the versions that are not published yet",
		Args:  cobra.MinimumNArgs(1),
	}
	var request model.Check
	bindMaxFailing(cmd, &request)
	return evolveCommand(r, cmd, func(client *admin.Client, args []string) (_ outcome, err error) {
		if request.Files, err = loadMigrations(args); err != nil {
			return outcome{}, err
		}
		if err := checkSample(cmd, client, request); err != nil {
			return outcome{}, err
		}
		evolved, err := client.Publish(cmd.Context(), request.Files...)
		return outcome{Evolved: evolved}, err
	})
}

func newMigrateAmendCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "amend FILE",
		Short: "Replace a published version's lens functions, which repairs every view",
		Args:  cobra.ExactArgs(1),
	}
	force := bindForce(cmd)
	return evolveCommand(r, cmd, func(client *admin.Client, args []string) (outcome, error) {
		client.Force = *force
		file, err := loadAmendment(args[0])
		if err != nil {
			return outcome{}, err
		}
		evolved, err := client.Amend(cmd.Context(), *file)
		if err != nil {
			return outcome{}, err
		}
		return withImpact(cmd, client, evolved), nil
	})
}

func bindForce(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("force", false, "amend although what people wrote to some entities cannot be repaired, and list those")
}

func newMigrateRollbackCommand(r *remote) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback VERSION",
		Short: "Withdraw a version and its descendants; what was written under them is kept",
		Args:  cobra.ExactArgs(1),
	}
	amend := cmd.Flags().String("amend", "", "also replace its lens functions with those in this `file`")
	force := bindForce(cmd)
	return evolveCommand(r, cmd, func(client *admin.Client, args []string) (outcome, error) {
		client.Force = *force
		version, err := parseVersion(args[0])
		var file *model.File
		if err == nil && *amend != "" {
			file, err = loadAmendment(*amend)
		}
		if err != nil {
			return outcome{}, err
		}
		evolved, err := client.Rollback(cmd.Context(), version, file)
		if err != nil {
			return outcome{}, err
		}
		return withImpact(cmd, client, evolved), nil
	})
}

func newMigrateRetireCommand(r *remote) *cobra.Command {
	var dryRun bool
	cmd := &cobra.Command{
		Use:   "retire VERSION",
		Short: "Refuse apps at a version; they keep their edits, and send them once upgraded",
		Args:  cobra.ExactArgs(1),
		RunE: r.run(func(cmd *cobra.Command, client *admin.Client, args []string) error {
			version, err := parseVersion(args[0])
			if err != nil {
				return err
			}
			if dryRun {
				return r.printDevices(cmd, client, version, " would be shut out")
			}
			var o outcome
			if o.Evolved, err = client.Retire(cmd.Context(), version); err != nil {
				return err
			}
			if census := aside(cmd, "it has taken effect, but the devices", client.Census); census != nil {
				o.ShutOut = new(census.Of(version))
			}
			return r.printOutcome(cmd.OutOrStdout(), o)
		}),
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "only list the devices that would be shut out, and their unsent work")
	return cmd
}

func loadAmendment(path string) (*model.File, error) {
	files, err := admin.LoadFiles(path)
	if err != nil {
		return nil, err
	}
	if len(files) != 1 {
		return nil, errors.New("an amendment is one migration file")
	}
	return &files[0], nil
}

func parseVersion(text string) (uint32, error) {
	version, err := strconv.ParseUint(strings.TrimPrefix(text, "v"), 10, 32)
	if err != nil || version == 0 {
		return 0, fmt.Errorf("%q is not a version: give its number, such as 6", text)
	}
	return uint32(version), nil
}
