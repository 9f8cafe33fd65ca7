package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/shapeshift-sync/shapeshift/internal/ops/backup"
)

func TestOnlyAYesLetsARestoreUndoErasures(t *testing.T) {
	for answer, agrees := range map[string]bool{"y\n": true, "Yes\r\n": true, "\n": false, "no\n": false, "": false} {
		var cmd cobra.Command
		cmd.SetIn(strings.NewReader(answer))
		cmd.SetErr(io.Discard)
		if err := askToUndoErasures(&cmd, new(backup.Backup)); (err == nil) != agrees {
			t.Errorf("%q gives %v", answer, err)
		}
	}
}
