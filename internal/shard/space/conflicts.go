package space

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The open conflicts of a page rest in layers. Nearly every fold only opens conflicts, so it adds a layer and reads none of the
// others. It merges them into one if it closes a conflict or cuts the page afresh, or once there are maxLayers.
//
// A layer has a section for each author, with the conflicts that concern it, packed as a download sends them. So a conflict between
// two authors is stored twice, and a download unpacks nobody else's.
const (
	conflictRows = string(rune(store.KindLast - 1)) // the page's last key, a number -> sections
	maxLayers    = 16
)

// layersOf returns the prefix of the keys of a page's layers.
func layersOf(through lens.Key) string {
	return wire.Freeze(wire.AppendKey([]byte(conflictRows), through))
}

// A layer is one of those rows.
type layer struct{ key, value string }

// layers ranges over a page's layers, oldest first. Each is valid until the next.
func (p *Page) layers(yield func(layer) bool) {
	if p.view.layout.ConflictBytes == 0 {
		return
	}
	for key, value := range p.view.scan(layersOf(p.Through), "") {
		if !yield(layer{key, value}) {
			return
		}
	}
}

// sections ranges over the authors in a layer, each with its conflicts.
func (v *View) sections(l layer) iter.Seq2[string, wire.Packed] {
	return func(yield func(string, wire.Packed) bool) {
		for r := wire.NewReader(l.value); r.More(); {
			var packed wire.Packed
			author := r.Text()
			packed.Read(&r)
			if v.Unreadable(r.Err()); r.Err() != nil || !yield(author, packed) {
				return
			}
		}
	}
}

// ConflictsFor returns the page's conflicts that concern an author, oldest first, in parts for [wire.UnpackConflicts].
func (p *Page) ConflictsFor(author string) (parts []wire.Packed) {
	for l := range p.layers {
		for name, packed := range p.view.sections(p.near(l, author)) {
			if name == author {
				packed.Data = strings.Clone(packed.Data)
				parts = append(parts, packed)
			}
		}
	}
	return parts
}

// signpostBytes is how much of a layer follows one signpost, at least.
const signpostBytes = 1 << 10

// A signpost says where in a layer an author's section starts.
type signpost struct {
	author string
	offset int
}

// fits reports whether a layer has the section there. A fold that is done again may merge a page's layers and leave its position.
func (s signpost) fits(l layer) bool {
	r := wire.NewReader(l.value[min(s.offset, len(l.value)):])
	return r.Text() == s.author
}

// near returns a part of a layer that has any section of an author's. A space with thousands of authors has as many sections in each
// layer, and every download would otherwise pass over them all.
func (p *Page) near(l layer, author string) layer {
	if len(l.value) < 4*signpostBytes {
		return l
	}
	name := p.cacheKey(cachedSignposts)
	name.row = strings.Clone(l.key)
	posts := cached(p.view, name, func() ([]signpost, int) { return p.view.signposts(l) })
	i := sort.Search(len(posts), func(i int) bool { return posts[i].author > author })
	if i < len(posts) && posts[i].fits(l) {
		l.value = l.value[:posts[i].offset]
	}
	if i > 0 && posts[i-1].fits(l) {
		l.value = l.value[posts[i-1].offset:]
	}
	return l
}

func (v *View) signposts(l layer) (posts []signpost, bytes int) {
	const perSignpost = 32
	for r, last := wire.NewReader(l.value), 0; r.More() && v.Err() == nil; v.Unreadable(r.Err()) {
		rest := r
		offset, author := len(l.value)-len(rest.Rest()), r.Text()
		if new(wire.Packed).Read(&r); offset-last >= signpostBytes {
			posts, last, bytes = append(posts, signpost{strings.Clone(author), offset}), offset, bytes+perSignpost+len(author)
		}
	}
	return posts, bytes
}

// An encodedConflict is what [wire.KeyedConflict.Append] wrote, with what it takes to file that.
type encodedConflict struct {
	record    lens.Key
	lost, won string // authors
	opened    uint64
	since     uint64
	encoded   string
}

func fileConflict(record lens.Key, c *lens.Conflict, encoded string) encodedConflict {
	return encodedConflict{record, c.Lost.Author, c.Won.Author, c.Position(), c.Since(), encoded}
}

// byRecord orders conflicts by record, and then by their later sides.
func byRecord(a, b encodedConflict) int {
	return cmp.Or(a.record.Compare(b.record), cmp.Compare(a.opened, b.opened))
}

// unpackConflicts returns all of a page's conflicts in that order, and the unpacked size of its layers.
func (p *Page) unpackConflicts() (all []encodedConflict, size int) {
	var c wire.KeyedConflict
	for l := range p.layers {
		for author, packed := range p.view.sections(l) {
			data, err := packed.AppendUnpacked(nil, packed.Size) // releases up to 0.4 stored sections of any size
			p.view.Unreadable(err)
			size += len(data)
			for rest := wire.Freeze(data); rest != "" && p.view.Err() == nil; {
				r := wire.NewReader(rest)
				c.Read(&r)
				p.view.Unreadable(r.Err())
				after := r.Rest()
				if c.Won.Author == author {
					all = append(all, fileConflict(c.Record, &c.Conflict, rest[:len(rest)-len(after)]))
				}
				rest = after
			}
		}
	}
	slices.SortStableFunc(all, byRecord)
	return all, size
}

// Conflicts returns the conflicts that a record had open at the page's position, in the order of their later sides.
func (p *Page) Conflicts(record lens.Key) []lens.Conflict {
	if p.view.layout.ConflictBytes == 0 {
		return nil
	}
	return decodeConflicts(conflictsOf(p.encodedConflicts(), record))
}

func (p *Page) encodedConflicts() []encodedConflict {
	return cached(p.view, p.cacheKey(cachedConflicts), func() ([]encodedConflict, int) {
		const perConflict = 88
		all, size := p.unpackConflicts()
		return all, size + perConflict*len(all)
	})
}

// conflictsOf returns those of one record, from conflicts that are in order.
func conflictsOf(all []encodedConflict, record lens.Key) []encodedConflict {
	first, _ := slices.BinarySearchFunc(all, record, func(c encodedConflict, k lens.Key) int { return c.record.Compare(k) })
	last := first
	for last < len(all) && all[last].record == record {
		last++
	}
	return all[first:last]
}

// decodeConflicts cannot fail, since each has been decoded before.
func decodeConflicts(encoded []encodedConflict) (conflicts []lens.Conflict) {
	for _, e := range encoded {
		var c wire.KeyedConflict
		c.Read(new(wire.NewReader(e.encoded)))
		conflicts = append(conflicts, c.Conflict)
	}
	return conflicts
}

// packLayer returns the value of a layer, and its unpacked size.
func packLayer(conflicts []encodedConflict) (value string, size int) {
	sections := map[string][]byte{}
	for _, c := range conflicts {
		if sections[c.won] = append(sections[c.won], c.encoded...); c.lost != c.won {
			sections[c.lost] = append(sections[c.lost], c.encoded...)
		}
	}
	var b []byte
	for _, author := range slices.Sorted(maps.Keys(sections)) {
		packed := wire.PackQuickly(wire.Freeze(sections[author]))
		b, size = packed.Append(wire.AppendString(b, author)), size+packed.Size
	}
	return wire.Freeze(b), size
}
