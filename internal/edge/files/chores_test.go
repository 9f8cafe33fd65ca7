package files_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestAMoveTakesAFileThatOnlyItsHashNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	f, checksum := s.put(crew, newFile(100)), newFile(100)
	s.write(1, 0, "create", "a", fields{"title": f.Hash, "extra": checksum.Hash})
	s.move("a", crew, other)
	s.pass(1)
	s.reads(other, f, "")
	must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, other, func(tx *lead.Tx) error {
		if row := rows.Read(tx.View, checksum.Hash); row.Generation != 0 {
			t.Errorf("text that names no file has the row %+v", row)
		}
		return nil
	}))
}

func TestAMoveTakesAFileThatOnlyADefaultNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	f, operator := s.put(crew, newFile(100)), admin.New(s.nodes[0].URL, s.as(auth.Grant{Subject: "operator", Admin: true}).token)
	s.write(1, 0, "create", "a", fields{"title": "Pump"})
	next := s.nodes[0].Shards.Translator().Catalog().Head() + 1
	must.Get(operator.Publish(s.ctx, model.File{Name: "m.yaml", Source: fmt.Sprintf("{version: %d, steps: [{add: jobs.logo, type: file, default: %q}]}", next, f.String())}))
	s.move("a", crew, other)
	s.reads(other, f, "")
}

func TestAnErasureTakesAFileThatOnlyItsHashNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(100))
	s.write(1, 0, "create", "a", fields{"title": f.Hash})
	s.erase(crew, "a")
	s.reads(crew, f, "erased")
}

func TestFilesFollowAMoveEvenIfTheyArriveAfterIt(t *testing.T) {
	const third = "east:crew"
	s := start(t, 1, files.Options{})
	early, late := s.put(crew, newFile(100)), newFile(100)
	s.write(2, 0, "create", "a", fields{"signatures": []any{early.String(), late.String()}})
	s.move("a", crew, other, third, crew, other)
	s.reads(third, early, "")
	s.reads(third, late, "not_arrived")
	s.pass(100)
	s.put(crew, late)
	for _, name := range []string{crew, other, third} {
		s.reads(name, late, "")
	}
	if s.chores(); s.objects(early) != 3 || s.objects(late) != 3 {
		t.Errorf("three spaces have %d and %d copies", s.objects(early), s.objects(late))
	}
}

func TestAMoveTakesItsFilesAndThoseOfLateEdits(t *testing.T) {
	s := start(t, 1, files.Options{})
	first, late, slow := s.put(crew, newFile(100)), newFile(100), s.put(crew, newFile(100))
	s.write(1, 0, "create", "a", fields{"photo": first.String(), "title": strings.Repeat("padding ", 10_000)})
	s.write(1, 0, "create", "b", fields{"photo": slow.String()})
	s.move("a", crew, other)
	s.reads(other, first, "")
	if verdict := s.write(1, 1, "update", "a", fields{"photo": late.String()}); verdict.Status != model.Applied {
		t.Fatal(verdict)
	}
	s.reads(other, s.put(crew, late), "")

	s.store.full.Store(true)
	s.move("b", crew, other)
	s.reads(other, slow, "")
	s.store.full.Store(false)
	if s.chores(); s.objects(slow) != 2 {
		t.Error("the new space has no copy of its own")
	}
}

func TestAMoveIsRefusedIfItsFilesWouldNotFit(t *testing.T) {
	s := start(t, 1, files.Options{Quotas: files.Quotas{Space: 100_000}})
	s.put(other, newFile(100))
	s.write(1, 0, "create", "a", fields{"photo": s.put(crew, newFile(100)).String()})
	if answer, code := s.call(0, "POST", "/v1/spaces/"+crew+"/records/jobs/a/move?version=2", []byte(`{"to": "`+other+`"}`)); code != "refused" {
		t.Errorf("%s", answer)
	}
}

func TestTheCopiesThatMovesMakeCountTowardsTheMoversQuota(t *testing.T) {
	const size, third = 1 << 20, "east:crew"
	s := start(t, 1, files.Options{Quotas: files.Quotas{Subject: 5 * size / 2}})
	f := s.put(crew, newFile(size))
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	s.move("a", crew, other, third)
	if s.chores(); s.objects(f) != 2 {
		t.Errorf("the store has %d copies", s.objects(f))
	}
	s.reads(third, f, "")
}

func TestErasureTakesOnlyWhatNoOtherRecordNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	erased, shared, unsent := s.put(crew, newFile(100)), s.put(crew, newFile(100)), newFile(100)
	s.write(1, 0, "create", "a", fields{"photo": shared.String()})
	s.write(2, 0, "create", "x", fields{"signatures": []any{erased.String(), shared.String(), unsent.String()}})
	s.erase(crew, "x")
	s.reads(crew, shared, "")
	if s.reads(crew, erased, "erased"); s.objects(erased) > 0 {
		t.Error("its bytes are still stored")
	}
	s.send(0, crew, unsent, 0, 100, "erased")
	s.write(1, 0, "create", "b", fields{"photo": erased.String()})
	s.reads(crew, s.put(crew, erased), "")
}

func TestALateEditErasesOnlyTheFilesThatNobodyElseHasUploaded(t *testing.T) {
	s := start(t, 1, files.Options{})
	for id, way := range map[string][]string{"stays": {crew}, "moves": {crew, other}} {
		s.write(1, 0, "create", id, nil)
		s.move(id, way...)
		s.erase(crew, id)
		own, unsent, his := s.put(crew, newFile(100)), newFile(100), s.as(auth.Grant{Subject: "bo", Write: []string{crew}}).put(crew, newFile(100))
		s.write(2, 0, "update", id, fields{"signatures": []any{own.String(), unsent.String(), his.String()}})
		s.chores()
		s.reads(crew, his, "")
		s.send(0, crew, unsent, 0, 100, "erased")
		if s.reads(crew, own, "erased"); s.objects(own) > 0 {
			t.Error("its bytes are still stored")
		}
	}
}

func TestAnUploadLeavesNothingOfAFileThatIsErasedMeanwhile(t *testing.T) {
	s, f := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	account := budget.New(0).Open(s.subject)
	defer account.Close()
	u := must.Get(s.nodes[0].Files.Begin(s.ctx, &auth.Grant{Subject: s.subject, Write: []string{crew}}, account, crew, f.FileRef))
	s.erase(crew, "a")
	must.Do(t, u.Write(s.ctx, f.content[:50]))
	if u.Close(); s.objects(f) > 0 {
		t.Error("a part is stored")
	}
}

// In each story x and y begin in one space, x names a file, and x is erased. The story returns the space in which
// y must then have the file, if any. Once y is erased too, the store must have no copy.
func TestAnErasureLetsAFileFollowAnotherRecordThatHasMoved(t *testing.T) {
	const third = "east:crew"
	s := start(t, 1, files.Options{})
	var f file
	var x, y string
	attach := func(id string) { s.write(1, 0, "update", id, fields{"photo": f.String()}) }
	erase, pay := s.erase, s.chores
	for name, story := range map[string]func() string{
		"the upload comes last": func() string {
			attach(y)
			s.move(y, crew, other)
			s.send(0, crew, f, 0, 40, "")
			erase(crew, x)
			pay()
			s.send(0, crew, f, 40, 100, "")
			return other
		},
		"the copy is late": func() string {
			attach(y)
			s.put(crew, f)
			s.store.full.Store(true)
			s.move(y, crew, other)
			erase(crew, x)
			s.store.full.Store(false)
			pay()
			return other
		},
		"a late edit names it after the erasure": func() string {
			s.move(y, crew, other)
			erase(crew, x)
			attach(y)
			s.put(crew, f)
			return other
		},
		"y passes through a space that has erased it": func() string {
			s.move(x, crew, other)
			erase(other, x)
			attach(y)
			s.move(y, crew, other, third)
			s.put(crew, f)
			return third
		},
		"both have it from late edits in other spaces": func() string {
			s.write(1, 0, "update", x, fields{"photo": nil})
			f = newFile(100)
			s.move(x, crew, third)
			s.move(y, crew, other)
			attach(x)
			attach(y)
			erase(third, x)
			s.put(crew, f)
			return other
		},
		"a late edit has given it to x, which has come back": func() string {
			f = newFile(100)
			s.move(x, crew, other)
			attach(x)
			s.put(crew, f)
			s.move(x, other, crew)
			op := lens.NamedOp{Op: "update", Collection: "jobs", ID: x, Set: fields{"title": f.String()}}
			must.Get(admin.New(s.nodes[0].URL, s.token).Submit(s.ctx, other, model.Edits{Version: 1, Writer: "bo", Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}))
			erase(crew, x)
			return ""
		},
		"y comes back": func() string {
			attach(y)
			s.put(crew, f)
			s.store.full.Store(true)
			s.move(y, crew, other)
			erase(crew, x)
			s.move(y, other, crew)
			s.store.full.Store(false)
			pay()
			return crew
		},
		"y is erased too": func() string {
			attach(y)
			s.move(y, crew, other, third)
			s.send(0, crew, f, 0, 40, "")
			erase(crew, x)
			erase(third, y)
			s.send(0, crew, f, 40, 100, "erased")
			return ""
		},
		"x alone has gone round in a circle": func() string {
			s.move(x, crew, other, third, crew)
			s.send(0, crew, f, 0, 40, "")
			erase(crew, x)
			s.send(0, crew, f, 40, 100, "erased")
			pay()
			return ""
		},
	} {
		t.Log(name)
		f = newFile(100)
		x, y = "x"+f.Hash[:8], "y"+f.Hash[:8]
		s.write(1, 0, "create", x, fields{"photo": f.String()})
		s.write(1, 0, "create", y, nil)
		if keeper := story(); keeper != "" {
			s.reads(keeper, f, "")
			pay()
			erase(keeper, y)
		}
		if s.reads(crew, f, "erased"); s.objects(f) != 0 {
			t.Errorf("the store has %d objects", s.objects(f))
		}
	}
}

// A node erases the file's row, and dies before it has deleted the bytes.
func TestALeaderDeletesTheBytesOfAnErasedFileThatADeadNodeHasLeft(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(100))
	must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, crew, func(tx *lead.Tx) error {
		rows.Put(tx, rows.File{Hash: f.Hash, Erased: true})
		return nil
	}))
	if s.chores(); s.objects(f) != 0 {
		t.Error("the store still has the bytes")
	}
}

func TestALateEditSparesAFileThatAnAdminHasYetToName(t *testing.T) {
	s := start(t, 1, files.Options{})
	s.write(1, 0, "create", "gone", nil)
	s.erase(crew, "gone")
	f := s.as(auth.Grant{Subject: "ops", Admin: true}).put(crew, newFile(100))
	s.put(crew, f)
	s.write(2, 0, "update", "gone", fields{"signatures": []any{f.String()}})
	s.chores()
	s.reads(crew, f, "")
}

// A restore into an adopted store leaves such a copy of each file that was uploaded after the backup.
func TestAnErasureTakesACopyThatHasNoRowAndSparesAnotherSpaces(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(other, s.put(crew, newFile(100)))
	must.Do(t, s.store.Put(s.ctx, f.Hash[:2]+"/"+f.Hash+"-1a2b/data", bytes.NewReader(f.content), f.Size, f.Hash))
	s.write(1, 0, "create", "a", fields{"title": f.String()})
	s.erase(crew, "a")
	if s.reads(other, f, ""); s.objects(f) != 1 {
		t.Errorf("the store has %d copies", s.objects(f))
	}
}
