package lens_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A tablet that has seen everything makes an edit that is rejected, and then two on top of it. The first is then retried.
func TestAnEditOnTopOfARejectedOneLeavesThatOut(t *testing.T) {
	const (
		sum     = "{create: c, fields: {title: string, n: {type: int, merge: sum}}}"
		tenfold = "{convert: c, from: [n], to: {m: {type: number, merge: sum}}, up: {m: double(n) * 10.0}, down: {n: int(m / 10.0)}}"
	)
	for name, c := range map[string]struct {
		versions []string
		created  map[string]any
		field    string
		values   [3]any
		want     [2]string // before the retry, and after
	}{
		"a sum":                  {[]string{sum}, map[string]any{"n": 10}, "n", [3]any{110, 111, 113}, [2]string{"13", "113"}},
		"one that was never set": {[]string{sum}, nil, "n", [3]any{100, 101, 103}, [2]string{"3", "103"}},
		"one that is null":       {[]string{sum}, map[string]any{"n": nil}, "n", [3]any{100, 101, 103}, [2]string{"3", "103"}},
		"one that was added later, with a default": {
			[]string{sum, "{add: c.k, type: int, default: 5, merge: sum}"}, nil, "k", [3]any{105, 106, 108}, [2]string{"8", "108"},
		},
		"one that an older version wrote":                    {[]string{sum, tenfold}, map[string]any{"n": 1}, "m", [3]any{110, 120, 140}, [2]string{"40", "140"}},
		"one that a lens introduces, and that was never set": {[]string{sum, tenfold}, nil, "m", [3]any{100, 110, 130}, [2]string{"30", "130"}},
		"one that a lens introduces, and that is null": {
			[]string{sum, tenfold}, map[string]any{"n": nil}, "m", [3]any{100, 110, 130}, [2]string{"30", "130"},
		},
		"a set that a lens introduces": {
			[]string{"{create: c, fields: {tag: string}}", "{wrap: c.tag, into: s}", "{alter: c.s, merge: set}"}, nil, "s",
			[3]any{[]any{"p"}, []any{"p", "q"}, []any{"p", "q", "r"}}, [2]string{"[q r]", "[q r p]"},
		},
		"a set that was never set": {
			[]string{"{create: c, fields: {s: {type: array, of: string, merge: set}}}"}, nil, "s",
			[3]any{[]any{"p"}, []any{"p", "q"}, []any{"p", "q", "r"}}, [2]string{"[q r]", "[q r p]"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := newCrew(c.created, c.versions...)
			version := uint32(len(c.versions))
			ana, translator := server.tablet("ana", version), server.Translator()
			log := func(to *lens.State, ops []lens.Op) {
				server.position++
				stamp := lens.Stamp{Position: server.position, Version: version, Author: "ana", Launch: 1}
				for _, conflict := range must.Get(to.Edit(ops, &lens.Origin{Stamp: stamp, Seen: ana.seen, Revision: translator.Catalog().Revision()})) {
					server.shown = append(server.shown, translator.Unmerged(conflict)...)
				}
			}
			var edits [][]lens.Op
			for i, v := range c.values {
				named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{c.field: v}, Base: ana.read()}
				edits = append(edits, must.Get(translator.Resolve(version, []lens.NamedOp{named})))
				if log(ana.State, edits[i]); i > 0 {
					edits[i][0].Follows = lens.MakeFollows(lens.Followed{Seq: uint64(i), Shown: true})
					log(server.State, edits[i])
				}
			}
			got := [2]string{fmt.Sprint(server.tablet("", version).read()[c.field])}
			log(server.State, translator.Again(edits[0], version, 7))
			if got[1] = fmt.Sprint(server.tablet("", version).read()[c.field]); got != c.want || len(server.shown) > 0 {
				t.Errorf("got %v with %d conflicts, want %v and none", got, len(server.shown), c.want)
			}
		})
	}
}

// A new app reads "3 boxes" as 3, and writes 4. Its author has seen everything, so no text is to be merged.
func TestAnEditOnTopThatHasMissedNothingMergesNoOtherField(t *testing.T) {
	o := newCrew(map[string]any{"label": "3 boxes"}, "{create: c, fields: {label: {type: string, merge: text}}}",
		`{convert: c.label, to: {n: {type: int, merge: sum}, known: bool}, up: {n: 'int(label.split(" ")[0])', known: "true"}, down: 'string(n) + " crates"'}`)
	named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"n": 4}, Base: map[string]any{"n": 3}}
	ops := must.Get(o.Translator().Resolve(2, []lens.NamedOp{named}))
	ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	must.Get(o.Edit(ops, &lens.Origin{Stamp: lens.Stamp{Position: 2, Version: 2, Author: "ana", Launch: 1}, Seen: 1, Revision: o.Translator().Catalog().Revision()}))
	if got := o.tablet("", 1).read()["label"]; got != "4 crates" {
		t.Errorf("version 1 reads %q", got)
	}
}

// Ana and Bo both add "gas". Ana sees that, and removes it while another edit of hers is on its way.
func TestAnEditOnTopTakesNothingBackThatItsAuthorHasSeenMerged(t *testing.T) {
	c := newCrew(map[string]any{"s": []any{"height"}}, "{create: c, fields: {s: {type: array, of: string, merge: set}}}",
		"{convert: c.s, to: {codes: {type: array, of: string}}, up: 's.map(h, h.upperAscii())', down: 'codes.map(h, h.lowerAscii())'}")
	ana := c.tablet("ana", 1)
	c.write(c.tablet("bo", 2), "update", map[string]any{"codes": []any{"HEIGHT", "GAS"}})
	c.write(ana, "update", map[string]any{"s": []any{"height", "gas"}})
	named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"s": []any{"height"}}, Base: ana.read()}
	ops := must.Get(c.Translator().Resolve(1, []lens.NamedOp{named}))
	ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	must.Get(c.Edit(ops, &lens.Origin{Stamp: lens.Stamp{Position: 4, Version: 1, Author: "ana", Launch: 1}, Seen: 3, Revision: c.Translator().Catalog().Revision()}))
	if got := fmt.Sprint(c.tablet("", 1).read()["s"]); got != "[height]" {
		t.Errorf("the set is %s", got)
	}
}

// Nobody has written the array, so a lens makes it from a default. A write on top is then contested, and reads no memory.
func TestAnEditOnTopOfADefaultArrayReadsAsAPlainOneDoes(t *testing.T) {
	for _, step := range []string{
		"{remove: c.parts.note}",
		"{add: c.parts.finding, type: string, default: none}",
		"{convert: c.parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}",
	} {
		var views []string
		for _, follows := range []lens.Follows{"", lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})} {
			c := newCrew(nil, `{create: c, fields: {parts: {type: array, of: {name: string, qty: string, note: string}, merge: set,
				default: [{name: seal, qty: "02", note: worn}, {name: bolt, qty: "08", note: loose}]}}}`, step)
			base := c.tablet("ana", 2).read()
			named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"parts": base["parts"].([]any)[1:]}, Base: base}
			ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{named}))
			ops[0].Follows = follows
			must.Get(c.Edit(ops, &lens.Origin{Stamp: lens.Stamp{Position: 2, Version: 2, Author: "ana", Launch: 1}, Seen: 1, Revision: c.Translator().Catalog().Revision()}))
			views = append(views, fmt.Sprint(c.tablet("", 1).read()["parts"]))
		}
		if want := "[map[name:bolt note:loose qty:08]]"; views[0] != want || views[1] != want {
			t.Errorf("after %s, version 1 reads %s of a plain write and %s of one on top, want %s", step, views[0], views[1], want)
		}
	}
}

// Ana's 4 replaced an unseen 5 when the field had no rule. It has since become a sum, and she has seen everything.
func TestAnEditOnTopDoesNotAddUpAWriteFromBeforeTheRule(t *testing.T) {
	c := newCrew(map[string]any{"a": 3, "b": 1}, "{create: c, fields: {a: {type: int, merge: sum}, b: int}}",
		`{convert: c, from: [a, b], to: {s: string}, up: 'string(a) + "/" + string(b)', down: {a: 'int(s.split("/")[0])', b: 'int(s.split("/")[1])'}}`)
	translator := c.Translator()
	update := func(version uint32, field string, base, v any) lens.Op {
		named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{field: v}, Base: map[string]any{field: base}}
		return must.Get(translator.Resolve(version, []lens.NamedOp{named}))[0]
	}
	stamp := func(position uint64, version uint32, author string) lens.Stamp {
		return lens.Stamp{Position: position, Version: version, Author: author, Launch: 1}
	}
	bos, anas, onTop := update(2, "s", "3/1", "5/1"), update(1, "a", 3, 4), update(1, "a", 4, 6)
	r := &lens.Record{Born: 1, Cells: []lens.Cell{
		{Stamp: stamp(2, 2, "bo"), Set: lens.Set{Slot: bos.Sets[0].Slot, Value: bos.Sets[0].Value}},
		{Stamp: stamp(3, 1, "ana"), Set: anas.Sets[0], Merge: &lens.Merge{Contested: []lens.Contest{{Slot: bos.Sets[0].Slot, Rule: lens.Last}}, Horizon: 2}},
	}}
	onTop.Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
	translator.Apply(r, &onTop, 0, &lens.Origin{Stamp: stamp(4, 1, "ana"), Seen: 3, Revision: translator.Catalog().Revision()}, nil)
	if fields, _ := translator.View(1, onTop.Table, "r", r, nil); fields["a"] != 6.0 {
		t.Errorf("Ana wrote 6, and reads %v", fields["a"])
	}
}

// Ana removes "gas", which is rejected, and adds it again. She syncs, and later removes it while another edit of hers is on its way.
func TestARemovalOnTopIsNotCancelledByAnAdditionThatItsAuthorHasSeenApplied(t *testing.T) {
	c := newCrew(map[string]any{"s": []any{"height", "gas"}}, "{create: c, fields: {s: {type: array, of: string, merge: set}}}",
		"{convert: c.s, to: {codes: {type: array, of: string}}, up: 's.map(h, h.upperAscii())', down: 'codes.map(h, h.lowerAscii())'}")
	without, with := []any{"HEIGHT"}, []any{"HEIGHT", "GAS"}
	for i, change := range [][2]any{{without, with}, {with, without}} {
		named := lens.NamedOp{Op: "update", Collection: "c", ID: "r", Set: map[string]any{"codes": change[1]}, Base: map[string]any{"codes": change[0]}}
		ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{named}))
		ops[0].Follows = lens.MakeFollows(lens.Followed{Seq: 1, Shown: true})
		stamp := lens.Stamp{Position: uint64(i + 2), Version: 2, Author: "ana", Launch: 1}
		must.Get(c.Edit(ops, &lens.Origin{Stamp: stamp, Seen: stamp.Position - 1, Revision: 2}))
	}
	if got := fmt.Sprint(c.tablet("", 1).read()["s"]); got != "[height]" {
		t.Errorf("the set is %s", got)
	}
}

// Nobody can tell whether Ana's create was applied. It was, and Bo has since changed a field that it only filled with a default.
func TestACreateThatIsMadeAgainWithNoTicketKeepsItsFills(t *testing.T) {
	c := newCrew(map[string]any{}, "{create: c, fields: {title: string, n: {type: int, default: 1}}}", "{alter: c.n, default: 5}")
	ops := must.Get(c.Translator().Resolve(2, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: map[string]any{"title": "Pump"}}}))
	c.write(c.tablet("bo", 2), "update", map[string]any{"n": 9})
	from := &lens.Origin{Seen: c.position, Revision: 2, Stamp: lens.Stamp{Position: c.position + 1, Version: 2, Author: "ana", Launch: 1}}
	must.Get(c.Edit(c.Translator().Again(ops, 2, 0), from))
	if got := c.tablet("", 2).read()["n"]; got != 9.0 {
		t.Errorf("the field reads %v", got)
	}
}
