package cli

import (
	"testing"

	"github.com/spf13/cobra"
)

func TestEachCommandIsListedOnceAndSaysWhatItDoes(t *testing.T) {
	listed := map[string]bool{}
	for queue := []*cobra.Command{newRootCommand(nil)}; len(queue) > 0; queue = queue[1:] {
		cmd := queue[0]
		if listed[cmd.CommandPath()] || cmd.Short == "" {
			t.Errorf("%q is listed twice, or has no summary", cmd.CommandPath())
		}
		listed[cmd.CommandPath()], queue = true, append(queue, cmd.Commands()...)
	}
}
