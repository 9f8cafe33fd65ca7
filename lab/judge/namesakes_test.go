package judge_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Bo creates an entry and moves it. The move is skipped if the create is rejected, and says nothing of Ana's entry with that id.
func TestAPositionIsExcusedOnlyIfItsCreateWasRejected(t *testing.T) {
	for refusal, isExcused := range map[lens.Code]bool{lens.RuleRefused: true, "": false} {
		r := newTrial()
		r.Space = story.NewSpace(must.Get(lens.New(must.Get(migration.Catalog("testdata/entries")))))
		office := r.device("office")
		edit(office, 1, "create", "tap", set{"checks": []any{set{"id": "c"}}})
		office.Sync()
		ana, bo := r.device("ana"), r.device("bo")
		entry := func(op, position string) []lens.NamedOp {
			return []lens.NamedOp{{Op: op, Collection: "inspections.checks", ID: "d", Parent: "tap", Position: position}}
		}
		created, moved := must.Get(bo.Edit(1, entry("create", "k"), false)), must.Get(bo.Edit(1, entry("update", "x"), false))
		if bo.Send(created, refusal); isExcused {
			must.Get(ana.Edit(1, entry("create", "k"), false))
			ana.Sync()
		}
		j, found := r.newJudge()
		// The move is acknowledged, and has left no trace.
		j.Decided(lens.Numbered{Writer: moved.Writer, Seq: moved.Seq}, r.Head().Position+1, false)
		if j.Judge(r.Public); (len(*found) == 0) != isExcused {
			t.Errorf("with the refusal %q, found %q", refusal, *found)
		}
	}
}
