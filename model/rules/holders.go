package rules

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A job is reassigned while its technician is offline, and her finished work arrives afterwards. A rule with [schema.FormerHolders]
// that refuses an op is therefore tested again with each earlier value of the fields that say who holds the record. Those come from
// the record's history, which only the server has, and never from the op.

// A History gives the past of a space's records.
type History interface {
	// Past returns that of a record, which is empty if the record is missing.
	Past(lens.Key) Past
	// Counts reports whether a tenure that an op has ended may still count for the writer, if tenures count for so long.
	Counts(record lens.Key, ended *PastStep, limit time.Duration) bool
}

// A Past is how a record came by its values.
type Past struct {
	// Birth is its create, without cells, or zero if that is no longer known.
	Birth PastStep
	// Start has the cells of its create, and of the ops that have left its history.
	Start []lens.Cell
	// Steps are in the order in which they first took effect.
	Steps []PastStep
}

// A PastStep is an op in a record's history.
type PastStep struct {
	lens.Stamp
	Cells []lens.Cell
	// Lost is where the op was first applied, if a restore has lost that history. Written then has its writes, whether or not they stand.
	Lost    lens.Cursor
	Written []lens.Cell
}

// HasReturned reports whether the op was sent again after a restore.
func (s *PastStep) HasReturned() bool { return s.Lost.Position != 0 }

// mayFollow reports whether an op is another or comes after it, either in the log or by their authors' word.
func (s *PastStep) mayFollow(other *PastStep) bool {
	turn := func(s *PastStep) lens.Cursor {
		return cmp.Or(s.Lost, lens.Cursor{Epoch: s.Epoch, Position: s.Position})
	}
	mine, theirs := turn(s), turn(other)
	return s.Position >= other.Position || cmp.Or(lens.CompareEpochs(mine.Epoch, theirs.Epoch), cmp.Compare(mine.Position, theirs.Position)) >= 0
}

// maxTenures is how many of a record's latest tenures count.
const maxTenures = 64

// A tenure is a time in which the fields that say who holds a record did not change.
type tenure struct {
	values []any // of those fields
	ended  *PastStep
}

// A tenuresKey names the tenures of one state of a record, as one rule sees them.
type tenuresKey struct {
	rule *rule
	id   string
	// last is the position of the newest cell that the rules depend on.
	last uint64
}

// allowsFormerHolder reports whether a test that has not passed with the judge's arguments passes as some earlier tenure had them.
func (j *Judge) allowsFormerHolder(r *rule, c *change, action schema.Action, parent version) bool {
	former := r.FormerHolders
	if former == nil || j.History == nil || action == schema.OnMove {
		return false
	}
	tb, held := c.table, c.before
	if former.OfParent {
		tb, held = c.table.parent, parent
	} else if action == schema.OnCreate || action == schema.OnUpdate && j.changesHolder(former, c) {
		return false
	}
	if !held.live {
		return false
	}
	args, key := slices.Clone(j.args), lens.Key{Table: tb.slot, ID: held.id}
	for _, h := range slices.Backward(j.tenures(r, tb, held.id)) {
		for i, in := range r.Inputs {
			isSet := (in.From == schema.FromParent) == former.OfParent && (in.From != schema.FromAfter || action == schema.OnUpdate)
			if field := slices.Index(former.By, in.Slot); field >= 0 && isSet {
				args[i] = h.values[field]
			}
		}
		result, steps, _ := r.program.Within(args, max(j.steps, 0))
		if j.steps -= steps; result == true && j.History.Counts(key, h.ended, time.Duration(former.Seconds)*time.Second) {
			return true
		}
	}
	return false
}

// changesHolder reports whether an update changes who holds its record, or cuts anybody off. A former holder may do neither.
func (j *Judge) changesHolder(former *schema.FormerHolders, c *change) bool {
	return c.list == 0 && j.changes(&rule{fields: former.Slots()}, c, c.before)
}

// tenures returns those that have ended since the record's holders were last cut off, oldest first.
func (j *Judge) tenures(r *rule, tb *table, id string) []tenure {
	key := tenuresKey{rule: r, id: id}
	for _, cell := range j.stored(tb, id).Cells {
		key.last = max(key.last, cell.Position)
	}
	if known, ok := j.knownTenures[key]; ok {
		return known
	}
	found := readTenures(j.Book.t, r.FormerHolders, tb, id, j.History)
	if j.knownTenures == nil {
		j.knownTenures = map[tenuresKey][]tenure{}
	}
	j.knownTenures[key] = found
	return found
}

// affects reports whether a write to a slot may change any of some fields that the table's rules read.
func (tb *table) affects(written schema.Slot, fields []schema.Slot) bool {
	return slices.ContainsFunc(fields, func(field schema.Slot) bool { return slices.Contains(tb.sources[tb.index(field)], written) })
}

func readTenures(t *lens.Translator, former *schema.FormerHolders, tb *table, id string, history History) (found []tenure) {
	slots := former.Slots()
	isSource := func(c lens.Cell) bool { return tb.affects(c.Slot, slots) }
	record := lens.Record{Born: 1}
	add := func(cells []lens.Cell) (values []any) {
		record.Cells = t.Prune(tb.slot, append(record.Cells, slices.DeleteFunc(slices.Clone(cells), func(c lens.Cell) bool { return !isSource(c) })...))
		for _, slot := range slots {
			values = append(values, tb.asInput(tb.index(slot), tb.readings[tb.index(slot)].Of(id, &record)[0]))
		}
		return values
	}
	past := history.Past(lens.Key{Table: tb.slot, ID: id})
	was, holders, steps := add(past.Start), len(former.By), past.Steps
	// A write that claims an early turn could give the value of a later cut-off, which would then seem to change nothing.
	mayBeForestalled := false
	for i := range steps {
		cells := steps[i].Cells
		if steps[i].HasReturned() {
			cells = steps[i].Written
		}
		if !slices.ContainsFunc(cells, isSource) {
			continue
		}
		is := add(cells)
		writesCutOff := slices.ContainsFunc(cells, func(c lens.Cell) bool { return tb.affects(c.Slot, slots[holders:]) })
		mayBeForestalled = mayBeForestalled || writesCutOff && steps[i].HasReturned()
		if isCutOff := !reflect.DeepEqual(was[holders:], is[holders:]); isCutOff || writesCutOff && mayBeForestalled {
			found = nil
		} else if !reflect.DeepEqual(was, is) && slices.ContainsFunc(was[:holders], namesSomebody) {
			found = append(found[max(0, len(found)+1-maxTenures):], tenure{was[:holders], &steps[i]})
		}
		was = is
	}
	return found
}

// HasFormerHolders reports whether some rule allows them.
func (b *Book) HasFormerHolders() bool { return len(b.holderSlots) > 0 }

// NamesHolders reports whether a write to a slot may change who holds a record, or cut its former holders off.
func (b *Book) NamesHolders(slot schema.Slot) bool { return slices.Contains(b.holderSlots, slot) }

// namesSomebody is false of an empty field. A test may let anybody edit a record that nobody holds, and that ends when it is assigned.
func namesSomebody(v any) bool {
	list, isList := v.([]any)
	return v != nil && v != "" && (!isList || len(list) > 0)
}
