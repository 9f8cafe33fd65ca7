package files_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// startLending has the crew lend a file that only the other space's job z still names.
func startLending(t *testing.T) (*site, file) {
	s, f := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "x", fields{})
	s.move("x", crew, other)
	s.write(1, 0, "update", "x", fields{"photo": s.put(crew, f).String()})
	create := model.Edit{Seq: 1, Ops: []lens.NamedOp{{Op: "create", Collection: "jobs", ID: "z", Set: fields{"photo": f.String()}}}}
	must.Get(admin.New(s.nodes[0].URL, s.token).Submit(s.ctx, other, model.Edits{Version: 1, Writer: "there", Edits: []model.Edit{create}}))
	s.erase(other, "x")
	s.reads(crew, f, "")
	return s, f
}

// eraseByChore erases that job, and has its space tell the lender, which does nothing yet.
func (s *site) eraseByChore(f file) {
	s.store.down.Store(true) // which leaves the file to a chore
	s.operator().call(0, "POST", "/v1/spaces/"+other+"/records/jobs/z/erase?version=2", nil)
	s.store.down.Store(false)
	s.judge(other, f)
}

// judge does what a chore does for a condemned file, in one space alone.
func (s *site) judge(space string, f file) {
	must.Do(s.t, s.nodes[0].Files.Repeat(s.ctx, model.FileAgain{Space: space, File: f.Hash, Step: model.EraseFile}))
}

func TestAnErasureReachesALenderThatAChoreHasToldFirst(t *testing.T) {
	s, f := startLending(t)
	s.eraseByChore(f)
	s.erase(other, "z")
	s.reads(crew, f, "erased")
}

// A leader that fails, or a call that is made again, loses all word of the lenders that have been told.
func TestAnErasureReachesALenderThatNobodyRemembersTelling(t *testing.T) {
	s, f := startLending(t)
	s.eraseByChore(f)
	s.nodes[0].Files.TakeSentenced(other)
	s.erase(other, "z")
	s.reads(crew, f, "erased")
}

func TestALenderKeepsAReceiptForADoomThatItHasCarriedOut(t *testing.T) {
	s, f := startLending(t)
	s.erase(other, "z")
	s.reads(crew, f, "erased")
	var receipts []rows.Receipt
	for shard := range uint32(s.nodes[0].Files.Shards.Count()) {
		_ = s.nodes[0].Files.Leader.Replica(shard).ReadSpace(crew, func(r *space.Reader) error { // only one has the space
			receipts = slices.AppendSeq(receipts, rows.Receipts(r.Space(crew)))
			return nil
		})
	}
	if len(receipts) != 1 || receipts[0].Hash != f.Hash {
		t.Errorf("the receipts are %v", receipts)
	}
}

func TestALenderThatIsToldAsItSparesAFileJudgesItAgain(t *testing.T) {
	s, f := startLending(t)
	s.store.beforePut.Store(new(func() { s.eraseByChore(f) })) // the lender notes the file's fate once it has asked the borrower
	s.judge(crew, f)
	s.erase(other, "z")
	s.reads(crew, f, "erased")
}

func TestAnEntitysCopyKeepsItsFileIfTheOriginalIsErasedAtOnce(t *testing.T) {
	s := start(t, 1, files.Options{}, func(config *node.Config) {
		const steps = `[{extract: jobs, key: title, into: customers, reference: customer}, {add: customers.contract, type: file}]`
		config.Migrations = append(config.Migrations, must.Get(migration.Parse("3.yaml", fmt.Appendf(nil, "{version: 3, steps: %s}", steps))))
	})
	f, operator := s.put(crew, newFile(100)), admin.New(s.nodes[0].URL, s.operator().token)
	s.write(1, 0, "create", "x", fields{"title": "Wile"})
	var customers struct{ Records []struct{ ID string } }
	answer, _ := s.call(0, "GET", "/v1/spaces/"+crew+"/records/customers?version=3", nil)
	must.Do(t, json.Unmarshal(answer, &customers))
	sign := lens.NamedOp{Op: "update", Collection: "customers", ID: customers.Records[0].ID, Set: fields{"contract": f.String()}}
	must.Get(operator.Submit(s.ctx, crew, model.Edits{Version: 3, Writer: "office", Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{sign}}}}))
	s.move("x", crew, other)
	must.Get(operator.EraseRecord(s.ctx, crew, "customers", sign.ID, 3, model.Erase{}))
	s.chores()
	s.reads(other, f, "")
}
