package check

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A page of a review ends with the change that takes it to one of these.
const (
	reviewEdits     = 100_000 // looked at
	reviewPageBytes = 256 << 10
)

// An Inquiry asks a shard for the page of a version's [Review] or [Unrepaired] that follows After.
type Inquiry struct {
	Version uint32
	After   Place
}

// Reviewed is a page of a review. Next is nil at the end of the shard.
type Reviewed struct {
	Edits   []model.Suspect
	Trimmed []string
	Next    *Place
}

// Review lists the edits that a version's wrong lenses and formulas may have misled. An amendment repairs every
// view, but not a value that somebody typed in because of what they saw.
//
// The wrong ones are those that an amendment has replaced or, until there is one, all of the
// version's. The list errs towards too many, since the log does not say what anybody looked at.
var Review = query.Read[Inquiry, Reviewed]{Name: "review", Run: func(r *space.Reader, q Inquiry) (Reviewed, error) {
	p := &reviewer{incident: incidentOf(r.Translator(), q.Version), edits: reviewEdits, bytes: reviewPageBytes}
	for name := range r.Spaces("") {
		at := Place{Shard: q.After.Shard, Space: name}
		if name == q.After.Space {
			at = q.After
		}
		if name >= q.After.Space && len(p.wrong) > 0 && p.Next == nil {
			if err := p.review(r.Space(name), at); err != nil {
				return Reviewed{}, err
			}
		}
	}
	return p.Reviewed, nil
}}

// An incident is the time for which some functions of a version were wrong.
type incident struct {
	t    *lens.Translator
	line []uint32 // the versions that have the functions
	// They were in use from the first of these revisions, until the second.
	published, amended uint64
	wrong              []function
	// spoiled has a slot of each of them, and the figures whose formulas read those.
	spoiled []schema.Slot
	// amendments are the revisions of all of the version's.
	amendments []uint64
	// references are all those to entities, and misdirected those that depend on a wrong function.
	references, misdirected []schema.EntityReference
	// computedRows are the sources of rows whose ids depend on a wrong function.
	computedRows []*schema.Table
	// isForecast says that the last amendment is only proposed, so no record has been repaired for it.
	isForecast bool
}

// A function is a lens or a formula, as far as a review needs to know it.
type function struct {
	source string        // as JSON
	slots  []schema.Slot // those to which it gives values
	// A condition says which records a version shows. If it narrows, those are the versions that lack it.
	condition, narrows bool
	// makesItems says that any items in its result get their ids from their content.
	makesItems bool
}

func functionsOf(v *schema.Version) (all []function) {
	source := func(of any) string {
		text, _ := json.Marshal(of) // it has come from JSON
		return string(text)
	}
	for _, l := range v.Lenses {
		all = append(all, function{source: source(l), slots: l.Introduces, makesItems: l.Kind == schema.Convert})
	}
	for _, f := range v.Formulas {
		selects := slices.ContainsFunc(v.Tables, func(t schema.Table) bool {
			return slices.ContainsFunc(t.Where, func(c schema.Condition) bool { return c.Slot == f.Slot })
		})
		all = append(all, function{source(f), []schema.Slot{f.Slot}, selects, slices.Contains(v.Narrows, f.Slot), true})
	}
	return all
}

// heirsOf returns a version's descendants, and those of each version that has restored a field from any of them, with its lens.
func heirsOf(catalog *schema.Catalog, version uint32) []uint32 {
	heirs := catalog.Descendants(version)
	isInherited := func(f schema.Field) bool { return slices.Contains(heirs, f.Slot.Version()) }
	for _, v := range catalog.Versions() {
		if !slices.Contains(heirs, v.Number) && slices.ContainsFunc(v.Tables, func(t schema.Table) bool { return slices.ContainsFunc(t.Fields, isInherited) }) {
			heirs = slices.Concat(heirs, catalog.Descendants(v.Number))
		}
	}
	return heirs
}

func incidentOf(t *lens.Translator, version uint32) incident {
	catalog := t.Catalog()
	in := incident{t: t, line: heirsOf(catalog, version), amended: math.MaxUint64}
	var earlier []function
	for _, e := range catalog.Entries() {
		if e.Number != version || e.Version == nil {
			continue
		}
		functions := functionsOf(e.Version)
		if e.Kind == schema.Publish {
			in.published, in.wrong = e.Revision, functions
		} else {
			in.amended, in.amendments = e.Revision, append(in.amendments, e.Revision)
			in.wrong = slices.DeleteFunc(slices.Clone(earlier), func(f function) bool {
				return slices.ContainsFunc(functions, func(kept function) bool { return kept.source == f.source })
			})
		}
		earlier = append(earlier, functions...)
	}
	for _, f := range in.wrong {
		in.spoiled = append(in.spoiled, f.slots[0])
	}
	in.spoiled = resolve.WithDependents(t, in.spoiled)
	in.references, in.computedRows = catalog.ReferencesToEntities(), in.findComputedRows()
	in.misdirected = slices.DeleteFunc(slices.Clone(in.references), func(r schema.EntityReference) bool { return !in.isSpoiled(r) })
	return in
}

// suspicion returns the gravest reason to review an edit, or "".
func (in *incident) suspicion(version uint32, ops []lens.Op) (why model.Suspicion) {
	hasFunction := slices.Contains(in.line, version)
	for _, op := range ops {
		if in.namesFormerEntity(&op) {
			why = model.Saw
		}
		for _, f := range in.wrong {
			if in.t.Catalog().Slot(f.slots[0]).Table != op.Table {
				continue
			}
			crosses := slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return movesAny(in.t, w.Slot, f.slots) }) ||
				op.Move != nil && movesAny(in.t, op.Move.Slot, f.slots)
			switch {
			case hasFunction && (crosses || f.condition && op.Create): // a create writes what meets the condition
				return model.Wrote
			case !hasFunction && f.narrows: // somebody may have made a record again because it was hidden
				why = model.Older
			case op.Create: // there was nothing yet to see
			case hasFunction:
				why = model.Saw
			case crosses:
				why = model.Older
			}
		}
	}
	return why
}

// A reviewer fills one page.
type reviewer struct {
	incident
	Reviewed
	edits, bytes int // the room that is left
}

// review reads a log from a place. It keeps Amended at the last position decided before the
// amendment: a device that had seen no further may not have had the amendment either.
func (p *reviewer) review(v *space.View, at Place) error {
	hasLens := func(u space.Usage) bool { return slices.Contains(p.line, u.Version) }
	narrows := slices.ContainsFunc(p.wrong, func(f function) bool { return f.narrows })
	if at.Position == 0 {
		at.Unspoiled = !narrows && !slices.ContainsFunc(v.Usage(), hasLens)
	}
	trimmed := at.Position < v.Floor()
	if trimmed {
		at.Position, at.Amended = v.Floor(), v.Floor()
	}
	for change := range v.Log(at.Position) {
		if trimmed && change.Revision >= p.published {
			p.Trimmed, at.Unspoiled = append(p.Trimmed, at.Space), false
		}
		if trimmed = false; p.edits <= 0 || p.bytes <= 0 {
			p.Next = &at
			return nil
		}
		at.Position, p.edits = change.Last(), p.edits-change.Edits.Count
		if change.Revision < p.amended {
			at.Amended = at.Position
		}
		if change.Revision >= p.published && (!at.Unspoiled || change.IsOwn() || slices.Contains(p.line, change.Version)) {
			if err := p.take(change, &at); err != nil {
				return err
			}
		}
	}
	if trimmed {
		p.Trimmed = append(p.Trimmed, at.Space)
	}
	return nil
}

// bringsWrongValues reports whether an effect puts a record in its space, which a version with the wrong functions may have written.
func (in *incident) bringsWrongValues(e lens.Effect) bool {
	return e.Whole != nil && slices.ContainsFunc(e.Whole.Cells, func(c lens.Cell) bool { return slices.Contains(in.line, c.Version) })
}

func (p *reviewer) take(change *wire.Change, at *Place) error {
	late := change.Revision >= p.amended
	return change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		if at.Unspoiled = at.Unspoiled && change.IsOwn() && !slices.ContainsFunc(e.Effects, p.bringsWrongValues); at.Unspoiled {
			return nil
		}
		why := p.suspicion(change.Version, e.Ops)
		if why == "" {
			return nil
		}
		// The cursor of an edit that has followed its record, or was made before a restore, is from another log.
		isForeign := change.Via != "" || e.Ops[0].Seen.Cursor.Epoch != e.Stamp.Epoch
		hasRead := !e.Ops[0].Program || e.Ops[0].Seen.Cursor.Position != 0 // a program has no lenses of its own
		if logged := reads.Logged(p.t, change, e); !late || hasRead && (isForeign || logged.Seen <= at.Amended) {
			p.Edits = append(p.Edits, model.Suspect{Space: change.Space, Logged: logged, Why: why, Late: late})
			p.bytes -= len(e.Body)
		}
		return nil
	})
}
