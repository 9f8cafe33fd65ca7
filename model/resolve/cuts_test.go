package resolve_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// A cutField is a whole, w, that a lens cuts into parts by position.
type cutField struct {
	name         string
	translator   *lens.Translator
	whole, apart uint32 // the versions that show the whole and the parts
	parts        []string
	isText       bool
}

var cutFields = []cutField{
	{"wrap", translator(`{create: c, fields: {a: string}}`, `{wrap: c.a, into: w}`), 2, 1, []string{"a"}, false},
	{"unwrap", translator(`{create: c, fields: {w: {type: array, of: string}}}`, `{unwrap: c.w, into: a}`), 1, 2, []string{"a"}, false},
	{"split", translator(`{create: c, fields: {w: string}}`, `{split: c.w, into: [a, b, c], separator: " "}`), 1, 2, []string{"a", "b", "c"}, true},
	{"merge", translator(`{create: c, fields: {a: string, b: string}}`, `{merge: c, from: [a, b], into: w, separator: " ", rest: a}`), 2, 1, []string{"a", "b"}, true},
}

// smallChanges returns all that one addition, removal, replacement or swap makes of some pieces.
func smallChanges(pieces []string, added string) (all [][]string) {
	for i := range len(pieces) + 1 {
		all = append(all, slices.Insert(slices.Clone(pieces), i, added))
		if i < len(pieces) {
			all = append(all, slices.Delete(slices.Clone(pieces), i, i+1), slices.Replace(slices.Clone(pieces), i, i+1, added))
		}
		if i+1 < len(pieces) {
			all = append(all, slices.Replace(slices.Clone(pieces), i, i+2, pieces[i+1], pieces[i]))
		}
	}
	return all
}

// withChange makes in some pieces the additions and removals by which to differs from from.
func withChange(pieces, from, to []string) []string {
	return append(without(pieces, without(from, to)), without(without(to, from), pieces)...)
}

// A cutRace is one record of a cut field, which Ana and Bo have read.
type cutRace struct {
	cutField
	server  *story.Space
	ana, bo *story.Device
}

func (f cutField) start(base []string) *cutRace {
	r := &cutRace{cutField: f, server: story.NewSpace(f.translator)}
	office := r.server.NewDevice("office")
	must.Get(office.Edit(f.whole, []lens.NamedOp{{Op: "create", Collection: "c", ID: "r", Set: f.spell(base)}}, false))
	office.Sync()
	r.ana, r.bo = r.server.NewDevice("ana"), r.server.NewDevice("bo")
	return r
}

func (f cutField) spell(pieces []string) values {
	if !f.isText {
		return values{"w": asArray(pieces)}
	} else if len(pieces) == 0 {
		return values{"w": nil}
	}
	return values{"w": strings.Join(pieces, " ")}
}

func (r *cutRace) save(d *story.Device, version uint32, set values) []string {
	must.Get(d.Edit(version, update("c", "r", set), false))
	shown, _, _ := d.Get(r.whole, "c", "r")
	return members(shown["w"])
}

func (r *cutRace) read() ([]string, []lens.Conflict) {
	doc, _ := r.server.Public.Get(r.whole, "c", "r")
	return members(doc["w"]), r.server.Record(r.server.Keys()[0].Table, "r").Conflicts
}

func forEachCut(t *testing.T, play func(t *testing.T, f cutField, base, hers []string)) {
	t.Parallel()
	for _, f := range cutFields {
		t.Run(f.name, func(t *testing.T) {
			for size := range 4 {
				base := []string{"p", "q", "r", "s"}[:size+1]
				for _, hers := range smallChanges(base, "x") {
					play(t, f, base, hers)
				}
			}
		})
	}
}

func TestRacingWritesOfACutWholeDropAndDoubleNoPiece(t *testing.T) {
	forEachCut(t, func(t *testing.T, f cutField, base, hers []string) {
		rivals := smallChanges(base, "y")
		if !f.isText { // two parts of a text may well be equal
			rivals = append(rivals, smallChanges(base, "x")...)
		}
		for _, his := range append(rivals, nil) {
			r, race := f.start(base), fmt.Sprint(base, " becomes ", hers, " and ", his)
			r.save(r.ana, f.whole, f.spell(hers))
			r.save(r.bo, f.whole, f.spell(his))
			r.ana.Sync()
			r.bo.Sync()
			both := withChange(hers, base, his)
			got, conflicts := r.read()
			if len(conflicts) == 0 {
				if !sameMembers(got, both) {
					t.Errorf("%s, which give %v with no conflict", race, got)
				}
				continue
			}
			r.ana.Pull()
			must.Get(r.ana.Settle(f.whole, r.server.Keys()[0], conflicts[0].ID(), true))
			r.ana.Sync()
			if kept, _ := r.read(); !sameMembers(got, his) && !sameMembers(got, both) || !sameMembers(kept, hers) && !sameMembers(kept, both) {
				t.Errorf("%s, and the sides are %v and %v", race, kept, got)
			}
		}
	})
}

func TestAWriteOfAPartAndOneOfItsWholeDropNoPieceInSilence(t *testing.T) {
	forEachCut(t, func(t *testing.T, f cutField, base, hers []string) {
		for _, part := range f.parts {
			for i, v := range []any{"y", "y", nil, nil} {
				r := f.start(base)
				if shown, _, _ := r.bo.Get(f.apart, "c", "r"); shown[part] == v {
					continue
				}
				r.save(r.ana, f.whole, f.spell(hers))
				his, turns := r.save(r.bo, f.apart, values{part: v}), []*story.Device{r.ana, r.bo}
				turns[i%2].Sync()
				turns[1-i%2].Sync()
				if got, conflicts := r.read(); len(conflicts) == 0 && !sameMembers(got, withChange(hers, base, his)) {
					t.Errorf("%v becomes %v as a whole and %v by its part %s, which give %v with no conflict if %s is first", base, hers, his, part, got, turns[i%2].Name)
				}
			}
		}
	})
}

func TestACutWholeOnTopOfARejectedOneDropsNoPiece(t *testing.T) {
	forEachCut(t, func(t *testing.T, f cutField, base, rejected []string) {
		for _, second := range smallChanges(rejected, "y") {
			r := f.start(base)
			r.save(r.ana, f.whole, f.spell(rejected))
			r.save(r.ana, f.whole, f.spell(second))
			r.ana.Send(r.ana.Unsent(), lens.RuleRefused)
			r.ana.Sync()
			got, conflicts := r.read()
			// A part of a text that is written again stands, with all the pieces that it holds.
			rewrites := f.isText && sameMembers(got, second) && (!slices.Contains(got, "x") || len(rejected) > len(f.parts))
			if len(conflicts) == 0 && !rewrites && !sameMembers(got, withChange(base, rejected, second)) {
				t.Errorf("%v becomes %v, which is rejected, and then %v, which gives %v with no conflict", base, rejected, second, got)
			}
		}
	})
}
