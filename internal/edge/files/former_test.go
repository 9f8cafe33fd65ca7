package files_test

import (
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

func shortLog(config *node.Config) { config.LogBytes = 100 << 10 }

// saveTitles writes so many bytes to a job, and has them folded, which trims the log. They pack well, which spares the disk.
func (s *site) saveTitles(id string, bytes int) {
	const each = 600 << 10
	for range bytes/each + 1 {
		s.write(1, 0, "update", id, fields{"title": strings.Repeat(newFile(32).Hash, each/64)})
	}
	for range 3 {
		must.Do(s.t, s.nodes[0].Fold(s.ctx, crew))
	}
}

func (s *site) operator() *site { return s.as(auth.Grant{Subject: "operator", Admin: true}) }

// erasePhotos returns before any space has had its turn.
func (s *site) erasePhotos() {
	for _, request := range [][2]string{{"retire", `{"version": 1}`}, {"erase", `{"version": 1, "field": "jobs.photo"}`}} {
		if answer, code := s.operator().call(0, "POST", "/v1/admin/catalog/"+request[0], []byte(request[1])); code != "" {
			s.t.Fatalf("%s", answer)
		}
	}
}

// finishErasures gives some spaces their turns.
func (s *site) finishErasures(spaces ...string) {
	for _, name := range spaces {
		must.Get(admin.New(s.nodes[0].URL, s.operator().token).EraseRecord(s.ctx, name, "jobs", "any", 2, model.Erase{Reserve: true}))
	}
}

func TestAnErasureFindsTheFilesOfATrimmedHistory(t *testing.T) {
	s := start(t, 1, files.Options{}, shortLog)
	photo, extra := s.put(crew, newFile(100)), s.put(crew, newFile(100))
	s.write(1, 0, "create", "x", fields{"photo": photo.String(), "extra": extra.String()})
	s.write(1, 0, "update", "x", fields{"photo": nil, "extra": nil})
	s.saveTitles("x", resolve.MaxHistoryBytes)

	s.erasePhotos()
	s.finishErasures(crew)
	s.reads(crew, photo, "erased")
	s.reads(crew, extra, "")
	s.erase(crew, "x")
	s.reads(crew, extra, "erased")
}

func TestAMoveDoesNotSaveTheFileOfAnErasedField(t *testing.T) {
	s := start(t, 1, files.Options{}, shortLog)
	photo, extra := s.put(crew, newFile(100)), s.put(crew, newFile(100))
	s.write(1, 0, "create", "x", fields{"photo": photo.String(), "extra": extra.String()})
	s.write(1, 0, "create", "y", fields{})
	s.saveTitles("y", 1<<20)

	s.erasePhotos()
	s.move("x", crew, other)
	s.finishErasures(other, crew)
	for _, name := range []string{crew, other} {
		s.reads(name, photo, "erased")
		s.reads(name, extra, "")
	}
}

func TestAQuarantinedSourceKeepsNoFileInAnotherSpace(t *testing.T) {
	s := start(t, 1, files.Options{})
	photo := s.put(crew, newFile(100))
	s.write(1, 0, "create", "x", fields{})
	s.move("x", crew, other)
	s.write(1, 0, "update", "x", fields{"photo": photo.String()}) // so the crew has no trace of its own
	s.chores()

	must.Do(t, s.nodes[0].Shards.Quarantine(s.ctx, crew, true))
	if _, code := s.operator().call(0, "POST", "/v1/spaces/"+other+"/records/jobs/x/erase?version=2", nil); code == "" {
		t.Error("the erasure is said to be complete")
	}
	s.reads(other, photo, "erased")
	must.Do(t, s.nodes[0].Shards.Quarantine(s.ctx, crew, false))
	s.erase(other, "x")
	s.reads(crew, photo, "erased")
}
