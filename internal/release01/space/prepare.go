package space

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/release01/rules"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// Rules read an excerpt of each record (see rules.go). An edit whose record has no excerpt yet costs about twice as
// much, because the record must first be loaded. So once the rules read a new field, each shard's leader goes through
// its spaces in the background, and proposes the excerpts before any edit needs them. Apply accepts them under the
// same conditions as those that come with a batch of edits, so this changes no verdict, and only saves time.

// preparedAtOnce bounds the records, or the spaces, that one step looks at.
const preparedAtOnce = 512

// preparedKey holds an empty excerpt, whose revision is that at which all of the space's records had theirs.
func (s spaceKeys) preparedKey() key { return s.excerptKey(rules.Key{}) }

// A Preparation says how far a pass through a shard has got. The zero value is its start.
type Preparation struct {
	Revision uint64   // of the rules; the pass starts again if that changes
	After    string   // the last space that is finished
	Space    string   // the one that is under way, if any
	Record   wire.Key // the last that has been looked at there
}

// A PreparationStep is the next step of a pass.
type PreparationStep struct {
	Next     Preparation
	Finished bool
	Space    string
	Command  []byte // to propose about Space, if there is one
}

// Prepare reads it.
var Prepare = Read[Preparation, PreparationStep]{Name: "prepare excerpts", Run: func(r *Reader, at Preparation) (PreparationStep, error) {
	if at.Revision != r.book.Revision() {
		at = Preparation{Revision: r.book.Revision()}
	}
	// A replica takes up a catalog before it commits the call of Apply that brought it, and so the edits before it.
	if _, committed := r.get(shardKey(r.shard, kindCatalog).number(at.Revision)); !committed {
		return PreparationStep{Next: at}, nil
	}
	looked := 0
	for name := range r.Spaces(at.After) {
		if name != at.Space {
			at.Space, at.Record = name, wire.Key{}
		}
		if v := r.Space(name); !v.Quarantined() && !v.isPrepared() {
			return v.prepare(at), nil
		}
		if at.After, looked = name, looked+1; looked == preparedAtOnce {
			return PreparationStep{Next: at}, nil
		}
	}
	return PreparationStep{Next: at, Finished: true}, nil
}}

func (v *View) isPrepared() bool {
	var row excerptRow
	v.reader.decode(v.preparedKey(), row.read)
	for _, table := range v.reader.book.Excerpted() {
		if !v.reader.book.Trusts(table, row.revision) {
			return false
		}
	}
	return true
}

func (v *View) prepare(at Preparation) PreparationStep {
	var found []Excerpt
	book, looked, size := v.reader.book, 0, 0
	step := func(finished uint64) PreparationStep {
		command := wire.AppendUint(wire.AppendString([]byte{commandPrepare}, v.name), finished)
		return PreparationStep{Next: at, Space: v.name, Command: wire.AppendList(command, found, (*Excerpt).append)}
	}
	for _, table := range slices.DeleteFunc(book.Excerpted(), func(table schema.Slot) bool { return table < at.Record.Table }) {
		if table != at.Record.Table {
			at.Record = wire.Key{Table: table}
		}
		for id, record := range v.Scan(table, at.Record.ID) {
			var stored excerptRow
			at.Record.ID = id
			if v.reader.decode(v.excerptKey(rulesKey(at.Record)), stored.read); !book.Trusts(table, stored.revision) {
				found = append(found, v.excerptOf(rulesKey(at.Record), record))
				size += len(found[len(found)-1].row)
			}
			if looked++; looked == preparedAtOnce || size >= maxExcerptBytes {
				return step(0)
			}
		}
	}
	at.After = v.name
	return step(at.Revision)
}

func (m *machine) prepare(r *wire.Reader) (Result, error) {
	name, finished, excerpts := r.Text(), r.Uint(), wire.ReadList(r, (*Excerpt).read)
	if refusal := m.unavailable(name); r.Done() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, r.Done()
	}
	s, err := m.state(name, 0)
	if err != nil || s.head == 0 {
		return Result{}, err
	}
	if s.seen = s.head; finished != 0 {
		m.remember(s.preparedKey(), (&excerptRow{revision: finished}).append(nil))
	}
	err = s.storeExcerpts(m.book.Load(), excerpts)
	s.weigh()
	return Result{}, cmp.Or(err, s.err)
}
