package files_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestAnErasureReachesALenderThatAChoreHasToldFirst(t *testing.T) {
	s, f := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "x", fields{})
	s.move("x", crew, other)
	s.write(1, 0, "update", "x", fields{"photo": s.put(crew, f).String()})
	create := model.Edit{Seq: 1, Ops: []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "z", Set: fields{"photo": f.String()}}}}
	must.Get(admin.New(s.nodes[0].URL, s.token).Submit(s.ctx, other, model.Edits{Version: 1, Writer: "there", Edits: []model.Edit{create}}))
	s.erase(other, "x")
	s.reads(crew, f, "")

	s.store.down.Store(true) // which leaves the file to a chore
	s.as(auth.Grant{Subject: "operator", Admin: true}).call(0, "POST", "/v1/spaces/"+other+"/records/jobs/z/erase?version=2", nil)
	s.store.down.Store(false)
	must.Do(t, s.nodes[0].Files.Repeat(s.ctx, model.FileAgain{Space: other, File: f.Hash, Step: model.EraseFile})) // as that does, in this space alone
	s.erase(other, "z")
	s.reads(crew, f, "erased")
}
