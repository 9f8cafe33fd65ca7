package api_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

func (s *server) move(id, from, to string) answer {
	s.t.Helper()
	return s.do("POST", "/v1/spaces/"+from+"/records/inspections/"+id+"/move?version=1", fmt.Sprintf(`{"to": %q}`, to))
}

// tour moves a record from each of some spaces to the next.
func (s *server) tour(id string, spaces ...string) {
	s.t.Helper()
	for i, to := range spaces[1:] {
		s.move(id, spaces[i], to).has(`{}`)
	}
}

// freeze begins a move, and leaves it for the leader to find.
func (s *server) freeze(id, from, to string) { s.freezeIn(1, "inspections", id, from, to) }

func (s *server) freezeIn(version uint32, collection, id, from, to string) {
	key := lens.Key{Table: s.node.Shards.Translator().Catalog().Version(version).Table(collection).Slot, ID: id}
	must.Do(s.t, s.node.Leader.Do(s.t.Context(), s.node.Shards.Of(from), from, func(tx *lead.Tx) error {
		move.Freeze(tx, move.Move{To: to, Follows: true}, move.Below(tx.View, lens.Address{Key: key, Home: tx.Record(key.Table, key.ID).Home}))
		return nil
	}))
}

func TestMoves(t *testing.T) {
	t.Parallel()
	node := start(t, func(config *node.Config) { config.Quotas = quota.Quotas{Space: 16 << 20} })
	run := func(name string, test func(s *server, a, b, c string)) {
		t.Run(name, func(t *testing.T) {
			spaces := crews(t)
			test(node.in(t), spaces[0], spaces[1], spaces[2])
		})
	}

	// The space that the edit skips has the records that it must not reach, or has sent them on ahead.
	for name, skips := range map[string]bool{"a late edit": false, "one that skips a space": true} {
		run(name+" reaches only what has moved", func(s *server, a, b, c string) {
			s.desk("bo", a).send(1, create("older", `{"title": "Older"}`), photo("old", "older", ""))
			s.move("older", a, b).has(`{}`)
			mallory, cleo := s.desk("mallory", a), s.desk("cleo", b)
			cleo.send(1, create("ahead", `{"title": "Ours"}`), photo("first", "ahead", ""))
			s.move("ahead", b, c).has(`{}`)
			mallory.send(1, create("x", `{"title": "Pump"}`), create("y", `{"title": "Valve"}`), photo("mine", "x", ""))
			cleo.send(1, create("private", `{"title": "Ours"}`), photo("theirs", "private", ""), create("away", `{"title": "Ours"}`), photo("far", "away", ""))
			mallory.look()
			s.move("x", a, b).has(`{}`)
			s.move("y", a, b).has(`{}`)
			s.move("away", b, c).has(`{}`)
			cleo.send(1, photo("shared", "x", ""))
			if skips {
				s.move("x", b, c).has(`{}`)
				s.move("y", b, c).has(`{}`)
			}
			others := func() string {
				return string(s.job(b, "private", 1).body) + string(s.job(b, "older", 1).body) + string(s.job(c, "away", 1).body)
			}
			under := func(id, parent string) string {
				return fmt.Sprintf(`{"op": "update", "collection": "inspections.photos", "id": %q, "parent": %q}`, id, parent)
			}
			before := others()
			for _, ops := range []string{
				op("delete", "inspections.photos", "theirs", ""), photo("old", "x", ""),
				under("mine", "private"), under("mine", "away"), under("mine", "ahead"),
			} {
				if mallory.send(1, ops).holds(`{"verdicts": [{}]}`); others() != before {
					s.t.Fatalf("%s has changed %s to %s", ops, before, others())
				}
			}
			if after := others(); after != before {
				s.t.Errorf("the records were %s, and are %s", before, after)
			}
			for _, ops := range []string{photo("new", "x", ""), under("new", "y"), under("new", "x"), under("mine", "y")} {
				mallory.send(1, ops).holds(`{"verdicts": [{"status": "applied"}]}`)
			}
		})
	}

	run("late edits keep their order across records", func(s *server, a, b, _ string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": ""}`), create("y", `{"title": ""}`), create("stays", `{"title": ""}`))
		ana.look()
		s.move("x", a, b).has(`{}`)
		s.move("y", a, b).has(`{}`)
		var edits []string
		for i := range 40 {
			edits = append(edits, update("xy"[i%2:][:1], fmt.Sprintf(`{"title": "late %02d"}`, i)))
		}
		ana.send(1, edits...)
		if logged := regexp.MustCompile(`late \d+`).FindAllString(string(s.get("/v1/spaces/"+b+"/log").body), -1); len(logged) != 40 || !slices.IsSorted(logged) {
			s.t.Errorf("the new space's log has %q", logged)
		}

		s.do("POST", "/v1/admin/spaces/"+b+"/quarantine", `{"quarantined": true}`).has(`{}`)
		ana.do("POST", "/v1/spaces/"+a+"/edits", fmt.Sprintf(`{"version": 1, "writer": "other", "edits": [{"seq": 1, "ops": [%s]}, {"seq": 2, "ops": [%s]}]}`,
			update("x", `{"title": "first"}`), update("stays", `{"title": "second"}`))).fails(model.Quarantined)
		s.job(a, "stays", 1).has(`{"title": ""}`)
	})

	run("late edits skip the spaces between, and keep their order", func(s *server, a, b, c string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": ""}`), create("y", `{"title": ""}`), create("stays", `{"title": ""}`))
		ana.look()
		s.tour("x", a, b, c, a, c, b, a, b, c, b, a)
		s.tour("y", a, c, b, a)
		var edits []string
		for i := range 40 {
			edits = append(edits, update([]string{"x", "y", "stays", "x"}[i%4], fmt.Sprintf(`{"title": "late %02d"}`, i)))
		}
		ana.send(1, edits...)
		if logged := regexp.MustCompile(`late \d+`).FindAllString(string(s.get("/v1/spaces/"+a+"/log").body), -1); len(logged) != 40 || !slices.IsSorted(logged) {
			s.t.Errorf("the last space's log has %q", logged)
		}
		for _, between := range []string{b, c} {
			if log := string(s.get("/v1/spaces/" + between + "/log").body); strings.Contains(log, `"via"`) {
				s.t.Errorf("%s has had to pass edits on: %s", between, log)
			}
		}
	})

	run("a child that skipped a space can be reached through it", func(s *server, a, b, c string) {
		ana, alsoAna := s.desk("ana", a), s.desk("ana", b)
		ana.send(1, create("x", `{"title": "Pump"}`))
		ana.look()
		s.tour("x", a, b)
		alsoAna.look()
		s.tour("x", b, c, a, c)
		ana.send(1, photo("p", "x", "")).verdicts("applied")
		s.tour("x", c, b)
		alsoAna.send(1, op("update", "inspections.photos", "p", `{"caption": "rust"}`)).verdicts("applied")
		s.job(b, "x", 1).has(`{"photos": [{"id": "p", "caption": "rust"}]}`)
	})

	run("the old space does not show a record that the new one may have changed", func(s *server, a, b, _ string) {
		s.desk("ana", a).send(1, create("x", `{"title": "old"}`), create("stays", `{"title": ""}`))
		s.freeze("x", a, b)
		s.job(a, "stays", 1).has(`{}`)
		s.job(a, "x", 1).fails(model.NoRecord).holds(fmt.Sprintf(`{"movedTo": %q}`, b))
	})

	run("a record takes all with it", func(s *server, a, b, _ string) {
		ana, bo := s.desk("ana", a), s.desk("bo", a)
		ana.send(1, create("x", `{"title": "Pump", "fax": "12", "address": "12 Elm, Dover, 19901"}`), create("stays", `{"title": "Valve"}`),
			photo("p1", "x", ""), photo("gone", "x", ""), op("delete", "inspections.photos", "gone", ""))
		bo.look()
		ana.look().send(5, update("x", `{"site": {"postcode": "19904"}, "inspectors": ["Ana", "Cy"], "notes": "Ana's"}`))
		bo.send(1, update("x", `{"address": "14 Elm, Dover, 19901"}, "base": {"address": "12 Elm, Dover, 19901"}`), update("x", `{"notes": "Bo's"}`))
		before := [2]string{string(s.job(a, "x", 1).has(`{"address": "14 Elm, Dover, 19904"}`).body), string(s.job(a, "x", 5).body)}

		first := s.move("x", a, b).has(fmt.Sprintf(`{"from": %q, "to": %q}`, a, b))
		s.move("x", a, b).has(string(first.body))
		s.job(a, "x", 1).fails(model.NoRecord).holds(fmt.Sprintf(`{"movedTo": %q}`, b))
		s.get("/v1/spaces/" + a + "/records/photos?version=5").has(`{"records": []}`)
		s.job(a, "stays", 1).has(`{}`)
		s.job(b, "x", 1).has(before[0])
		s.job(b, "x", 5).has(before[1])
		s.desk("cy", b).look().send(1, op("restore", "inspections.photos", "gone", "")).verdicts("applied")
		conflict := `[{"lost": {"subject": "ana", "value": "Ana's"}, "won": {"subject": "bo"}}]`
		s.conflictsIn(b).has(`{"conflicts": ` + conflict + `}`)
		history := s.get("/v1/spaces/" + b + "/records/inspections/x/history?version=1").has(`{"complete": false, "conflicts": ` + conflict + `}`)
		if page := decode[model.History](history.body); page.History[0].MovedFrom != a || page.Earlier[0].Subject != "ana" {
			s.t.Errorf("the history does not say where the record came from, and who wrote it: %s", history.body)
		}
		s.move("x", b, a).has(`{}`)
		s.conflictsIn(a).has(`{"conflicts": ` + conflict + `}`)
	})

	// Wherever the record has gone meanwhile, the outcome is as if it had stayed.
	for name, route := range map[string][]int{"one move": {1}, "two moves": {1, 2}, "a move back": {1, 0}, "round and round": {1, 0, 2, 1, 2}} {
		run("late edits after "+name, func(s *server, a, b, c string) {
			spaces := []string{a, b, c}
			office, ana := s.desk("office", a), s.desk("ana", a)
			office.send(1, create("x", `{"title": "Pump", "notes": "old", "fax": "1"}`), create("stays", `{"title": "Valve"}`))
			ana.look()
			office.send(1, update("x", `{"fax": "2"}`))
			at := a
			for _, next := range route {
				s.move("x", at, spaces[next]).has(`{}`)
				at = spaces[next]
			}
			s.desk("cy", at).look().send(1, update("x", `{"inspector": "Cy"}`)).verdicts("applied")

			ana.send(1, update("x", `{"notes": "1"}`), photo("p", "x", ""), update("stays", `{"notes": "here"}`),
				update("x", `{"notes": "2", "fax": "3"}`), update("stays", `{"fax": "both"}`), update("never", `{}`),
				op("update", "inspections.photos", "p", `{"caption": "rust"}`),
			).verdicts("applied", "applied", "applied", "applied", "applied", "record_missing", "applied")
			ana.send(1, update("x", `{"inspector": "Ana"}`), op("update", "inspections.photos", "p", `{"url": "q"}`)).verdicts("applied", "applied")
			s.job(at, "x", 1).has(`{"title": "Pump", "notes": "2", "fax": "3", "inspector": "Ana", "photos": [{"url": "q", "caption": "rust"}]}`)
			s.job(a, "stays", 1).has(`{"notes": "here", "fax": "both"}`)
			s.conflictsIn(at).has(`{"conflicts": [{"fields": ["fax"], "lost": {"subject": "office"}, "won": {"subject": "ana"}},
				{"fields": ["inspector"], "lost": {"subject": "cy"}, "won": {"subject": "ana"}}]}`)
			for _, other := range spaces {
				if other != at {
					s.job(other, "x", 1).fails(model.NoRecord)
				}
			}
		})
	}

	run("an edit whose records have parted is rejected whole", func(s *server, a, b, _ string) {
		ana := s.desk("ana", a)
		ana.send(1, create("stays", `{"title": "Pump"}`), create("goes", `{"title": "Valve"}`))
		ana.look()
		s.tour("goes", a, b)
		ana.send(1, update("stays", `{"notes": "leak"}`)+","+update("goes", `{"notes": "leak"}`)).verdicts("parted")
		s.job(a, "stays", 1).has(`{"notes": null}`)
		s.job(b, "goes", 1).has(`{"notes": null}`)
	})

	run("only those who had used the old space follow a record out of it", func(s *server, a, b, c string) {
		writer, reader, newcomer := s.desk("writer", a), s.desk("reader", a), s.desk("newcomer", a)
		writer.send(1, create("x", `{"title": "Pump"}`), create("y", `{"title": "Pump"}`))
		reader.look()
		onlooker := &desk{server: s.as(auth.Grant{Subject: "onlooker", Read: []string{a}}), space: a, name: "viewer", seen: "0"}
		onlooker.look().send(1, update("x", `{"notes": "theirs"}`))
		s.tour("x", a, b, c)

		newcomer.look().send(1, create("own", `{"title": "Valve"}`), update("x", `{"notes": "theirs"}`), photo("q", "x", "")).
			verdicts("applied", "forbidden", "forbidden")
		s.desk("onlooker", a).send(1, update("x", `{"notes": "theirs"}`)).verdicts("forbidden")
		writer.send(1, update("x", `{"title": "Big pump"}`)).verdicts("applied")
		reader.send(1, photo("p", "x", "")).verdicts("applied")
		newcomer.send(1, op("delete", "inspections.photos", "p", "")).verdicts("forbidden")
		s.job(c, "x", 1).has(`{"title": "Big pump", "notes": null, "photos": [{"id": "p"}]}`)
		s.get("/v1/spaces/" + c + "/rejections").has(`{"rejections": [{"subject": "newcomer"}, {"subject": "onlooker"}, {"subject": "newcomer"}]}`)

		s.tour("y", a, b)
		newcomer.send(1, update("y", `{"notes": "mine"}`)).verdicts("applied")
	})

	run("writers can be cut off and their edits are kept", func(s *server, a, b, c string) {
		cutOff := func(id, from, to string) {
			s.do("POST", "/v1/spaces/"+from+"/records/inspections/"+id+"/move?version=1", fmt.Sprintf(`{"to": %q, "cutOff": true}`, to)).has(`{"cutOff": true}`)
		}
		contractor := s.desk("contractor", a)
		contractor.send(1, create("x", `{"title": "Pump"}`), create("y", `{"title": "Pump"}`), create("z", `{"title": "Pump"}`), photo("p", "x", ""))
		cutOff("x", a, b)
		contractor.look().send(1, update("x", `{"notes": "mine"}`), op("delete", "inspections.photos", "p", ""), photo("q", "x", "")).
			verdicts("forbidden", "forbidden", "forbidden")
		s.job(b, "x", 1).has(`{"notes": null, "photos": [{"id": "p"}]}`)
		both := &desk{server: s.as(auth.Grant{Subject: "both", Write: []string{a, b}}), space: a, name: "both", seen: "0"}
		both.send(1, update("x", `{"fax": "1"}`), photo("r", "x", "")).verdicts("applied", "applied")
		contractor.send(1, op("delete", "inspections.photos", "r", "")).verdicts("forbidden")
		for _, name := range []string{b, a} {
			kept := decode[model.Rejections](s.get("/v1/spaces/" + name + "/rejections").has(`{}`).body).Rejections[0]
			s.do("POST", fmt.Sprintf("/v1/admin/spaces/%s/rejections/%d/apply", name, kept.Position), `{}`).has(`{}`)
		}
		s.job(b, "x", 1).has(`{"notes": "mine", "photos": [{"id": "p"}, {"id": "r"}, {"id": "q"}]}`)

		// They can be cut off after the move, or by a later one.
		s.tour("y", a, b)
		s.tour("z", a, b)
		contractor.send(1, photo("s", "y", ""), update("z", `{"notes": "mine"}`)).verdicts("applied", "applied")
		cutOff("y", a, b)
		cutOff("z", b, c)
		contractor.send(1, update("y", `{"notes": "mine"}`), op("delete", "inspections.photos", "s", ""), update("z", `{"notes": "again"}`)).
			verdicts("forbidden", "forbidden", "forbidden")
	})

	run("a late entry skips the spaces that its parent has left", func(s *server, a, b, c string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": "Pump"}`))
		s.tour("x", a, b, c)
		must.Get(s.client().Quarantine(s.t.Context(), b, true))
		ana.send(1, photo("p", "x", "")).verdicts("applied")
		s.job(c, "x", 1).has(`{"photos": [{"id": "p"}]}`)
		must.Get(s.client().Quarantine(s.t.Context(), b, false))
	})

	run("to apply an edit again restores its record where it now is", func(s *server, a, b, _ string) {
		s.desk("ana", a).send(1, create("x", `{"title": "Pump"}`), photo("p", "x", ""), op("delete", "inspections.photos", "p", ""),
			op("update", "inspections.photos", "p", `{"caption": "rust"}`)).verdicts("applied", "applied", "applied", "record_deleted")
		s.tour("x", a, b)
		for range 2 {
			s.do("POST", "/v1/admin/spaces/"+a+"/rejections/4/apply", `{}`).fails(model.Refused)
		}
		s.do("POST", "/v1/admin/spaces/"+a+"/rejections/4/apply", `{"restore": true}`).has(`{}`)
		s.job(b, "x", 1).has(`{"photos": [{"caption": "rust"}]}`)
	})

	run("a second try restores a parent that has moved, though the edit does not name it", func(s *server, a, b, _ string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": "Pump"}`), photo("p", "x", ""), op("delete", "inspections", "x", ""),
			op("update", "inspections.photos", "p", `{"caption": "rust"}`), op("restore", "inspections", "x", "")).
			verdicts("applied", "applied", "applied", "record_deleted", "applied")
		s.tour("x", a, b)
		s.desk("cy", b).look().send(1, op("delete", "inspections", "x", ""))
		s.do("POST", "/v1/admin/spaces/"+a+"/rejections/4/apply", `{}`).fails(model.Refused)
		s.do("POST", "/v1/admin/spaces/"+a+"/rejections/4/apply", `{"restore": true}`).has(`{}`)
		s.job(b, "x", 1).has(`{"photos": [{"caption": "rust"}]}`)
	})

	run("an edit made after a move back does not overtake", func(s *server, a, b, _ string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": "Pump"}`))
		old := ana.look().seen
		s.move("x", a, b).has(`{}`)
		s.move("x", b, a).has(`{}`)
		edit := `{"seq": %d, "seen": %q, "ops": [%s]}`
		ana.do("POST", "/v1/spaces/"+a+"/edits", `{"version": 1, "writer": "ana", "edits": [`+fmt.Sprintf(edit, 2, old, update("x", `{"notes": "first"}`))+
			","+fmt.Sprintf(edit, 3, ana.look().seen, update("x", `{"notes": "second"}`))+`]}`).verdicts("applied", "applied")
		s.job(a, "x", 1).has(`{"notes": "second"}`)
	})

	run("a rejection in the new space is the verdict", func(s *server, a, b, _ string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": "Pump"}`))
		ana.look()
		s.move("x", a, b).has(`{}`)
		s.desk("cy", b).look().send(1, op("delete", "inspections", "x", ""))
		ana.send(1, update("no", `{}`), update("x", `{"notes": "GAS LEAK"}`), update("no", `{}`)).verdicts("record_missing", "record_deleted", "record_missing")
		kept := s.get("/v1/spaces/" + b + "/rejections").has(`{"rejections": [{"subject": "ana", "ops": [{"set": {"notes": "GAS LEAK"}}]}]}`)
		position := decode[model.Rejections](kept.body).Rejections[0].Position
		s.do("POST", fmt.Sprintf("/v1/admin/spaces/%s/rejections/%d/apply", b, position), `{"restore": true}`).has(`{}`)
		s.job(b, "x", 1).has(`{"notes": "GAS LEAK"}`)
	})

	run("lists keep their order", func(s *server, a, b, c string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": "Pump"}`), update("x", `{}`), update("x", `{}`), photo("1", "x", ""), photo("3", "x", ""))
		first, last := lens.BornKey(4*lens.MaxOps), lens.BornKey(5*lens.MaxOps)
		ana.look().send(1, photo("2", "x", first+"V"), photo("0", "x", "a0"), photo("2b", "x", lens.BornKey(5*lens.MaxOps-1)))
		s.move("x", a, b).has(`{}`)
		ana.send(1, photo("4", "x", last+"V")).verdicts("applied")
		s.desk("cy", b).send(1, photo("5", "x", ""))
		s.job(b, "x", 1).has(`{"photos": [{"id": "0"}, {"id": "1"}, {"id": "2"}, {"id": "2b"}, {"id": "3"}, {"id": "4"}, {"id": "5"}]}`)
		s.desk("dee", c).send(1, slices.Repeat([]string{create("z", `{"title": ""}`)}, 20)...)
		s.tour("x", b, c, a, b)
		ana.send(1, photo("1b", "x", first+"A"), photo("2a", "x", lens.BornKey(5*lens.MaxOps-2))).verdicts("applied", "applied")
		s.job(b, "x", 1).has(`{"photos": [{}, {"id": "1"}, {"id": "1b"}, {"id": "2"}, {"id": "2a"}, {"id": "2b"}, {"id": "3"}, {}, {}]}`)
	})

	run("the feeds show a delete and a create", func(s *server, a, b, _ string) {
		ana := s.desk("ana", a)
		ana.send(1, create("x", `{"title": "Pump", "address": "1 Elm, Ely, 5"}`), photo("p", "x", ""))
		ana.look().send(5, update("x", `{"site": {"city": "Hull"}}`))
		s.move("x", a, b).has(`{}`)
		ana.send(1, update("x", `{"notes": "late"}`))
		feed := func(space string) answer {
			got := s.get("/v1/spaces/" + space + "/changes?version=1&follow=false")
			got.body = []byte("[" + strings.ReplaceAll(strings.TrimSpace(string(got.body)), "\n", ",") + "]")
			return got
		}
		feed(a).has(fmt.Sprintf(`[{}, {}, {"ops": [{"set": {"address": "1 Elm, Hull, 5"}, "inexact": null}]},
			{"movedTo": %q, "subject": "ops", "ops": [{"op": "delete", "id": "x"}, {"op": "delete", "id": "p", "parent": "x"}]}]`, b))
		feed(b).has(fmt.Sprintf(`[{"movedFrom": %q, "ops": [{"op": "create", "set": {"title": "Pump", "address": "1 Elm, Hull, 5"}},
			{"op": "create", "id": "p", "parent": "x"}]}, {"via": %[1]q, "subject": "ana", "seq": 4, "ops": [{"set": {"notes": "late"}}]}]`, a))
		s.get("/v1/spaces/" + a + "/log").has(`{}`)
		s.get("/v1/spaces/" + b + "/log").has(`{}`)
	})

	run("access", func(s *server, a, b, _ string) {
		ana, reader := s.desk("ana", a), s.desk("only-read", a)
		ana.send(1, create("x", `{"title": "Pump"}`))
		reader.look()
		ana.move("x", a, b).fails(model.Forbidden)
		s.desk("cy", b).move("x", a, b).fails(model.Forbidden)
		s.as(auth.Grant{Subject: "dispatcher", Write: []string{a, b}}).move("x", a, b).has(`{}`)

		reader.send(1, update("x", `{"fax": "known"}`)).verdicts("applied")
		(&desk{server: s, space: a, name: "admin", seen: "0"}).send(1, update("x", `{"inspector": "admin"}`)).verdicts("applied")
		ana.server = s.as(auth.Grant{Subject: "ana"})
		ana.send(1, update("x", `{"notes": "dismissed"}`)).verdicts("forbidden")
		s.job(b, "x", 1).has(`{"notes": null, "fax": "known", "inspector": "admin"}`)
	})

	run("refusals leave the record where it is", func(s *server, a, b, c string) {
		ana := s.desk("ana", a)
		large := fmt.Sprintf(`{"notes": %q}`, strings.Repeat("n", 900<<10))
		ana.send(1, create("x", `{"title": "Pump"}`), photo("p", "x", ""), create("dead", `{"title": "-"}`), op("delete", "inspections", "dead", ""))
		s.desk("cy", b).send(1, create("y", `{"title": "Other"}`), photo("p", "y", ""))
		s.move("x", a, a).fails(model.BadRequest)
		s.move("x", a, "nowhere").fails(model.BadRequest)
		s.move("never", a, b).fails(model.NoRecord)
		s.move("dead", a, b).fails(model.NoRecord)
		s.do("POST", "/v1/spaces/"+a+"/records/photos/p/move?version=4", fmt.Sprintf(`{"to": %q}`, b)).fails(model.Refused)
		s.move("x", a, b).fails(model.IDTaken)
		for _, space := range []string{a, c} {
			s.do("POST", "/v1/admin/spaces/"+space+"/quarantine", `{"quarantined": true}`).has(`{}`)
			s.move("x", a, c).fails(model.Quarantined)
			s.do("POST", "/v1/admin/spaces/"+space+"/quarantine", `{"quarantined": false}`).has(`{}`)
		}
		full := s.desk("filler", c)
		for i := range 19 {
			full.send(1, create(fmt.Sprint(i), strings.Replace(large, "{", `{"title": "-", `, 1)))
		}
		s.move("x", a, c).fails(model.Refused)
		ana.send(1, update("x", `{"notes": "still here"}`)).verdicts("applied")
		s.job(a, "x", 1).has(`{"notes": "still here"}`)
	})
}
