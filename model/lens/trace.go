package lens

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Dependencies say which records of a version can look different after an op on another. Deleting a
// job hides its visits, for example, and editing an item changes the record whose list it is in.
// Each map is by the stored table that the op is on.
type Dependencies struct {
	shown     map[schema.Slot][]*Shape      // the collections that show its records
	parents   map[schema.Slot][]schema.Link // the records that list its records, or compute from them
	children  map[schema.Slot][]schema.Link // the tables whose records are hidden with its own, and by which slot
	referrers map[schema.Slot][]schema.Slot // the tables that compute from a record of it that they refer to, or join
	tied      map[schema.Slot][]schema.Slot // the slots by which its records are hidden with others
}

// Dependencies returns those of a published version.
func (t *Translator) Dependencies(version uint32) *Dependencies {
	d := &Dependencies{
		shown: map[schema.Slot][]*Shape{}, parents: map[schema.Slot][]schema.Link{}, children: map[schema.Slot][]schema.Link{},
		referrers: map[schema.Slot][]schema.Slot{}, tied: map[schema.Slot][]schema.Slot{},
	}
	met := map[*formula]bool{}
	for _, table := range t.catalog.Version(version).Tables {
		sh := t.Shape(version, table.Identity())
		if sh.List == nil {
			relate(d.shown, sh.Slot, sh)
		} else {
			relate(d.parents, sh.Slot, schema.Link{Table: sh.Parent.Slot, Slot: sh.Link.Slot})
		}
		for _, tie := range sh.ties {
			relate(d.children, tie.to.Slot, schema.Link{Table: sh.Slot, Slot: tie.slot})
			relate(d.tied, sh.Slot, tie.slot)
		}
		for _, entity := range sh.implies {
			relate(d.referrers, sh.Slot, entity.Sources[0].Slot)
		}
		d.addFormulas(slices.Concat(sh.formulas, sh.tests.formulas), met)
	}
	return d
}

func (d *Dependencies) addFormulas(formulas []*formula, met map[*formula]bool) {
	for _, f := range formulas {
		if met[f] {
			continue
		}
		met[f] = true
		for i, other := range f.others {
			if other == nil {
				continue
			}
			if read := other.slots[0].Def.Table; f.Inputs[i].From == schema.FromChildren && f.Inputs[i].Key == 0 {
				relate(d.parents, read, schema.Link{Table: f.slot.Def.Table, Slot: f.Inputs[i].Via})
			} else {
				relate(d.referrers, read, f.slot.Def.Table)
			}
			d.addFormulas(other.formulas, met)
		}
	}
}

func relate[T comparable](relation map[schema.Slot][]T, from schema.Slot, to T) {
	if !slices.Contains(relation[from], to) {
		relation[from] = append(relation[from], to)
	}
}

// A Tracer follows ops from the log of a space to the records that they may have changed. It needs the
// space only as it is now, so where the answer depends on what a record used to be, it names a whole
// collection. It may name too much, and never too little.
type Tracer struct {
	*Dependencies
	src        Source
	record     func(table *schema.Table, id string)
	collection func(name string)

	changed, spread, hidden map[Key]bool
	tables                  map[schema.Slot]bool
}

// Tracer returns a tracer that reports to these functions. A composite is always reported whole.
func (d *Dependencies) Tracer(src Source, record func(*schema.Table, string), collection func(string)) *Tracer {
	return &Tracer{d, src, record, collection, map[Key]bool{}, map[Key]bool{}, map[Key]bool{}, map[schema.Slot]bool{}}
}

// Trace follows one step of a log.
func (tr *Tracer) Trace(step *Step) {
	if step.changesValues() {
		tr.TraceBeyond(step)
		tr.change(step.Key)
	}
}

// TraceBeyond is [Tracer.Trace], but reports the step's own record only if that depends on another which the step changes.
func (tr *Tracer) TraceBeyond(step *Step) {
	if !step.changesValues() {
		return
	}
	k, sets, replaces := step.Key, step.writes, step.kind() != Resolve
	isBirth := func() bool {
		r := tr.src.Record(k.Table, k.ID)
		return r != nil && step.Op != nil && r.Birth() == step.Stamp.Position*MaxOps+uint64(step.Index)
	}
	for _, link := range tr.parents[k.Table] {
		if (replaces || sets(link.Slot)) && !isBirth() {
			tr.changeTable(link.Table) // nothing says which parent it had before
		}
	}
	if tied := tr.tied[k.Table]; replaces || sets(DeletedSlot) || slices.ContainsFunc(tied, sets) {
		tr.hide(k)
	}
	tr.spreadFrom(k)
}

// hide notes that all below a record may have been hidden or shown.
func (tr *Tracer) hide(top Key) {
	for queue := []Key{top}; len(queue) > 0; queue = queue[1:] {
		k := queue[0]
		if tr.hidden[k] {
			continue
		}
		tr.hidden[k] = true
		for _, link := range tr.children[k.Table] {
			for id, child := range tr.src.Children(link.Table, link.Slot, k.ID) {
				if child != nil && child.Text(link.Slot) == k.ID {
					tr.change(Key{link.Table, id})
					queue = append(queue, Key{link.Table, id})
				}
			}
		}
	}
}

func (tr *Tracer) change(k Key) {
	if tr.changed[k] || tr.tables[k.Table] {
		return
	}
	tr.changed[k] = true
	for _, sh := range tr.shown[k.Table] {
		if sh.Source != nil {
			tr.collection(sh.Collection())
		} else {
			tr.record(sh.Table, k.ID)
		}
	}
	tr.spreadFrom(k)
}

// spreadFrom notes the records that list a record, or compute from it.
func (tr *Tracer) spreadFrom(k Key) {
	if tr.spread[k] || tr.tables[k.Table] {
		return
	}
	tr.spread[k] = true
	for _, table := range tr.referrers[k.Table] {
		tr.changeTable(table)
	}
	for _, link := range tr.parents[k.Table] {
		if r := tr.src.Record(k.Table, k.ID); r != nil && r.Text(link.Slot) != "" {
			tr.change(Key{link.Table, r.Text(link.Slot)})
		}
	}
}

func (tr *Tracer) changeTable(table schema.Slot) {
	if tr.tables[table] {
		return
	}
	tr.tables[table] = true
	for _, sh := range tr.shown[table] {
		tr.collection(sh.Collection())
	}
	for _, link := range tr.parents[table] {
		tr.changeTable(link.Table)
	}
	for _, other := range tr.referrers[table] {
		tr.changeTable(other)
	}
}
