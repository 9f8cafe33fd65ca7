package reference

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// The grounds for rejection that the ops and the space decide.
const (
	Invalid       = "invalid"
	RecordMissing = "record_missing"
	RecordDeleted = "record_deleted"
)

// opsPerPosition spaces out the births of records, so that one edit's are in the order of its ops.
const opsPerPosition = 4096

// A Stamp says which edit made a write.
type Stamp struct {
	Position uint64
	Version  uint32
	Author   string
	Launch   uint64
}

type cell struct {
	Stamp
	slot  schema.Slot
	value any

	// These are set if it was merged with writes that its author had not seen.
	base      any
	contested map[schema.Slot]schema.MergeRule
	horizon   uint32
	fill      bool // a create wrote it for a part that it left out
	current   bool // it adds to a sum with no scale, and its author had missed nothing
	informed  bool // likewise, but it adds to an int that is held in fractions
	with      *Stamp
	earlier   []*Stamp // the other unseen writes that it includes
	kept      bool     // it kept the earlier value of its own slot
	done      bool     // its author has had to be told that it lost, or somebody who had seen its change has replaced that
}

type record struct {
	born     uint64  // 0 if only pending edits, none of them a create, have touched it
	deletion *Origin // nil unless it is deleted
	cells    []*cell // in a layer, only those that had survived when it began, and its own
	alive    []*cell // those that survive pruning
	shares   []share // the latest first
	// additions are the other shares of its texts, the latest of each field first.
	additions []addition
	strays    []share // the last of each text
	notes     []note  // in order
	// hasHadManyNotes says that a cell may have had to forget a note.
	hasHadManyNotes bool
	// writers has, for each slot, the last cell that marked it and did not leave its value in place.
	writers map[schema.Slot]*cell
	// folds keeps each translator's fold so far. It saves starting again for each read, no more.
	folds map[*Translator]*fold
}

type fold struct {
	slots slots
	cells int
}

// A Conflict says that the edit at Won replaced or hid what the edit at Lost had written, unseen.
type Conflict struct {
	Key
	Lost, Won Stamp
	Value     any // for an overwrite
	// Required says that it must be reported. Otherwise it may be.
	Required bool
	// Once says that it need not be reported after all, if the lost value has been reported as lost to an earlier edit.
	Once bool
}

// A Space is every cell that was ever written to one space.
type Space struct {
	under    *Space
	records  map[Key]*record
	children map[link][]string // the ids of all records that ever named each parent
}

type link struct {
	slot   schema.Slot
	parent string
}

// NewSpace returns an empty space.
func NewSpace() *Space { return &Space{records: map[Key]*record{}, children: map[link][]string{}} }

// Layer returns a space that starts as s, and whose edits leave s alone. It is good until s changes.
func (s *Space) Layer() *Space {
	layer := NewSpace()
	layer.under = s
	return layer
}

func (s *Space) record(k Key) *record {
	if r := s.records[k]; r != nil || s.under == nil {
		return r
	}
	return s.under.record(k)
}

// Kept returns the ops of an edit that are judged and logged: all but the updates that set only the
// position of an item that is deleted or missing, and the deletes of items that are deleted.
func (s *Space) Kept(t *Translator, version uint32, ops []Op) (kept []Op) {
	trial := s.Layer()
	for i, op := range ops {
		list := t.versions[version].TableBySlot(op.Table).List
		places := op.Kind == Update && list != nil && len(op.Sets) == 1 && op.find(list.Order) == 0
		r := trial.record(op.Key)
		removesAgain := op.Kind == Delete && list != nil && r != nil && r.deletion != nil
		if (!places || r.live()) && !removesAgain {
			kept = append(kept, op)
			trial.try(t, op, i, version)
		}
	}
	return kept
}

// Decide returns the ground on which an edit's kept ops must be rejected, or "" if they apply.
func (s *Space) Decide(t *Translator, version uint32, ops []Op) string {
	ground, _ := s.decide(t, version, ops)
	return ground
}

// Refuser returns the deleted record that stops an edit, and its delete, if that was an earlier edit.
func (s *Space) Refuser(t *Translator, version uint32, ops []Op) (Key, *Origin) {
	if ground, deleted := s.decide(t, version, ops); ground == RecordDeleted && s.record(deleted) != nil {
		return deleted, s.record(deleted).deletion
	}
	return Key{}, nil
}

// Deletion returns the delete of a record that exists, or nil if it is not deleted.
func (s *Space) Deletion(k Key) *Origin { return s.record(k).deletion }

func (s *Space) decide(t *Translator, version uint32, ops []Op) (ground string, deleted Key) {
	trial, v := s.Layer(), t.versions[version]
	for i, op := range ops {
		r, table := trial.record(op.Key), v.TableBySlot(op.Table)
		switch {
		case r == nil && op.Kind != Create:
			return RecordMissing, Key{}
		case r != nil && r.deletion != nil && op.Kind != Restore:
			return RecordDeleted, op.Key
		case r != nil && trial.deletedAncestor(v, table, r) != Key{}:
			return RecordDeleted, trial.deletedAncestor(v, table, r)
		}
		trial.try(t, op, i, version)
		if r = trial.record(op.Key); table.Link != nil && op.find(table.Link.Slot) >= 0 {
			if parent := r.text(table.Link.Slot); parent != "" && trial.record(Key{table.Link.Table, parent}) == nil {
				return RecordMissing, Key{}
			}
			if deleted := trial.deletedAncestor(v, table, r); deleted != (Key{}) {
				return RecordDeleted, deleted
			}
		}
		if deleted := trial.deletedReferent(v, op.Key); deleted != (Key{}) && (op.Kind == Create || op.Kind == Update) {
			return RecordDeleted, deleted
		}
	}
	return "", Key{}
}

// deletedReferent returns the first deleted parent of a record or of its 63 nearest ancestors, by links and references.
func (s *Space) deletedReferent(v *schema.Version, k Key) Key {
	found := []Key{k}
	for i := 0; i < min(len(found), 64); i++ {
		for _, link := range v.TableBySlot(found[i].Table).Parents() {
			parent := Key{link.Table, s.record(found[i]).text(link.Slot)}
			if r := s.record(parent); r != nil && r.deletion != nil {
				return parent
			} else if r != nil && !slices.Contains(found, parent) {
				found = append(found, parent)
			}
		}
	}
	return Key{}
}

// deletedAncestor returns the nearest ancestor of r, by the links of v, that is deleted, if any is.
func (s *Space) deletedAncestor(v *schema.Version, table *schema.Table, r *record) Key {
	if table.Link == nil {
		return Key{}
	}
	k := Key{table.Link.Table, r.text(table.Link.Slot)}
	if parent := s.record(k); parent == nil {
		return Key{}
	} else if parent.deletion == nil {
		return s.deletedAncestor(v, v.TableBySlot(k.Table), parent)
	}
	return k
}

// Apply applies an edit, and returns the overwrites that may be reported under the lenses of t. Those
// must be in which a slot still held what another edit wrote straight to it, and now does not.
func (s *Space) Apply(t *Translator, ops []Op, from *Origin) (conflicts []Conflict) {
	for i, op := range ops {
		isPin := func(set Set) bool { return t.conditions[set.Slot] }
		if was := s.record(op.Key); (op.Kind == Create || slices.ContainsFunc(op.Sets, isPin)) && was != nil && was.born != 0 {
			op.Sets = t.createAgain(was, op.Sets)
		}
		r := s.begin(t, op, i, from)
		from := new(*from)
		from.repeats = op.Repeats
		for _, set := range t.pinsLast(op) {
			first, retried, from := len(conflicts), []Conflict(nil), r.sightOf(t, op, set, from)
			if op.Repeats {
				retried = r.retried(t, set, from)
			}
			m := r.join(t, op.Table, set, op.OnTop, from)
			r.cells[len(r.cells)-1].fill = op.Kind == Create && len(m.met) == 0 && t.fillsPart(set)
			owed := map[schema.Slot]bool{} // the slot's last write stands, so an earlier one must answer for what was lost
			paid := false                  // but not if the write's own slot held a later write's value, and that one must be told
			for _, lost := range slices.Backward(m.rivals) {
				kept, answers := m.kept(lost.slot), r.writers[lost.slot] == lost || owed[lost.slot] && !paid && !m.replaced(lost) && !lost.done
				stands := !kept && m.stands(lost)
				if m.mistaken(lost) {
					kept, stands = false, false
				}
				owed[lost.slot] = answers && stands && lost.contested != nil
				stamps := []*Stamp{lost.withFor(from), &lost.Stamp}
				if m.replaces {
					stamps = append(slices.Clip(lost.earlier), lost.with, &lost.Stamp)
				}
				for _, stamp := range stamps {
					repeated := lost == m.repeats && stamp == lost.with
					if hidden := kept || stands && stamp == &lost.Stamp; stamp != nil && !from.Saw(*stamp) && !hidden {
						conflicts = append(conflicts, Conflict{op.Key, *stamp, from.Stamp, lost.value, answers && !repeated, r.writers[lost.slot] != lost})
						lost.done = lost.done || answers && stamp == &lost.Stamp
						paid = paid || answers && stamp == &lost.Stamp && lost.slot == set.Slot
					}
				}
			}
			conflicts = append(conflicts[:first], r.nameAuthors(t, set, &m, op.OnTop, from, conflicts[first:])...)
			for _, c := range retried {
				c.Key, c.Required = op.Key, !slices.ContainsFunc(conflicts, func(told Conflict) bool { return told.Key == op.Key && told.Lost == c.Lost })
				conflicts = append(conflicts, c)
			}
			for _, c := range t.disputed(&op, set, r.cells[len(r.cells)-1], &m, from) {
				// The write has no second conflict with one edit, and the first may show another value.
				c.Required = !slices.ContainsFunc(conflicts[first:], func(told Conflict) bool {
					return told.Lost == c.Lost && !reflect.DeepEqual(told.Value, c.Value)
				})
				conflicts = append(conflicts, c)
			}
			for _, stamp := range m.taken {
				// If the write has clashed with that one too, or with many, only some of these are told.
				alone := len(m.taken) <= 4 && !slices.ContainsFunc(conflicts, func(c Conflict) bool { return c.Key == op.Key && c.Lost == stamp })
				conflicts = append(conflicts, Conflict{op.Key, stamp, from.Stamp, *set.Base, alone, false})
			}
			for _, stamp := range slices.SortedFunc(maps.Keys(m.respelled), func(a, b Stamp) int { return cmp.Compare(a.Position, b.Position) }) {
				// An edit may have two shares, and the fourth conflict holds those of all the rest.
				if isFew := len(m.respelled) <= 2; m.respelled[stamp] || !isFew || m.atRisk {
					alone := !slices.ContainsFunc(conflicts, func(c Conflict) bool { return c.Key == op.Key && c.Lost == stamp })
					conflicts = append(conflicts, Conflict{op.Key, stamp, from.Stamp, *set.Base, isFew && m.respelled[stamp] && alone && len(m.taken) == 0, false})
				}
			}
			if m.doubts != nil {
				conflicts = append(conflicts, Conflict{op.Key, m.doubts.Stamp, from.Stamp, m.doubts.value, false, false})
			}
			if m.carries != nil {
				m.carries.Key = op.Key
				conflicts = append(conflicts, *m.carries)
			}
			for _, c := range m.met {
				c.done = c.done || from.Saw(c.Stamp) && m.undoes(t, c, r.cells[len(r.cells)-1])
			}
			for _, slot := range t.marks(set.Slot) {
				if last := r.writers[slot]; last == nil || last.slot != slot || !m.kept(slot) || m.mistaken(last) || m.supplants(last) || slot == set.Slot {
					r.writers[slot] = r.cells[len(r.cells)-1]
				}
			}
		}
		r.alive = t.survivors(r.alive)
	}
	return conflicts
}

// Burials returns the writes that deletes have hidden unseen, in records that are still deleted.
func (s *Space) Burials(t *Translator) (conflicts []Conflict) {
	for k, r := range s.records {
		for i, below := 0, []Key{k}; r.deletion != nil && i < len(below); i++ {
			for _, c := range s.records[below[i]].alive {
				for _, lost := range append(slices.Clip(c.earlier), c.with, &c.Stamp) {
					if lost != nil && lost.Position < r.deletion.Position && !r.deletion.Saw(*lost) && (t.shown[c.slot] || t.links[c.slot]) {
						conflicts = append(conflicts, Conflict{Key: k, Lost: *lost, Won: r.deletion.Stamp, Required: true})
					}
				}
			}
			below = s.withLiveChildren(t, below[i], below)
		}
	}
	return conflicts
}

// withLiveChildren adds to found the records that any version puts directly below one.
func (s *Space) withLiveChildren(t *Translator, parent Key, found []Key) []Key {
	for _, v := range t.versions {
		for _, table := range v.Tables {
			for _, tie := range table.Parents() {
				for _, id := range s.children[link{tie.Slot, parent.ID}] {
					k := Key{table.Slot, id}
					if r := s.records[k]; tie.Table == parent.Table && r.live() && r.text(tie.Slot) == parent.ID && !slices.Contains(found, k) {
						found = append(found, k)
					}
				}
			}
		}
	}
	return found
}

// try applies an op as far as the verdicts on later ones need it.
func (s *Space) try(t *Translator, op Op, index int, version uint32) {
	r := s.begin(t, op, index, &Origin{Stamp: Stamp{Position: 1, Version: version}})
	for _, set := range op.Sets {
		r.cells = append(r.cells, &cell{slot: set.Slot, value: set.Value})
	}
}

// begin does all of an op but to add its cells, and returns its record.
func (s *Space) begin(t *Translator, op Op, index int, at *Origin) *record {
	r := s.records[op.Key]
	if r == nil {
		r = &record{writers: map[schema.Slot]*cell{}}
		if under := s.record(op.Key); under != nil {
			for _, c := range under.alive {
				r.cells = append(r.cells, new(*c)) // a copy, since an edit marks the cells that it meets
			}
			r.born, r.deletion, r.alive = under.born, under.deletion, slices.Clone(r.cells)
			r.shares, r.strays, r.notes = slices.Clone(under.shares), slices.Clone(under.strays), slices.Clone(under.notes)
			r.hasHadManyNotes = under.hasHadManyNotes
			for _, a := range under.additions {
				r.additions = append(r.additions, addition{a.Stamp, a.slot, maps.Clone(a.words)})
			}
		}
		s.records[op.Key] = r
	}
	if op.Kind == Create && r.born == 0 {
		r.born = at.Position*opsPerPosition + uint64(index)
	}
	if op.Kind == Delete {
		r.deletion = at
	} else if op.Kind == Restore {
		r.deletion = nil
	}
	for _, set := range op.Sets {
		if parent, ok := set.Value.(string); ok && t.links[set.Slot] {
			s.children[link{set.Slot, parent}] = append(s.children[link{set.Slot, parent}], op.ID)
		}
	}
	return r
}

func (r *record) live() bool { return r != nil && r.born != 0 && r.deletion == nil }

// text returns the last text written to a slot that no lens touches.
func (r *record) text(slot schema.Slot) string {
	for i := 0; r != nil && i < len(r.cells); i++ {
		if c := r.cells[len(r.cells)-1-i]; c.slot == slot {
			text, _ := c.value.(string)
			return text
		}
	}
	return ""
}

// fold returns the record's slots after all its cells.
func (r *record) fold(t *Translator, table schema.Slot) slots {
	if r.folds == nil {
		r.folds = map[*Translator]*fold{}
	}
	f := r.folds[t]
	if f == nil {
		f = &fold{slots: t.blank(table)}
	}
	for _, c := range r.cells[f.cells:] {
		t.write(f.slots, c)
	}
	f.cells, r.folds[t] = len(r.cells), f
	return f.slots
}
