package client_test

import (
	"path/filepath"
	"reflect"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
)

func TestStorage(t *testing.T) {
	path := filepath.Join(t.TempDir(), "device.db")
	file := must(client.OpenFile(path))
	defer file.Close()
	if second, err := client.OpenFile(path); err == nil {
		second.Close()
		t.Error("a file in use was opened again")
	}
	for name, storage := range map[string]client.Storage{"memory": client.NewMemory(), "file": file} {
		must(0, storage.Commit(map[string][]byte{"a": {1}, "b": {2}, "c": {3}}))
		must(0, storage.Commit(map[string][]byte{"a": nil, "b": {4}, "absent": nil}))
		clear(must(storage.Load()))
		if got := must(storage.Load()); !reflect.DeepEqual(got, map[string][]byte{"b": {4}, "c": {3}}) {
			t.Errorf("%s holds %v", name, got)
		}
	}
}
