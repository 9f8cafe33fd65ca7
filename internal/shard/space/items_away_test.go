package space

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// meeting makes the space know Ana and Bo, so that it forwards their edits.
func (d depot) meeting() depot {
	d.execute(MeetCommand(crew, ana.Subject, Quotas{}, 0), MeetCommand(crew, bo.Subject, Quotas{}, 0))
	return d
}

func (d depot) giveAway(ids string) {
	for _, id := range ids {
		d.tour(string(id), crew, otherCrew)
	}
}

// holding returns the jobs, of either space, that have any part.
func (d depot) holding() (ids string) {
	for _, id := range "abc" {
		for _, space := range []string{crew, otherCrew, thirdCrew} {
			if parts := d.field(space, string(id), "parts"); parts != "[]" && parts != "<nil>" {
				ids += string(id)
			}
		}
	}
	return ids
}

func (d depot) isTold() bool {
	t := d.translator.Load()
	return len(t.Unmerged(d.conflictsIn(crew)...))+len(t.Unmerged(d.conflictsIn(otherCrew)...)) > 0
}

// The jobs go to the other crew one by one, in each order, and some may stay.
var leavings = []string{"a", "b", "c", "ab", "ba", "ac", "ca", "bc", "abc", "bac", "cba"}

func TestALateMoveOfAnItemFollowsItsRecords(t *testing.T) {
	for _, gone := range leavings {
		d := startDepot(t, part("p", "")).meeting()
		d.sendNew(bo, d.lowered(op("create", "parts", "q", map[string]any{"job": "b"})))
		move := d.lowered(moving("p", "b"))
		d.giveAway(gone)
		if code := d.sendNew(ana, move); code != "" || d.holding() != "b" || d.isTold() {
			t.Errorf("after %s have gone, the verdict is %q, %q have parts, and told is %v", gone, code, d.holding(), d.isTold())
		}
	}
}

// Ana moves or removes a part offline, and so does Bo, whose edit comes before the jobs leave or after.
func TestARaceOverAnItemIsToldWhereverItsRecordsHaveGone(t *testing.T) {
	removal := op("delete", "parts", "p", nil)
	for name, race := range map[string][2]lens.NamedOp{
		"two moves":            {moving("p", "c"), moving("p", "b")},
		"a move and a removal": {moving("p", "c"), removal},
		"a removal and a move": {removal, moving("p", "b")},
	} {
		for _, gone := range leavings {
			for _, isLate := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", ", gone, " gone, both late: ", isLate), func(t *testing.T) {
					d := startDepot(t, part("p", "worn")).meeting()
					first, second := d.lowered(race[0]), d.lowered(race[1])
					if isLate {
						d.giveAway(gone)
					}
					if code := d.sendNew(bo, first); code != "" {
						t.Fatalf("the first verdict is %q", code)
					} else if !isLate {
						d.giveAway(gone)
					}
					code := d.sendNew(ana, second)
					if code == "" && !d.isTold() {
						t.Errorf("%q have the part, and nobody is told", d.holding())
					} else if len(gone) == 3 && len(d.holding()) > 1 {
						t.Errorf("%q have the part", d.holding())
					}
				})
			}
		}
	}
}

// Both jobs go to the other crew, and one or both then go on.
func TestALateMoveOfAnItemFollowsRecordsThatHaveMovedTwice(t *testing.T) {
	for _, gone := range []string{"ab", "ba"} {
		for _, onward := range []string{"a", "b", "ab", "ba"} {
			for _, isRaced := range []bool{false, true} {
				d := startDepot(t, part("p", "worn")).meeting()
				move, removal := d.lowered(moving("p", "b")), d.lowered(op("delete", "parts", "p", nil))
				d.giveAway(gone)
				for _, id := range onward {
					d.tour(string(id), otherCrew, thirdCrew)
				}
				if isRaced {
					d.sendNew(bo, removal)
				}
				code := d.sendNew(ana, move)
				isTold := code != "" || d.isTold() || len(d.translator.Load().Unmerged(d.conflictsIn(thirdCrew)...)) > 0
				if isTold != isRaced || !isRaced && d.holding() != "b" {
					t.Errorf("after %s and %s have gone, with a race %v, the verdict is %q, %q have parts, and told is %v",
						gone, onward, isRaced, code, d.holding(), isTold)
				}
			}
		}
	}
}

// The other crew had a job b of its own, and gave it to a third, between the arrivals of Ana's jobs.
func TestALateMoveOfAnItemDoesNotFollowANamesakeOfItsRecord(t *testing.T) {
	d := startDepot(t, part("p", "")).meeting()
	move := d.lowered(moving("p", "b"))
	d.giveAway("a")
	d.gets("", office, otherCrew, d.edit(otherCrew, op("create", "inspections", "b", nil)))
	d.tour("b", otherCrew, thirdCrew)
	d.giveAway("b")
	if code := d.sendNew(ana, move); code != lens.RecordMissing || d.holding() != "a" {
		t.Errorf("the verdict is %q, and %q have the part", code, d.holding())
	}
}

// A part has moved between two jobs of one site, and the site then goes to the other crew.
func TestALateChangeFollowsAnItemWhoseRecordsHaveMovedTogether(t *testing.T) {
	d := depot{startYardOf(t, "{create: inspections, fields: {site: {type: ref, to: inspections, on_delete: cascade}, parts: {type: array, of: {id: string, note: string}}}}",
		"{extract: inspections.parts, into: parts, parent: job}")}.meeting()
	d.gets("", office, crew, d.edit(crew, op("create", "inspections", "s", nil), op("create", "inspections", "b", map[string]any{"site": "s"}),
		op("create", "inspections", "a", map[string]any{"site": "s", "parts": []any{part("p", "")}})))
	late := op("update", "parts", "p", map[string]any{"note": "late"})
	late.Base = map[string]any{"note": ""}
	edit := d.lowered(late)
	d.sendNew(bo, d.lowered(moving("p", "b")))
	d.giveAway("s")
	d.sendNew(ana, edit)
	d.holds(otherCrew, "a", "parts", "[]")
	d.holds(otherCrew, "b", "parts", "[map[id:p note:late]]")
}

// Ana changes a part and then moves it, on top of that. A colleague has changed another part, and the job has left.
func TestAClaimChangesNothingIfItsItemIsStillThere(t *testing.T) {
	const convert = "{convert: inspections.parts, from: [mm], to: {cm: number}, up: double(mm) / 10.0, down: int(cm * 10.0)}, "
	for _, before := range []string{"", convert} {
		for _, key := range []string{"", ", key: sku"} {
			d := depot{startYardOf(t, "{create: inspections, fields: {parts: {type: array, of: {sku: string, maker: string, note: string, mm: int}}}}",
				before+"{extract: inspections.parts, into: parts, parent: job"+key+"}")}.meeting()
			parts := []any{map[string]any{"sku": "x", "maker": "Acme", "mm": 200}, map[string]any{"sku": "y", "maker": "Bolt", "mm": 300}}
			d.gets("", office, crew, d.edit(crew, op("create", "inspections", "a", map[string]any{"parts": parts}), op("create", "inspections", "b", nil)))
			ids := map[any]string{}
			d.view(crew, func(v *View) {
				for _, row := range d.translator.Load().List(2, "parts", v) {
					ids[strings.Clone(row["sku"].(string))] = strings.Clone(row["id"].(string))
				}
			})
			both := d.lowered(op("update", "parts", ids["x"], map[string]any{"note": "hers"}), moving(ids["x"], "b"))
			change, move := both, both
			change.Ops, move.Ops = both.Ops[:1], both.Ops[1:]
			d.sendNew(bo, d.lowered(op("update", "parts", ids["y"], map[string]any{"note": "his"})))
			d.giveAway("a")
			if first, second := d.sendNew(ana, change), d.sendNew(ana, onTopOf(1, move)); first != "" || second != "" || d.isTold() {
				t.Errorf("with %q and %q the verdicts are %q and %q, and told is %v", before, key, first, second, d.isTold())
			}
			d.holds(otherCrew, "a", "parts", "[map[maker:Bolt mm:300 note:his sku:y]]")
			d.holds(crew, "b", "parts", "[map[maker:Acme mm:200 note:hers sku:x]]")
		}
	}
}

// An old app has measured part p, and a new one part q. Each job goes its own way before their moves arrive.
func TestAnAmendmentRepairsAnItemWhoseMoveHasFollowedItsRecords(t *testing.T) {
	amended := must.Get(lens.New(catalogOf("{create: inspections, fields: {parts: {type: array, of: {id: string, note: string, mm: int}}}}",
		"{convert: inspections.parts, from: [mm], to: {cm: number}, up: double(mm) / 100.0, down: int(cm * 100.0)}, {extract: inspections.parts, into: parts, parent: job}")))
	ways := [][]string{{crew}, {crew, otherCrew}, {crew, thirdCrew}, {crew, otherCrew, thirdCrew}, {crew, otherCrew, crew}}
	for _, a := range ways {
		for _, b := range ways {
			for _, order := range []string{"ab", "ba"} {
				d := startMeasuredDepot(t, map[string]any{"id": "p", "mm": 200}, map[string]any{"id": "q", "mm": 10}).meeting()
				d.sendNew(bo, d.lowered(op("update", "parts", "q", map[string]any{"cm": 3})))
				move, way := d.lowered(moving("p", "b"), moving("q", "b")), map[rune][]string{'a': a, 'b': b}
				for step := 1; step < 3; step++ {
					for _, id := range order {
						if step < len(way[id]) {
							d.tour(string(id), way[id][step-1:step+1]...)
						}
					}
				}
				code := d.sendNew(ana, move)
				d.view(b[len(b)-1], func(v *View) {
					job, _ := amended.Get(1, "inspections", "b", v)
					if got := fmt.Sprint(job["parts"]); got != "[map[id:p mm:200] map[id:q mm:300]]" || code != "" || len(maps.Collect(v.Unrestated())) > 0 {
						t.Errorf("by the ways %v and %v in the order %s, the verdict is %q, and parts of 200 mm and 3 cm read %s", a, b, order, code, got)
					}
				})
			}
		}
	}
}

// The part is no longer in the job that has left, so nothing says who had measured it.
func TestARecordNotesAnItemWhoseFirstRecordCannotTellOfIt(t *testing.T) {
	d := startMeasuredDepot(t, map[string]any{"id": "p", "mm": 200}).meeting()
	move := d.lowered(moving("p", "b"))
	d.sendNew(bo, d.lowered(op("delete", "parts", "p", nil)))
	d.giveAway("a")
	d.sendNew(ana, move)
	d.giveAway("b")
	d.view(otherCrew, func(v *View) {
		if records := maps.Collect(v.Unrestated()); len(records) != 1 || records[d.inspection("b")] == 0 {
			t.Errorf("the records are %v", records)
		}
	})
}

// A part goes from job a by way of b to c, and then the site of the first two leaves. Its moves may have one position there.
func TestALateRemovalOfAnItemThatStrayedInTwoStepsIsRejected(t *testing.T) {
	toB, toC, another := moving("p", "b"), moving("p", "c"), op("create", "parts", "q", map[string]any{"job": "a"})
	for name, edits := range map[string][][]lens.NamedOp{"two edits": {{toB}, {toC}}, "one edit": {{toB, toC}}, "a later write": {{toB}, {toC}, {another}}} {
		d := depot{startYardOf(t, "{create: inspections, fields: {site: {type: ref, to: inspections, on_delete: cascade}, parts: {type: array, of: {id: string, note: string}}}}",
			"{extract: inspections.parts, into: parts, parent: job}")}.meeting()
		d.gets("", office, crew, d.edit(crew, op("create", "inspections", "s", nil), op("create", "inspections", "c", nil),
			op("create", "inspections", "b", map[string]any{"site": "s"}), op("create", "inspections", "a", map[string]any{"site": "s", "parts": []any{part("p", "")}})))
		late := d.lowered(op("delete", "parts", "p", nil))
		for _, edit := range edits {
			d.sendNew(bo, d.lowered(edit...))
		}
		d.giveAway("s")
		if code := d.sendNew(ana, late); code != lens.RecordMissing {
			t.Errorf("after %s the verdict is %q", name, code)
		}
	}
}

// The part has gone to job b, and that to the other crew. A new job b does not have it.
func TestALateRemovalOfAnItemWhoseRecordHasANamesakeIsRejected(t *testing.T) {
	d := startDepot(t, part("p", "")).meeting()
	late := d.lowered(op("delete", "parts", "p", nil))
	d.sendNew(bo, d.lowered(moving("p", "b")))
	d.giveAway("b")
	d.sendNew(bo, d.lowered(op("create", "inspections", "b", nil)))
	if code := d.sendNew(ana, late); code != lens.RecordMissing {
		t.Errorf("the verdict is %q", code)
	}
}

// One late edit fills in a photo that had only an id, and removes a part.
func TestAWriteToAnotherArrayIsNotTakenForAClaim(t *testing.T) {
	d := depot{startYardOf(t, "{create: inspections, fields: {photos: {type: array, of: {id: string, note: string}}, parts: {type: array, of: {id: string, note: string}}}}",
		"{extract: inspections.parts, into: parts, parent: job}, {extract: inspections.photos, into: photos, parent: job}")}.meeting()
	d.gets("", office, crew, d.edit(crew, op("create", "inspections", "a", map[string]any{"parts": []any{part("p", "")}, "photos": []any{map[string]any{"id": "f"}}})))
	late := d.lowered(op("update", "photos", "f", map[string]any{"note": "late"}), op("delete", "parts", "p", nil))
	d.giveAway("a")
	d.sendNew(ana, late)
	d.holds(otherCrew, "a", "photos", "[map[id:f note:late]]")
	d.holds(otherCrew, "a", "parts", "[]")
}

// A claim writes a base, which unlike a value may be anything.
func TestABaseOfTheWrongTypeIsNotClaimed(t *testing.T) {
	d := startDepot(t, part("p", "")).meeting()
	late := d.lowered(moving("p", "b"))
	forged, set := late.Ops[0], late.Ops[0].Sets[0]
	set.Base = value.MakeDiff(must.Get(value.Encode([]any{part("p", ""), "junk"})), set.Value)
	forged.Sets = []lens.Set{set}
	late.Ops = append(late.Ops, forged)
	d.giveAway("a")
	if code := d.sendNew(ana, late); code != "" {
		t.Errorf("the verdict is %q", code)
	}
	d.view(otherCrew, func(v *View) {
		for change := range v.Log(0) {
			for _, body := range change.Edits.All {
				var logged wire.Edit
				d.check(logged.Decode(body))
				for _, op := range logged.Ops {
					if len(op.Sets) > 0 && strings.Contains(string(op.Sets[0].Value), "junk") {
						t.Errorf("the log has a write of %v", op.Sets[0].Value.Decode())
					}
				}
			}
		}
	})
}

// startErasingParts moves a part with a secret id between two jobs that have some arrays, and retires all that shows the parts.
func startErasingParts(t *testing.T, fields, steps string, edits ...lens.NamedOp) depot {
	d := depot{startYardOf(t, "{create: inspections, fields: {"+fields+"parts: {type: array, of: {id: string, note: string}}}}",
		steps+"{extract: inspections.parts, into: parts, parent: job}", "{drop: parts}")}.meeting()
	d.gets("", office, crew, d.edit(crew, op("create", "inspections", "a", map[string]any{"parts": []any{part("SECRET", "")}}), op("create", "inspections", "b", nil)))
	for _, edit := range append(edits, moving("SECRET", "b")) {
		d.sendNew(bo, d.lowered(edit))
	}
	d.evolveBy(migration.Retire(d.catalog(), 1))
	d.evolveBy(migration.Retire(d.catalog(), 2))
	return d
}

func (d depot) eraseParts() {
	d.evolveBy(migration.Erase(d.catalog(), 1, "inspections.parts"))
	for _, space := range []string{crew, otherCrew} {
		d.eraseIn(ErasureQuestion{Space: space})
	}
	for must.Get(d.store.Step()) {
	}
}

// A photo has moved too. A late removal still needs the note on that.
func TestTheIDsOfMovedItemsAreErasedThoughAnotherArrayStays(t *testing.T) {
	for _, gone := range []string{"", "a", "ab"} {
		d := startErasingParts(t, "photos: {type: array, of: {id: string}}, ", "{extract: inspections.photos, into: photos, parent: job}, ",
			op("create", "photos", "PHOTO", map[string]any{"job": "a"}), op("update", "photos", "PHOTO", map[string]any{"job": "b"}))
		d.giveAway(gone)
		d.eraseParts()
		var noted []string
		for _, space := range []string{crew, otherCrew} {
			d.view(space, func(v *View) {
				var all itemDepartures
				v.reader.decode(v.itemsKey(d.inspection("a")), all.read)
				for _, note := range all {
					noted = append(noted, note.Item)
				}
			})
		}
		if d.mentions("SECRET") || !slices.Contains(noted, "PHOTO") {
			t.Errorf("with %q gone, the notes are on %q, and the part's id is left: %t", gone, noted, d.mentions("SECRET"))
		}
	}
}

func TestTheIDsOfMovedItemsAreErasedWithTheirArray(t *testing.T) {
	for _, gone := range []string{"", "a"} {
		d := startErasingParts(t, "", "")
		d.giveAway(gone)
		if d.eraseParts(); d.mentions("SECRET") {
			t.Errorf("with %q gone, the id of a part is left", gone)
		}
	}
}

func TestALateMoveOfAnItemFollowsARecordThatHasComeBack(t *testing.T) {
	for gone, way := range map[string][]string{"": {crew, otherCrew, crew}, "ab": {otherCrew, thirdCrew, otherCrew}} {
		for _, back := range []string{"a", "b", "ab"} {
			for race, edit := range map[string]lens.NamedOp{"": {}, "a removal": op("delete", "parts", "p", nil), "a move": moving("p", "c")} {
				d := startDepot(t, part("p", "worn")).meeting()
				move := d.lowered(moving("p", "b"))
				if race != "" {
					d.sendNew(bo, d.lowered(edit))
				}
				d.giveAway(gone)
				for _, id := range back {
					d.tour(string(id), way...)
				}
				code := d.sendNew(ana, move)
				if isTold := code != "" || d.isTold(); isTold != (race != "") || race == "" && d.holding() != "b" {
					t.Errorf("after %q, with %q gone and %s back, the verdict is %q, %q have parts, and told is %v", race, gone, back, code, d.holding(), isTold)
				}
			}
		}
	}
}

// Parts have no key. One is replaced by a similar one, and many others come and go, before the job leaves.
func TestARecordRemembersThatItemsHaveBeenRemoved(t *testing.T) {
	for _, others := range []int{0, 40} {
		d := depot{startYardOf(t, "{create: inspections, fields: {parts: {type: array, of: {sku: string, maker: string, lot: string, colour: string}}}}",
			"{extract: inspections.parts, into: parts, parent: job}")}.meeting()
		part := func(sku, colour string) any {
			return map[string]any{"sku": sku, "maker": "Acme", "lot": "1", "colour": colour}
		}
		d.gets("", van, crew, d.edit(crew, op("create", "inspections", "a", map[string]any{"parts": []any{part("x", "grey")}})))
		late := d.edit(crew, replacing([]any{part("x", "grey")}, part("x", "red")))
		d.gets("", office, crew, d.edit(crew, replacing([]any{part("x", "grey")})))
		d.sendNew(bo, d.lowered(op("create", "parts", "new", map[string]any{"job": "a", "sku": "twin", "maker": "Acme", "lot": "1", "colour": "grey"})))
		for range others {
			d.sendNew(bo, d.lowered(op("create", "parts", "other", map[string]any{"job": "a"})))
			d.sendNew(bo, d.lowered(op("delete", "parts", "other", nil)))
		}
		d.giveAway("a")
		if d.gets("", van, crew, late); !d.isTold() {
			t.Errorf("after %d more removals nobody is told, and the parts are %s", others, d.field(otherCrew, "a", "parts"))
		}
	}
}
