// Package undo works out the ordinary edits that would undo some of a subject's work. It only reads.
//
// For each field it replays the record's own history without the selected ops, and compares the result with the present value. The
// ops of earlier reverts are left out of the replay too, together with those that they undid. So to plan again after any part of a
// plan has been applied gives exactly the rest. journal/revert.md has the design.
package undo

import (
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/aging"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A Planner plans one revert against one view of a space.
type Planner struct {
	view      *space.View
	t         *lens.Translator
	selection model.Selection
	// firstDue is a position before which nothing arrived after the selection's start.
	firstDue uint64
	dryRun   bool
	// redact takes the values of erased fields out of a record.
	redact func(*lens.Record) *lens.Record
	// versions are in the order in which they are tried for a write: those in use first, and the newest first.
	versions []*schema.Version
	records  map[lens.Key]*record
	// referred has, for each reference that has been searched, what [Planner.referredBy] found.
	referred map[schema.Slot]map[string][]reference
	// damage has, for each sum that has been asked about, what [Planner.damageRead] found.
	damage map[schema.Slot]damageByReader
	// doomed has the records that are to be deleted, in the order in which that was first supposed.
	doomed []*record
	// logged is nil until [Planner.readLog] has been needed.
	logged map[lens.Key]resolve.Past
	// Work counts the bytes of the records and histories that have been loaded.
	Work int
}

// NewPlanner returns a planner. redact must take the values of erased fields out of the record that it is given.
func NewPlanner(view *space.View, request *model.Revert, redact func(*lens.Record) *lens.Record) *Planner {
	p := &Planner{
		view: view, t: view.Translator(), selection: request.Selection(), firstDue: firstSince(view, request.Selection().Since), dryRun: request.DryRun, redact: redact,
		records: map[lens.Key]*record{}, referred: map[schema.Slot]map[string][]reference{}, damage: map[schema.Slot]damageByReader{},
	}
	var unused []*schema.Version
	for _, v := range slices.Backward(p.t.Catalog().Versions()) {
		if !p.isInUse(v.Number) {
			unused = append(unused, v)
		} else {
			p.versions = append(p.versions, v)
		}
	}
	p.versions = append(p.versions, unused...)
	return p
}

// firstSince returns a position before which nothing arrived after a time. It is the first that did, if the log reaches back so far.
func firstSince(view *space.View, since uint64) uint64 {
	first := view.Floor() + 1
	earlier := sort.Search(int(view.Head()-view.Floor()), func(i int) bool {
		for change := range view.Log(first + uint64(i) - 1) { // a log can skip positions
			return change.Time >= since
		}
		return true
	})
	if earlier > 0 {
		return first + uint64(earlier)
	}
	age := aging.Read(view)
	return age.ExpiredBefore(time.UnixMilli(int64(since))) + 1
}

// Caller returns a version that edits can be sent as.
func (p *Planner) Caller() uint32 {
	at := slices.IndexFunc(p.versions, func(v *schema.Version) bool { return !p.t.Catalog().Retired(v.Number) })
	if at < 0 {
		return p.t.Catalog().Head()
	}
	return p.versions[at].Number
}

func (p *Planner) isInUse(version uint32) bool {
	return !p.t.Catalog().Retired(version) && !p.t.Catalog().Withdrawn(version)
}

// A record is a stored record with its history.
type record struct {
	lens.Key
	now *lens.Record
	resolve.Past
	// isRecalled says that a part of that is from the log. Items that had gone by the upgrade come back under new ids.
	isRecalled bool
	// laterReverts is empty unless Past has been cut short. It then has the stamps of the reverts that came afterwards.
	laterReverts []*lens.Stamp
	// existence is nil until it has been worked out.
	existence *existence
}

// load is [Planner.read] for a record that the planner may need again.
func (p *Planner) load(key lens.Key) *record {
	r, isKnown := p.records[key]
	if !isKnown {
		r = p.read(key)
		p.records[key] = r
	}
	return r
}

// read returns nil if the space has no such record.
func (p *Planner) read(key lens.Key) *record {
	whole := p.view.Whole(key)
	if !whole.Exists() {
		return nil
	}
	r := &record{Key: key, Past: p.redactedPast(whole.Logged()), now: p.redact(whole.Record.Clone())}
	if p.mayPredateUpgrade(r) {
		p.recall(r)
	}
	return r
}

func (p *Planner) redactedPast(past resolve.Past) resolve.Past {
	past.Start = p.redacted(past.Start)
	for i := range past.Steps {
		past.Steps[i].Cells = p.redacted(past.Steps[i].Cells)
	}
	return past
}

func (p *Planner) redacted(cells []lens.Cell) []lens.Cell {
	r := p.redact(&lens.Record{Born: 1, Cells: cells})
	p.Work += r.Weight()
	return r.Cells
}

// A role is what a replay does with an op.
type role int

const (
	// kept ops are replayed.
	kept role = iota
	// selected ops are those that this revert undoes.
	selected
	// skipped ops are those of other reverts, and those that these have undone.
	skipped
)

// roles returns the role of each of some ops, which are in the order of the log. A revert undoes only what came before it, and only
// while it has not been undone itself. A revert never selects an earlier one of the same writer's work, which it is there to complete.
func (p *Planner) roles(stamps []*lens.Stamp) []role {
	roles, inForce := make([]role, len(stamps)), []model.Selection{p.selection}
	for i, stamp := range slices.Backward(stamps) {
		undid, isRevert := model.SelectionOf(stamp.Author)
		by := slices.IndexFunc(inForce, func(s model.Selection) bool {
			return s.Has(stamp.Subject, stamp.Author, stamp.Time) && !(isRevert && s.Who == undid.Who)
		})
		switch {
		case by == 0:
			roles[i] = selected
		case by > 0:
			roles[i] = skipped
		case isRevert:
			if roles[i] = skipped; !slices.Contains(inForce, undid) {
				inForce = append(inForce, undid)
			}
		}
	}
	return roles
}

func (p *Planner) selects(stamp *lens.Stamp) bool {
	return p.selection.Has(stamp.Subject, stamp.Author, stamp.Time)
}

// Plan returns what the revert does about a record, and false if it has nothing to say.
func (p *Planner) Plan(key lens.Key) (model.Reversal, bool) {
	r := p.load(key)
	if r == nil {
		return model.Reversal{}, false
	}
	plan := p.Name(key)
	if slices.ContainsFunc(r.Start, func(c lens.Cell) bool { return p.isForgotten(r, &c) }) {
		plan.Left = append(plan.Left, model.LeftAlone{Why: model.LeftNoHistory})
	}
	e := p.existenceOf(r)
	if e.left != "" {
		plan.Left = append(plan.Left, model.LeftAlone{Why: e.left, Harmless: e.deleted})
	}
	var updates []model.Edit
	if !e.isNew || !e.deleted && p.isEntity(r.Table) { // a new record goes or stays as a whole
		updates = p.planFields(r, &plan)
	}
	isHidden, staysHidden := p.hidden(r, map[lens.Key]bool{})
	if staysHidden || e.deleted && r.now.Deleted() {
		if len(updates) > 0 || e.deleted != r.now.Deleted() && !e.isNew {
			plan.Left = append(plan.Left, model.LeftAlone{Why: model.LeftDeleted, Harmless: true})
		}
		return plan, len(plan.Left) > 0
	}
	if plan.Waits = isHidden; r.now.Deleted() {
		plan.Edits = append(plan.Edits, p.wholeEdit(r, lens.Restore))
	}
	if plan.Edits = append(plan.Edits, updates...); e.deleted {
		plan.Edits = append(plan.Edits, p.wholeEdit(r, lens.Delete))
		plan.Waits = plan.Waits || p.hasChildToDelete(r)
	}
	return plan, len(plan.Edits)+len(plan.Left) > 0
}

// isForgotten reports whether a cell from before a record's history shows that the history does not reach the selection's start.
func (p *Planner) isForgotten(r *record, c *lens.Cell) bool {
	return p.mayHoldSelectedWork(r, c) && c.Stamp != r.Birth
}

// mayHoldSelectedWork reports whether a record's cell was made after the selection's start, or may have arrived after it and been merged.
func (p *Planner) mayHoldSelectedWork(r *record, c *lens.Cell) bool {
	s := p.t.Slot(c.Slot)
	mayBeLate := max(c.Position, r.now.Arrived) >= p.firstDue // a position in a former space says nothing of when that was
	mayBeMerged := s != nil && !p.isIndivisible(s)
	return c.Time >= p.selection.Since || mayBeLate && mayBeMerged
}

// Name returns a reversal that only names a record.
func (p *Planner) Name(key lens.Key) model.Reversal {
	_, table := p.tableOf(key)
	return model.Reversal{Collection: table.Collection(), ID: key.ID}
}

// tables ranges over the tables that show a stored one, in the order in which they are tried.
func (p *Planner) tables(stored schema.Slot) func(func(uint32, *schema.Table) bool) {
	return func(yield func(uint32, *schema.Table) bool) {
		for _, v := range p.versions {
			for i := range v.Tables {
				if v.Tables[i].Slot == stored && !yield(v.Number, &v.Tables[i]) {
					return
				}
			}
		}
	}
}

// tableOf returns the table through which a record is deleted or restored: one that shows it, if there is any.
func (p *Planner) tableOf(key lens.Key) (version uint32, found *schema.Table) {
	r := p.records[key]
	for v, table := range p.tables(key.Table) {
		if table.Part != nil {
			continue
		} else if len(table.Where) == 0 || r != nil && p.t.Visible(v, table.Identity(), key.ID, r.now, p.view) {
			return v, table
		} else if found == nil {
			version, found = v, table
		}
	}
	return version, found
}

func (p *Planner) wholeEdit(r *record, kind lens.OpKind) model.Edit {
	version, table := p.tableOf(r.Key)
	return model.Edit{Version: version, Ops: []lens.NamedOp{{Op: kind.String(), Collection: table.Name, ID: r.ID}}}
}
