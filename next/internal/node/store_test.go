package node

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

func TestADamagedStoreIsThrownAwayOnlyIfThereIsAnotherCopy(t *testing.T) {
	three := []string{"a:1", "b:1", "c:1"}
	for name, c := range map[string]struct {
		member cluster.Config
		kept   bool
	}{
		"a single node":                {cluster.Config{}, true},
		"a lone founder":               {cluster.Config{Seeds: three[:1]}, true},
		"one replica":                  {cluster.Config{Seeds: three, Replicas: 1}, true},
		"three replicas":               {cluster.Config{Seeds: three}, false},
		"a joiner that lists one seed": {cluster.Config{Seeds: three[:1], Advertise: "d:1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c.member.Dir, c.member.FS, c.member.Logger = t.TempDir(), vfs.Default, slog.New(slog.DiscardHandler)
			c.member.Advertise = cmp.Or(c.member.Advertise, three[0])
			config := Config{Cluster: c.member}
			must.Do(t, must.Get(openStore(config, nil, nil)).Close())
			manifest := must.Get(filepath.Glob(filepath.Join(c.member.Dir, "state", "MANIFEST-*")))[0]
			must.Do(t, os.WriteFile(manifest, []byte("damage"), 0o644))

			store, err := openStore(config, nil, nil)
			if err == nil {
				must.Do(t, store.Close())
			}
			left, _ := os.ReadFile(manifest)
			if kept := string(left) == "damage"; kept != c.kept || (err == nil) == c.kept {
				t.Errorf("kept is %t, and the error is %v", kept, err)
			}
		})
	}
}
