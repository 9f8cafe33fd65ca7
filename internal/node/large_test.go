package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/local"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/schema/migration"
	"github.com/shapeshift-sync/shapeshift/wire"
)

func TestARecordLargerThanAMessageReachesANewDevice(t *testing.T) {
	t.Parallel()
	const fieldBytes = 1_000_000
	file, want := "version: 1\nsteps:\n  - create: scans\n    fields:\n", map[string]any{}
	for i := range wire.MaxServerMessageBytes/fieldBytes + 1 {
		file += fmt.Sprintf("      f%d: string\n", i)
		want[fmt.Sprint("f", i)] = fmt.Sprint(i, strings.Repeat(".", fieldBytes))
	}
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "001_scans.yaml"), []byte(file), 0o600))
	s := start(t, local.Config{Shards: 1, Migrations: dir})
	open := func(spaces ...string) *client.Client {
		c := must.Get(client.Open(client.Config{
			Network: session.Network{URLs: s.URLs}, Bundle: must.Get(migration.Catalog(dir)).Bundle(1),
			Storage: client.NewMemory(), Spaces: spaces,
		}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	writer := open()
	for field, text := range want {
		must.Get(writer.Space(crew).Create("scans", "a", map[string]any{field: text}))
	}
	s.sync(writer)

	reader := open(crew)
	s.sync(reader)
	want["id"] = "a"
	if got, _ := reader.Space(crew).Get("scans", "a"); !reflect.DeepEqual(map[string]any(got), want) {
		t.Errorf("the device holds %d fields of %d, or holds them wrongly", len(got), len(want))
	}
}
