package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/next/client"
	"github.com/shapeshift-sync/shapeshift/next/client/session"
	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// Two records of this many fields, or one of twice as many, are more than a message holds.
const (
	largeFields     = wire.MaxServerMessageBytes/largeFieldBytes/2 + 1
	largeFieldBytes = 1_000_000
)

// newDeviceGets writes a record with so many fields to each space, and checks that a new device
// gets them all on its first connection.
func newDeviceGets(t *testing.T, fields int, spaces ...string) {
	file, want := "version: 1\nsteps:\n  - create: scans\n    fields:\n", map[string]any{}
	for i := range fields {
		file += fmt.Sprintf("      f%d: string\n", i)
		want[fmt.Sprint("f", i)] = fmt.Sprint(i, strings.Repeat(".", largeFieldBytes))
	}
	dir := t.TempDir()
	must.Do(t, os.WriteFile(filepath.Join(dir, "001_scans.yaml"), []byte(file), 0o600))
	s := start(t, local.Config{Shards: 1, Migrations: dir, Args: []string{"--quota-record=0"}})
	open := func(trace func(bool, wire.Frame), spaces ...string) *client.Client {
		c := must.Get(client.Open(client.Config{
			Network: session.Network{URLs: s.URLs, Trace: trace, Patience: patience}, // or it would leave a node that is merely busy
			Bundle:  must.Get(migration.Catalog(dir)).Bundle(1), Storage: client.NewMemory(), Spaces: spaces,
		}))
		t.Cleanup(func() { c.Close() })
		return c
	}
	writer := open(nil)
	for _, name := range spaces {
		for field, text := range want {
			must.Get(writer.Space(name).Create("scans", "a", map[string]any{field: text}))
		}
	}
	s.sync(writer)

	var welcomes atomic.Int32
	reader := open(func(_ bool, frame wire.Frame) {
		if _, ok := frame.(*wire.Welcome); ok {
			welcomes.Add(1)
		}
	}, spaces...)
	if s.sync(reader); welcomes.Load() != 1 {
		t.Errorf("it took %d connections", welcomes.Load())
	}
	want["id"] = "a"
	for _, name := range spaces {
		if got, _ := reader.Space(name).Get("scans", "a"); !reflect.DeepEqual(map[string]any(got), want) {
			t.Errorf("%s: the device holds %d fields of %d, or holds them wrongly", name, len(got), len(want))
		}
	}
}

func TestARecordLargerThanAMessageReachesANewDevice(t *testing.T) {
	t.Parallel()
	newDeviceGets(t, 2*largeFields, crew)
}

// Their pages are pulled at once, and are together more than may wait for a device.
func TestLargeRecordsOfSeveralSpacesReachANewDevice(t *testing.T) {
	t.Parallel()
	newDeviceGets(t, largeFields, crew, crew+"0")
}
