package cli_test

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// These tests are of upserts to records that people work on too.

func (d importDesk) cursor() model.Cursor {
	_, at, err := d.client.Records(d.Context(), d.space, "parts", 1, "")
	must.Do(d, err)
	return at.Cursor
}

// writeAs applies an edit of somebody who has seen everything.
func (d importDesk) writeAs(writer string, version uint32, op lens.NamedOp) {
	d.Helper()
	edits := model.Edits{Version: version, Writer: writer + rand.Text()[:12], Edits: []model.Edit{{Seq: 1, Seen: d.cursor(), Ops: []lens.NamedOp{op}}}}
	if verdict := must.Get(d.client.Submit(d.Context(), d.space, edits))[0]; verdict.Status != model.Applied {
		d.Fatal(verdict.Reason)
	}
}

// work has a technician set some fields of a record.
func (d importDesk) work(version uint32, id string, set map[string]any) {
	d.Helper()
	d.writeAs("ana", version, lens.NamedOp{Op: "update", Collection: d.collection, ID: id, Set: set})
}

// upsert imports a file twice. The first run must open so many conflicts, each of which a technician loses, and the second must write nothing.
func (d importDesk) upsert(file string, conflicts int, flags ...string) {
	d.Helper()
	name, flags := "a.csv", append(flags, "--upsert")
	if strings.HasPrefix(file, "{") {
		name = "a.ndjson"
	}
	before := d.cursor()
	d.succeed(name, file, " 0 bad", flags...)
	version := uint32(1) // a version lists no conflict in a list that it lacks
	if slices.Contains(flags, "--version=2") {
		version = 2
	}
	opened := must.Get(d.client.Conflicts(d.Context(), d.space, version, 0)).Conflicts
	opened = slices.DeleteFunc(opened, func(c model.Conflict) bool { return max(c.Lost.Position, c.Won.Position) <= before.Position })
	for _, conflict := range opened {
		if !strings.HasPrefix(conflict.Lost.Author, "ana") {
			d.Errorf("%q gave a conflict that %s has lost", file, conflict.Lost.Author)
		}
	}
	if len(opened) != conflicts {
		d.Errorf("%q gave %d conflicts, and not %d: %+v", file, len(opened), conflicts, opened)
	}
	before = d.cursor()
	if d.succeed(name, file, "0 records imported, 0 updated", flags...); d.cursor().Position != before.Position {
		d.Errorf("%q wrote again", file)
	}
}

func TestAnUpsertLeavesWhatItsFileHasNotChanged(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,title,status,notes\nj,Valve,open,\n", 0)
		d.work(1, "j", map[string]any{"status": "done", "notes": "Made safe"})
		d.upsert("id,title,status,notes\nj,Valve 4,open,\n", 0)
		d.succeed("a.csv", "id,status\nj,open\n", "what others have written stays in 1 record", "--upsert")
		d.holds("{notes:Made safe,status:done,title:Valve 4}")
		d.upsert("id,title,status,notes\nj,Valve 4,none,\n", 1)
		d.holds("{notes:Made safe,status:none,title:Valve 4}")
	})
}

func TestAFileThatCatchesUpWithARecordBecomesItsBase(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,status\nj,open\n", 0)
		d.work(1, "j", map[string]any{"status": "done"})
		d.upsert("id,status\nj,done\n", 0)
		d.work(1, "j", map[string]any{"status": "none"})
		d.upsert("id,status\nj,done\n", 0)
		d.holds("{status:none}")
		d.upsert("id,status\nj,open\n", 1)
		d.holds("{status:open}")
	})
}

func TestAnUpsertOfARecordThatNoImportHasWrittenIsAConflict(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.writeAs("ana", 1, lens.NamedOp{Op: "create", Collection: "parts", ID: "j", Set: map[string]any{"title": "Tap", "litres": 1, "notes": "Mine"}})
		const file = "id,title,litres,notes,hours\nj,Valve,1,,2\n"
		d.upsert(file, 1)
		d.work(1, "j", map[string]any{"litres": 3})
		d.upsert(file, 0)
		d.holds("{hours:2,litres:3,notes:Mine,title:Valve}")
	})
}

func TestAProgramWhoseNameBeginsLikeAnImportsIsAnyOtherWriter(t *testing.T) {
	atDesk(t, func(d importDesk) {
		write := func(writer, status string) {
			op := lens.NamedOp{Op: "update", Collection: "parts", ID: "j", Set: map[string]any{"status": status}}
			must.Get(d.client.Submit(d.Context(), d.space, model.Edits{Version: 1, Writer: writer, Edits: []model.Edit{{Seq: 1, Ops: []lens.NamedOp{op}}}}))
		}
		d.upsert("id,status\nj,open\n", 0)
		write("import-from-billing", "done")
		d.upsert("id,status\nj,open\n", 0)
		d.holds("{status:done}")
		before := d.cursor()
		write("import-from-stores", "none")
		if opened := must.Get(d.client.Conflicts(d.Context(), d.space, 1, before.Position)).Conflicts; len(opened) != 1 {
			d.Errorf("one program overwrote another, with the conflicts %+v", opened)
		}
	})
}

func TestABaseIsReadAtTheVersionOfTheFile(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,title,litres\nj,5 High St; Leeds,2\n", 0)
		d.publish(2, `{split: parts.title, into: [street, city], separator: "; ", rest: street}, {rename: parts.litres, to: volume}`)
		d.work(2, "j", map[string]any{"city": "Hull", "volume": 3})
		d.upsert("id,title,litres\nj,7 High St; Leeds,2\n", 0)
		d.holds("{litres:3,title:7 High St; Hull}")
		d.upsert("id,street,city,volume\nj,9 High St,Leeds,2\n", 0, "--version=2")
		d.holds("{litres:3,title:9 High St; Hull}")
		d.upsert("id,street,city,volume\nj,9 High St,York,2\n", 1, "--version=2")
	})
}

func TestAnUpsertReplacesNoHiddenValueUnseen(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,active\nj,true\nk,false\n", 0)
		d.publish(2, `{convert: parts.active, to: {state: string}, up: 'active ? "on" : "off"', down: 'state != "off"'}`)
		d.work(2, "j", map[string]any{"state": "blocked"})
		d.work(2, "k", map[string]any{"state": "blocked"})
		d.upsert("id,active\nj,false\nk,true\n", 1)
		if record, _, err := d.client.Record(d.Context(), d.space, "parts", "k", 2); record["state"] != "blocked" {
			d.Errorf("a row that only agrees with its record gave %v: %v", record, err)
		}
	})
}

func TestAnUpsertMergesATextAndRecountsASum(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{alter: kits.notes, merge: text}")
		holds := func(notes string, stock int) {
			d.Helper()
			d.holds(fmt.Sprintf("{notes:%s,site:{city:null,street:null},steps:[],stock:%d,title:K}", notes, stock))
		}
		d.upsert("id,title,notes,stock\nk,K,Valve leaks,10\n", 0)
		d.work(1, "k", map[string]any{"notes": "Valve leaks badly", "stock": 7})
		d.upsert("id,title,notes,stock\nk,K,Old valve leaks,10\n", 0)
		holds("Old valve leaks badly", 7)
		d.upsert("id,title,notes,stock\nk,K,Old valve leaks,7\n", 0)
		holds("Old valve leaks badly", 7)
		d.work(1, "k", map[string]any{"stock": 6})
		d.upsert("id,title,notes,stock\nk,K,Old valve leaks,20\n", 1)
		holds("Old valve leaks badly", 20)
	})
}

func TestAnItemThatTheFileGainsFromARecordIsNotDoubled(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.tags, type: list, of: string}, {add: parts.uses, type: array, of: {name: string, count: int}}, {add: parts.checks, type: list, of: {name: string}}")
		row := func(tags, uses, checks string) string {
			return `{"id":"j","tags":[` + tags + `],"uses":[` + uses + `],"checks":[` + checks + `]}`
		}
		holds := func(want string) {
			d.Helper()
			record, _, err := d.client.Record(d.Context(), d.space, "parts", "j", 2)
			if got := fmt.Sprint(record["tags"], record["uses"], len(record["checks"].([]any))); got != want || err != nil {
				d.Errorf("got %s, and not %s: %v", got, want, err)
			}
		}
		d.upsert(row(`"a"`, `{"name":"Seal","count":1}`, `{"name":"Gas"}`), 0, "--version=2")
		d.work(2, "j", map[string]any{"uses": []any{map[string]any{"name": "Seal", "count": 2}, map[string]any{"name": "Bolt"}}})
		d.writeAs("ana", 2, lens.NamedOp{Op: "create", Collection: "parts.tags", ID: "x", Parent: "j", Set: map[string]any{"value": "x"}})
		d.writeAs("ana", 2, lens.NamedOp{Op: "create", Collection: "parts.checks", ID: "c", Parent: "j", Set: map[string]any{"name": "Water"}})
		caughtUp := row(`"a","x","b"`, `{"name":"Seal","count":2},{"name":"Bolt"},{"name":"Pipe"}`, `{"name":"Gas"},{"name":"Water"},{"name":"Air"}`)
		d.upsert(caughtUp, 0, "--version=2")
		holds("[a x b] [map[count:2 name:Seal] map[name:Bolt] map[name:Pipe]] 3")
		d.work(2, "j", map[string]any{"uses": []any{map[string]any{"name": "Seal", "count": 3}, map[string]any{"name": "Bolt"}}})
		d.writeAs("ana", 2, lens.NamedOp{Op: "delete", Collection: "parts.checks", ID: "c"})
		d.upsert(caughtUp, 0, "--version=2")
		holds("[a x b] [map[count:3 name:Seal] map[name:Bolt]] 2")
	})
}

func TestAnUpsertOfAnArraysItemsLeavesWhatOthersDidToThem(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "depots"
		d.publish(2, "{extract: depots.shelves, parent: depot}")
		d.succeed("a.csv", "id\nd\ne\n", "2 records imported")
		flags := []string{"--version=2", "--collection=shelves"}
		d.upsert("id,depot,name\n1,d,top\n2,d,mid\n3,d,low\n", 0, flags...)
		d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "shelves", ID: "1", Set: map[string]any{"name": "mine"}})
		d.writeAs("ana", 2, lens.NamedOp{Op: "delete", Collection: "shelves", ID: "3"})
		d.upsert("id,depot,name\n1,d,top\n2,d,wide\n3,d,low\n", 0, flags...)
		d.holds("{shelves:[{name:mine},{name:wide}],visits:[]} {visits:[]}")
		d.refuse("a.csv", "id,depot,name\n3,d,lower\n", "somebody has deleted", append(flags, "--upsert")...)
		d.upsert("id,depot,name\n1,d,top\n2,e,wide\n", 0, flags...)
		d.upsert("id,depot,name\n1,e,top\n", 0, flags...)
		d.shows("shelves", "1", "name", "mine")
		d.shows("shelves", "1", "depot", "e")
	})
}

func TestAnUpsertUndoesNoDeleteOrMoveOfAnItem(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const file = `{"id":"a","title":"A","steps":[{"id":"1","label":"cut"},{"id":"2","label":"weld"}]}` + "\n" + `{"id":"b","title":"B","steps":[]}`
		d.upsert(file, 0)
		d.writeAs("ana", 1, lens.NamedOp{Op: "delete", Collection: "kits.steps", ID: "1"})
		d.writeAs("ana", 1, lens.NamedOp{Op: "update", Collection: "kits.steps", ID: "2", Parent: "b"})
		before := d.records()
		d.upsert(file, 0)
		d.holds(before)
		for _, label := range []string{"cut", "weld"} {
			d.refuse("a.ndjson", strings.Replace(file, label, "glue", 1), "which somebody has deleted, moved or hidden", "--upsert")
		}
		d.writeAs("ana", 1, lens.NamedOp{Op: "delete", Collection: "kits", ID: "a"})
		d.upsert(file, 0)
		d.refuse("a.ndjson", strings.Replace(file, "A", "C", 1), `it changes the record "a", which somebody has deleted`, "--upsert")
	})
}

func TestEachItemWithHiddenValuesThatAnUpsertDropsIsAConflict(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		d.publish(2, "{add: kits.steps.photo, type: string}")
		d.upsert(`{"id":"k","title":"K","steps":[{"id":"1"},{"id":"2"},{"id":"3"}]}`, 0)
		for _, id := range []string{"1", "2"} {
			d.writeAs("ana", 2, lens.NamedOp{Op: "update", Collection: "kits.steps", ID: id, Set: map[string]any{"photo": "a.jpg"}})
		}
		d.upsert(`{"id":"k","title":"K","steps":[]}`, 2)
	})
}

func TestAChangeFollowsItsRecordToAnotherSpace(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,title,status\nj,Valve,open\n", 0)
		d.work(1, "j", map[string]any{"title": "Mended"})
		far := d.moved("j").moved("j")
		d.succeed("a.csv", "id,title,status\nj,Valve,open\n", "1 already there")
		d.refuse("a.csv", "id,title,status\nj,Valve,done\n", "values that are not stored")
		d.succeed("a.csv", "id,title,status\nj,Valve,done\n", "1 updated", "--upsert")
		far.holds("{status:done,title:Mended}")
		far.upsert("id,title,status\nj,Valve,done\n", 0)
		d.refuse("a.csv", "id,crew,status\nj,a,open\nj,a-next-next,done\n", "its record has moved to north:a-next-next, where line 3", "--upsert", "--space=north:{crew}")
	})
}

func TestAChangeIsBadIfItMayNotFollowItsRecord(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.upsert("id,status\nj,open\n", 0)
		far := d.moved("j")
		proxy := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(d.client.URLs[0])))
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !strings.Contains(r.URL.Path, far.space) {
				proxy.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusForbidden)
			must.Do(d, json.NewEncoder(w).Encode(model.Forbidden.With("the token does not allow that")))
		}))
		defer front.Close()
		d.client = admin.New(front.URL, "")
		d.refuse("a.csv", "id,status\nj,done\n", "line 2: its record has moved to "+far.space, "--upsert")
		d.succeed("a.csv", "id,status\nj,open\n", "1 already there")
		far.holds("{status:open}")
	})
}

func TestARowThatChangesItsSpaceMakesNoTwin(t *testing.T) {
	atDesk(t, func(d importDesk) {
		const byCrew = "--space=north:{crew}"
		d.succeed("a.csv", "id,crew,title\nj,a,Valve\n", "1 record imported", byCrew)
		b := d
		b.space = "north:b"
		b.refuse("a.csv", "id,crew,title\nj,b,Valve\n", `north:a has a record with the id "j"`, byCrew)
		b.refuse("a.csv", "id,title\nj,Valve\n", `north:a has a record with the id "j"`, "--upsert")
		b.refuse("a.csv", "id,title\nj,Valve\n", `north:a has a record with the id "j"`)
		must.Get(d.client.Move(d.Context(), d.space, "parts", "j", 1, b.space))
		b.succeed("a.csv", "id,crew,title\nj,b,Valve\n", "1 already there", byCrew, "--upsert")
		d.succeed("a.csv", "id,crew,title\nj,c,Pump\nj,b,Valve\n", "1 record imported, 1 already there", byCrew)
		d.succeed("a.csv", "id,crew,title\nj,d,Tap\n", "1 record imported", byCrew, "--twins=new")
	})
}

func TestANewRowIsBadIfItsTokenCannotLookForItsID(t *testing.T) {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	must.Do(t, auth.GenerateKey(key))
	urls := localtest.Start(t, local.Config{Shards: 1, AuthKey: key}).URLs()
	sign := func(grant auth.Grant) string {
		grant.Subject, grant.Expires = "office", time.Now().Add(time.Hour)
		return must.Get(must.Get(auth.NewSigner(key)).Sign(auth.Claims{Grant: grant}))
	}
	client := &admin.Client{URLs: urls, Token: sign(auth.Grant{Admin: true}), Patience: patience}
	must.Get(client.Publish(t.Context(), model.File{Name: "001.yaml", Source: partsMigration}))
	d := importDesk{t, localtest.Binary(t), "north:a", "parts", client}
	d.succeed("a.csv", "id,title\nj,Valve\n", "1 record imported", "--token="+client.Token)

	d.space = "north:b"
	own := "--token=" + sign(auth.Grant{Write: []string{d.space}})
	wide := "--token=" + sign(auth.Grant{Write: []string{d.space}, Read: []string{"north:*"}})
	for _, id := range []string{"j", "k"} { // the answer does not tell which of them another space has
		d.refuse("a.csv", "id,title\n"+id+",Valve\n", "use one that may read north:*, or give --twins new", own)
	}
	d.refuse("a.csv", "id,crew,title\nj,b,Valve\n", "may read north:*", own, "--space=north:{crew}")
	d.refuse("a.csv", "id,title\nj,Valve\n", `north:a has a record with the id "j"`, wide)
	d.succeed("a.csv", "id,title\nk,Pump\n", "1 record imported", wide)
	d.succeed("a.csv", "id,title\nl,Tap\n", "1 record imported", own, "--twins=new")
	d.succeed("a.csv", "id,title\nl,Tap 2\n", "1 updated", own, "--upsert")
	d.succeed("a.csv", "title\nSeal\n", "1 record imported", own)
}

func TestANullIsStoredOrReported(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const inItem = `{"id":"k","title":"K","steps":[{"id":"1","label":null,"done":null}]}`
		d.refuse("a.ndjson", `{"id":"k","title":"K","stock":null}`, "stock of kits cannot be null")
		d.refuse("a.csv", "id,title,stock\nk,K,NULL\n", "stock of kits cannot be null", "--upsert")
		d.refuse("a.ndjson", inItem, "done of kits.steps cannot be null")
		for _, says := range []string{"1 record imported", "1 already there"} {
			d.succeed("a.ndjson", inItem, says, "--null-is-default")
		}
		d.holds("{site:{city:null,street:null},steps:[{done:false,id:1,label:null}],stock:5,title:K}")

		d.collection = "parts"
		d.publish(2, "{add: parts.label, type: string, from: title.upperAscii()}")
		d.upsert(`{"id":"1","title":"a","label":null}`+"\n"+`{"id":"2","title":"b"}`+"\n"+`{"id":"3","title":"c"}`, 0, "--version=2")
		d.upsert(`{"id":"2","label":null}`, 0, "--version=2")
		for i, record := range must.Get(d.client.AllRecords(d.Context(), d.space, "parts", 2)) {
			if record["label"] != []any{nil, nil, "C"}[i] {
				d.Errorf("got %v", record)
			}
		}
	})
}

func TestANullIsBadOnlyIfItWouldBeWritten(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.collection = "kits"
		const file = `{"id":"k","title":"K","stock":null,"steps":[{"id":"1","done":null}]}`
		d.succeed("a.ndjson", file, "1 record imported", "--null-is-default") // as release 0.3 stored it
		d.succeed("a.ndjson", file, "stock of kits cannot be null")
		d.succeed("a.ndjson", strings.Replace(file, "K", "L", 1), "1 updated", "--upsert")
		d.work(1, "k", map[string]any{"stock": 7})
		d.upsert(strings.Replace(file, "K", "M", 1), 0)
		d.holds("{site:{city:null,street:null},steps:[{done:false,id:1,label:null}],stock:7,title:M}")
		d.refuse("a.ndjson", `{"id":"k","steps":[{"id":"1"},{"id":"2","done":null}]}`, "done of kits.steps cannot be null", "--upsert")
		d.upsert(`{"id":"k","stock":7}`, 0)
		d.refuse("a.ndjson", file, "stock of kits cannot be null", "--upsert")
	})
}

func TestARowThatOnlyALossyReadingFindsIsBad(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.succeed("a.csv", "title,litres\nValve,7\n", "1 record imported")
		d.publish(2, "{convert: parts.litres, to: {litres: string}, up: string(litres), down: int(litres)}")
		const file = "title,litres\nValve,007\n"
		d.succeed("a.csv", "title,litres\nValve,7\n", "1 already there", "--version=2")
		d.refuse("a.csv", file, "another version reads it as the row that made the record", "--version=2")
		d.succeed("a.csv", file, "1 already there", "--version=2", "--twins=same")
		d.succeed("a.csv", file, "1 record imported", "--version=2", "--twins=new")
		d.succeed("a.csv", file, "1 already there", "--version=2")
	})
}

func TestARowThatRelease02ImportedIsNotMadeAgainUnasked(t *testing.T) {
	atDesk(t, func(d importDesk) {
		for _, title := range []string{"Tap", "Pump", "Valve"} {
			id := fmt.Sprintf("%x", xxh3.Hash128Seed([]byte(`["exported","monday"]["title","`+title+`"]`), 1).Bytes())
			d.writeAs(lens.ImportPrefix, 1, lens.NamedOp{Op: "create", Collection: "parts", ID: id, Set: map[string]any{"title": title}})
		}
		const ignore = "--ignore=exported"
		d.work(1, d.idOf("Tap"), map[string]any{"title": "Mended"})
		d.refuse("a.csv", "title,exported\nTap,Friday\n", "only an ignored column tells it", ignore)
		d.succeed("a.csv", "title,exported\nTap,Friday\n", "1 already there", ignore, "--twins=same")

		must.Get(d.client.EraseRecord(d.Context(), d.space, "parts", d.idOf("Pump"), 1, model.Erase{}))
		d.moved(d.idOf("Valve"))
		d.refuse("a.csv", "title,exported\nPump,Friday\nValve,Friday\n", "0 already there, 2 bad", ignore)
		d.succeed("a.csv", "title,exported\nMeter,Monday\nPump,Monday\nValve,Monday\n", "1 record imported, 2 already there", ignore)
		d.succeed("a.csv", "title,exported\nHose,Friday\n", "no longer has the values of 2 of its imported records", ignore, "--twins=same")
	})
}

// Releases 0.3 and 0.4 began an id with its mark only if an ignored cell was filled.
func TestARowThatWasImportedWithEmptyIgnoredCellsIsNotMadeAgain(t *testing.T) {
	atDesk(t, func(d importDesk) {
		idOf := func(turn uint64) string {
			return fmt.Sprintf("%x", xxh3.Hash128Seed([]byte(`["title","Pump"]`), turn).Bytes())
		}
		for turn := range uint64(3) {
			d.writeAs(earlierRun, 1, lens.NamedOp{Op: "create", Collection: "parts", ID: idOf(turn + 1), Set: map[string]any{"title": "Pump"}})
		}
		d.erase("parts", idOf(1))
		d.moved(idOf(3))
		const file = "title,billed\nPump,May\nPump,June\nPump,July\n"
		d.refuse("a.csv", file, "only an ignored column tells it", "--ignore=billed")
		d.succeed("a.csv", file+"Hose,May\n", "1 record imported, 3 already there", "--ignore=billed", "--twins=same")
	})
}

func TestARowCannotGiveAMovedChildAParentThatHasStayed(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{create: checks, fields: {part: {type: ref, to: parts, on_delete: cascade}}}")
		upsert := func(part string) (string, error) {
			return d.run("a.csv", "id,part\nc,"+part+"\n", "--upsert", "--version=2", "--collection=checks")
		}
		d.upsert("id\nfirst\nstays\ngoes\n", 0)
		must.Get(upsert("first"))
		next := d.moved("first")
		d.moved("goes")
		for _, id := range []string{"stays", "theirs"} {
			next.writeAs("ana", 1, lens.NamedOp{Op: "create", Collection: "parts", ID: id})
		}
		for _, part := range []string{"stays", "nowhere"} {
			if said, err := upsert(part); err == nil || !strings.Contains(said, "is not there") {
				t.Errorf("%s gave %v: %s", part, err, said)
			}
		}
		next.shows("checks", "c", "part", "first")
		for _, part := range []string{"goes", "theirs"} {
			must.Get(upsert(part))
			next.shows("checks", "c", "part", part)
		}
	})
}

func TestARowCannotGiveAMovedRecordAFileThatItsNewSpaceLacks(t *testing.T) {
	atDesk(t, func(d importDesk) {
		d.publish(2, "{add: parts.plan, type: file}")
		path, hash := filepath.Join(t.TempDir(), "plan"), fmt.Sprintf("%x", sha256.Sum256([]byte("plan")))
		must.Do(t, os.WriteFile(path, []byte("plan"), 0o600))
		ref := "sha256:" + hash + ":4:text/plain"
		d.upsert("id,title\nj,Pump\n", 0)
		next := d.moved("j")
		must.Do(t, d.client.UploadFile(d.Context(), d.space, hash, path))
		next.refuse("a.csv", "id,plan\nj,"+ref+"\n", "upload it there", "--upsert", "--version=2", "--space", d.space)
		must.Do(t, d.client.UploadFile(d.Context(), next.space, hash, path))
		d.succeed("a.csv", "id,plan\nj,"+ref+"\n", "1 updated", "--upsert", "--version=2")
		next.shows("parts", "j", "plan", ref)
	})
}
