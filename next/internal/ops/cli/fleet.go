// Package cli holds the commands of the shapeshift binary that differ from those of the released core.
package cli

import (
	"context"
	"path/filepath"

	"github.com/spf13/cobra"

	shared "github.com/shapeshift-sync/shapeshift/internal/ops/cli"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/next/lab/fleet"
)

// Fleet returns the fleet command, with this core's devices.
func Fleet() *cobra.Command {
	return shared.NewFleetCommand(shared.Generator{Run: runFleet, Load: loadFleet})
}

func runFleet(ctx context.Context, s *scenario.Scenario, options shared.FleetOptions) (*report.Report, error) {
	// Both cores play the same files, and those name the released SDK. This core's is beside it.
	if folder, name := filepath.Split(s.Checks.SDK); name == "client" {
		s.Checks.SDK = filepath.Join(folder, "next")
	}
	return fleet.Run(ctx, s, fleet.Options(options))
}

func loadFleet(ctx context.Context, s *scenario.Scenario, options shared.FleetOptions) error {
	return fleet.Load(ctx, s, fleet.Options(options))
}
