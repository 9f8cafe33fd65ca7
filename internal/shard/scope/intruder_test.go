package scope_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// In these tests Bo holds a part of the depot, has once held it all, and sends ops that no client would make. journal/scopes-second-reading.md has the story.

const newest = 5

// An intruder is Bo's device, in a depot whose schema also has arrays, merged text and formulas over other records.
type intruder struct {
	*device
	t *testing.T
}

func newIntruder(t *testing.T) (*rig, intruder) {
	r, _, bo := twoJobs(t)
	bo.hasHadAll()
	r.migrate(`{version: 3, steps: [{add: jobs.kit, type: array, of: {name: string, serial: string}}, {add: jobs.budget, type: int},
	  {add: jobs.log, type: string, merge: text}, {add: readings.about, type: ref, to: jobs}]}`)
	r.migrate(`{version: 4, steps: [{add: readings.far, type: int, from: about.budget}, {add: readings.near, type: int, from: job_id.budget}]}`)
	r.migrate(`{version: 5, steps: [{add: remarks.near, type: int, from: reading_id.near}]}`)
	r.office(r.ops(newest, r.head(), `update jobs j-ana {"budget": 7}`)...)
	bo.sync()
	return r, intruder{bo, t}
}

func (r *rig) office(ops ...lens.Op) {
	r.t.Helper()
	expect(r.t, "the office's edit", r.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, newest, ops)[0].Reason, "")
}

func (r *rig) slot(collection, field string) schema.Slot {
	return r.trans.Catalog().Version(newest).Table(collection).Field(field).Slot
}

// bare returns an op with no writes, of an author who is up to date.
func (r *rig) bare(collection, id string) lens.Op {
	return lens.Op{Address: lens.Address{Key: r.key(collection, id)}, Seen: lens.Sight{Cursor: lens.Cursor{Epoch: shardtest.FirstEpoch, Position: r.head()}}}
}

func (r *rig) change(collection, id, field string, from, to any) lens.Op {
	op, set := r.bare(collection, id), lens.Set{Slot: r.slot(collection, field), Value: must.Get(value.Encode(to))}
	op.Writes = []lens.Write{{Set: set, Base: value.MakeDiff(must.Get(value.Encode(from)), set.Value)}}
	return op
}

func (r *rig) increment(collection, id, field string, from float64) lens.Op {
	op := r.change(collection, id, field, from, from+1)
	op.Writes[0].Increment = true
	return op
}

func (r *rig) moveItem(from, to string, item any) lens.Op {
	op, id := r.bare("jobs", from), items.ID(item)
	op.Move = &lens.ItemMove{
		Slot: r.slot("jobs", "kit"), Item: id, Value: must.Get(value.Encode(item)), To: lens.Address{Key: r.key("jobs", to)}, Order: []string{items.Rehome(id, from, to)},
	}
	return op
}

func (r *rig) settle(id string, c lens.Conflict, lost bool) lens.Op {
	op := r.bare("jobs", id)
	op.Settle = c.Settlement(lost)
	return op
}

func (r *rig) job(id string) (record *lens.Record) {
	r.View(depot, func(v *space.View) { record = v.WithConflicts(r.key("jobs", id)).Clone() })
	return record
}

func (b intruder) try(ops ...lens.Op) wire.Verdict {
	return b.rig.send(decide.Caller{Subject: b.subject, Author: b.Author, Claims: b.claims}, newest, ops)[0]
}

func (b intruder) does(what string, ops ...lens.Op) {
	b.t.Helper()
	expect(b.t, what, b.try(ops...).Reason, "")
}

func (b intruder) isRefused(what string, ops ...lens.Op) {
	b.t.Helper()
	if v := b.try(ops...); v.Code != lens.RuleRefused {
		b.t.Errorf("%s: got %q %q, want a guard's refusal", what, v.Code, v.Reason)
	}
}

// cannotTell checks that a right guess and a wrong one get the same verdict.
func (b intruder) cannotTell(what string, right, wrong func() []lens.Op) {
	b.t.Helper()
	if w, r := b.try(wrong()...), b.try(right()...); r.Code != w.Code || r.Reason != w.Reason {
		b.t.Errorf("%s: a right guess gets %q, and a wrong one %q", what, r.Reason, w.Reason)
	}
}

func (b intruder) hasNoSecret() {
	b.t.Helper()
	b.sync()
	for id, record := range b.Scan(b.rig.key("jobs", "").Table, "") {
		if text := fmt.Sprint(record.Cells, record.Conflicts); strings.Contains(text, "Secret") {
			b.t.Errorf("he reads a secret in %s", id)
		}
	}
}

func item(id, name, serial string) map[string]any {
	return map[string]any{"$id": id, "name": name, "serial": serial}
}

func TestNoSettlementFetchesAnItemFromAnothersRecord(t *testing.T) {
	r, bo := newIntruder(t)
	drill := item("drill", "Drill", "1")
	r.office(r.change("jobs", "j-bo", "kit", nil, []any{drill}))
	r.office(r.moveItem("j-bo", "j-ana", drill))
	r.office(r.change("jobs", "j-ana", "kit", []any{drill}, []any{item("drill", "Drill", "Secret")}))
	bo.does("a second job", r.ops(newest, r.head(), `create jobs den {"assignee": "bo"}`)...)
	bo.does("a move of the item that has left", r.moveItem("j-bo", "den", drill))
	bo.isRefused("keeping that move", r.settle("j-bo", r.job("j-bo").Conflicts[0], true))
	bo.hasNoSecret()
}

func TestNoMoveFetchesARemovedItemFromAnothersRecord(t *testing.T) {
	r, bo := newIntruder(t)
	drill := item("drill", "Drill", "Secret")
	r.office(r.change("jobs", "j-ana", "kit", nil, []any{drill}))
	r.office(r.change("jobs", "j-ana", "kit", []any{drill}, []any{}))
	bo.isRefused("the move", r.moveItem("j-ana", "j-bo", item("drill", "", "")))
	bo.hasNoSecret()
}

func TestNoGrandchildCarriesAComputedValueHome(t *testing.T) {
	r, bo := newIntruder(t)
	bo.does("a second reading", r.ops(newest, r.head(), `create readings den {"job_id": "j-bo"}`)...)
	bo.isRefused("a visit to her job", r.change("readings", "r-bo", "job_id", "j-bo", "j-ana"), r.increment("remarks", "m-bo", "near", 0),
		r.change("remarks", "m-bo", "reading_id", "r-bo", "den"))
}

func TestAVerdictConfirmsNoGuess(t *testing.T) {
	r, bo := newIntruder(t)
	bo.does("his readings", r.ops(newest, r.head(), `create readings spy {"job_id": "j-bo", "about": "j-ana"}`, `create readings mole {"job_id": "j-bo", "about": "j-ana"}`)...)
	guesses := func(what string, right, wrong any, ops func(guess any) []lens.Op) {
		t.Helper()
		bo.cannotTell(what, func() []lens.Op { return ops(right) }, func() []lens.Op { return ops(wrong) })
	}
	guesses("an addition to a figure from her job", 7.0, 6.0, func(guess any) []lens.Op {
		return []lens.Op{r.increment("readings", "spy", "far", guess.(float64))}
	})
	guesses("a write of her job's assignee that changes nothing", "ana", "cleo", func(guess any) []lens.Op {
		return []lens.Op{r.change("jobs", "j-ana", "assignee", guess, guess)}
	})

	// A write that has seen nothing has a conflict unless its value is right, and a settlement in the same edit finds out which.
	created := r.job("j-bo").Cells[0].Op
	probe := func(id, field string, of lens.OpKey) func(any) []lens.Op {
		return func(guess any) []lens.Op {
			write, own := r.change("jobs", id, field, nil, guess), lens.OpKey{Writer: 1 + decide.ProgramOf("bo", bo.Author)/2, Seq: r.seqs[bo.Author] + 1}
			write.Seen = lens.Sight{}
			return []lens.Op{write, r.settle(id, lens.Conflict{Lost: lens.Side{Stamp: lens.Stamp{Op: of}}, Won: lens.Side{Stamp: lens.Stamp{Op: own}}}, true)}
		}
	}
	guesses("the hidden price of his own job", 9000.0, 1.0, probe("j-bo", "pence", created))
	guesses("the title of her job", "Pump", "Valve", probe("j-ana", "title", r.job("j-ana").Cells[0].Op))
}

func TestTakingBackShowsNothingNewAndEndsWithHisAccess(t *testing.T) {
	give := func(r *rig) lens.Op { return r.change("jobs", "j-bo", "assignee", "bo", "ana") }
	take := func(r *rig) lens.Op { return r.change("jobs", "j-bo", "assignee", "ana", "bo") }
	for name, meanwhile := range map[string]func(*rig, intruder){
		"she has written to it":    func(r *rig, _ intruder) { r.office(r.change("jobs", "j-bo", "notes", nil, "Secret")) },
		"she has written below it": func(r *rig, _ intruder) { r.office(r.change("remarks", "m-bo", "text", nil, "Secret")) },
		"he has merged with what she wrote": func(r *rig, bo intruder) {
			r.office(r.change("jobs", "j-bo", "log", nil, "Secret"))
			bo.does("his words", r.change("jobs", "j-bo", "log", nil, "Mine"))
			r.Fold(depot)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, bo := newIntruder(t)
			bo.does("giving it away", give(r))
			meanwhile(r, bo)
			bo.isRefused("taking it back", take(r))
			bo.hasNoSecret()
		})
	}
	t.Run("only he has worked on it", func(t *testing.T) {
		r, bo := newIntruder(t)
		bo.does("giving it away", give(r))
		bo.does("a last remark", r.change("remarks", "m-bo", "text", nil, "Done"))
		bo.does("giving it to somebody else", r.change("jobs", "j-bo", "assignee", "ana", "cleo"))
		r.Fold(depot)
		bo.does("taking it back", r.change("jobs", "j-bo", "assignee", "cleo", "bo"))
	})
	t.Run("he has left the crew", func(t *testing.T) {
		r, bo := newIntruder(t)
		r.office(r.change("jobs", "j-ana", "crew", nil, "red"))
		bo.signIn(map[string]any{"crews": []any{"red"}})
		bo.does("a change in the crew's job", r.change("jobs", "j-ana", "assignee", "ana", "cleo"))
		bo.signIn(nil)
		bo.isRefused("taking it", r.change("jobs", "j-ana", "assignee", "cleo", "bo"))
	})
	t.Run("she has filled in what he created", func(t *testing.T) {
		r, bo := newIntruder(t)
		bo.does("his records", r.ops(newest, r.head(), `create readings bait {"job_id": "j-ana"}`, `create jobs draft {"title": "New"}`,
			`create readings orphan {"job_id": "unborn"}`)...)
		r.office(r.change("readings", "bait", "text", nil, "Secret"), r.change("jobs", "draft", "notes", nil, "Secret"), r.change("readings", "orphan", "text", nil, "Secret"))
		bo.isRefused("taking the reading", r.change("readings", "bait", "job_id", "j-ana", "j-bo"))
		bo.isRefused("taking the job", r.change("jobs", "draft", "assignee", nil, "bo"))
		bo.isRefused("creating the parent", r.ops(newest, r.head(), `create jobs unborn {"assignee": "bo"}`)...)
	})
}

func TestHeCannotCloseTheOfficesConflictOverAHiddenField(t *testing.T) {
	r, bo := newIntruder(t)
	stale := r.change("jobs", "j-bo", "pence", 9000.0, 2.0)
	r.office(r.change("jobs", "j-bo", "pence", 9000.0, 1.0))
	r.send(decide.Caller{Subject: "sue", Author: "laptop"}, newest, []lens.Op{stale})
	bo.isRefused("keeping the winner", r.settle("j-bo", r.job("j-bo").Conflicts[0], false))
}

func TestReasonsAndNoticesNameNothingOfAnothersRecord(t *testing.T) {
	r, bo := newIntruder(t)
	r.office(r.change("jobs", "j-ana", "kit", nil, []any{item("Secret", "Drill", "1")}))
	clearing, deletion := r.change("jobs", "j-ana", "kit", nil, []any{}), r.ops(newest, 1, `delete jobs j-ana`)[0]
	clearing.Seen.Cursor.Position, clearing.Writes[0].Base = 1, ""
	r.office(r.ops(newest, r.head(), `create readings Secret {"job_id": "j-ana"}`)...)
	bo.does("clearing her array unseen", clearing)
	bo.does("deleting her job unseen", deletion)
	bo.sync()
	expect(t, "he is told of conflicts", len(bo.notices) > 1, true)
	for _, n := range bo.notices {
		if n.Item == "Secret" || n.Below.ID != "" {
			t.Errorf("a notice names the item %q, and the record %q", n.Item, n.Below.ID)
		}
	}
	asProgram := r.change("readings", "r-ana", "text", nil, "Whose?")
	asProgram.Program = true
	if v := bo.try(asProgram); v.Code != lens.RecordDeleted || strings.Contains(v.Reason, "j-ana") || !strings.Contains(v.Reason, "r-ana") {
		t.Errorf("the reason is %q", v.Reason)
	}
}

func TestTakingBackCountsAllOfOthersWork(t *testing.T) {
	drill := item("drill", "Drill", "Secret")
	for name, meanwhile := range map[string]func(*rig, intruder){
		"an item has moved in": func(r *rig, _ intruder) {
			r.office(r.change("jobs", "j-ana", "kit", nil, []any{drill}))
			r.office(r.moveItem("j-ana", "j-bo", drill))
		},
		"a child has come and been deleted": func(r *rig, _ intruder) {
			r.office(r.ops(newest, r.head(), `create readings gone {"job_id": "j-bo", "text": "Secret"}`)...)
			r.office(r.ops(newest, r.head(), `delete readings gone`)...)
		},
		"a child has moved in": func(r *rig, _ intruder) { r.office(r.change("readings", "r-ana", "job_id", "j-ana", "j-bo")) },
		"a grandchild is below a deleted child": func(r *rig, bo intruder) {
			r.office(r.change("remarks", "m-bo", "text", nil, "Secret"))
			bo.does("deleting the child", r.ops(newest, r.head(), `delete readings r-bo`)...)
		},
		"he has buried her words in the history": func(r *rig, bo intruder) {
			r.office(r.change("jobs", "j-bo", "log", nil, "Secret"))
			for i := range 1500 {
				bo.try(r.change("jobs", "j-bo", "budget", nil, float64(i)))
			}
			bo.does("his words", r.change("jobs", "j-bo", "log", nil, "Mine"))
		},
	} {
		for _, folds := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", folded: ", folds), func(t *testing.T) {
				r, bo := newIntruder(t)
				bo.does("giving it away", r.change("jobs", "j-bo", "assignee", "bo", "ana"))
				if meanwhile(r, bo); folds {
					r.Fold(depot)
				}
				bo.isRefused("taking it back", r.change("jobs", "j-bo", "assignee", "ana", "bo"))
			})
		}
	}
}

func TestCreatingAnothersRecordAgainDoesNotMakeItHis(t *testing.T) {
	create := func(r *rig, id string) lens.Op {
		return r.ops(newest, r.head(), `create jobs `+id+` {"title": "Mine"}`)[0]
	}
	returned := func(epoch, position uint64) func(*rig, intruder, string) {
		return func(r *rig, bo intruder, id string) {
			op := create(r, id)
			op.Again = &lens.Again{Key: lens.OpKey{Writer: 77, Seq: 1}, First: lens.Cursor{Epoch: epoch, Position: position}}
			bo.does("the create", op)
		}
	}
	for name, again := range map[string]func(*rig, intruder, string){
		"plainly": func(r *rig, bo intruder, id string) { bo.does("the create", create(r, id)) },
		"after deleting it": func(r *rig, bo intruder, id string) {
			bo.does("the delete", r.ops(newest, r.head(), `delete jobs `+id)...)
			bo.does("the create", create(r, id))
		},
		"as if first, in a lost history": returned(shardtest.FirstEpoch+9, 1),
		"as if last, in a lost history":  returned(shardtest.FirstEpoch+9, 9000),
		"as if first, in this history":   returned(shardtest.FirstEpoch, 1),
	} {
		for _, id := range []string{"j-ana", "draft"} {
			t.Run(name+"/"+id, func(t *testing.T) {
				r, bo := newIntruder(t)
				r.office(r.ops(newest, r.head(), `create jobs draft {"notes": "Secret"}`)...)
				again(r, bo, id)
				bo.isRefused("taking it", r.change("jobs", id, "assignee", nil, "bo"))
				r.Fold(depot)
				bo.isRefused("taking it after a fold", r.change("jobs", id, "assignee", nil, "bo"))
				bo.hasNoSecret()
			})
		}
	}
}
