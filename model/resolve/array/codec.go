package array

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The flags of a claim follow its kind in one number.
const (
	vagueFlag = 1 << (3 + iota)
	atBirthFlag
	discardedFlag
	waivedFlag
	carriedFlag
	kindMask = vagueFlag - 1
)

type encoder struct{ *field.Encoder }

type decoder struct{ *field.Decoder }

func writeEach[T any](e encoder, all []T, write func(T)) {
	e.Uint(uint64(len(all)))
	for _, each := range all {
		write(each)
	}
}

func readEach[T any](d decoder, read func() T) (all []T) {
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		all = append(all, read())
	}
	return all
}

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K {
	if len(m) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(m))
}

func (e encoder) bool(v bool) { e.Bytes = wire.AppendBool(e.Bytes, v) }

func (e encoder) value(v any) { e.Bytes = append(e.Bytes, encode(v)...) }

func (d decoder) value() any {
	if raw := d.Value(); d.Err() == nil {
		return raw.Decode()
	}
	return nil
}

func (d decoder) slot() schema.Slot { return schema.Slot(d.Uint32()) }

// Encode writes a book.
func (b Book) Encode(to *field.Encoder) {
	e := encoder{to}
	if e.bool(b.isStarted); !b.isStarted {
		return
	}
	e.birth(b.origin)
	writeEach(e, sortedKeys(b.wholes), func(family schema.Slot) {
		w := b.wholes[family]
		e.Uint(uint64(family), uint64(w.slot))
		e.Actor(w.by)
		e.bool(w.stands)
	})
	wishes := map[*wish]int{}
	writeEach(e, b.sorted(), func(each keyedEntry) {
		e.Uint(uint64(each.key.family))
		e.Text(each.key.id)
		e.entry(each.entry)
		e.places(&each.places, wishes)
	})
}

// DecodeBook reads a book.
func DecodeBook(from *field.Decoder) Book {
	d, b := decoder{from}, Book{}.edit()
	if b.isStarted = d.Bool(); !b.isStarted {
		return Book{}
	}
	b.origin = d.birth()
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		family, slot := d.slot(), d.slot()
		b.setWhole(family, whole{d.Actor(), slot, d.Bool()})
	}
	var wishes []*wish
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		key, e := entryKey{d.slot(), d.Text()}, d.entry()
		e.places = d.places(&wishes)
		b.set(key, e)
		b.hasAliases = b.hasAliases || e.aliases != nil
	}
	return b.Book
}

// Encode writes a parcel.
func (p *Parcel) Encode(to *field.Encoder) {
	e := encoder{to}
	e.Text(p.id)
	e.Text(p.from)
	e.forms(p.forms)
	e.nodes(&p.nodes)
}

// DecodeParcel reads a parcel.
func DecodeParcel(from *field.Decoder) *Parcel {
	d := decoder{from}
	return &Parcel{d.Text(), d.Text(), d.forms(), d.nodes()}
}

func (e encoder) address(a lens.Address) {
	e.Bytes = wire.AppendString(wire.AppendKey(e.Bytes, a.Key), a.Home)
}

func (d decoder) address() lens.Address {
	return lens.Address{Key: wire.ReadKey(&d.Reader), Home: d.Text()}
}

func (e encoder) birth(b birth) {
	if e.bool(b.by != nil); b.by != nil {
		e.Actor(b.by)
		e.Uint(uint64(b.slot))
	}
}

func (d decoder) birth() birth {
	if !d.Bool() {
		return birth{}
	}
	return birth{d.Actor(), d.slot()}
}

func (e encoder) entry(x *entry) {
	e.birth(x.born)
	if e.bool(x.isCut); x.isCut {
		e.nodes(&x.nodes)
	}
	e.address(x.leftFor)
	writeEach(e, sortedKeys(x.aliases), func(name string) {
		e.Text(name)
		e.Text(x.aliases[name])
	})
	writeEach(e, x.strays, func(s stray) {
		e.Actor(s.by)
		e.Uint(uint64(s.slot))
		e.path(s.path)
		e.value(s.base)
		e.value(s.value)
		e.bool(s.isGuess)
		e.bool(s.isPresumed)
		e.address(s.to)
	})
}

func (d decoder) entry() *entry {
	x := &entry{born: d.birth()}
	if x.isCut = d.Bool(); x.isCut {
		x.nodes = d.nodes()
	}
	x.leftFor = d.address()
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		if x.aliases == nil {
			x.aliases = map[string]string{}
		}
		name := d.Text()
		x.aliases[name] = d.Text()
	}
	x.strays = readEach(d, func() stray {
		return stray{by: d.Actor(), slot: d.slot(), path: d.path(), base: d.value(), value: d.value(), isGuess: d.Bool(), isPresumed: d.Bool(), to: d.address()}
	})
	return x
}

// places writes each wish once, and its number thereafter.
func (e encoder) places(places *byName[placement], wishes map[*wish]int) {
	writeEach(e, places.below(""), func(name string) {
		p := places.get(name)
		e.Text(name)
		e.bool(p.isBirth)
		e.bool(p.isRepeat)
		if e.Uint(uint64(wishes[p.wish])); wishes[p.wish] == 0 {
			wishes[p.wish] = len(wishes) + 1
			e.Actor(p.by)
			writeEach(e, p.wanted, e.Text)
			writeEach(e, p.shown, e.Text)
		}
	})
}

func (d decoder) places(wishes *[]*wish) (places byName[placement]) {
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		name, isBirth, isRepeat, number := d.Text(), d.Bool(), d.Bool(), d.Uint()
		if number == 0 || number > uint64(len(*wishes)) {
			*wishes = append(*wishes, &wish{d.Actor(), readEach(d, d.Text), readEach(d, d.Text)})
			number = uint64(len(*wishes))
		}
		places.set(name, placement{(*wishes)[number-1], isBirth, isRepeat})
	}
	return places
}

func (e encoder) nodes(nodes *byName[*node]) {
	writeEach(e, nodes.below(""), func(name string) {
		n := nodes.get(name)
		e.Text(name)
		e.Uint(uint64(n.slot))
		e.path(n.path)
		writeEach(e, n.claims, e.claim)
		writeEach(e, n.past, func(hash uint64) { e.Uint(hash) })
		e.forms(n.ghost)
		writeEach(e, n.among, e.Text)
	})
}

func (d decoder) nodes() (nodes byName[*node]) {
	for n := d.Count(); n > 0 && d.Err() == nil; n-- {
		name := d.Text()
		nodes.set(name, &node{slot: d.slot(), path: d.path(), claims: readEach(d, d.claim), past: readEach(d, d.Uint), ghost: d.forms(), among: readEach(d, d.Text)})
	}
	return nodes
}

func (e encoder) claim(c claim) {
	flags := uint64(c.kind)
	if c.vague {
		flags |= vagueFlag
	}
	if c.atBirth {
		flags |= atBirthFlag
	}
	if c.discarded {
		flags |= discardedFlag
	}
	if c.waived {
		flags |= waivedFlag
	}
	if c.carried {
		flags |= carriedFlag
	}
	e.Actor(c.by)
	if e.Uint(flags); c.kind == wrote {
		e.Uint(uint64(c.slot))
		e.Text(c.field)
	} else if c.kind == removed {
		e.Uint(uint64(c.slot))
		e.value(c.shown)
	} else if c.kind == displaced {
		writeEach(e, c.passed, e.Text)
	}
}

func (d decoder) claim() claim {
	by, flags := d.Actor(), d.Uint()
	c := claim{by: by, kind: claimKind(flags & kindMask), vague: flags&vagueFlag != 0, atBirth: flags&atBirthFlag != 0,
		discarded: flags&discardedFlag != 0, waived: flags&waivedFlag != 0, carried: flags&carriedFlag != 0}
	if c.kind == wrote {
		c.slot, c.field = d.slot(), d.Text()
	} else if c.kind == removed {
		c.slot, c.shown = d.slot(), d.value()
	} else if c.kind == displaced {
		c.passed = readEach(d, d.Text)
	}
	return c
}

func (e encoder) path(p path) {
	writeEach(e, p, func(s step) {
		e.Text(s.field)
		e.Text(s.key)
	})
}

func (d decoder) path() path { return readEach(d, func() step { return step{d.Text(), d.Text()} }) }

func (e encoder) forms(saved []savedForm) {
	writeEach(e, saved, func(form savedForm) {
		e.Uint(uint64(form.slot))
		e.value(form.value)
	})
}

func (d decoder) forms() []savedForm {
	return readEach(d, func() savedForm { return savedForm{d.slot(), d.value()} })
}
