package space

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// TestNoReaderCanTellHowAReplicaKeepsItsData gives the same edits to two replicas and to a plain space
// in memory. Each replica seals, folds, trims, evicts, crashes and is copied at random, and all the while
// a device pulls a few frames at a time from either. Verdicts, records and conflicts must match throughout.
func TestNoReaderCanTellHowAReplicaKeepsItsData(t *testing.T) {
	catalog := fernhollow()
	translator := must.Get(lens.New(catalog))
	rapid.Check(t, func(t *rapid.T) {
		config := Config{LogBytes: rapid.SampledFrom([]int64{1, 400, 1 << 30}).Draw(t, "log"), IndexedIDs: 1}
		config.rewriteBytes = rapid.SampledFrom([]int{1, rewriteBytes}).Draw(t, "rewrite")
		config.lookupIDs = rapid.SampledFrom([]uint64{1, lookupIDs}).Draw(t, "lookup")
		config.pageBytes = rapid.SampledFrom([]int{1, 200, pageBytes}).Draw(t, "page")
		config.indexBlockBytes = rapid.SampledFrom([]int{1, 20, indexBlockBytes}).Draw(t, "block")
		config.pieceBytes = rapid.SampledFrom([]int{100, pieceBytes}).Draw(t, "piece")
		m := &model{plain: lens.NewState(translator), next: map[string]uint64{}}
		m.rig, m.other = newRig(t, catalog, config), newRig(t, catalog, config)
		defer func() { m.close(); m.other.close() }()
		m.device = m.newDevice(Writer{Author: "ana"})
		t.Repeat(map[string]func(*rapid.T){
			"write":      m.write,
			"write more": m.write,
			"repeat":     m.repeat,
			"crowd":      m.crowd,
			"seal":       func(t *rapid.T) { m.unnoticed(t, (*rewrite).seal) },
			"fold":       m.foldSome,
			"fold more":  m.foldSome,
			"sync":       func(*rapid.T) { m.check(m.Sync()) },
			"crash":      func(*rapid.T) { m.crash() },
			"move":       m.move,
			"switch":     func(*rapid.T) { m.rig, m.other = m.other, m.rig },
			"pull":       func(t *rapid.T) { m.pull(t, rapid.IntRange(1, 4).Draw(t, "frames")) },
			"new device": func(*rapid.T) { m.device = m.newDevice(m.device.writer) },
			"":           m.compare,
		})
		for !m.pull(t, allFrames) {
		}
	})
}

type model struct {
	*rig
	other     *rig
	plain     *lens.State
	head      uint64
	conflicts []lens.Conflict
	next      map[string]uint64 // by author
	sent      []sent
	device    *device
}

// execute gives commands to both replicas.
func (m *model) execute(commands ...[]byte) Result {
	m.other.execute(commands...)
	return m.rig.execute(commands...)
}

type sent struct {
	command    []byte
	rejections []wire.Rejection
}

// drawOps returns the ops of one edit.
func drawOps(t *rapid.T) (version uint32, named []lens.NamedOp) {
	id := rapid.SampledFrom([]string{"a", "ab", "b", "c", "d", "e"})
	text := fmt.Sprint(rapid.IntRange(0, 99).Draw(t, "text"),
		strings.Repeat(".", rapid.SampledFrom([]int{0, 0, 300}).Draw(t, "padding")))
	target := id.Draw(t, "id")
	choices := []struct {
		version uint32
		op      lens.NamedOp
	}{
		{1, op("create", "inspections", target, map[string]any{"title": text})},
		{1, op("update", "inspections", target, map[string]any{"address": text + ", Leeds, LS1", "inspector": "Ana"})},
		{5, op("update", "inspections", target, map[string]any{"site.city": text})},
		{2, note(target, text)},
		{3, op("delete", "inspections", target, nil)},
		{3, op("restore", "inspections", target, nil)},
		{4, op("create", "photos", target, map[string]any{"inspection_id": id.Draw(t, "parent")})},
		{1, op("update", "inspections.photos", target, map[string]any{"caption": "c"})},
		{1, op("delete", "inspections.photos", target, nil)},
	}
	choice := rapid.SampledFrom(choices).Draw(t, "op")
	named = []lens.NamedOp{choice.op}
	if choice.version < 4 && rapid.Bool().Draw(t, "places") {
		// The item may be live, deleted or missing.
		placing := lens.NamedOp{Op: "update", Collection: "inspections.photos", ID: id.Draw(t, "item"), Position: "a0"}
		named = append([]lens.NamedOp{placing}, named[:rapid.IntRange(0, 1).Draw(t, "others")]...)
	}
	return choice.version, named
}

func (m *model) write(t *rapid.T) {
	author := rapid.SampledFrom([]string{"ana", "bo", "cy"}).Draw(t, "author")
	batch := Batch{Author: author, Caller: 5}
	var want []lens.Code
	for range rapid.IntRange(1, 6).Draw(t, "runs") {
		version, named := drawOps(t)
		edit := wire.Edit{
			Seen: rapid.Uint64Range(0, m.head).Draw(t, "seen"),
			Ops:  must.Get(m.plain.Translator().Resolve(version, named)),
		}
		m.next[author]++
		m.head++
		batch.Runs = append(batch.Runs, Run{
			Space: crew, Launch: 1, Seq: m.next[author], Version: version, Edits: wire.MakeEdits(string(edit.Append(nil))),
		})
		from := &lens.Origin{
			Stamp: lens.Stamp{Position: m.head, Version: version, Author: author, Launch: 1, Seq: m.next[author]},
			Seen:  edit.Seen, Revision: m.catalog().Revision(),
		}
		conflicts, err := m.plain.Edit(edit.Ops, from)
		if err != nil {
			if op, found := m.refusal(version, edit.Ops, err); found {
				conflicts = m.plain.Apply([]lens.Op{op}, from)
			}
		}
		// A replica lists one edit's conflicts by record, and not by op.
		slices.SortStableFunc(conflicts, func(a, b lens.Conflict) int { return placeOf(&a).compare(placeOf(&b)) })
		if m.conflicts = append(m.conflicts, conflicts...); err != nil {
			want = append(want, err.(*lens.Error).Code)
		}
	}
	// A proposal that timed out may be applied twice in a row.
	command := batch.Command()
	rejections := rejectionsIn(m.execute(slices.Repeat([][]byte{command}, rapid.IntRange(1, 2).Draw(t, "copies"))...))
	if !slices.EqualFunc(rejections, want, func(j wire.Rejection, code lens.Code) bool { return j.Code == code }) {
		t.Fatalf("rejected %v, want %v", rejections, want)
	}
	m.sent = append(m.sent, sent{command, rejections})
}

// refusal returns the op that holds the place of an edit that a delete has turned away.
func (m *model) refusal(version uint32, ops []lens.Op, rejection error) (lens.Op, bool) {
	if rejection.(*lens.Error).Code != lens.RecordDeleted {
		return lens.Op{}, false
	}
	return lens.Refusing(m.catalog().Version(version), ops, m.plain)
}

func rejectionsIn(result Result) (all []wire.Rejection) {
	for _, outcome := range result.Outcomes {
		all = append(all, outcome.Rejections...)
	}
	return all
}

func (m *model) repeat(t *rapid.T) {
	if len(m.sent) == 0 {
		return
	}
	old := m.sent[rapid.IntRange(0, len(m.sent)-1).Draw(t, "which")]
	if got := rejectionsIn(m.execute(old.command)); !reflect.DeepEqual(got, old.rejections) {
		t.Fatalf("the verdicts were %v, and are now %v", old.rejections, got)
	}
}

func (m *model) foldSome(t *rapid.T) {
	m.unnoticed(t, sealEach)
	bytes := rapid.SampledFrom([]uint64{1, 300, 1 << 20}).Draw(t, "bytes")
	for range rapid.IntRange(1, 3).Draw(t, "commits") {
		m.unnoticed(t, func(w *rewrite) { w.foldTo(w.foldedWeight + bytes) })
	}
}

func (m *model) unnoticed(t *rapid.T, work func(*rewrite)) {
	var got, want uint64
	m.tend(crew, work)
	m.view(crew, func(v *View) { got = v.Digest() })
	if m.other.view(crew, func(v *View) { want = v.Digest() }); got != want {
		t.Fatalf("the replicas' digests differ")
	}
}

// crowd writes to neighbouring spaces, which pushes this one's index out of memory.
func (m *model) crowd(*rapid.T) {
	for _, name := range []string{crew[:len(crew)-1], crew + "0", "a:a", "z:z"} {
		run := m.run(1, 1, create("intruder"))
		run.Space = name
		m.submit(tablet, run)
	}
}

// move sends the replica to a node with an empty disk.
func (m *model) move(*rapid.T) {
	stream, log := m.transferred(), m.log
	m.close()
	m.config.FS, m.log = vfs.NewCrashableMem(), nil
	m.open()
	m.check(m.Restore(stream))
	m.log = log
}

func (m *model) compare(t *rapid.T) {
	v5 := m.catalog().Version(5)
	photos := v5.Table("photos")
	m.view(crew, func(v *View) {
		for _, table := range v5.Tables {
			want := maps.Collect(m.plain.Records(table.Slot))
			if got := maps.Collect(v.Scan(table.Slot, "")); !maps.EqualFunc(got, want, sameRecord) {
				t.Fatalf("the records of %s differ", table.Name)
			}
		}
		for id := range m.plain.Records(photos.Link.Table) {
			want := maps.Collect(m.plain.Records(photos.Slot))
			maps.DeleteFunc(want, func(_ string, r *lens.Record) bool { return r.Text(photos.Link.Slot) != id })
			if got := maps.Collect(v.Children(photos.Slot, photos.Link.Slot, id)); !maps.EqualFunc(got, want, sameRecord) {
				t.Fatalf("the photos of %s differ", id)
			}
		}
		if got := slices.Collect(v.Conflicts(0)); v.Head() != m.head || !sameConflicts(got, m.conflicts) {
			t.Fatalf("head %d with %d conflicts, want %d with %d", v.Head(), len(got), m.head, len(m.conflicts))
		}
	})
}

// pull takes some frames, and reports whether the device is level, in which case it must be right.
func (m *model) pull(t *rapid.T, frames int) (level bool) {
	if level = m.device.pull(m.rig, frames); level {
		m.expectLevel(m.device)
	}
	return level
}

func sameRecord(a, b *lens.Record) bool {
	return string(wire.AppendRecord(nil, a)) == string(wire.AppendRecord(nil, b))
}

func sameConflict(a, b lens.Conflict) bool {
	return string(wire.AppendConflict(&a, nil)) == string(wire.AppendConflict(&b, nil))
}

func sameConflicts(a, b []lens.Conflict) bool { return slices.EqualFunc(a, b, sameConflict) }
