package api_test

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A site is some nodes whose files can be searched.
type site struct {
	*server
	dirs []string // of the nodes, and of the store of files
}

func startSite(t *testing.T) *site { return startSiteOf(t, 3) }

func startSiteOf(t *testing.T, nodes int) *site {
	key, s := newKey(t), &site{dirs: []string{t.TempDir()}}
	n := nodetest.Start(t, nodes, func(config *node.Config) {
		config.Cluster.Shards, config.API, config.EraseWithin = 2, api.Options{Wait: patience}, 4*time.Second
		config.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub", Audience: auth.DefaultAudience}))
		config.Migrations, config.Files.Store = must.Get(migration.Load(fernhollow+"migrations")), filestore.Dir{Path: s.dirs[0]}
		s.dirs = append(s.dirs, config.Cluster.Dir)
	})[0]
	s.server = (&server{t: t, waited: new(atomic.Int64), node: n.Node, url: n.URL, signer: must.Get(auth.NewSigner(key))}).as(auth.Grant{Subject: "ops", Admin: true})
	return s
}

// holds waits until the marks in the files of each node, with those of the file store, are exactly these.
func (s *site) holds(want ...string) {
	s.t.Helper()
	s.holdsIn("", want...)
}

// holdsIn is holds for one folder of each node.
func (s *site) holdsIn(folder string, want ...string) {
	s.t.Helper()
	slices.Sort(want)
	for _, dir := range s.dirs[1:] {
		for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
			got, err := nodetest.Marks(filepath.Join(dir, folder), s.dirs[0])
			if err == nil && slices.Equal(got, want) {
				break
			} else if time.Now().After(deadline) {
				s.t.Fatalf("%s holds %v, and should hold %v", dir, got, want)
			}
		}
	}
}

// padding is an edit so large that a shard stores the bytes of its whole run, and only patches the others.
func padding(id string) string {
	return create(id, fmt.Sprintf(`{"title": %q}`, strings.Repeat("Pump ", 2000)))
}

// fill writes enough for all before it to be compressed, and folded into pages.
func (d *desk) fill() {
	for round := range 8 {
		var edits []string
		for i := range 50 {
			edits = append(edits, create(fmt.Sprintf("%s-%d-%d", d.name, round, i), fmt.Sprintf(`{"title": "%x"}`, sha256.Sum256(fmt.Append(nil, round, i)))))
		}
		d.send(1, edits...)
	}
}

func (s *server) upload(space, content string) (ref string) {
	hash := fmt.Sprintf("%x", sha256.Sum256([]byte(content)))
	s.do("POST", "/v1/spaces/"+space+"/files/"+hash+"/upload", content, "Content-Type", "application/octet-stream").has(`{}`)
	return fmt.Sprintf("sha256:%s:%d:", hash, len(content))
}

func (s *server) erase(space, id string) answer {
	s.t.Helper()
	return s.do("POST", "/v1/spaces/"+space+"/records/inspections/"+id+"/erase?version=5", "")
}

func photoOf(id, parent, url string) string {
	return op("create", "photos", id, fmt.Sprintf(`{"inspection_id": %q, "url": %q}`, parent, url))
}

func TestAnErasedRecordLeavesNoValueInAnyFileOfAnyNode(t *testing.T) {
	t.Parallel()
	s, spaces := startSite(t), crews(t)
	north, south := spaces[0], spaces[1]
	ana, bo, cleo := s.desk("ana", north), s.desk("bo", north), s.desk("cleo", south)
	must.Get(s.client().PublishRules(t.Context(), model.File{Name: "rules.yaml", Source: `
version: 5
rules:
  - {name: titled, collection: inspections, valid: 'title != "Untitled"'}
`}))
	ana.send(1, create("x", `{"title": "gone-first."}`)+","+create("y", `{"title": "kept-neighbour."}`)).verdicts("applied")
	bo.look()
	ana.send(1, update("x", `{"notes": "gone-loser."}`))
	bo.send(1, update("x", `{"notes": "gone-winner."}`), update("x", `{"title": "Untitled", "notes": "gone-refused."}`),
		update("x", `{"depth_cm": "gone-invalid."}`), update("x", `{"nonsense": "gone-unencoded."}`),
	).verdicts("applied", "rule_refused", "invalid", "invalid")
	ana.send(5, photoOf("p1", "x", s.upload(north, "gone-photo.")), photoOf("p2", "x", "gone-deleted."), op("delete", "photos", "p2", ""),
		photoOf("p3", "x", s.upload(north, "kept-shared.")), photoOf("p4", "y", s.upload(north, "kept-shared.")),
		photoOf("p5", "x", "gone-unborn.")+","+update("missing", `{"notes": "kept-rejected."}`),
	).verdicts("applied", "applied", "applied", "applied", "applied", "record_missing")
	ana.fill()
	s.carry("x", north, south)
	bo.send(1, update("x", `{"notes": "gone-forwarded."}`), padding("first")).verdicts("applied", "applied")
	cleo.send(1, update("x", `{"title": "gone-excerpt."}`), create("z", `{"title": "kept-south."}`)).verdicts("applied", "applied")
	kept := []string{"kept-neighbour.", "kept-rejected.", "kept-shared.", "kept-south."}
	s.holdsIn("state", append(kept, "gone-first.", "gone-loser.", "gone-winner.", "gone-refused.", "gone-invalid.", "gone-unencoded.",
		"gone-photo.", "gone-deleted.", "gone-unborn.", "gone-forwarded.", "gone-excerpt.")...)

	ana.erase(north, "x").fails(model.Forbidden)
	s.erase(north, "nobody").fails(model.NoRecord)
	before := cleo.look().seen
	s.erase(north, "x").has(fmt.Sprintf(`{"spaces": [%q, %q]}`, south, north))
	s.erase(south, "x").has(`{"spaces": []}`)
	s.job(south, "x", 5).fails(model.NoRecord)
	s.get("/v1/spaces/" + south + "/changes?version=5&follow=false&after=" + before).says(`"erased":true`)
	s.holds(kept...)

	// Work that was done offline brings nothing back, and the part that concerns a record which has stayed is kept.
	bo.send(5, update("x", `{"notes": "gone-late."}`)+","+update("y", `{"notes": "kept-late."}`), create("x", `{"title": "gone-again."}`),
		photoOf("p6", "x", bo.upload(north, "gone-latephoto.")),
		update("y", `{"notes": "kept-after."}`),
	).verdicts("record_erased", "record_erased", "record_erased", "applied")
	s.holds(append(kept, "kept-late.", "kept-after.")...)
	eventually(t, "the unborn photo to be erased", func() bool {
		return strings.Contains(string(s.get("/v1/spaces/"+south+"/records/photos/p6?version=5").body), "has been erased")
	})
	bo.send(5, op("update", "photos", "p6", `{"url": "gone-orphan."}`)).verdicts("record_erased")
	s.holds(append(kept, "kept-late.", "kept-after.")...)
	bo.send(5, update("x", `{"notes": "gone-patched."}`), padding("second")).verdicts("record_erased", "applied")
	s.holdsIn("log", "kept-shared.") // by when the store has written its tables
	s.holds(append(kept, "kept-late.", "kept-after.")...)
	s.get("/v1/spaces/" + north + "/records/inspections/y/history?version=5").has(`{"complete": true}`).says("kept-neighbour.")
	for _, path := range []string{"log", "rejections", "conflicts?version=5", "changes?version=1&follow=false"} {
		if got := s.get("/v1/spaces/" + north + "/" + path); got.status != 200 || strings.Contains(string(got.body), "gone-") {
			t.Errorf("%s answers %.2000s", path, got.body)
		}
	}
	var listed []string
	for after := new(string); after != nil; {
		page := must.Get(s.client().Erasures(t.Context(), *after))
		for _, e := range page.Erasures {
			listed = append(listed, strings.Join([]string{e.Home, e.Collection, e.ID, e.Subject}, " "))
		}
		after = page.Next
	}
	want := []string{north + " inspections x ops"}
	for _, id := range []string{"p1", "p2", "p3", "p5", "p6"} {
		want = append(want, north+" inspections.photos "+id+" ops")
	}
	if slices.Sort(listed); !slices.Equal(listed, want) {
		t.Errorf("the list is %q", listed)
	}
}

func TestAnErasedFieldLeavesNoValueInAnyFileOfAnyNode(t *testing.T) {
	t.Parallel()
	s, spaces := startSite(t), crews(t)
	ana, bo, cleo := s.desk("ana", spaces[0]), s.desk("bo", spaces[0]), s.desk("cleo", spaces[1])
	ana.send(1, create("x", `{"title": "kept-title.", "fax": "gone-first."}`))
	bo.send(1, update("x", `{"fax": "gone-conflict."}`), update("missing", `{"fax": "gone-rejected.", "notes": "kept-rejected."}`))
	ana.fill()
	ana.send(1, update("x", `{"fax": "gone-tail.", "notes": "kept-notes."}`))
	cleo.send(1, create("y", fmt.Sprintf(`{"title": "kept-other.", "fax": %q}`, s.upload(cleo.space, "gone-file."))))
	kept := []string{"kept-title.", "kept-rejected.", "kept-notes.", "kept-other."}
	s.holdsIn("state", append(kept, "gone-first.", "gone-conflict.", "gone-rejected.", "gone-tail.", "gone-file.")...)

	erase := func(field string) answer {
		return s.do("POST", "/v1/admin/catalog/erase", fmt.Sprintf(`{"version": 1, "field": %q}`, field))
	}
	s.do("POST", "/v1/admin/catalog/retire", `{"version": 1}`).has(`{}`)
	erase("inspections.fax").fails(model.Refused).says("version 2 is not retired")
	s.do("POST", "/v1/admin/catalog/retire", `{"version": 2}`).has(`{}`)
	erase("inspections.address").fails(model.Refused).says("inspections.site.street")
	erase("inspections.fax").has(`{"results": [{"changed": true}]}`)
	erase("inspections.fax").has(`{"results": [{"changed": false}]}`)
	s.holds(kept...)
	s.job(ana.space, "x", 5).has(`{"title": "kept-title.", "notes": "kept-notes."}`)
}

func TestErasureReachesEverySpaceOfARecordThatWentRoundInCircles(t *testing.T) {
	t.Parallel()
	s, spaces := start(t), crews(t)
	s.desk("ana", spaces[0]).send(1, create("x", `{"title": "gone-first."}`))
	route := []int{0, 1, 2, 0, 2, 1}
	for i := range route[1:] {
		s.desk("bo", spaces[route[i]]).look()
		s.carry("x", spaces[route[i]], spaces[route[i+1]])
	}
	s.erase(spaces[0], "x").has(`{}`)
	for _, space := range spaces {
		s.desk("bo", space).send(1, create("x", `{"title": "gone-again."}`)).verdicts("record_erased")
		if log := s.get("/v1/spaces/" + space + "/log").has(`{}`); strings.Contains(string(log.body), "gone-") {
			t.Errorf("the log of %s is %s", space, log.body)
		}
	}
}

// The edit is kept where its first record is, and that space has never had the second.
func TestErasureReachesAnEditThatWasPartedInAnotherSpace(t *testing.T) {
	t.Parallel()
	s, spaces := startSite(t), crews(t)
	ana := s.desk("ana", spaces[0])
	ana.send(1, create("goes", `{"title": "Pump"}`), create("x", `{"title": "Pump"}`), create("y", `{"title": "Pump"}`))
	s.carry("goes", spaces[0], spaces[1])
	s.desk("bo", spaces[1]).send(1, create("x", `{"title": "kept-namesake."}`)).verdicts("applied")
	cleo, follower := s.device(spaces[0]), s.follower(spaces[1], 5).begin()
	s.erase(spaces[0], "y").has(`{}`)
	for _, id := range []string{"x", "y"} {
		cleo(update("goes", `{"notes": "kept-`+id+`."}`), update(id, `{"notes": "gone-`+id+`."}`))
	}
	s.erase(spaces[0], "x").has(`{}`)
	s.holds("kept-namesake.", "kept-x.", "kept-y.")
	s.job(spaces[1], "x", 5).has(`{"title": "kept-namesake."}`)
	follower.trusting = true
	follower.agrees(follower.view(), "a follower of the namesake")
}

// device returns a way to send edits as a device does, each of some ops.
func (s *server) device(space string) func(ops ...string) {
	t, seq := s.node.Shards.Translator(), uint64(0)
	return func(ops ...string) {
		seq++
		edit := wire.Edit{Ops: must.Get(lower.Resolve(t, 1, decode[[]lens.NamedOp]([]byte("["+strings.Join(ops, ",")+"]"))))}
		run := wire.Run{Space: space, Writer: 1, Seq: seq, Version: 1, Fingerprint: t.Catalog().Version(1).Fingerprint, Edits: wire.MakeEdits(string(edit.Append(nil)))}
		must.Get(s.node.Shards.Submit(s.t.Context(), routing.Submission{Subject: "cleo", Author: "tablet", Caller: 1, Runs: []routing.Run{{Run: run}}}))
	}
}

func TestAnAdminCanApplyWhatAnErasureHasLeftOfAnEdit(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("x", `{"title": "Pump"}`), create("y", `{"title": "Pump"}`))
	s.erase("north:crew", "x").has(`{}`)
	s.write(1, "w", 3, update("x", `{"notes": "gone-a."}`)+","+update("y", `{"notes": "Work"}`), update("x", `{"notes": "gone-b."}`)).verdicts("record_erased", "record_erased")
	kept := decode[model.Rejections](s.get(crew + "/rejections").omits("gone-").body).Rejections
	s.do("POST", fmt.Sprintf("%s/rejections/%d/apply", adminCrew, kept[0].Position), `{}`).has(`{}`)
	s.do("POST", fmt.Sprintf("%s/rejections/%d/apply", adminCrew, kept[1].Position), `{}`).fails(model.Refused)
	s.job("north:crew", "y", 1).has(`{"notes": "Work"}`)
}

// quickErasure has a node look for unfinished erasures many times a second.
func quickErasure(config *node.Config) { config.EraseWithin = 20 * time.Second }

// keepsNo waits until the rejected edits of a space lack some text, and returns them.
func (s *server) keepsNo(space, text string) (kept answer) {
	s.t.Helper()
	eventually(s.t, "the rejected edits to lose "+text, func() bool {
		kept = s.get("/v1/spaces/" + space + "/rejections")
		return !strings.Contains(string(kept.body), text)
	})
	return kept
}

func TestARejectedEditOfAnySizeIsKeptInASpaceWithAnErasedRecord(t *testing.T) {
	t.Parallel()
	s, spaces := start(t, quickErasure), crews(t)
	for i, count := range []int{4000, 20_000} { // the first has no more ops than an edit may
		ana := s.desk("ana", spaces[i])
		ana.send(1, create("x", `{"title": "Pump"}`))
		s.erase(ana.space, "x").has(`{}`)
		ops := []string{update("x", `{"notes": "gone-large."}`), update("y", fmt.Sprintf(`{"nonsense": "kept-%d."}`, count))}
		for i := range count {
			ops = append(ops, update(fmt.Sprint(i), `{}`))
		}
		ana.do("POST", "/v1/spaces/"+ana.space+"/edits", `{"version": 1, "writer": "large", "edits": [{"seq": 1, "ops": [`+strings.Join(ops, ",")+`]}]}`).
			verdicts([]string{"invalid", "too_large"}[i])
		s.keepsNo(ana.space, "gone-").says(fmt.Sprintf("kept-%d.", count))
	}
}

func TestAnEntityIsNotErasedWhileRecordsImplyIt(t *testing.T) {
	t.Parallel()
	s := startTwoVersions(t, `{create: orders, fields: {customer: string}}`,
		`{extract: orders, key: customer, into: customers, reference: customer_id}, {add: customers.note, type: string}`)
	s.write(1, "old", 1, op("create", "orders", "a", `{"customer": "c7"}`), op("create", "orders", "b", `{"customer": "c8"}`)).verdicts("applied", "applied")
	const c7, c8 = crew + "/records/customers/c7", crew + "/records/customers/c8"
	s.do("POST", c7+"/erase?version=2", "").says("made from the orders")
	s.write(2, "new", 1, op("update", "customers", "c7", `{"note": "Has a dog"}`), op("update", "customers", "c8", `{"note": "Has a cat"}`)).verdicts("applied", "applied")
	s.do("POST", c7+"/erase?version=2", "").says("made from the orders")
	s.get(c7 + "?version=2").has(`{"note": "Has a dog"}`)

	must.Get(s.client().EraseRecord(t.Context(), "north:crew", "orders", "a", 2, model.Erase{}))
	must.Get(s.client().EraseRecord(t.Context(), "north:crew", "customers", "c7", 2, model.Erase{}))
	s.get(c7 + "?version=2").says("no_record")

	must.Get(s.client().EraseRecord(t.Context(), "north:crew", "customers", "c8", 2, model.Erase{Reserve: true}))
	s.get(c8 + "?version=2").has(`{"note": null}`)
}
