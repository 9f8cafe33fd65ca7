package routing_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var lateHistories = flag.Int("late-histories", 25, "how many random histories of late edits are played in each way")

// beside is in the group of a.
const beside = "a:other"

func photoOp(verb, id, job, url string) string {
	return fmt.Sprintf(`{"op": %q, "collection": "jobs.photos", "id": %q, "parent": %q, "set": {"url": %q}}`, verb, id, job, url)
}

// commitsOf returns how many transactions have changed some spaces.
func (n *node) commitsOf(spaces ...string) (count uint64) {
	for _, name := range spaces {
		n.do(name, func(tx *lead.Tx) { count += tx.Revision() })
	}
	return count
}

func TestLateEditsTakeAFewCommitsHoweverManyTheyAre(t *testing.T) {
	for name, story := range map[string]struct {
		to           string
		moved        int
		createsItems bool
	}{
		"all to another shard":       {to: b, moved: 20},
		"some within the group":      {to: beside, moved: 10},
		"with new items in each job": {to: b, moved: 20, createsItems: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNode(t)
			office := n.tablet("office", a)
			for i := range 20 {
				office.push(office.edit(create(fmt.Sprint(i), `"count": 0`)))
			}
			ana := n.tablet("ana", a)
			var edits []*pending.Edit
			for i := range 200 {
				job := fmt.Sprint(i * 7 % 20)
				if edits = append(edits, ana.edit(update(job, fmt.Sprint(`"count": `, i/20+1)))); story.createsItems {
					edits = append(edits, ana.edit(photoOp("create", fmt.Sprint("p", i), job, "x")))
				}
			}
			for i := range story.moved {
				n.moveJob(fmt.Sprint(i), a, story.to)
			}
			before := n.commitsOf(a, story.to)
			first := ana.push(edits...)
			if commits := n.commitsOf(a, story.to) - before; commits > 8 {
				t.Errorf("they took %d commits", commits)
			}
			n.expect([]any{strings.Count(first, "ok"), n.field(story.to, "0", "count")}, []any{len(edits), "10"})
			n.expect(ana.push(edits...), first)
			n.expect(n.field(story.to, "0", "count"), "10")
		})
	}
}

func TestChildrenThatAreFetchedTogetherAreCutOffWithTheirOwnParents(t *testing.T) {
	n, ana := withJobs(t)
	n.moveJob("j", a, b)
	n.moveJob("k", a, b)
	n.expect(ana.push(ana.edit(photoOp("create", "p", "j", "1")), ana.edit(photoOp("create", "q", "k", "1"))), "ok@b ok@b")
	n.move(routing.Move{From: a, To: b, CutOff: true}, "k")
	follows := map[string]bool{}
	n.do(a, func(tx *lead.Tx) {
		for key, seats := range seat.All(tx.View) {
			follows[key.ID] = seats[0].Follows
		}
	})
	n.expect(follows, map[string]bool{"j": true, "p": true, "k": false, "q": false})
}

func TestLateEditsEndAlikeTogetherAndOneByOne(t *testing.T) {
	for seed := range uint64(*lateHistories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			singly := playLateHistory(t, seed, oneByOne)
			for _, way := range []sending{together, woven} {
				got := playLateHistory(t, seed, way)
				for i := range max(len(got), len(singly)) {
					if i >= min(len(got), len(singly)) || got[i] != singly[i] {
						t.Fatalf("after\n%s\n%s: %q\n%s: %q", strings.Join(singly[:i], "\n"), way, got[i:min(i+1, len(got))], oneByOne, singly[i:min(i+1, len(singly))])
					}
				}
			}
		})
	}
}

// A sending is a way to have a history's pushes decided.
type sending string

const (
	oneByOne sending = "one by one"
	together sending = "together"
	woven    sending = "together, in a weave"
)

// A lateHistory is a tablet's backlog, with moves and colleagues' edits before and between its pushes.
type lateHistory struct {
	*node
	*rand.Rand
	way         sending
	ana         *tablet
	places      map[string]string // of the jobs
	photos      [][2]string       // ana's, each with its job
	told        []string
	verdicts    map[string]string // by subject and number
	lacksCreate map[uint64]bool
	// changesUser says that other users may send her edits again.
	changesUser bool
}

var lateSpaces = []string{a, beside, b, c}

// playLateHistory returns every verdict, and all that the spaces hold in the end.
func playLateHistory(t *testing.T, seed uint64, way sending) []string {
	h := &lateHistory{node: newNode(t, 0), Rand: rand.New(rand.NewPCG(seed, 0)), places: map[string]string{}}
	h.verdicts, h.lacksCreate = map[string]string{}, map[uint64]bool{}
	h.way, h.isGateShut, h.changesUser = way, way == oneByOne, seed%3 == 0
	h.rules(`{name: refuses, collection: jobs, on: update, fields: [risk], allow: "after.risk != 1"},
		{name: holds, collection: jobs, on: update, fields: [risk], allow: "10 / (after.risk - 2) > -100"}`)
	office := h.tablet("office", a)
	for i := range 6 {
		office.push(office.edit(create(fmt.Sprint(i), `"count": 0, "risk": 0, "title": "Pump"`)))
		h.places[fmt.Sprint(i)] = a
	}
	h.ana = h.tablet("ana", a)
	var edits []*pending.Edit
	for i := range 80 {
		if e := h.tryEdit(i); e != nil {
			edits = append(edits, e)
		}
	}
	for range 2 + h.IntN(8) {
		h.interfere()
	}
	for sent := 0; sent < len(edits); h.interfere() {
		from, to := sent, min(sent+1+h.IntN(40), len(edits))
		switch event := h.IntN(12); {
		case event < 3: // her verdicts were lost
			from = h.IntN(sent + 1)
		case event < 6 && h.changesUser: // the device was put back to a backup
			from, h.ana.Subject = h.IntN(sent+1), fmt.Sprint("user ", sent)
			h.do(a, func(tx *lead.Tx) { decide.Meet(tx, h.ana.Subject, 0) })
		case event == 6:
			h.ana.CanWrite = func(string) bool { return true }
		}
		h.push(edits[from:to])
		sent = to
	}
	for _, name := range lateSpaces {
		h.describe(name)
	}
	return h.told
}

func (h *lateHistory) tell(format string, args ...any) {
	h.told = append(h.told, fmt.Sprintf(format, args...))
}

func (h *lateHistory) job() string { return fmt.Sprint(h.IntN(6)) }

func (h *lateHistory) randomOp(i int) string {
	switch job, kind := h.job(), h.IntN(20); {
	case kind < 4:
		h.photos = append(h.photos, [2]string{fmt.Sprint("p", len(h.photos)), job})
		return photoOp("create", h.photos[len(h.photos)-1][0], job, "new")
	case kind < 7 && len(h.photos) > 0:
		photo := h.photos[h.IntN(len(h.photos))]
		return photoOp("update", photo[0], photo[1], fmt.Sprint(i))
	case kind < 8:
		return fmt.Sprintf(`{"op": "create", "collection": "readings", "id": "r%d-%d", "set": {"job": %q}}`, i, h.IntN(1000), job)
	case kind < 10:
		return update(job, fmt.Sprint(`"risk": `, h.IntN(4), `, "title": "risky `, i, `"`))
	case kind < 11 && h.IntN(4) == 0:
		return fmt.Sprintf(`{"op": "delete", "collection": "jobs", "id": %q}`, job)
	case kind < 15:
		return update(job, fmt.Sprint(`"count": `, i))
	default:
		return update(job, fmt.Sprintf(`"title": "title %d"`, i))
	}
}

// tryEdit returns nil if the tablet refuses the edit, as it does one to a job that it has deleted.
func (h *lateHistory) tryEdit(i int) *pending.Edit {
	ops := []string{h.randomOp(i)}
	if h.IntN(6) == 0 {
		ops = append(ops, h.randomOp(i))
	}
	var named []lens.NamedOp
	e := h.ana.next()
	e.Time = uint64(1000 + i)
	if err := json.Unmarshal([]byte("["+strings.Join(ops, ",")+"]"), &named); err != nil {
		h.Fatal(err)
	} else if _, err := h.ana.device.Space(a).Save(e, named); err != nil || len(e.Ops) == 0 {
		h.ana.seq--
		return nil
	}
	h.ana.device.Add(e)
	return e
}

// interfere moves a job, or has a colleague change one.
func (h *lateHistory) interfere() {
	job, to, cutsOff := h.job(), lateSpaces[h.IntN(len(lateSpaces))], h.IntN(8) == 0
	if isEdit := h.IntN(4) == 0; isEdit && h.field(h.places[job], job, "title") != "<nil>" {
		bo := h.tablet("bo", h.places[job])
		h.tell("bo edits %s: %s", job, bo.push(bo.edit(update(job, fmt.Sprintf(`"title": "bo %d"`, len(h.told))))))
	} else if to != h.places[job] {
		_, err := h.Move(h.Context(), routing.Move{From: h.places[job], To: to, Record: h.key(job), Seen: math.MaxUint32, CutOff: cutsOff}, nil)
		if h.tell("%s goes to %s, cutting off: %v, done: %v", job, to, cutsOff, err == nil); err == nil {
			h.places[job] = to
		}
	}
}

func (h *lateHistory) push(edits []*pending.Edit) {
	var runs []routing.Run
	isForbidden := h.IntN(12) == 0
	for some := range slices.Chunk(edits, 1+h.IntN(40)) {
		runs = append(runs, h.ana.run(some...))
		runs[len(runs)-1].Forbidden = isForbidden
	}
	h.tell("%s sends from %d in %d runs, forbidden: %v", h.ana.Subject, edits[0].Seq, len(runs), isForbidden)
	verdicts := strings.Fields(codes(h.submit(runs)))
	for i, e := range edits {
		name := fmt.Sprint(h.ana.Subject, " ", e.Seq)
		if first, isRepeat := h.verdicts[name]; isRepeat && first != verdicts[i] && !h.changesUser {
			h.Errorf("edit %d was %s, and is now %s", e.Seq, first, verdicts[i])
		}
		h.verdicts[name] = verdicts[i]
		// The repeat of a rejected create fetches its seat again, unless its own space has the receipt. So where an edit on top of it
		// is rejected, and for which of these two reasons, depends on where the runs have ended.
		code, _, _ := strings.Cut(verdicts[i], "@")
		if (code == "parted" || code == "record_missing") && slices.ContainsFunc(e.Ops, func(op lens.Op) bool { return !op.Needs.IsZero() }) {
			verdicts[i], h.lacksCreate[e.Seq] = "lacks-its-create", true
		}
	}
	h.tell("%s", strings.Join(verdicts, " "))
}

func (h *lateHistory) submit(runs []routing.Run) []wire.Outcome {
	if h.way != woven {
		return h.ana.submit(runs...)
	}
	var unpacked []wire.Run
	for _, run := range runs {
		run.Edits = must.Get(run.Edits.Vet())
		unpacked = append(unpacked, run.Run)
	}
	s := h.ana.Submission
	s.Weave = new(wire.WeaveOf(unpacked, 3*unpacked[0].Edits.Size())) // so that some of its runs begin after an itinerary has been made
	for _, head := range s.Weave.Heads() {
		s.Runs = append(s.Runs, routing.Run{Run: head, Forbidden: runs[0].Forbidden})
	}
	return must.Get(h.Submit(h.Context(), s))
}

func (h *lateHistory) describe(name string) {
	var lines []string
	h.do(name, func(tx *lead.Tx) {
		lines = nil
		for key := range tx.Keys(lens.Key{}) {
			doc, _ := tx.Translator().Get(1, tx.Translator().Catalog().Version(1).TableBySlot(key.Table).Name, key.ID, tx)
			lines = append(lines, fmt.Sprint(name, " has ", key, doc))
			for _, c := range tx.Conflicts(key) {
				lines = append(lines, fmt.Sprint("conflict ", c.Kind, c.Lost.Op, c.Lost.Sets, c.Won.Op, c.Won.Sets))
			}
		}
	})
	h.told = append(h.told, lines...)
	for _, kept := range h.kept(name) {
		if !h.lacksCreate[kept.Seq] {
			h.tell("%s keeps %d of %s: %s", name, kept.Seq, kept.Subject, kept.Code)
		}
	}
}
