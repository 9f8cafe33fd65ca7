package scope_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// losers returns the subjects who have lost the open conflicts of a record.
func (r *rig) losers(collection, id string) (subjects []string) {
	r.View(depot, func(v *space.View) {
		for _, c := range v.Conflicts(r.key(collection, id)) {
			subjects = append(subjects, c.Lost.Subject)
		}
	})
	return subjects
}

// apply sends one edit that has read the whole log, after a change to its first op.
func (d *device) apply(change func(*lens.Op), texts ...string) {
	d.rig.t.Helper()
	ops := d.rig.ops(1, d.rig.head(), texts...)
	change(&ops[0])
	if v := d.rig.send(decide.Caller{Subject: d.subject, Author: d.Author, Claims: d.claims}, 1, ops)[0]; v.Code != "" {
		d.rig.t.Fatalf("%s: %s", texts, v.Reason)
	}
}

func overNothing(op *lens.Op) {
	for i := range op.Writes {
		op.Writes[i].Base = value.MakeDiff(value.Null, op.Writes[i].Value)
	}
}

func TestACursorDoesNotCoverARecordThatWasOutsideItsPart(t *testing.T) {
	for assignee, want := range map[string][]string{"bo": {"dispatcher"}, "ana": nil} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"assignee": "` + assignee + `", "notes": "Leak"}`)
		ana := r.device("ana", nil)
		ana.hasHadAll()
		var create lens.OpKey
		ana.apply(func(*lens.Op) {}, `create jobs j {"title": "Pump"}`)
		r.View(depot, func(v *space.View) {
			cells := v.Record(r.key("jobs", "j").Table, "j").Cells
			create = cells[len(cells)-1].Op
		})
		ana.apply(func(op *lens.Op) { overNothing(op); op.Needs = create }, `update jobs j {"notes": "Dry"}`)
		if got := r.losers("jobs", "j"); !slices.Equal(got, want) {
			t.Errorf("in a job of %s's, the losers are %v", assignee, got)
		}
	}
}

func TestADeleteHasNotSeenTheRecordsBelowItThatWereOutsideItsPart(t *testing.T) {
	r := newRig(t, machine.Config{})
	r.publish(byAssignee + "  - {collection: readings, match: [{record: text, token: auth.sub}]}\n")
	for _, job := range []string{"hers", "his", "handed"} {
		reader := map[string]string{"hers": "ana", "his": "bo", "handed": "ana"}[job]
		r.dispatch(`create jobs `+job+` {"assignee": "ana"}`, `create readings `+job+` {"job_id": "`+job+`", "text": "`+reader+`"}`)
	}
	ana, read := r.device("ana", nil), r.head()
	r.device("ana", nil).apply(func(*lens.Op) {}, `update readings handed {"text": "bo"}`)
	for job, want := range map[string][]string{"hers": nil, "his": {"dispatcher"}, "handed": nil} {
		ana.apply(func(op *lens.Op) { op.Seen.Cursor.Position = read }, `delete jobs `+job)
		if got := r.losers("jobs", job); !slices.Equal(got, want) {
			t.Errorf("the delete of %q has the losers %v", job, got)
		}
	}
}

func TestACursorDoesNotCoverAFieldThatWasHiddenWhenItsEditWasMade(t *testing.T) {
	for price, want := range map[string][]string{"917": {"dispatcher"}, "null": nil} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"assignee": "ana", "price": ` + price + `}`)
		r.device("ana", map[string]any{"role": "supervisor"}).apply(overNothing, `update jobs j {"price": 5}`)
		if got := r.losers("jobs", "j"); !slices.Equal(got, want) {
			t.Errorf("over the price %s, the losers are %v", price, got)
		}
	}
}

func TestToHideAFieldEndsNoConflictAmongThoseWhoSeeIt(t *testing.T) {
	r := newRig(t, machine.Config{})
	r.dispatch(`create jobs j {"assignee": "ana"}`)
	read := r.head()
	r.dispatch(`update jobs j {"price": 917}`)
	r.dispatch(`update jobs j {"price": null}`)
	r.device("ana", map[string]any{"role": "supervisor"}).apply(func(op *lens.Op) { overNothing(op); op.Seen.Cursor.Position = read }, `update jobs j {"price": 5}`)
	if got := r.losers("jobs", "j"); !slices.Equal(got, []string{"dispatcher"}) {
		t.Errorf("the losers are %v", got)
	}
}

const noScopes = "{version: 2, rules: []}"

func TestACursorDoesNotCoverAFieldThatEarlierRulesHid(t *testing.T) {
	for _, rules := range []string{byAssignee, noScopes} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"assignee": "ana", "price": 917}`)
		r.publish(rules)
		ana := r.wholeDevice()
		ana.subject = "ana"
		ana.apply(overNothing, `update jobs j {"price": 5}`)
		if got := r.losers("jobs", "j"); !slices.Equal(got, []string{"dispatcher"}) {
			t.Errorf("under %s, the losers are %v", rules, got)
		}
	}
}

func TestACursorCoversAHiddenFieldOnlyIfTheBaseIsWhatThatHeld(t *testing.T) {
	for base, want := range map[value.Raw][]string{encoded(80): {"dispatcher"}, encoded(917): nil} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"assignee": "ana", "price": 917}`)
		over := func(op *lens.Op) { op.Writes[0].Base = value.MakeDiff(base, op.Writes[0].Value) }
		r.device("ana", map[string]any{"role": "supervisor"}).apply(over, `update jobs j {"price": 5}`)
		if got := r.losers("jobs", "j"); !slices.Equal(got, want) {
			t.Errorf("over the base %v, the losers are %v", base.Decode(), got)
		}
	}
}

func encoded(n float64) value.Raw { return must.Get(value.Encode(n)) }

func TestADeleteHasSeenOnlyWhatItsDeviceHadBeenSent(t *testing.T) {
	readings := func(scope string) string { return byAssignee + "  - {collection: readings, " + scope + "}\n" }
	const byCrew = "match: [{record: text, token: auth.crews}]"
	for name, since := range map[string]func(*rig, *device){
		"she joins its crew":      func(_ *rig, ana *device) { ana.signIn(crews("red", "blue")) },
		"she is given the whole":  func(_ *rig, ana *device) { ana.claims = "" },
		"the scope is widened":    func(r *rig, _ *device) { r.publish(readings("match: all")) },
		"the scopes are given up": func(r *rig, ana *device) { r.publish(noScopes); ana.claims = "" },
	} {
		for _, downloadsFirst := range []bool{false, true} {
			r := newRig(t, machine.Config{})
			r.publish(readings(byCrew))
			ana := r.device("ana", crews("red"))
			r.dispatch(`create jobs other {"assignee": "ana"}`)
			ana.sync()
			for _, crew := range []string{"red", "blue"} {
				r.dispatch(`create jobs `+crew+` {"assignee": "ana"}`, `create readings `+crew+` {"job_id": "`+crew+`", "text": "`+crew+`"}`)
			}
			ana.sync()
			read := r.head()
			if since(r, ana); downloadsFirst && ana.claims == "" {
				ana.hasHadAll()
			} else if downloadsFirst {
				ana.sync()
			}
			for job, want := range map[string][]string{"red": nil, "blue": {"dispatcher"}} {
				ana.apply(func(op *lens.Op) { op.Seen.Cursor.Position = read }, `delete jobs `+job)
				if got := r.losers("jobs", job); !slices.Equal(got, want) {
					t.Errorf("%s (downloads first: %v): the delete of %q has the losers %v", name, downloadsFirst, job, got)
				}
			}
		}
	}
}

func TestADeleteHasNotSeenARecordThatHadLeftDevicesByItsTime(t *testing.T) {
	for until, want := range map[string][]string{"2001-01-01T00:00:00Z": {"dispatcher"}, "2201-01-01T00:00:00Z": nil} {
		r := newRig(t, machine.Config{})
		r.publish(byAssignee + "  - {collection: readings, match: all, until: 'timestamp(text)'}\n")
		r.dispatch(`create jobs j {"assignee": "ana"}`, `create readings r {"job_id": "j", "text": "`+until+`"}`)
		ana := r.device("ana", nil)
		ana.sync()
		ana.apply(func(*lens.Op) {}, `delete jobs j`)
		if got := r.losers("jobs", "j"); !slices.Equal(got, want) {
			t.Errorf("until %s, the losers are %v", until, got)
		}
	}
}

func TestTheRemovalOfAnEntryHasNotSeenWhatTheRulesHideInIt(t *testing.T) {
	office := []string{"dispatcher"}
	for _, c := range []struct {
		// A story has a letter for each download, by a fitter, a supervisor or a whole token. A dot is another edit, and ! is her removal.
		story, entry, below string
		want                []string
	}{
		{"f!", "917", "null", office}, {"f!", "null", "917", office}, {"f!", "null", "null", nil}, {"s!", "917", "917", nil},
		{"f!s", "917", "null", office}, {"f!.s", "null", "917", office}, {"f!w", "917", "null", office}, {"s.f.f!.s", "917", "null", office},
		{"f.s.s!", "917", "917", nil}, {"f.w.w!", "917", "917", nil}, {"s!.f.s", "917", "917", nil},
	} {
		r := newRig(t, machine.Config{})
		r.migrate(`{version: 3, steps: [{add: jobs.parts, type: list, of: {cost: int, seals: {type: list, of: {cost: int}}}}]}`)
		hide := func(list string) string {
			return "{collection: " + list + ", fields: [cost], unless: auth.role == 'supervisor'}"
		}
		r.publish(strings.Replace(byAssignee, "version: 1", "version: 3", 1) + "hide: [" + hide("jobs.parts") + ", " + hide("jobs.parts.seals") + "]")
		r.dispatch(`create jobs j {"assignee": "ana"}`)
		key := func(list, id string) lens.Key {
			return lens.Key{Table: r.trans.Catalog().Version(3).Table(list).Slot, ID: id}
		}
		var named []lens.NamedOp
		must.Do(t, json.Unmarshal([]byte(`[{"op": "create", "collection": "jobs.parts", "id": "p", "parent": "j", "set": {"cost": `+c.entry+`}},
			{"op": "create", "collection": "jobs.parts.seals", "id": "s", "parent": "p", "set": {"cost": `+c.below+`}}]`), &named))
		priced := must.Get(lower.Resolve(r.trans, 3, named))
		expect(t, "the office's verdict", r.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, 3, priced)[0].Reason, "")
		var ana *device
		var removal []lens.Op
		for i, step := range c.story {
			switch step {
			case '.':
				r.dispatch(fmt.Sprintf(`update jobs j {"notes": "%d"}`, i))
			case '!':
				removal = r.ops(3, ana.Cursor, `delete jobs.parts p`)
			default:
				if ana = r.device("ana", map[string]any{"role": map[rune]string{'f': "fitter", 's': "supervisor"}[step]}); step == 'w' {
					ana.claims = ""
				}
				ana.sync()
			}
		}
		expect(t, "her verdict", r.send(decide.Caller{Subject: "ana", Author: ana.Author, Claims: ana.claims}, 3, removal)[0].Reason, "")
		var losers []string
		r.View(depot, func(v *space.View) {
			for _, conflict := range v.Conflicts(key("jobs.parts", "p")) {
				losers = append(losers, conflict.Lost.Subject)
			}
		})
		if !slices.Equal(losers, c.want) {
			t.Errorf("%+v: the losers are %v", c, losers)
		}
	}
}

func crews(names ...any) map[string]any { return map[string]any{"crews": names} }

// A story has a letter for the crews of each of her downloads, where B is both. A dot is a write by the office, and ! is where she deletes.
func TestADeleteHasSeenTheRecordsOfTheCrewsThatSheThenHad(t *testing.T) {
	tokens := map[rune]map[string]any{'r': crews("red"), 'b': crews("blue"), 'B': crews("red", "blue")}
	for story, isSeen := range map[string]bool{
		"br.r!b": false, "br.r!.b": false, "B.r!B": false, "r!B": false, "r.r!.B": false,
		"b!": true, "b!.B": true, "br.b.b!": true, "b.b!.r.b": true, "r.B.B!": true,
	} {
		for _, downloadsFirst := range []bool{false, true} {
			r := newRig(t, machine.Config{})
			r.publish(byAssignee + "  - {collection: readings, match: [{record: text, token: auth.crews}]}\n")
			r.dispatch(`create jobs j {"assignee": "ana"}`, `create readings r {"job_id": "j", "text": "blue"}`)
			ana, read := r.device("ana", nil), uint64(0)
			for i, step := range story {
				switch step {
				case '.':
					r.dispatch(fmt.Sprint("create invoices ", i))
				case '!':
					read = r.head()
				default:
					if ana.signIn(tokens[step]); downloadsFirst || i < len(story)-1 {
						ana.sync()
					}
				}
			}
			ana.apply(func(op *lens.Op) { op.Seen.Cursor.Position = read }, `delete jobs j`)
			if got := r.losers("jobs", "j"); (got == nil) != isSeen {
				t.Errorf("%s (downloads first: %v): the losers are %v", story, downloadsFirst, got)
			}
		}
	}
}

func TestTwoDevicesWithDifferentTokensDoNotRenewAtEveryChange(t *testing.T) {
	r := newRig(t, machine.Config{})
	devices, renewals := []*device{r.device("ana", crews("red")), r.device("ana", crews("blue"))}, 0
	for i := range 20 {
		r.dispatch(fmt.Sprint("create jobs ", i))
		if devices[i%2].sync(); i >= 10 && devices[(i+1)%2].pull().DueLeases != "" {
			renewals++
		}
	}
	expect(t, "renewals", renewals, 0)
}

func TestADeleteHasSeenTheChildrenThatCameWithItsRecord(t *testing.T) {
	for name, story := range map[string]func(ana *device){
		"she has just joined its crew": func(ana *device) { ana.signIn(crews("blue")); ana.sync() },
		"she has left its crew since":  func(ana *device) { ana.signIn(crews("blue")); ana.sync(); ana.signIn(crews("red")) },
	} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"crew": "blue"}`, `create readings r {"job_id": "j", "text": "Dry"}`)
		ana := r.device("ana", crews("red"))
		ana.sync()
		story(ana)
		ana.apply(func(*lens.Op) {}, `delete jobs j`)
		if got := r.losers("jobs", "j"); got != nil {
			t.Errorf("%s: the losers are %v", name, got)
		}
	}
}

func TestTheRemovalOfAnEntryHasSeenAllButTheHiddenValuesThatItsCopyWouldLack(t *testing.T) {
	const fields = "name: string, memo: string, tags: {type: array, of: string}, rate: {type: int, default: 20}"
	for set, want := range map[string][]string{
		`{"memo": ""}`: nil, `{"tags": []}`: nil, `{"rate": 20}`: nil, `{"memo": "Dear"}`: {"pricer"}, `{"rate": 0}`: {"pricer"},
	} {
		for _, record := range []string{"jobs.parts p", "jobs.parts.seals s"} {
			r := newRig(t, machine.Config{})
			r.migrate(`{version: 3, steps: [{add: jobs.parts, type: list, of: {` + fields + `, seals: {type: list, of: {` + fields + `}}}}]}`)
			r.publish(strings.Replace(byAssignee, "version: 1", "version: 3", 1) +
				"hide: [{collection: jobs.parts, fields: [memo, tags, rate]}, {collection: jobs.parts.seals, fields: [memo, tags, rate]}]")
			r.dispatch(`create jobs j {"assignee": "ana"}`)
			write := func(subject string, ops []lens.Op) {
				expect(t, "a verdict", r.send(decide.Caller{Subject: subject, Author: subject}, 3, ops)[0].Reason, "")
			}
			var named []lens.NamedOp
			must.Do(t, json.Unmarshal([]byte(`[{"op": "create", "collection": "jobs.parts", "id": "p", "parent": "j"},
				{"op": "create", "collection": "jobs.parts.seals", "id": "s", "parent": "p"}]`), &named))
			write("maker", must.Get(lower.Resolve(r.trans, 3, named)))
			write("pricer", r.ops(3, r.head(), "update "+record+" "+set))
			write("namer", r.ops(3, r.head(), "update "+record+` {"name": "Valve"}`))
			ana := r.device("ana", nil)
			ana.sync()
			expect(t, "her verdict", ana.edit(3, `delete jobs.parts p`), "")
			var losers []string
			r.View(depot, func(v *space.View) {
				for _, conflict := range v.Conflicts(lens.Key{Table: r.trans.Catalog().Version(3).Table("jobs.parts").Slot, ID: "p"}) {
					losers = append(losers, conflict.Lost.Subject)
				}
			})
			if !slices.Equal(losers, want) {
				t.Errorf("with %s in %s, the losers are %v", set, record, losers)
			}
		}
	}
}

func TestToHideATextEndsNoConflictOfASecondOfflineSave(t *testing.T) {
	for name, start := range map[string]string{"typed": "", "computed": `, from: '"one two three four five"'`} {
		r := newRig(t, machine.Config{})
		r.migrate(`{version: 3, steps: [{add: jobs.log, type: string, merge: text` + start + `}]}`)
		r.publish(strings.Replace(byAssignee, "version: 1", "version: 3", 1) + "hide: [{collection: jobs, fields: [log, title]}]")
		r.dispatch(`create jobs j {"assignee": "ana"}`)
		save := func(subject string, read uint64, base, text string) {
			ops := r.ops(3, read, `update jobs j {"log": "`+text+`"}`)
			ops[0].Writes[0].Base = value.MakeDiff(must.Get(value.Encode(base)), ops[0].Writes[0].Value)
			expect(t, "a verdict", r.send(decide.Caller{Subject: subject, Author: subject}, 3, ops)[0].Reason, "")
		}
		if start == "" {
			r.send(decide.Caller{Subject: "maker", Author: "maker"}, 3, r.ops(3, r.head(), `update jobs j {"log": "one two three four five"}`))
		}
		read := r.head()
		save("bo", read, "one two three four five", "one two three four wet")
		save("cy", read, "one two three four five", "ONE two three four five")
		save("cy", read, "ONE two three four five", "ONE two three four dry")
		if got := r.losers("jobs", "j"); len(got) != 1 {
			t.Errorf("in a %s text, the losers are %v", name, got)
		}
	}
}

func TestAWriteOverARejectedOneHasSeenWhatThatHad(t *testing.T) {
	for shown, want := range map[value.Raw][]string{value.Null: {"dispatcher"}, encoded(917): nil} {
		r := newRig(t, machine.Config{})
		r.dispatch(`create jobs j {"assignee": "ana", "price": 917}`)
		read := r.head()
		price := func(base value.Raw, more ...string) []lens.Op {
			ops := r.ops(1, read, more...)
			ops[0].Writes[0].Base = value.MakeDiff(base, ops[0].Writes[0].Value)
			return ops
		}
		const missing = `update jobs none {"title": "Pump"}`
		verdicts := r.send(decide.Caller{Subject: "sue", Author: "tablet"}, 1, price(shown, `update jobs j {"price": 5}`, missing),
			price(encoded(5), `update jobs j {"price": 6}`, missing), price(encoded(6), `update jobs j {"price": 7}`))
		expect(t, "the first verdict", verdicts[0].Code, lens.RecordMissing)
		expect(t, "the last verdict", verdicts[len(verdicts)-1].Code, "")
		if got := r.losers("jobs", "j"); !slices.Equal(got, want) {
			t.Errorf("with %v on show, the losers are %v", shown.Decode(), got)
		}
	}
}
