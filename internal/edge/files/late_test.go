package files_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestTheFilesThatLateEditsInventMakeNoDownloadLarger(t *testing.T) {
	s, last := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "erased", nil)
	s.erase(crew, "erased")
	for edit := range 5 {
		named := []any{last.String()}
		for i := range 1000 {
			named = append(named, fmt.Sprintf("sha256:%s:%d:", newFile(16).Hash, i))
		}
		if v := s.write(2, 0, "update", "erased", fields{"signatures": named}); v.Code != lens.RecordErased {
			t.Fatalf("edit %d got %+v", edit, v)
		}
	}
	s.chores()
	s.send(0, crew, last, 0, 100, "erased")
	size := 0
	for pull := (query.Pull{Space: crew, Snapshot: true}); pull.Snapshot || pull.Resume != ""; {
		page := must.Get(s.nodes[0].Shards.Pull(s.ctx, &pull))
		size, pull = size+len(page.Frames), query.Pull{Space: crew, Resume: page.Resume}
	}
	if size == 0 || size > 4<<10 {
		t.Errorf("the download of no records takes %d bytes", size)
	}
}
