package rules

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An Explanation says why a token with a part of a space has or lacks a record.
type Explanation struct {
	// IsReadable says that they share a label, and IsHeld that its time has not passed either.
	IsReadable, IsHeld, MayLookUp bool
	Reasons                       []string
	// Hidden names the record's fields that the token does not see.
	Hidden []string
}

// Explain explains that for a token's claims, at a time in Unix milliseconds. read returns a record of the space, or nil.
func (s *Scopes) Explain(claims map[string]any, key lens.Key, read func(lens.Key) *lens.Record, now int64) (e Explanation) {
	say := func(format string, args ...any) { e.Reasons = append(e.Reasons, fmt.Sprintf(format, args...)) }
	a, line := s.Audience(claims), s.lineageOf(key, read)
	e.MayLookUp, e.Hidden = a.MayLookUp(key, read), s.namesIn(a.Hidden, key.Table)
	switch {
	case !read(key).Exists():
		say("the space has no such record")
		return e
	case !s.Covers(key.Table):
		say("%s has no scope, and belongs to no collection that has one", s.nameOf(key.Table))
		return e
	}
	for _, r := range line {
		if link, hasParent := s.Parent(r.Table); hasParent && r.Text(link.Slot) == "" {
			say("%s %q belongs to no record of %s", s.nameOf(r.Table), r.ID, s.nameOf(link.Table))
		} else if hasParent {
			say("%s %q goes with %s %q", s.nameOf(r.Table), r.ID, s.nameOf(link.Table), r.Text(link.Slot))
		}
	}
	root, scopes := s.scopesOf(line)
	if _, isOrphan := s.Parent(root.Table); isOrphan {
		say("the space has no such parent")
	} else if len(scopes) == 0 {
		say("%q is in none of the collections that have scopes", root.ID)
	}
	for _, sc := range scopes {
		e.Reasons = append(e.Reasons, sc.explainMatches(claims, root)...)
		isShared, end := a.shares(sc.appendLabels(nil, root.ID, root.Record)), sc.end(root.ID, root.Record)
		isOver := end != 0 && end <= now
		e.IsReadable, e.IsHeld = e.IsReadable || isShared, e.IsHeld || isShared && !isOver
		if at := time.UnixMilli(end).UTC().Format(time.RFC3339); isOver {
			say("it left devices at %s, by `until`", at)
		} else if end != 0 {
			say("it leaves devices with the space's first edit after %s, by `until`", at)
		}
	}
	return e
}

func (sc *scope) explainMatches(claims map[string]any, root ancestor) (lines []string) {
	if sc.All {
		return []string{"the scope of " + sc.collection.Name + " matches everybody"}
	}
	for i := range sc.records {
		side := func(most int) func(any, error) ([]Label, string) {
			return func(result any, err error) ([]Label, string) {
				labels := sc.appendValues(nil, i, result, most)
				return labels, describeSide(labels, result, err, most)
			}
		}
		own, ofRecord := side(MaxRecordLabels)(sc.records[i].of(root.ID, root.Record))
		theirs, ofToken := side(MaxTokenLabels)(evaluate(sc.tokens[i], claims))
		verb := "fails"
		if (&Audience{Labels: theirs}).shares(own) {
			verb = "holds"
		}
		var fields []string
		for _, slot := range fieldsAmong(sc.records[i].inputs) {
			fields = append(fields, sc.collection.PathOf(slot))
		}
		lines = append(lines, fmt.Sprintf("match %d of %s %v %s: the record gives %s, and the token %s", i+1, sc.collection.Name, fields, verb, ofRecord, ofToken))
	}
	return lines
}

func describeSide(labels []Label, result any, err error, most int) string {
	var values []string
	for _, l := range labels {
		values = append(values, fmt.Sprintf("%.80q", l.Value))
	}
	if list, _ := result.([]any); len(list) > most {
		return fmt.Sprintf("nothing (it has %d values, and may have %d)", len(list), most)
	} else if err != nil {
		return fmt.Sprintf("nothing (%v)", err)
	} else if len(values) == 0 {
		return "nothing"
	}
	return strings.Join(values, " or ")
}

func (s *Scopes) head() *schema.Version { return s.t.Catalog().Version(s.t.Catalog().Head()) }

// nameOf returns what the newest version calls a stored table, or else its first name.
func (s *Scopes) nameOf(table schema.Slot) string {
	if shown := s.head().TableBySlot(table); shown != nil {
		return shown.Name
	}
	return s.t.Catalog().Slot(table).Name
}

// namesIn returns what the newest version calls those of some slots that it shows, in one stored table or, for 0, in any.
func (s *Scopes) namesIn(slots []schema.Slot, table schema.Slot) (names []string) {
	for _, t := range s.head().Tables {
		for _, f := range t.Fields {
			if (table == 0 || t.Slot == table) && slices.Contains(slots, f.Slot) {
				names = append(names, t.FullPath(f))
			}
		}
	}
	return names
}

// Misfits says which scopes and hidden fields do not fit the catalog's head, and what follows from that. The scopes may be nil.
func (s *Scopes) Misfits() (all []string) {
	if s == nil || len(s.scopes) == 0 {
		return nil
	}
	b := s.book()
	for _, sc := range s.scopes {
		named := []schema.Slot{sc.collection.Slot}
		for _, term := range sc.Terms() {
			named = append(named, fieldsAmong(term.Inputs)...)
		}
		if lack := b.lacks(named); lack != "" {
			all = append(all, fmt.Sprintf("the scope of %s does not fit, since %s; it goes on reading what older versions have written", sc.collection.Name, lack))
		}
		if sc.shown.isErased || slices.ContainsFunc(sc.records, func(t term) bool { return t.isErased }) {
			all = append(all, fmt.Sprintf("the scope of %s depends on erased values; what reads them matches nobody", sc.collection.Name))
		}
	}
	for _, table := range s.unclear {
		if s.head().TableBySlot(table) != nil {
			all = append(all, s.nameOf(table)+" could go with several parents, and no scope names one by `with`; a token with a part gets none of them")
		}
	}
	for _, h := range s.hidings {
		name := s.nameOf(h.table)
		if h.misfit != "" {
			all = append(all, fmt.Sprintf("the hidden fields of %s do not fit, since %s; all its newer fields are hidden too", name, h.misfit))
		}
		if need := b.catalog.NeedOf(h.slots); need != "" {
			all = append(all, fmt.Sprintf("a hidden field of %s stays hidden, although %s; devices that lack it may show other records", name, need))
		}
	}
	return all
}

// Notes says what else the author of the scopes should know of a device with a part, at the catalog's head. The scopes may be nil.
func (s *Scopes) Notes() (all []string) {
	if s == nil || len(s.scopes) == 0 {
		return nil
	}
	for _, h := range s.hidings {
		all = append(all, s.notesOnHiding(&h)...)
	}
	for i := range s.head().Tables {
		all = append(all, s.notesOn(&s.head().Tables[i])...)
	}
	return all
}

func (s *Scopes) notesOnHiding(h *hiding) (notes []string) {
	catalog := s.t.Catalog()
	for i := 0; h.isFormer && i < len(h.fields); i++ {
		def := catalog.Slot(h.fields[i])
		notes = append(notes, fmt.Sprintf("%s stays hidden as earlier rules had it, since version %d cannot name it", def.Name, catalog.Rules().Version))
	}
	others := slices.DeleteFunc(slices.Clone(h.slots), func(slot schema.Slot) bool { return slices.Contains(h.fields, slot) })
	for _, name := range s.namesIn(others, 0) {
		notes = append(notes, fmt.Sprintf("%s is hidden too, since it could reveal a hidden field of %s", name, s.nameOf(h.table)))
	}
	for _, r := range catalog.Rules().List {
		if probed := catalog.Probed(&r, h.slots); probed != nil {
			notes = append(notes, fmt.Sprintf("rule %s compares the hidden %s with what a user writes, so an edit whose verdict would tell her of it is held", r.Name, s.book().nameOf(probed.Slot)))
		}
	}
	return notes
}

func (s *Scopes) notesOn(table *schema.Table) (notes []string) {
	tb, catalog := s.tables[table.Slot], s.t.Catalog()
	if slices.Contains(s.unclear, table.Slot) { // that is a misfit
		return nil
	} else if tb == nil {
		return []string{"no scope gives " + table.Name + ", so a token with a part gets none of them"}
	} else if tb.scopes == nil && s.book().version.TableBySlot(table.Slot) == nil {
		notes = append(notes, fmt.Sprintf("%s go to whoever may read the %s that they belong to", table.Name, s.nameOf(tb.parent.Table)))
	}
	isElsewhere := func(l schema.Link) bool { return l != tb.parent && !s.isEverywhere(l.Table) }
	for _, link := range table.Parents() {
		if isElsewhere(link) {
			notes = append(notes, fmt.Sprintf("%s also belong to %s, which a device may lack; it then shows them even if that is deleted", table.Name, s.nameOf(link.Table)))
		}
	}
	for _, field := range table.Fields {
		if s.borrowings[field.Slot] == fromStrangers {
			notes = append(notes, table.FullPath(field)+" starts from other users' records, so a token with a part cannot add to it or merge with it until it has been set")
		}
		for _, slot := range catalog.Related(field.Slot) {
			if f := catalog.Formula(slot); f != nil && slices.ContainsFunc(f.Inputs, func(in schema.Operand) bool { return s.mayLack(tb, in) }) {
				notes = append(notes, table.FullPath(field)+" is computed from other records, and a device counts only those that it holds")
				break
			}
		}
	}
	return notes
}

// mayLack reports whether a device that holds a record may lack another that a formula of the first reads.
func (s *Scopes) mayLack(tb *scopedTable, in schema.Operand) bool {
	return in.Via != 0 && !tb.isKin(in, s.linkOf(in)) && !s.isEverywhere(s.linkOf(in).Table)
}

// isEverywhere reports whether every device holds all the records of a stored table.
func (s *Scopes) isEverywhere(table schema.Slot) bool {
	tb := s.tables[table]
	return tb != nil && slices.ContainsFunc(tb.scopes, func(sc *scope) bool { return sc.All && sc.Until == nil && len(sc.conditions) == 0 })
}
