package lens_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A kind is a way to hold some named pieces, each with a value, in the record c/r.
type kind struct {
	versions []string
	// read returns the pieces that a document shows, and write the set that makes it show others.
	read  func(doc map[string]any) pieces
	write func(doc map[string]any, wanted pieces) map[string]any
	// fixed names the pieces if none can come or go, and bare says that they have no values to change.
	fixed []string
	bare  bool
	// items says that a piece has more than its value, so that to change one which is not there brings it along.
	items bool
}

type pieces map[string]string

func (p pieces) names() []string { return slices.Sorted(maps.Keys(p)) }

// itemsOf holds each piece as an item of the array f. It keeps whatever else an item has.
func itemsOf(hasIDs bool, versions ...string) kind {
	return kind{versions: versions, items: true,
		read: func(doc map[string]any) pieces {
			found, array := pieces{}, asArray(doc["f"])
			for _, item := range array {
				item := item.(map[string]any)
				found[item["sku"].(string)] += fmt.Sprint(item["qty"])
			}
			return found
		},
		write: func(doc map[string]any, wanted pieces) map[string]any {
			array, left, isText := []any{}, maps.Clone(wanted), doc["kind"] == nil
			add := func(item map[string]any) {
				sku := item["sku"].(string)
				if item["qty"] = left[sku]; !isText {
					item["qty"] = must.Get(parseInt(left[sku]))
				}
				array = append(array, item)
				delete(left, sku)
			}
			for _, item := range asArray(doc["f"]) {
				if item := item.(map[string]any); left[item["sku"].(string)] != "" {
					add(maps.Clone(item))
				}
			}
			for _, sku := range left.names() {
				item := map[string]any{"sku": sku, "maker": "of " + sku}
				if hasIDs {
					item["id"] = sku
				}
				add(item)
			}
			return map[string]any{"f": array}
		},
	}
}

func parseInt(text string) (n int, err error) {
	_, err = fmt.Sscan(text, &n)
	return n, err
}

func asArray(v any) []any { array, _ := v.([]any); return array }

// wordsIn holds each piece as a word of f, which is a text or an array of them.
func wordsIn(isText bool, versions ...string) kind {
	return kind{versions: versions, bare: true,
		read: func(doc map[string]any) pieces {
			found := pieces{}
			text, _ := doc["f"].(string)
			for _, word := range asArray(doc["f"]) {
				text += " " + word.(string)
			}
			for word := range strings.FieldsSeq(strings.ToLower(text)) {
				found[word] += "1"
			}
			return found
		},
		write: func(doc map[string]any, wanted pieces) map[string]any {
			text, _ := doc["f"].(string)
			for _, word := range asArray(doc["f"]) {
				text += " " + word.(string)
			}
			words := slices.DeleteFunc(strings.Fields(text), func(word string) bool { return wanted[strings.ToLower(word)] == "" })
			for _, word := range wanted.names() {
				if !strings.Contains(strings.ToLower(text), word) {
					words = append(words, map[bool]string{true: word, false: strings.ToUpper(word)}[doc["kind"] == nil])
				}
			}
			if isText {
				return map[string]any{"f": strings.Join(words, " ")}
			}
			array := []any{}
			for _, word := range words {
				array = append(array, word)
			}
			return map[string]any{"f": array}
		},
	}
}

func membersOf(versions ...string) kind {
	return kind{versions: versions,
		read: func(doc map[string]any) pieces {
			found := pieces{}
			members, _ := doc["f"].(map[string]any)
			for name, v := range members {
				found[name] = v.(string)
			}
			return found
		},
		write: func(_ map[string]any, wanted pieces) map[string]any {
			members := map[string]any{}
			for name, v := range wanted {
				members[name] = v
			}
			return map[string]any{"f": members}
		},
	}
}

func partsOf(versions ...string) kind {
	k := kind{versions: versions, fixed: []string{"p0", "p1", "p2"}}
	k.read = func(doc map[string]any) pieces {
		found := pieces{}
		for i, name := range k.fixed {
			if whole, isWhole := doc["s"].(string); isWhole {
				found[name] = strings.Split(whole, ",")[i]
			} else {
				found[name], _ = doc[name].(string)
			}
		}
		return found
	}
	k.write = func(doc map[string]any, wanted pieces) map[string]any {
		if _, isWhole := doc["s"]; isWhole {
			return map[string]any{"s": wanted["p0"] + "," + wanted["p1"] + "," + wanted["p2"]}
		}
		set := map[string]any{}
		for name, v := range wanted {
			if doc[name] != v {
				set[name] = v
			}
		}
		return set
	}
	return k
}

func kindsOfField() map[string]kind {
	field := func(def string) string { return "{create: c, fields: {f: {" + def + "}}}" }
	const (
		item     = "type: array, of: {sku: string, qty: string, maker: string}"
		withID   = "type: array, of: {id: string, sku: string, qty: string, maker: string}"
		finding  = "{add: c.f.finding, type: string}"
		marksNew = ", {add: c.kind, type: string, default: new}" // tells a test which form its tablet shows
		convert  = "{convert: c.f, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}" + marksNew
		upper    = "{convert: c.f, to: {f: {type: %s}}, up: %s, down: %s}" + marksNew
	)
	upperArray := fmt.Sprintf(upper, "array, of: string", "'f.map(h, h.upperAscii())'", "'f.map(h, h.lowerAscii())'")
	return map[string]kind{
		"an array":                     itemsOf(false, field(item)),
		"an array with ids":            itemsOf(true, field(withID)),
		"an array that gains a field":  itemsOf(false, field(item), finding),
		"an array that is converted":   itemsOf(false, field(item), convert),
		"a list with a key":            itemsOf(false, field(item), "{alter: c.f, type: list, key: sku}"),
		"a list with no key":           itemsOf(false, field(item), "{alter: c.f, type: list}"),
		"a list with ids":              itemsOf(true, field(withID), "{alter: c.f, type: list}"),
		"a list that is converted":     itemsOf(false, field(item), "{alter: c.f, type: list, key: sku}", convert),
		"a set of objects":             itemsOf(false, field(item+", merge: set")).withoutChanges(),
		"an array of words":            wordsIn(false, field("type: array, of: string")),
		"one that is converted":        wordsIn(false, field("type: array, of: string"), upperArray),
		"a list of words":              wordsIn(false, field("type: array, of: string"), "{alter: c.f, type: list}"),
		"a set":                        wordsIn(false, field("type: array, of: string, merge: set")),
		"a set that is converted":      wordsIn(false, field("type: array, of: string, merge: set"), upperArray),
		"a text":                       wordsIn(true, field("type: string, merge: text")),
		"a text that is converted":     wordsIn(true, field("type: string, merge: text"), fmt.Sprintf(upper, "string, merge: text", "f.upperAscii()", "f.lowerAscii()")),
		"a map":                        membersOf(field("type: map, of: string")),
		"a map that becomes required":  membersOf(field("type: map, of: string"), "{alter: c.f, default: {}}"),
		"JSON":                         membersOf(field("type: json")),
		"a text that is split":         partsOf(splits[:2]...),
		"one that is split and merged": partsOf(splits...),
	}
}

func (k kind) withoutChanges() kind { k.bare = true; return k }

// An intent adds a piece, changes it, or removes it if it has no value.
type intent struct{ name, value string }

func (k *kind) draw(random *rand.Rand, shown pieces, n int) intent {
	names, fresh := shown.names(), fmt.Sprint(100+n)
	switch roll := random.IntN(4); {
	case k.fixed != nil:
		return intent{k.fixed[random.IntN(len(k.fixed))], fresh}
	case k.bare && (roll < 3 || len(names) == 0):
		return intent{"w" + fresh, "1"}
	case roll < 2 || len(names) == 0:
		return intent{"w" + fresh, fresh}
	case roll == 2:
		return intent{names[random.IntN(len(names))], fresh}
	}
	return intent{names[random.IntN(len(names))], ""}
}

func (p pieces) with(i intent) pieces {
	p = maps.Clone(p)
	if p[i.name] = i.value; i.value == "" {
		delete(p, i.name)
	}
	return p
}

// Some people of any version edit a field in turn. Then Ana, whose app may be upgraded meanwhile, makes a backlog of edits, of which
// some are rejected. The field must end with every other change and none of those, but that a change to a rejected item
// brings that item along, as a conflict. A colleague may have written meanwhile, and a rejected edit may be retried.
func TestNoWriteCarriesARejectedChangeOrLosesItsOwn(t *testing.T) {
	for name, k := range kindsOfField() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			translator := newCrew(nil, k.versions...).Translator()
			for seed := range uint64(400) {
				if story, wrong := k.playBacklog(translator, rand.New(rand.NewPCG(seed, 2))); wrong != "" {
					t.Fatalf("seed %d: %s\n%s", seed, wrong, strings.Join(story, "\n"))
				}
			}
		})
	}
}

func (k *kind) playBacklog(translator *lens.Translator, random *rand.Rand) (story []string, wrong string) {
	c, want, n := &crew{State: lens.NewState(translator)}, pieces{}, 0
	anyVersion := func() uint32 { return 1 + random.Uint32N(uint32(len(k.versions))) }
	if k.fixed == nil {
		c.write(c.tablet("office", 1), "create", nil)
	} else {
		c.write(c.tablet("office", 1), "create", map[string]any{"s": "a,b,c"})
		want = pieces{"p0": "a", "p1": "b", "p2": "c"}
	}
	edit := func(by *tablet) (intent, map[string]any) {
		n++
		i := k.draw(random, k.read(by.read()), n)
		set := k.write(by.read(), k.read(by.read()).with(i))
		story = append(story, fmt.Sprint(by.name, " at version ", by.version, " means ", i, " and writes ", set))
		return i, set
	}
	colleague := func() intent {
		bo := c.tablet("bo", anyVersion())
		i, set := edit(bo)
		c.write(bo, "update", set)
		want = want.with(i)
		return i
	}
	for range random.IntN(5) {
		colleague()
	}
	ana, touched, carried, raced := c.tablet("ana", anyVersion()), map[string]int{}, false, false
	log := func(ops []lens.Op, version uint32, seq int) {
		c.position++
		stamp := lens.Stamp{Position: c.position, Version: version, Author: "ana", Launch: 1, Seq: uint64(seq)}
		c.shown = append(c.shown, translator.Unmerged(must.Get(c.Edit(ops, &lens.Origin{Stamp: stamp, Seen: ana.seen, Revision: translator.Catalog().Revision()}))...)...)
	}
	rejected, madeAt := map[intent][]lens.Op{}, map[intent]uint32{}
	for seq, edits := 1, 2+random.IntN(6); seq <= edits; seq++ {
		if random.IntN(6) == 0 {
			ana.version = max(ana.version, anyVersion())
		} else if random.IntN(16) == 0 {
			touched[colleague().name]++
			raced = true
		}
		i, set := edit(ana)
		ops := must.Get(translator.Resolve(ana.version, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: set, Base: ana.read()}}))
		if touched[i.name]++; seq > 1 {
			ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: uint64(seq - 1), Shown: true})
		}
		pending := lens.Stamp{Position: 1000 + uint64(seq), Version: ana.version, Author: "ana", Launch: 1, Seq: uint64(seq)}
		must.Get(ana.Edit(ops, &lens.Origin{Stamp: pending, Seen: ana.seen, Revision: translator.Catalog().Revision()}))
		if random.IntN(3) == 0 {
			rejected[i], madeAt[i], story = ops, ana.version, append(story, "  which is rejected")
			continue
		}
		carried = carried || k.items && i.value != "" && want[i.name] == "" && touched[i.name] > 1
		translator.Trim(ops)
		log(ops, ana.version, seq)
		want = want.with(i)
	}
	check := func() string {
		if raced && len(c.shown) > 0 {
			return "" // whether that merges is for other laws to say
		} else if (len(c.shown) > 0) != carried && !raced {
			return fmt.Sprintf("there are %d conflicts, and an item was carried: %v", len(c.shown), carried)
		}
		for version := range uint32(len(k.versions)) {
			if got := k.read(c.tablet("", version+1).read()); !maps.Equal(got, want) {
				return fmt.Sprintf("version %d reads %v, want %v", version+1, got, want)
			}
		}
		return ""
	}
	byName := func(a, b intent) int { return strings.Compare(a.name+" "+a.value, b.name+" "+b.value) }
	for _, i := range slices.SortedFunc(maps.Keys(rejected), byName) {
		if wrong = check(); wrong == "" && touched[i.name] == 1 && random.IntN(2) == 0 {
			story, want, ana.seen = append(story, fmt.Sprint("ana retries ", i)), want.with(i), c.position
			log(translator.Again(rejected[i], madeAt[i], 7), madeAt[i], 100)
		} else if wrong != "" {
			return story, wrong
		}
	}
	return story, check()
}

// Ana's and Bo's writes to a list have raced many times. Ana has seen all of Bo's, and changes a part while her own last edit is
// pending. That is a conflict only if a rejected edit had added the part, however many cells it takes to tell.
func TestALongChainDoesNotMakeAnEditOnTopAConflict(t *testing.T) {
	k := kindsOfField()["a list with a key"]
	for sku, conflicts := range map[string]int{"w0": 0, "rejected": 1} {
		c := newCrew(nil, k.versions...)
		var tablets []*tablet
		for n := range 40 {
			tablets = append(tablets, c.tablet(fmt.Sprint("tablet-", n), 1))
		}
		for n, by := range tablets {
			c.write(by, "update", k.write(by.read(), pieces{fmt.Sprint("w", n): "1"}))
		}
		shown := c.tablet("ana", 1).read()
		base := k.write(shown, k.read(shown).with(intent{sku, "1"}))
		named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: k.write(base, k.read(base).with(intent{sku, "2"})), Base: base}
		ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{named}))
		ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
		from := &lens.Origin{Stamp: lens.Stamp{Position: 50, Version: 1, Author: "ana", Launch: 1}, Seen: 49, Revision: c.Translator().Catalog().Revision()}
		if got := c.Translator().Unmerged(must.Get(c.Edit(ops, from))...); len(got) != conflicts {
			t.Errorf("a change to %s has %d conflicts, want %d", sku, len(got), conflicts)
		}
	}
}

// carry has Ana change a part on top of her rejected edit, which had it, once Bo has written some others. It returns who is told.
func carry(kind string, before, bos []any) (told []string) {
	c := newCrew(map[string]any{"f": before}, "{create: c, fields: {f: {type: array, of: {id: string, qty: int}}}}", kind)
	c.write(c.tablet("bo", 1), "update", map[string]any{"f": bos})
	withSeal := func(qty int) map[string]any {
		return map[string]any{"f": append(slices.Clip(bos), map[string]any{"id": "seal", "qty": qty})}
	}
	ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: withSeal(3), Base: withSeal(2)}}))
	ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	from := &lens.Origin{Seen: 2, Revision: 2, Stamp: lens.Stamp{Position: 4, Version: 2, Author: "ana", Launch: 1, Seq: 2}}
	for _, conflict := range c.Translator().Unmerged(must.Get(c.Edit(ops, from))...) {
		told = append(told, conflict.Authors()...)
	}
	return told
}

const staysArray, becomesList = "{add: c.other, type: int}", "{alter: c.f, type: list}"

// Only Ana's rejected edit ever had the seal, so Bo has lost nothing.
func TestOnlyItsAuthorIsToldOfAnItemThatComesAlong(t *testing.T) {
	for _, kind := range []string{staysArray, becomesList, "{alter: c.f, merge: list}", "{alter: c.f, merge: set}"} {
		if told := carry(kind, []any{}, []any{map[string]any{"id": "hose", "qty": 1}}); !slices.Equal(told, []string{"ana"}) {
			t.Errorf("after %s, %q are told", kind, told)
		}
	}
}

// So it is if the record has too many cells for the conflict to hold, and its loser is found when it is read.
func TestOnlyItsAuthorIsToldOfAnItemThatComesAlongAfterALongHistory(t *testing.T) {
	c := newCrew(map[string]any{"f": []any{}}, "{create: c, fields: {f: {type: array, of: {id: string, qty: int}}}}", becomesList)
	var tablets []*tablet
	for n := range 40 {
		tablets = append(tablets, c.tablet(fmt.Sprint("tablet-", n), uint32(1+n%2)))
	}
	for n, by := range tablets {
		c.write(by, "update", map[string]any{"f": []any{map[string]any{"id": fmt.Sprint(n), "qty": 1}}})
	}
	withSeal := func(qty int) map[string]any {
		return map[string]any{"f": append(c.tablet("", 2).read()["f"].([]any), map[string]any{"id": "seal", "qty": qty})}
	}
	ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{{Op: "update", Collection: "c", ID: "r", Set: withSeal(3), Base: withSeal(2)}}))
	ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	stored := must.Get(c.Edit(ops, &lens.Origin{Seen: 49, Revision: 2, Stamp: lens.Stamp{Position: 50, Version: 2, Author: "ana", Launch: 1, Seq: 2}}))
	if told := c.Translator().Unmerged(stored...); stored[0].Kind != lens.Chained || len(told) != 1 || told[0].Lost.Author != "ana" {
		t.Errorf("the first conflict is of kind %d, and they stand for %+v", stored[0].Kind, told)
	}
}
