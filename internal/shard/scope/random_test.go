package scope_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var histories = flag.Int("histories", 40, "how many random histories to play")

var people = []string{"ana", "bo", "cleo"}

// A history plays random edits, folds, tokens, rules and broken connections, and compares each part with a plain filter of the whole.
type history struct {
	*rig
	*rand.Rand
	whole   *device
	devices []*device
	crews   map[*device]string
	roles   map[*device]string
	rules   string
	erased  []lens.Key
}

func TestPartsAgreeWithAFilterOfTheWhole(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			store := machine.Config{PageBytes: 600, ScopeBytes: []int64{0, 0, 1, 40_000}[seed%4], LogBytes: []int64{0, 0, 2000}[seed%3]}
			h := &history{rig: newRig(t, store), Rand: rand.New(rand.NewPCG(seed, 72)), crews: map[*device]string{}, roles: map[*device]string{}, rules: allRules}
			if h.whole = h.wholeDevice(); h.IntN(3) > 0 {
				h.pool().Tuning = scope.Stress
			}
			h.dispatch(`create invoices i9 {"text": ""}`)
			for i, name := range people {
				d := h.device(name, nil)
				if i > 0 { // the first has most of her edits refused
					d.hasHadAll()
				}
				d.timedSince = uint64(seed % 2)
				d.isSliced, d.isLone, h.devices = h.IntN(3) == 0, seed%5 == 0, append(h.devices, d)
				h.signIn(d)
			}
			for range 400 {
				h.step()
			}
			for _, d := range h.devices {
				h.check(d)
			}
		})
	}
}

func pick[T any](h *history, from ...T) T { return from[h.IntN(len(from))] }

func (h *history) signIn(d *device) {
	h.crews[d], h.roles[d] = pick(h, "red", "blue", "none"), pick(h, "fitter", "fitter", "supervisor")
	d.signIn(map[string]any{"crews": []any{h.crews[d]}, "role": h.roles[d]})
}

func (h *history) step() {
	switch d, n := pick(h, h.devices...), h.IntN(100); {
	case n < 45:
		h.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, 1, h.ops(1, h.head(), h.edit()...))
	case n < 60:
		d.edit(1, h.edit()...)
	case n < 63:
		d.edit(2, fmt.Sprintf(`update jobs j%d {"pence": %d}`, h.IntN(12), h.IntN(1000)))
	case n < 82: // the connection may break
		d.take(d.pull().Frames, 1+h.IntN(4))
	case n < 92:
		h.check(d)
	case n < 95:
		h.Fold(depot)
		h.Settle()
	case n < 97:
		h.signIn(d)
	case n < 98:
		h.pool().Forget(depot)
	case n < 99:
		h.rules = pick(h, allRules, byAssignee+hidePrice, byAssignee+byCrew)
		h.publish(h.rules)
	default:
		key := h.key("remarks", fmt.Sprint("m", h.IntN(12)))
		h.Do(depot, func(tx *lead.Tx) { erase.Announce(tx, "admin", []erase.Erasure{{Address: lens.Address{Key: key}}}) })
		h.erased = append(h.erased, key)
	}
}

func (h *history) edit() (ops []string) {
	for range 1 + h.IntN(2) {
		job, reading, remark := fmt.Sprint("j", h.IntN(12)), fmt.Sprint("r", h.IntN(16)), fmt.Sprint("m", h.IntN(12))
		who, text := pick(h, `"ana"`, `"bo"`, `"cleo"`, "null"), fmt.Sprintf(`"%d"`, h.Uint32())
		op := pick(h,
			fmt.Sprintf(`create jobs %s {"assignee": %s, "price": %d, "title": %s}`, job, who, h.IntN(100), text),
			fmt.Sprintf(`update jobs %s {"assignee": %s}`, job, who),
			fmt.Sprintf(`update jobs %s {"crew": %s}`, job, pick(h, `"red"`, `"blue"`, "null")),
			fmt.Sprintf(`update jobs %s {"closed_at": %s}`, job, pick(h, `"2001-01-01T00:00:00Z"`, `"2999-01-01T00:00:00Z"`, "null")),
			fmt.Sprintf(`update jobs %s {"title": %s}`, job, text),
			fmt.Sprintf(`update jobs %s {"price": %d}`, job, h.IntN(100)),
			pick(h, "delete jobs ", "restore jobs ", "restore jobs ")+job,
			fmt.Sprintf(`create readings %s {"job_id": %q, "text": %s}`, reading, job, text),
			fmt.Sprintf(`update readings %s {"job_id": %q}`, reading, job),
			fmt.Sprintf(`update readings %s {"text": %s}`, reading, text),
			fmt.Sprintf(`create remarks %s {"reading_id": %q, "text": %s}`, remark, reading, text),
			fmt.Sprintf(`create invoices i%d {"text": %s}`, h.IntN(3), text),
		)
		if !strings.Contains(op, "remarks") || !slices.Contains(h.erased, h.key("remarks", remark)) {
			ops = append(ops, op)
		}
	}
	return append(ops, fmt.Sprintf(`create invoices i9 {"text": "%d"}`, h.Uint32()))
}

func (h *history) text(collection, id, field string) string {
	table := h.trans.Catalog().Version(1).Table(collection)
	return h.whole.Record(table.Slot, id).Text(table.Field(field).Slot)
}

func (h *history) isInScope(d *device, key lens.Key) bool {
	switch key.Table {
	case h.key("remarks", "").Table:
		return h.isInScope(d, h.key("readings", h.text("remarks", key.ID, "reading_id")))
	case h.key("readings", "").Table:
		return h.isInScope(d, h.key("jobs", h.text("readings", key.ID, "job_id")))
	case h.key("jobs", "").Table:
		isOfCrew := strings.Contains(h.rules, byCrew) && h.text("jobs", key.ID, "crew") == h.crews[d]
		return (isOfCrew || h.text("jobs", key.ID, "assignee") == d.subject) && !strings.HasPrefix(h.text("jobs", key.ID, "closed_at"), "2001")
	}
	return false
}

func (h *history) describe(key lens.Key, r *lens.Record) string {
	r = r.Clone()
	r.Cells = h.trans.Prune(key.Table, r.Cells)
	var conflicts []string
	for _, c := range r.Conflicts {
		conflicts = append(conflicts, string(wire.AppendConflict(&c, nil)))
	}
	return fmt.Sprintf("%v %q %q", key, wire.AppendRecord(nil, r), slices.Sorted(slices.Values(conflicts)))
}

func (h *history) check(d *device) {
	h.t.Helper()
	h.whole = h.wholeDevice()
	h.readWhole()
	d.sync()
	catalog, hidesPrice := h.trans.Catalog(), strings.Contains(h.rules, hidePrice) && h.roles[d] != "supervisor"
	isHidden := func(s lens.Set) bool {
		return hidesPrice && slices.Contains([]string{"jobs.price", "jobs.pence"}, catalog.Slot(s.Slot).Name)
	}
	isSecret := func(s lens.Set) bool { return s.Slot != lens.DeletedSlot && isHidden(s) }
	var want, got []string
	for key, record := range h.whole.All {
		if !h.isInScope(d, key) {
			continue
		}
		shown := record.Clone()
		shown.Cells = slices.DeleteFunc(shown.Cells, func(c lens.Cell) bool { return isSecret(c.Set) })
		shown.Conflicts = slices.DeleteFunc(shown.Conflicts, func(c lens.Conflict) bool {
			return !c.Concerns(d.Author) || slices.ContainsFunc(slices.Concat(c.Lost.Sets, c.Won.Sets), isSecret)
		})
		want = append(want, h.describe(key, shown))
	}
	for key, record := range d.All {
		got = append(got, h.describe(key, record))
	}
	slices.Sort(want)
	slices.Sort(got)
	expect(h.t, d.subject+"'s records", strings.Join(got, "\n"), strings.Join(want, "\n"))
	for _, key := range h.erased {
		expect(h.t, fmt.Sprint("she has been told that ", key, " is erased"), slices.Contains(d.erased, lens.Address{Key: key}), true)
	}
}

// readWhole reads the records as the shard has them, since a download has only one device's conflicts.
func (h *history) readWhole() {
	h.View(depot, func(v *space.View) {
		for key := range v.Keys(lens.Key{}) {
			if record := v.WithConflicts(key); record != nil {
				h.whole.Put(key, record)
			}
		}
	})
}

// Few edits come between one device's brief connections, so its records are often the same ones under the next index.
func TestDownloadsThatOutlastTheirIndexesAgreeWithAFilterOfTheWhole(t *testing.T) {
	t.Run("one leader", func(t *testing.T) { playOutlastingDownloads(t, 1) })
	t.Run("two, of which one may have an older index", func(t *testing.T) { playOutlastingDownloads(t, 2) })
}

func playOutlastingDownloads(t *testing.T, replicas int) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRigOf(t, shardtest.Config{Store: machine.Config{PageBytes: 600}, Replicas: replicas})
			r.publish(allRules)
			h := &history{rig: r, Rand: rand.New(rand.NewPCG(seed, 84)), rules: allRules, crews: map[*device]string{}}
			for i := range replicas {
				h.Node(i).Store.Scopes().Tuning = scope.Tuning{StepBytes: 40, AnswerBytes: 200, Items: 5, Events: 64}
			}
			edit := func(texts ...string) {
				h.send(decide.Caller{Subject: "dispatcher", Author: "desk"}, 1, h.ops(1, h.head(), texts...))
			}
			for i := range 12 {
				edit(fmt.Sprintf(`create jobs j%d {"assignee": %q}`, i, people[i%2]), fmt.Sprintf(`create readings r%d {"job_id": "j%[1]d"}`, i))
			}
			for range 12 {
				d := h.device("ana", nil)
				h.crews[d] = "none"
				for range 3 + h.IntN(30) {
					if replicas > 1 {
						h.Lead(h.IntN(replicas))
					}
					switch job := h.IntN(12); h.IntN(12) {
					case 0:
						edit(h.edit()...)
					case 1, 2: // it comes and goes, or goes and comes, around a connection
						edit(fmt.Sprintf(`update jobs j%d {"assignee": %q}`, job, people[1-job%2]))
						d.take(d.pull().Frames, 1+h.IntN(6))
						edit(fmt.Sprintf(`update jobs j%d {"assignee": %q}`, job, people[job%2]))
					case 3, 4, 5:
						edit(fmt.Sprintf(`update jobs j%d {"title": "%d"}`, job, h.Uint32()))
					case 6, 7, 8:
						h.Fold(depot)
						h.pool().Forget(depot)
					default:
						d.take(d.pull().Frames, 1+h.IntN(6))
					}
				}
				h.check(d)
			}
		})
	}
}
