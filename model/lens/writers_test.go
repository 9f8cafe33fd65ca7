package lens_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func TestARecordListsItsLatestWriters(t *testing.T) {
	r := lens.Record{Born: 1}
	install := func(writer, seq uint64, op lens.Op) {
		lens.Install(&r, &lens.Step{Op: &op, Stamp: lens.Stamp{Op: lens.OpKey{Writer: writer, Seq: seq}}})
	}
	for writer := range uint64(lens.MaxWriters) {
		install(writer+1, 1, lens.Op{})
	}
	install(1, 5, lens.Op{})
	install(1, 7, lens.Op{Again: &lens.Again{}})
	install(5000, 1, lens.Op{Program: true})
	for edit, want := range map[lens.Numbered]bool{
		{Writer: 1, Seq: 4}: true, {Writer: 1, Seq: 6}: false, {Writer: 2, Seq: 1}: false, {Writer: 3, Seq: 1}: true, {Writer: 5000, Seq: 1}: false,
	} {
		if r.Writers.HasPassed(edit) != want {
			t.Errorf("has passed %v: want %v", edit, want)
		}
	}
	if !r.Writers.HasRepeated(lens.OpKey{Writer: 1, Seq: 7}) || r.Writers.HasRepeated(lens.OpKey{Writer: 1, Seq: 7, Index: 1}) {
		t.Error("the record does not list just the op that was repeated")
	}
}

func TestARecordListsTheLaunchesThatAnOpNamesLikeAnyOtherWriters(t *testing.T) {
	r, op := lens.Record{Born: 1}, lens.Op{}
	lens.Install(&r, &lens.Step{Op: &op, Stamp: lens.Stamp{Op: lens.OpKey{Writer: 2, Seq: 9}}})
	for writer := range uint64(2000) {
		op.Seen.Mine = append(op.Seen.Mine, lens.Numbered{Writer: writer + 1, Seq: 3})
	}
	lens.Install(&r, &lens.Step{Op: &op, Stamp: lens.Stamp{Op: lens.OpKey{Writer: 5000, Seq: 1}}})
	for edit, want := range map[lens.Numbered]bool{
		{Writer: 5000, Seq: 1}: true, {Writer: 2, Seq: 9}: true, {Writer: 1023, Seq: 3}: true, {Writer: 1, Seq: 4}: false, {Writer: 1024, Seq: 3}: false,
	} {
		if r.Writers.HasPassed(edit) != want {
			t.Errorf("has passed %v: want %v", edit, want)
		}
	}
}
