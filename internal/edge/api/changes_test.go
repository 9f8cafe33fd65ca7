package api_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// randomOp returns an op that is valid at version 1 or 5. Most go through a lens, and all are on a
// few records, so that most writes are overwritten.
func randomOp(random *rand.Rand, version uint32) lens.NamedOp {
	id, word := fmt.Sprint("i", random.IntN(3)), fmt.Sprint("w", random.IntN(1000))
	sets := map[uint32][]map[string]any{
		1: {{"address": word + " St, " + word + "ton, W1"}, {"inspector": word}, {"status": word}, {"notes": word}},
		5: {{"site.city": word}, {"site.street": word}, {"inspectors": []any{word, "Bo"}}, {"status": "escalated"}},
	}[version]
	switch n := random.IntN(12); {
	case n == 0:
		return lens.NamedOp{Op: []string{"delete", "restore", "restore"}[random.IntN(3)], Collection: "inspections", ID: id}
	case n == 1:
		return lens.NamedOp{Op: "create", Collection: "inspections", ID: id, Set: map[string]any{"title": word}}
	case n == 2 && version == 5:
		return lens.NamedOp{Op: "create", Collection: "photos", ID: "p", Set: map[string]any{"inspection_id": id}}
	case n == 3 && version == 5:
		return lens.NamedOp{Op: "update", Collection: "photos", ID: "p", Set: map[string]any{"url": word}}
	}
	return lens.NamedOp{Op: "update", Collection: "inspections", ID: id, Set: sets[random.IntN(len(sets))]}
}

// deviceTime matches the one part of a change that a test cannot foresee.
var deviceTime = regexp.MustCompile(`"deviceTime":"[^"]*",`)

// A stream has to rebuild the past from records that have since been pruned. Wherever it starts,
// it must say what a reader would have been told who had each record to hand at the time.
func TestChangesAreTheSameFromEveryCursor(t *testing.T) {
	t.Parallel()
	const edits = 200
	s, random := start(t), rand.New(rand.NewPCG(1, 2))
	translator, readers := s.node.Shards.Translator(), []uint32{1, 2, 5}
	request := model.Edits{Version: 5, Writer: "w"}
	for seq := uint64(1); seq <= edits; seq++ {
		edit := model.Edit{Seq: seq, Version: []uint32{1, 5}[random.IntN(2)]}
		for range 1 + random.IntN(3) {
			edit.Ops = append(edit.Ops, randomOp(random, edit.Version))
		}
		request.Edits = append(request.Edits, edit)
	}
	later := request
	request.Edits, later.Edits = request.Edits[:edits*3/4], request.Edits[edits*3/4:]
	s.submit("north:crew", request)
	must.Do(t, s.node.Fold(t.Context(), "north:crew")) // so the past is in both the records' histories and the log's tail
	s.submit("north:crew", later)

	state, want := lens.NewState(translator), map[uint32]map[uint64]string{1: {}, 2: {}, 5: {}}
	for e := range s.logged("north:crew") {
		seen := map[uint32][]lens.Change{1: {}, 2: {}, 5: {}}
		for step := range e.Steps() {
			before := state.Record(step.Key.Table, step.Key.ID).Clone()
			after := state.Install(step)
			for _, reader := range readers {
				seen[reader] = append(seen[reader], translator.Translate(before, after, step, reader, state)...)
			}
		}
		for i := 0; e.Code == "" && i < len(readers); i++ {
			want[readers[i]][e.Stamp.Position] = deviceTime.ReplaceAllString(string(must.Get(json.Marshal(seen[readers[i]]))), "")
		}
	}
	if len(want[1]) < edits/3 {
		t.Fatalf("only %d edits apply", len(want[1]))
	}

	for _, reader := range readers {
		for _, limit := range []int{1, 7, edits} {
			count := 0
			for after, more := "", true; more; {
				more = false
				body := s.get(fmt.Sprintf("%s/changes?version=%d&follow=false&limit=%d&after=%s",
					crew, reader, limit, after)).body
				for line := range strings.Lines(string(body)) {
					change := decode[model.Change]([]byte(line))
					if got := deviceTime.ReplaceAllString(string(must.Get(json.Marshal(change.Ops))), ""); got != want[reader][change.Position] {
						t.Fatalf("version %d, %d at a time, position %d:\ngot  %s\nwant %s",
							reader, limit, change.Position, got, want[reader][change.Position])
					}
					after, more, count = change.Cursor.String(), true, count+1
				}
			}
			if count != len(want[reader]) {
				t.Errorf("version %d, %d at a time: got %d changes, want %d", reader, limit, count, len(want[reader]))
			}
		}
	}
}

func TestAChangeThatNoDeviceMadeHasNoDeviceTime(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i1", `{"title": "x"}`))
	if line := must.Get(bufio.NewReader(s.open("GET", crew+"/changes?version=1&after=0", "").Body).ReadBytes('\n')); deviceTime.Match(line) {
		t.Errorf("got %s", line)
	}
}

func TestAStreamFollowsUntilItsVersionIsRetired(t *testing.T) {
	t.Parallel()
	s := start(t)
	stream := bufio.NewReader(s.open("GET", crew+"/changes?version=2", "").Body)
	for seq := 1; seq <= 3; seq++ {
		s.write(1, "w", seq, create("i1", fmt.Sprintf(`{"title": "x", "address": "a, town %d, c"}`, seq)))
		answer{t: t, body: must.Get(stream.ReadBytes('\n'))}.holds(
			fmt.Sprintf(`{"position": %d, "version": 1, "ops": [{"set": {"city": "town %[1]d"}}]}`, seq))
	}
	must.Get(s.client().Retire(t.Context(), 2))
	if rest, err := io.ReadAll(stream); len(rest) > 0 || err != nil {
		t.Errorf("got %q and %v, want a clean end", rest, err)
	}
	s.get(crew + "/changes?version=2&after=3").fails(model.UpgradeRequired)
}

func TestAStreamEndsWithItsTokenOrItsNode(t *testing.T) {
	t.Parallel()
	s := start(t)
	// On a slow machine a short token may be over before it arrives, so each try gets a longer one.
	for life := 2 * time.Second; ; life *= 2 {
		brief := s.as(auth.Grant{Subject: "ana", Read: []string{"*"}, Expires: time.Now().Add(life)})
		if response := brief.open("GET", crew+"/changes?version=1", ""); response.StatusCode == 200 {
			must.Get(io.ReadAll(response.Body))
			brief.get(crew + "/changes?version=1").fails(model.NeedsAuth)
			break
		} else if life > patience {
			t.Fatalf("got %s", response.Status)
		}
	}

	response := s.open("GET", crew+"/changes?version=1", "")
	if err := s.node.Drain(t.Context()); err != nil {
		t.Fatal(err)
	}
	must.Get(io.ReadAll(response.Body))
	if a := s.get("/readyz").fails(model.Unavailable); a.header.Get("Retry-After") == "" {
		t.Error("a 503 has no Retry-After")
	}
	s.get("/healthz").has(`{}`)
}

func TestEventsResumeByTheirID(t *testing.T) {
	t.Parallel()
	s := start(t)
	s.write(1, "w", 1, create("i1", `{"title": "a"}`), update("nobody", `{"title": "b"}`), update("i1", `{"fax": "c"}`))
	path := crew + "/changes?version=3&follow=false&after=0"
	events := strings.SplitAfter(string(s.do("GET", path, "", "Accept", "text/event-stream").body), "\n\n")
	if len(events) != 3 || events[2] != "" {
		t.Fatalf("got %q, want the two applied edits", events)
	}
	id, _, _ := strings.Cut(strings.TrimPrefix(events[0], "id: "), "\n")
	resumed := string(s.do("GET", path, "", "Accept", "text/event-stream", "Last-Event-ID", id).body)
	if resumed != events[1] || !strings.Contains(resumed, `"ops":[]`) {
		t.Errorf("got %q, want %q, of which version 3 sees nothing", resumed, events[1])
	}

	cursor := must.Get(model.ParseCursor(id))
	cursor.Epoch++
	s.get(crew + "/changes?version=3&after=" + cursor.String()).fails(model.Restored)
	s.get(crew + "/changes?version=3&after=4").fails(model.BadRequest)
	s.get(crew + "/changes?version=3&after=soon").fails(model.BadRequest)
}

// The change at the floor is gone, so nothing says that it was the one which the caller saw.
func TestACursorThatCannotBeCheckedIsTrimmed(t *testing.T) {
	t.Parallel()
	s := start(t, func(c *node.Config) { c.LogBytes = 1 })
	s.write(1, "w", 1, create("i1", `{"title": "a"}`))
	path := crew + "/changes?version=1&follow=false&after="
	first := s.get(path).header.Get(model.CursorHeader)
	s.write(1, "w", 2, update("i1", `{"title": "b"}`))
	for deadline := time.Now().Add(patience); decode[model.Log](s.get(crew+"/log").body).Floor == 0; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the log was not trimmed")
		}
	}
	s.get(path + first).fails(model.Trimmed)
	rest := s.get(path + decode[model.Problem](s.get(path+first).body).Oldest.String())
	rest.holds(`{"position": 2}`)
	if atHead := s.get(path + rest.header.Get(model.CursorHeader)); atHead.status != 200 {
		t.Errorf("a reader that is level got %s", atHead.body)
	}
}

// The first lens cuts at the wrong separator, so the two edits seem to be about one part.
func TestARepairNamesItsRecordAsStale(t *testing.T) {
	t.Parallel()
	split := func(separator string) model.File {
		return version(2, fmt.Sprintf("{split: inspections.address, into: [street, city], separator: %q}", separator))
	}
	s := startWith(t, version(1, "{create: inspections, fields: {address: string}}"), split("/"))
	s.write(1, "office", 1, create("j", `{"address": "Elm, Ely"}`))
	s.write(1, "ana", 1, save(`{"address": "Oak, Ely"}`, `{"address": "Elm, Ely"}`))
	s.write(1, "bo", 1, save(`{"address": "Elm, York"}`, `{"address": "Elm, Ely"}`))
	s.post("amend", model.Amend{File: split(", ")}).has(`{}`)
	f := s.follower("north:crew", 1).begin()
	s.write(1, "office", 2, update("j", `{}`)).verdicts("applied") // which does not wait for the sweep
	s.job("north:crew", "j", 1).has(`{"address": "Oak, York"}`)
	s.get(crew + "/changes?version=2&follow=false&limit=1&after=3").has(`{"author": "", "ops": [], "stale": [{"collection": "inspections", "id": "j"}]}`)
	s.get(crew + "/log?after=3&limit=1").has(`{"edits": [{"ops": [{"op": "repair", "id": "j"}]}]}`)
	f.agrees(f.view(), "a follower")
}
