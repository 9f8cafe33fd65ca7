package routing_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

// These tests send ops that are well formed, but that no SDK would make.

func TestAnOpThatClaimsTheKeyOfAColleaguesHeldEditDoesNotVoidIt(t *testing.T) {
	n, ana := withJobs(t)
	n.rules(broken)
	held := ana.edit(update("j", `"risk": 0, "count": 5`))
	n.expect(ana.push(held), "rule_undecided")
	mallory := n.tablet("mallory", a)
	mallory.Author = ana.Author
	forged := mallory.edit(update("j", `"title": "Pump"`))
	forged.Ops[0].Again = held.Retry()[0][0].Again
	n.expect(mallory.push(forged), "ok")
	n.rules(``)
	n.release()
	n.expect(n.field(a, "j", "count"), "5")
}

func TestTheKeysOfManyRetriesDoNotStopAMove(t *testing.T) {
	n, ana := withJobs(t)
	id := strings.Repeat("x", 256)
	n.expect(ana.push(ana.edit(create(id, ``))), "ok")
	for round := range uint64(10) {
		e := ana.edit(update(id, fmt.Sprintf(`"risk": %d`, round)))
		e.Ops = slices.Repeat(e.Ops, 3000)
		for i := range e.Ops {
			e.Ops[i].Again = &lens.Again{Key: lens.OpKey{Writer: 99, Seq: round + 1, Index: uint32(i)}}
		}
		n.expect(ana.push(e), "ok")
	}
	must.Get(n.Move(n.Context(), routing.Move{From: a, To: b, Record: n.key(id), Seen: math.MaxUint32}, nil))
	n.expect(n.field(b, id, "risk"), "9")
}

func TestManySmallWritesOverALargeValueMakeOneConflict(t *testing.T) {
	n, ana := withJobs(t)
	bo := n.tablet("bo", a)
	n.expect(ana.push(ana.edit(update("j", `"title": "`+strings.Repeat("x", 8000)+`"`))), "ok")
	e := bo.next()
	for _, title := range []string{"a", "b"} {
		named := lens.NamedOp{Op: "update", Collection: "jobs", ID: "j", Set: map[string]any{"title": title}}
		e.Ops = append(e.Ops, must.Get(lower.Resolve(n.Translator(), 1, []lens.NamedOp{named}))...)
	}
	e.Ops = slices.Repeat(e.Ops, 2048)
	n.expect(bo.push(e), "ok")
	n.do(a, func(tx *lead.Tx) { n.expect(len(tx.Conflicts(n.key("j"))), 1) })
}

func TestMalformedOpsBesideAnErasedRecordAreRejectedAgainForAnAdmin(t *testing.T) {
	n, ana := withJobs(t)
	edits := []*pending.Edit{ana.edit(newPhoto("p", "j")), ana.edit(update("j", `"risk": 1`), update("k", `"risk": 1`))}
	edits[0].Ops[0].ID, edits[1].Ops[1].Table = "\xff", 4500
	n.expect(ana.push(edits[0]), "invalid")
	n.do(a, func(tx *lead.Tx) { seat.Put(tx, n.key("j"), seat.Seat{Erased: true}) })
	n.expect(ana.push(edits[1]) != "ok", true)
	for _, kept := range n.kept(a) {
		v, err := n.Reapply(n.Context(), a, kept.Position, "")
		n.expect(v.Code != "" || err != nil, true)
	}
	n.expect([]string{ana.push(ana.edit(update("k", `"count": 1`))), n.field(a, "k", "risk")}, []string{"ok", "<nil>"})
}

// trespassing returns a late edit to j, which has moved, that also writes a record of that space's own.
func trespassing(t *testing.T) (*node, *tablet, *pending.Edit) {
	n, ana := withJobs(t)
	office := n.tablet("office", b)
	n.expect(office.push(office.edit(create("invoice", `"count": 100`))), "ok")
	forged := ana.edit(update("j", `"risk": 1`), update("k", `"count": 99999`))
	forged.Ops[1].ID, forged.Ops[1].Home = "invoice", b
	n.moveJob("j", a, b)
	return n, ana, forged
}

func TestAnEditCannotBorrowThePermissionOfAnotherWithItsNumber(t *testing.T) {
	n, ana, forged := trespassing(t)
	twin := ana.edit(update("j", `"risk": 2`))
	twin.Seq = forged.Seq
	s := ana.Submission
	s.Runs = []routing.Run{ana.run(forged), ana.run(twin)}
	_, err := n.SubmitInTurns(s, func(_ string, _ bool, work func(context.Context) error) error { return work(n.Context()) })
	n.expect([]any{errors.Is(err, routing.ErrBadRun), n.field(b, "invoice", "count")}, []any{true, "100"})
}

func TestALeaderAppliesAVisitOnlyToTheRecordsThatItNames(t *testing.T) {
	n, ana, forged := trespassing(t)
	job := lens.Address{Key: n.key("j"), Home: a}
	found := must.Get(n.Locate(n.Context(), nil, a, job))[0]
	request := decide.Request{
		Caller: decide.Caller{Subject: ana.Subject, Author: ana.Author}, AppVersion: 1, Runs: []routing.Run{ana.run(forged)},
		Visit: &decide.Visit{Space: b, Stay: found.Stay, Allowed: true, Named: []lens.Address{job}},
	}
	reply := must.Get(decide.DecodeReply(must.Get(n.leader.Call(n.Context(), n.Of(b), decide.Method, request.Encode()))))
	n.expect([]any{reply.Stop, n.field(b, "invoice", "count")}, []any{decide.Moving, "100"})
}
