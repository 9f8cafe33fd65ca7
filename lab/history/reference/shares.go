package reference

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// This file is "Shares" in section 8.2 of the spec. It keeps them in the record, and has no limit on their number or size.

// A share says that a write added a word or a member, given as JSON.
type share struct {
	Stamp
	slot  schema.Slot
	piece string
}

// pieces counts the words of a text, or the members of a set.
func pieces(v any) map[string]int {
	all, _ := v.([]any)
	text, _ := v.(string)
	for _, word := range contentWords(text) {
		all = append(all, word)
	}
	counts := map[string]int{}
	for _, piece := range all {
		key, _ := json.Marshal(piece)
		counts[string(key)]++
	}
	return counts
}

// share brings the record's shares up to date with a write, whose cell is c. It returns the writes whose shares that removed unseen.
func (r *record) share(t *Translator, c *cell, set Set, met []*cell, onTop bool, from *Origin) (taken []Stamp) {
	marks, def := t.marks(c.slot), t.slot(c.slot)
	merges := (c.with != nil || c.contested != nil) && !c.tracked()
	fresh, o := t.newShares(c, set, met, merges, from), pieces(set.Value)
	told := map[string]bool{}
	if merges && from.Launch != 0 {
		taken = r.takeAdditions(t, c, set, met, onTop, from, told)
		slices.SortFunc(taken, func(a, b Stamp) int { return cmp.Compare(b.Position, a.Position) })
		taken = slices.Compact(taken)
	}
	r.add(t, c, set, met, fresh, from, told)
	if !merges {
		has := pieces(c.value) // a write on top of a rejected one has been merged all the same
		items, _ := c.value.([]any)
		for _, item := range items {
			fields, _ := item.(object)
			maps.Copy(has, pieces(slices.Collect(maps.Values(fields))))
		}
		r.shares = append(fresh, slices.DeleteFunc(r.shares, func(s share) bool { return s.slot == c.slot && has[s.piece] == 0 })...)
		return nil
	}
	b, was, is := pieces(*set.Base), pieces(c.base), pieces(c.value)
	undone := slices.DeleteFunc(slices.Clone(r.shares), func(s share) bool {
		return !slices.Contains(marks, s.slot) || o[s.piece] >= b[s.piece] || c.contested != nil && is[s.piece] >= was[s.piece]
	})
	takesBack := slices.ContainsFunc(undone, func(s share) bool { return s.Position > from.Seen && from.Saw(s.Stamp) })
	for _, s := range r.shares {
		missed := slices.Contains(undone, s) && (from.Launch != 0 || slices.ContainsFunc(undone, func(u share) bool { return u != s && u.piece == s.piece }))
		respelled := takesBack && def.Type.Kind == schema.Array && slices.Contains(marks, s.slot) && t.unaltered(s.slot) != t.unaltered(c.slot) &&
			!t.mayRespell(s.slot, c.slot, from)
		if (missed || respelled) && !from.Saw(s.Stamp) && !slices.Contains(taken, s.Stamp) {
			taken = append(taken, s.Stamp)
		}
	}
	twins, takenTwins := r.twins(t, c, set, met, from)
	for _, stamp := range takenTwins {
		if !slices.Contains(taken, stamp) {
			taken = append(taken, stamp)
		}
	}
	r.shares = append(append(fresh, twins...), slices.DeleteFunc(r.shares, func(s share) bool {
		again := def.Type.Kind == schema.String && slices.ContainsFunc(fresh, func(f share) bool { return f.piece == s.piece })
		ends := slices.Contains(undone, s) || s.Position > from.Seen && from.Saw(s.Stamp) && o[s.piece] < b[s.piece]
		return slices.Contains(marks, s.slot) && (ends || again)
	})...)
	return taken
}

// namer returns what counts the names of an array's items, as "Twins" in the spec has them for a cell that merges. It is nil if they have none.
func (t *Translator) namer(c *cell) func(any) map[string]int {
	contested := slices.Sorted(maps.Keys(c.contested))
	at := slices.IndexFunc(contested, func(s schema.Slot) bool { return t.slot(s).Type.Keyed })
	isKeyed := t.slot(c.slot).Type.Keyed
	if at < 0 && !isKeyed {
		return nil
	}
	fields, list := []string{"id"}, c.slot
	if !isKeyed {
		list = contested[at]
	}
	for _, l := range t.lenses {
		if l.Items != nil && l.Introduces[0] == list && l.Items.Key != "" {
			fields = append(fields, l.Items.Key)
		}
	}
	return func(v any) map[string]int {
		var all []any
		items, _ := v.([]any)
		for _, item := range items {
			object, _ := item.(object)
			id, _ := object["id"].(string)
			if len(fields) > 1 && object[fields[1]] != nil && id == expr.KeyID(object[fields[1]]) {
				all = append(all, object[fields[1]])
			} else if i := slices.IndexFunc(fields, func(f string) bool { return object[f] != nil }); i >= 0 && !strings.HasPrefix(id, "~_") {
				all = append(all, object[fields[i]])
			}
		}
		return pieces(all)
	}
}

// twins is "Twins" in the spec, for a cell that merges. It returns its new shares, and the writes whose shares it takes.
func (r *record) twins(t *Translator, c *cell, set Set, met []*cell, from *Origin) (shares []share, taken []Stamp) {
	names := t.namer(c)
	if names == nil {
		return nil, nil
	}
	b, began, o := names(*set.Base), names(c.base), names(set.Value)
	if c.contested == nil {
		began = b
	}
	for _, s := range r.shares {
		if slices.Contains(t.marks(c.slot), s.slot) && from.Launch != 0 && !from.Saw(s.Stamp) && b[s.piece] > 0 && began[s.piece] > 0 && o[s.piece] == 0 {
			taken = append(taken, s.Stamp)
		}
	}
	compared := 0
	for _, other := range slices.Backward(met) {
		unseen := slices.DeleteFunc([]*Stamp{other.with, &other.Stamp}, func(s *Stamp) bool { return s == nil || from.Saw(*s) })
		if compared += min(len(unseen), 1); len(unseen) > 0 && compared <= 32 {
			for _, name := range slices.Sorted(maps.Keys(names(other.value))) {
				if o[name] > 0 && b[name] == 0 {
					shares = append(shares, share{c.Stamp, c.slot, name}, share{*unseen[len(unseen)-1], c.slot, name})
					delete(o, name)
				}
			}
		} else if len(unseen) == 0 && other.contested != nil && other.Position > from.Seen {
			for name := range names(other.base) {
				if names(other.value)[name] == 0 {
					delete(o, name)
				}
			}
		}
		if other.contested == nil || other.Position <= from.Seen {
			break
		}
	}
	return shares, taken
}

// respelled finds what [meeting] says, for a write whose cell is c.
func (r *record) respelled(t *Translator, table schema.Slot, c *cell, set Set, from *Origin) (_ map[Stamp]bool, atRisk bool) {
	if c.with == nil && c.contested == nil || c.tracked() || from.Launch == 0 {
		return nil, false
	}
	removes, b, o, was, is := false, pieces(*set.Base), pieces(set.Value), pieces(c.base), pieces(c.value)
	for piece := range b {
		removes = removes || o[piece] < b[piece] && (c.contested == nil || is[piece] < was[piece])
	}
	found, isTaken := map[Stamp]bool{}, false
	for _, s := range r.shares {
		if removes && !from.Saw(s.Stamp) && slices.Contains(t.marks(c.slot), s.slot) && t.slot(s.slot).Type.Kind == schema.Array && t.unaltered(s.slot) != t.unaltered(c.slot) {
			copies := func(v any) int {
				return pieces((&record{cells: []*cell{{slot: c.slot, value: v}}}).fold(t, table)[s.slot].value)[s.piece]
			}
			found[s.Stamp] = found[s.Stamp] || copies(set.Value) < copies(*set.Base)
			isTaken = isTaken || found[s.Stamp]
		}
	}
	if removes {
		room := 2048 + 8*sizeOf(set.Value)
		isLost := r.unaccounted(t, table, c, set, from, found, &room)
		atRisk = room < 0
		isCut, mayBeCut := r.respelledWords(t, table, c, set, from, found, &room)
		isTaken, atRisk = isTaken || isLost || isCut, atRisk || mayBeCut && room < 0
	}
	if !isTaken && !atRisk {
		return nil, false
	}
	return found, atRisk
}

// unaccounted adds to found the last plain cell, if that is unseen and foreign and the write takes back a piece of its own backlog. It
// reports whether the cell loses such a piece, and takes its size from room.
func (r *record) unaccounted(t *Translator, table schema.Slot, c *cell, set Set, from *Origin, found map[Stamp]bool, room *int) (isTaken bool) {
	var holder *cell
	for _, m := range r.alive {
		if m != c && m.contested == nil && slices.Contains(t.marks(c.slot), m.slot) {
			holder = m
		}
	}
	if holder == nil || from.Saw(holder.Stamp) || !t.mayRespell(holder.slot, c.slot, from) {
		return false
	}
	all, own := slices.Clone(r.additions), map[string]int{}
	for _, s := range r.shares {
		all = append(all, addition{s.Stamp, s.slot, map[string]int{s.piece: 1}})
	}
	b, o, was, is := pieces(*set.Base), pieces(set.Value), pieces(c.base), pieces(c.value)
	for _, a := range all {
		for p, n := range a.words {
			if a.Position > holder.Position && from.Saw(a.Stamp) && slices.Contains(t.marks(c.slot), a.slot) && o[p] < b[p] && (c.contested == nil || is[p] < was[p]) {
				own[p] += n
			}
		}
	}
	if len(own) == 0 {
		return false
	}
	*room -= sizeOf(holder.value) + sizeOf(*set.Base) - sizeOf(set.Value) + 3
	read := func(as, slot schema.Slot, v any) any {
		return (&record{cells: []*cell{{slot: slot, value: v}}}).fold(t, table)[as].value
	}
	if t.slot(c.slot).Type.Kind == schema.Array {
		had, has := pieces(read(holder.slot, c.slot, *set.Base)), pieces(read(holder.slot, c.slot, set.Value))
		for member, n := range pieces(holder.value) {
			isTaken = isTaken || had[member]-has[member] >= n
		}
	} else {
		theirs := read(c.slot, holder.slot, holder.value)
		merged, _ := t.merge(schema.MergeText, c.slot, *set.Base, theirs, set.Value)
		th, m := pieces(theirs), pieces(merged)
		for word, u := range own {
			isTaken = isTaken || m[word] < min(th[word], u) && th[word] < b[word]+u
		}
	}
	found[holder.Stamp] = found[holder.Stamp] || isTaken
	return isTaken
}

// respelledWords adds to found the latest of each writer's unseen additions to each cell, and reports whether the write has taken a word of any.
// It also reports whether the write cuts a word that would be at risk, and takes the sizes of those cells from room.
func (r *record) respelledWords(t *Translator, table schema.Slot, c *cell, set Set, from *Origin, found map[Stamp]bool, room *int) (isTaken, atRisk bool) {
	type writer struct {
		holder *cell
		slot   schema.Slot
		author string
	}
	isText := func(slot schema.Slot) bool { return t.slot(slot).Type.Kind == schema.String }
	all, latest, words := slices.Clone(r.additions), map[writer]Stamp{}, map[writer]map[string]int{}
	for _, s := range r.shares {
		all = append(all, addition{s.Stamp, s.slot, map[string]int{s.piece: 1}})
	}
	for _, a := range all {
		i := slices.IndexFunc(r.alive, func(m *cell) bool {
			return m != c && m.Position >= a.Position && slices.Contains(t.marks(c.slot), m.slot)
		})
		if i < 0 || a.words == nil || from.Saw(a.Stamp) || !slices.Contains(t.marks(c.slot), a.slot) || t.unaltered(a.slot) == t.unaltered(c.slot) ||
			!isText(a.slot) || !isText(c.slot) || !isText(r.alive[i].slot) {
			continue
		}
		who := writer{r.alive[i], a.slot, a.Author}
		if words[who] == nil {
			words[who] = map[string]int{}
		}
		if a.Position > latest[who].Position {
			latest[who] = a.Stamp
		}
		for word, n := range a.words {
			words[who][word] += n
		}
	}
	for who, stamp := range latest {
		read := func(slot schema.Slot, v any) any {
			return (&record{cells: []*cell{{slot: slot, value: v}}}).fold(t, table)[who.slot].value
		}
		base, theirs, ours := read(c.slot, *set.Base), read(who.holder.slot, who.holder.value), read(c.slot, set.Value)
		merged, _ := t.merge(schema.MergeText, who.slot, base, theirs, ours)
		b, th, o, m, taken := pieces(base), pieces(theirs), pieces(ours), pieces(merged), false
		held := pieces(who.holder.value)
		*room -= sizeOf(who.holder.value) + 3
		for word, u := range words[who] {
			*room, atRisk = *room-u*len(word), atRisk || b[word]-o[word] > max(held[word]-u, 0)
			taken = taken || o[word] < b[word] && m[word] < th[word] && m[word] < u && th[word] < b[word]+u
		}
		found[stamp], isTaken = found[stamp] || taken, isTaken || taken
	}
	return isTaken, atRisk
}

func (t *Translator) newShares(c *cell, set Set, met []*cell, merges bool, from *Origin) (shares []share) {
	rule, def := t.rule(c.slot, from), t.slot(c.slot)
	if rule != schema.MergeText && rule != schema.MergeSet || def.Type.Keyed {
		return nil
	}
	if last := len(met) - 1; set.Base == nil && last >= 0 && met[last].slot == c.slot && met[last].contested == nil {
		set.Base = &met[last].value
	} else if set.Base == nil {
		return nil
	}
	b, o, compared := pieces(*set.Base), pieces(set.Value), 0
	for _, other := range slices.Backward(met) {
		unseen := slices.DeleteFunc([]*Stamp{other.with, &other.Stamp}, func(s *Stamp) bool { return s == nil || from.Saw(*s) })
		if merges && len(unseen) > 0 && (rule == schema.MergeText || t.unaltered(other.slot) != t.unaltered(c.slot)) {
			merged, _ := t.merge(rule, c.slot, *set.Base, other.value, set.Value)
			th, m := pieces(other.value), pieces(merged)
			compared++
			alike := t.unaltered(other.slot) == t.unaltered(c.slot) ||
				t.slot(other.slot).Type.Kind == def.Type.Kind && slices.ContainsFunc(slices.Collect(maps.Keys(b)), func(p string) bool { return th[p] > 0 })
			for _, p := range slices.Sorted(maps.Keys(o)) {
				isShared := th[p] > b[p] && m[p] < th[p]+o[p]-b[p]
				if compared > 32 || !alike {
					isShared = !t.mayRespell(other.slot, c.slot, from)
				}
				if o[p] > b[p] && isShared {
					shares = append(shares, share{c.Stamp, c.slot, p}, share{*unseen[len(unseen)-1], c.slot, p})
					delete(o, p)
				}
			}
		}
		if other.contested == nil || other.Position <= from.Seen {
			break
		}
	}
	for _, p := range slices.Sorted(maps.Keys(o)) {
		if rule == schema.MergeSet && o[p] > b[p] {
			shares = append(shares, share{c.Stamp, c.slot, p})
		}
	}
	return shares
}

func sizeOf(v any) int {
	raw, _ := value.Encode(v) // it came from a cell
	return len(raw)
}

// mayRespell reports whether one slot is foreign to that of a write, as the spec calls it.
func (t *Translator) mayRespell(other, own schema.Slot, from *Origin) bool {
	return from.Launch != 0 && t.unaltered(other) != t.unaltered(own) && t.slot(other).Type.Kind == t.slot(own).Type.Kind
}

// unaltered follows alters back from a slot.
func (t *Translator) unaltered(slot schema.Slot) schema.Slot {
	for _, l := range slices.Backward(t.lenses) {
		if l.Kind == schema.Alter && l.Introduces[0] == slot {
			slot = l.Consumes[0]
		}
	}
	return slot
}

// withFor returns the cell's with. For an author who saw both that and the cell, it is the last earlier stamp that it did not see, if there is one.
func (c *cell) withFor(from *Origin) *Stamp {
	with := c.with
	for i := len(c.earlier) - 1; i >= 0 && from.Saw(c.Stamp) && from.Saw(*with); i-- {
		with = c.earlier[i]
	}
	return with
}

// include names in c the other unseen writes that it includes, because it has taken the place of a cell.
func (c *cell) include(replaced *cell, from *Origin) {
	for _, s := range append(slices.Clip(replaced.earlier), replaced.with) {
		if s != nil && c.with != nil && !from.Saw(*s) && s.Author != c.with.Author {
			c.earlier = append(c.earlier, s)
		}
	}
}
