package resolve_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

func manyOps(count int, op func(i int) lens.NamedOp) (ops []lens.NamedOp) {
	for i := range count {
		ops = append(ops, op(i))
	}
	return ops
}

func TestAnEditMayReadALargeValueAgainOnlySoOften(t *testing.T) {
	server := story.NewSpace(translator(`{create: c, fields: {n: {type: int, merge: sum}, w: string, rows: {type: array, of: {k: string}}}}`,
		`{split: c.w, into: [a, b], separator: ","}, {extract: c.rows, into: rows, parent: owner}`))
	office, long := server.NewDevice("office"), strings.Repeat("x", 400<<10)
	must.Get(office.Post(1, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: values{"w": "a," + long}}}))
	must.Get(office.Post(2, []lens.NamedOp{{Op: "create", Collection: "rows", ID: "long", Set: values{"owner": "r", "k": long}}}))
	must.Get(office.Post(2, []lens.NamedOp{{Op: "create", Collection: "rows", ID: "short", Set: values{"owner": "r", "k": "a"}}}))
	part := func(i int) lens.NamedOp { return update("c", "r", values{"a": fmt.Sprint(i)})[0] }
	row := func(int) lens.NamedOp { return update("rows", "short", values{"k": "a"})[0] }
	for name, c := range map[string]struct {
		ops  []lens.NamedOp
		want lens.Code
	}{
		"a few writes of a part":  {manyOps(100, part), ""},
		"very many of them":       {manyOps(lens.MaxOps, part), lens.TooLarge},
		"a few saves of a row":    {manyOps(10, row), ""},
		"very many of those":      {manyOps(lens.MaxOps, row), lens.TooLarge},
		"writes of another field": {manyOps(lens.MaxOps, func(i int) lens.NamedOp { return update("c", "r", values{"n": i})[0] }), ""},
	} {
		verdict, err := office.Post(2, c.ops)
		if refusal, ok := errors.AsType[*lens.Error](err); ok {
			verdict.Code = refusal.Code
		}
		if verdict.Code != c.want {
			t.Errorf("%s: the verdict is %q", name, verdict.Code)
		}
	}
}

// A tree is some records that each go with up to two others, and a writer who has read nothing.
type tree struct {
	*story.Space
	seq uint64
}

func newTree() *tree {
	const ref = "{type: ref, to: c, on_delete: cascade}"
	return &tree{Space: story.NewSpace(translator("{create: c, fields: {n: int, up: " + ref + ", also: " + ref + "}}"))}
}

func (s *tree) submit(writer uint64, named []lens.NamedOp) {
	s.seq++
	edit := &pending.Edit{Writer: writer, Seq: s.seq, Version: 1, Ops: must.Get(lower.Resolve(s.Translator(), 1, named))}
	if verdict := s.Submit(fmt.Sprint(writer), edit, ""); verdict.Code != "" {
		panic(verdict.Reason)
	}
}

func treeOp(kind string, i int, set values) lens.NamedOp {
	return lens.NamedOp{Op: kind, Collection: "c", ID: fmt.Sprint(i), Set: set}
}

// hidden counts, by the deleted record and the one below it, the conflicts over hidden work.
func (s *tree) hidden() map[[2]string]int {
	counts := map[[2]string]int{}
	for _, key := range s.Keys() {
		for _, c := range s.Record(key.Table, key.ID).Conflicts {
			if c.Kind == lens.Hidden {
				counts[[2]string{key.ID, c.Below.ID}]++
			}
		}
	}
	return counts
}

func TestTheOpsOfAnEditDoNotEachWalkALongChainOfRecords(t *testing.T) {
	const depth = 2000
	must.TakeFewSteps(t, depth*depth/4, func() {
		s := newTree()
		s.submit(1, manyOps(depth, func(i int) lens.NamedOp { return treeOp("create", i, values{"up": fmt.Sprint(max(i-1, 0))}) }))
		s.submit(1, []lens.NamedOp{treeOp("update", 0, values{"up": nil})})
		s.submit(1, manyOps(depth, func(i int) lens.NamedOp { return treeOp("update", depth-1-i, values{"n": 1}) }))
		s.submit(2, []lens.NamedOp{treeOp("delete", 0, nil)})
		s.submit(1, manyOps(depth/4, func(i int) lens.NamedOp { return treeOp("update", depth-1-i, values{"n": 2}) }))
		s.submit(1, manyOps(depth-1, func(i int) lens.NamedOp { return treeOp("delete", i+1, nil) }))
		if got := len(s.hidden()); got != depth {
			t.Errorf("the work on %d records is reported as hidden", got)
		}
	})
}

func TestOpsFindTheSameHiddenWorkInOneEditAsInSeveral(t *testing.T) {
	holdTo(t, 500, func(t *trial) {
		const count = 7
		together, apart := newTree(), newTree()
		creates := manyOps(count, func(i int) lens.NamedOp { return treeOp("create", i, values{"up": fmt.Sprint(max(i-1-t.IntN(2), 0))}) })
		creates[0].Set = nil
		for round := range 4 {
			ops, writer := creates, 1+t.Uint64N(2)
			if round > 0 {
				unused := t.Perm(count) // an edit's delete of a record is passed over if it has a later one
				ops = manyOps(1+t.IntN(12), func(int) lens.NamedOp {
					if len(unused) > 0 && t.chance(0.5) {
						defer func() { unused = unused[1:] }()
						return treeOp(pick(t.dice, "delete", "delete", "restore"), unused[0], nil)
					}
					link := values{pick(t.dice, "up", "also"): pick[any](t.dice, nil, fmt.Sprint(t.IntN(count)))}
					return treeOp("update", t.IntN(count), pick(t.dice, link, values{"n": t.IntN(1e9)}))
				})
			}
			t.tell("%d: %s", writer, story.Show(ops))
			together.submit(writer, ops)
			for i := range ops {
				apart.submit(writer, ops[i:i+1])
			}
			law(fmt.Sprint(together.hidden()) == fmt.Sprint(apart.hidden()), deletesAreTold, together.hidden(), apart.hidden())
		}
	})
}

func TestARetryDividesAnEditThatWasTooMuchWork(t *testing.T) {
	h := newLostHistory()
	adding := func(i int) lens.NamedOp { return update("jobs", "j", values{"used": 1 + i})[0] }
	edit := must.Get(h.ana.Edit(1, manyOps(3, adding), false))
	h.ana.Send(edit, lens.TooLarge)
	h.ana.Pull()
	if edits := edit.Retry(); len(edits) != 3 {
		t.Errorf("its three ops are retried as %d edits", len(edits))
	}
}
