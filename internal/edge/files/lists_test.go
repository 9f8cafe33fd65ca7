package files_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

// An operator may go back to release 0.2, whose restore takes every row under "erased" for a record or a field.
func TestTheNotesOfFilesAreWhereRelease02DoesNotLook(t *testing.T) {
	s := start(t, 1, files.Options{})
	s.write(1, 0, "create", "x", fields{"photo": s.put(crew, newFile(100)).String()})
	s.erase(crew, "x")
	hasFile := func(n model.Note) bool {
		return slices.ContainsFunc(n.Erased, func(e model.Erasure) bool { return e.File != "" })
	}
	cluster := files.ClusterOf(s.nodes[0].Shards.Translator().Catalog().Entries())
	if !slices.ContainsFunc(must.Get(files.Noted(s.ctx, s.store, cluster)), hasFile) {
		t.Error("the file is not noted")
	}
	for _, name := range must.Get(s.store.List(s.ctx, fmt.Sprint("lists/", cluster))) {
		var note model.Note
		object, _, err := s.store.Open(s.ctx, fmt.Sprint("lists/", cluster, "/", name))
		must.Do(t, err)
		must.Do(t, json.NewDecoder(object).Decode(&note))
		if must.Do(t, object.Close()); hasFile(note) {
			t.Errorf("release 0.2 would read %+v", note.Erased)
		}
	}
}
