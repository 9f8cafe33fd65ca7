package judge_test

import (
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// tellOnlyTheWinner turns each conflict into a doubt about the edit that won it.
func tellOnlyTheWinner(r *lens.Record) {
	r.Conflicts = slices.Clone(r.Conflicts)
	for i := range r.Conflicts {
		r.Conflicts[i].Lost.Stamp = r.Conflicts[i].Won.Stamp
	}
}

func TestADoubtDoesNotTellAColleague(t *testing.T) {
	for name, c := range map[string]struct{ refused, hers, his set }{
		"a recount":       {nil, set{"priority": 12, "city": "Hull"}, set{"priority": 12, "city": "Leeds"}},
		"a rejected word": {set{"address": "9 Oak, York, YO1"}, set{"address": "4 Elm, Hull, YO1"}, set{"address": "9 Oak, Leeds, YO1"}},
	} {
		for want, spoil := range map[string][]func(*lens.Record){"": nil, "had not seen": {tellOnlyTheWinner}} {
			t.Run(name+" "+want, func(t *testing.T) {
				r := newWatchedTrial()
				office := r.device("cy")
				r.send(office, edit(office, 1, "update", "pump", set{"address": "4 Elm, York, YO1"}), "")
				r.send(office, edit(office, 2, "update", "pump", set{"priority": 500}), "")
				ana, bo, version := r.device("ana"), r.device("bo"), uint32(2)
				if c.refused != nil {
					version = 1
					edit(bo, version, "update", "pump", c.refused)
				}
				his := edit(bo, version, "update", "pump", c.his)
				r.send(ana, edit(ana, version, "update", "pump", c.hers), "")
				if c.refused != nil {
					r.send(bo, bo.Edits[0], lens.RuleRefused)
				}
				r.send(bo, his, "", spoil...)
				r.needFinding(t, want)
			})
		}
	}
}

func TestAmongIncrementsOnlyATypedFigureThatOverdrawsASumMayBeARecount(t *testing.T) {
	for name, c := range map[string]struct {
		typed set
		added map[string]float64
		want  string
	}{
		"a recount":    {set{"priority": 12}, nil, ""},
		"a withdrawal": {set{"priority": 490}, nil, "is in doubt"},
		"an addition":  {set{"priority": 511}, nil, "is in doubt"},
		"an increment": {nil, map[string]float64{"priority": -488}, "is in doubt"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWatchedTrial()
			ana := r.device("ana")
			r.send(ana, edit(ana, 6, "update", "pump", set{"priority": 500}), "")
			bo := r.device("bo")
			r.send(ana, must.Get(ana.Edit(6, []lens.NamedOp{{Op: "update", Collection: inspections, ID: "pump", Increment: map[string]float64{"priority": -488}}}, false)), "")
			r.send(bo, must.Get(bo.Edit(6, []lens.NamedOp{{Op: "update", Collection: inspections, ID: "pump", Set: c.typed, Increment: c.added}}, false)), "")
			if c.want != "" {
				r.invent(lens.Overwrite, "pump", 2, 0, 2, 0)
			}
			r.needFinding(t, c.want)
		})
	}
}

func TestARecountIsInDoubtJustIfItsAuthorHadMissedAnother(t *testing.T) {
	for want, hasMissed := range map[string]bool{"takes it below zero": true, "is in doubt": false} {
		r := newWatchedTrial()
		ana := r.device("ana")
		r.send(ana, edit(ana, 6, "update", "pump", set{"priority": 500}), "")
		bo := r.device("bo")
		r.send(ana, edit(ana, 6, "update", "pump", set{"priority": 12}), "")
		if hasMissed {
			r.send(bo, edit(bo, 6, "update", "pump", set{"priority": 11}), "", func(r *lens.Record) { r.Conflicts = nil })
		} else {
			bo.Pull()
			r.send(bo, edit(bo, 6, "update", "pump", set{"priority": 11}), "")
			r.invent(lens.Overwrite, "pump", 2, 0, 2, 0)
		}
		r.needFinding(t, want)
	}
}

func TestTwoTypedFiguresThatRaceMustBeTold(t *testing.T) {
	for want, spoil := range map[string]func(*lens.Record){
		"":                          func(*lens.Record) {},
		"both count as differences": func(r *lens.Record) { r.Conflicts = nil },
	} {
		r := newWatchedTrial()
		ana := r.device("ana")
		r.send(ana, edit(ana, 6, "update", "pump", set{"priority": 500}), "")
		bo := r.device("bo")
		r.send(ana, edit(ana, 6, "update", "pump", set{"priority": 300}), "")
		r.send(bo, edit(bo, 6, "update", "pump", set{"priority": 300}), "", spoil)
		r.needFinding(t, want)
	}
}

func TestARecountAfterAnUnseenClearingMustBeTold(t *testing.T) {
	for want, spoil := range map[string]func(*lens.Record){
		"":                    func(*lens.Record) {},
		"takes it below zero": func(r *lens.Record) { r.Conflicts = r.Conflicts[:1] },
	} {
		r := newWatchedTrial("testdata/stock")
		ana := r.device("ana")
		r.send(ana, edit(ana, 7, "update", "pump", set{"stock": 500}), "")
		bo := r.device("bo")
		r.send(ana, edit(ana, 7, "update", "pump", set{"stock": nil}), "")
		added := must.Get(bo.Edit(7, []lens.NamedOp{{Op: "update", Collection: inspections, ID: "pump", Increment: map[string]float64{"stock": 5}}}, false))
		typed := edit(bo, 7, "update", "pump", set{"stock": 12})
		r.send(bo, added, "")
		r.send(bo, typed, "", spoil)
		r.needFinding(t, want)
	}
}
