package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestByDefaultOnlyNodesOnLoopbackFoundACluster(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, dir := range []string{"unmounted", "refused/log", "replaced/lost+found"} {
		must.Do(t, os.MkdirAll(dir, 0o700))
	}
	for flags, want := range map[string]bool{
		"--listen 127.0.0.1:1 --data unmounted":                             false,
		"--listen 127.0.0.1:1 --data unmounted/a/node":                      false,
		"--listen 127.0.0.1:1 --data refused":                               false,
		"--listen 127.0.0.1:1 --data replaced/node":                         false,
		"--listen 127.0.0.1:1 --data unmounted --no-auth":                   true,
		"--listen 127.0.0.1:1 --no-auth --public-url https://a.example.com": false,

		"":                                   false,
		"--listen 10.0.0.1:7400":             false,
		"--found":                            true,
		"--listen 127.0.0.1:1":               true,
		"--listen localhost:1 --found=false": false,
		"--listen 127.0.0.1:1 --seeds n1:2 --advertise n1:2":                 false,
		"--listen 127.0.0.1:1 --seeds 127.0.0.1:2 --peer-listen 127.0.0.1:2": true,
	} {
		if founds(t, flags) != want {
			t.Errorf("with %q, an empty directory founds a cluster: %v", flags, !want)
		}
	}
}

// founds reports whether a node with these flags begins a cluster when it has no data.
func founds(t *testing.T, flags string) bool {
	var s settings
	set := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	s.bind(set)
	must.Do(t, set.Parse(strings.Fields(flags)))
	must.Do(t, s.checkPeers())
	must.Do(t, s.checkFound())
	return !s.node.Cluster.NeverFound
}
