package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// The node looks just like a first trial, since nothing outside its data directory says that it has run before.
func TestALoopbackNodeFoundsNoClusterInPlaceOfALostOne(t *testing.T) {
	t.Chdir(t.TempDir())
	must.Do(t, os.WriteFile("key.pub", nil, 0o600))
	must.Do(t, os.Mkdir("emptied", 0o700))
	for _, flags := range []string{"--data deleted --auth-key key.pub", "--data emptied --no-auth"} {
		t.Run(strings.Fields(flags)[1], func(t *testing.T) {
			if founds(t, "--listen 127.0.0.1:1 "+flags) {
				must.KnownBug(t, "with %s, the node founds an empty cluster unasked", flags)
			}
		})
	}
}
