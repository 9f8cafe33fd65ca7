package client_test

import (
	"path/filepath"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestStorage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device.db")
	file := must.Get(client.OpenFile(path))
	defer file.Close()
	if second, err := client.OpenFile(path); err == nil {
		second.Close()
		t.Error("a file in use was opened again")
	}
	for name, storage := range map[string]client.Storage{"memory": client.NewMemory(), "file": file} {
		must.Get(0, storage.Commit(map[string][]byte{"a": {1}, "b": {2}, "c": {3}}))
		must.Get(0, storage.Commit(map[string][]byte{"a": nil, "b": {4}, "absent": nil}))
		clear(must.Get(storage.Load()))
		if got := must.Get(storage.Load()); !reflect.DeepEqual(got, map[string][]byte{"b": {4}, "c": {3}}) {
			t.Errorf("%s holds %v", name, got)
		}
	}
}
