package space

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// In this test held edits, rejections, retries, an admin's repeats, moves, reused ids, erasures, expiry and crashes all
// meet. Every edit adds to sums, and each addition is a different power of two. So a sum says exactly which additions it
// has had, and one that is lost, counted twice or given to the wrong record shows.
//
// The model predicts no verdict. It believes what the writers and the admin are told, and holds the records to that.
func TestAnAdditionCountsOnceIfAndOnlyIfSomebodyWasToldSo(t *testing.T) {
	met := map[string]int{}
	for seed := range uint64(onceSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := &game{yard: startYard(t), t: t, dice: rand.New(rand.NewPCG(seed, 32)), met: met, office: office}
			g.play()
		})
	}
	for _, event := range []string{
		"verdict ", "verdict partly_applied", "verdict rule_undecided", "verdict rule_refused", "verdict record_deleted",
		"verdict record_erased", "retry", "reapplied", "namesake", "return", "retention", "crash",
	} {
		if met[event] == 0 && !t.Failed() {
			t.Errorf("no seed has met %q", event)
		}
	}
}

const (
	onceSeeds     = 60
	onceAdditions = 50 // a number holds 53 bits
)

var onceSpaces = []string{crew, otherCrew, thirdCrew}

// A job is one record, wherever it is. Others may have its id.
type job struct {
	id, space       string
	been            []string
	deleted, erased bool
	used            int // what it has been said to have
}

// An errand is an edit, with the job of each of its ops.
type errand struct {
	space   string
	edit    wire.Edit
	jobs    []*job
	by      Writer // who sent it
	verdict wire.Rejection
}

// A hand is a writer, with its edits that are yet to be sent, and those that were rejected.
type hand struct {
	Writer
	queue, rejected []errand
}

type game struct {
	*yard
	t         *testing.T
	dice      *rand.Rand
	met       map[string]int
	story     []string
	jobs      []*job
	hands     []*hand
	office    Writer
	additions []*job // by the power of two
}

func pick[T any](g *game, all []T) T { return all[g.dice.IntN(len(all))] }

func (g *game) tell(format string, args ...any) {
	g.story = append(g.story, fmt.Sprintf(format, args...))
}

func (g *game) fail(format string, args ...any) {
	for _, line := range g.story {
		g.t.Log(line)
	}
	g.t.Fatalf(format, args...)
}

func (g *game) play() {
	// With no subject, every space knows a writer from the start.
	g.hands = []*hand{{Writer: Writer{"", "van", 1 << 45}}, {Writer: Writer{"", "tablet", 3 << 45}}, {Writer: Writer{"", "script", 0}}}
	steps := slices.Concat(
		slices.Repeat([]func(){g.write}, 10), slices.Repeat([]func(){g.flush}, 9), slices.Repeat([]func(){g.move}, 6),
		slices.Repeat([]func(){g.retry, g.reapplyOne, g.changeRules, g.deleteOrRestore, g.createOne}, 3), []func(){g.rarely})
	for range 3 {
		g.createOne()
	}
	for range 160 {
		pick(g, steps)()
		g.compare()
	}
	g.mend()
	g.compare()
}

// meddling runs some work, between whose commands the replica may crash, and records may move.
func (g *game) meddling(work func()) {
	var meddle func()
	meddle = func() {
		g.between = nil
		if n := g.dice.IntN(40); n == 0 {
			g.met["crash"]++
			g.crash()
		} else if n < 3 {
			g.move()
		}
		g.between = meddle
	}
	g.between = meddle
	work()
	g.between = nil
}

func (g *game) in(space string) []*job {
	return slices.DeleteFunc(slices.Clone(g.jobs), func(j *job) bool { return j.erased || j.space != space })
}

func (g *game) createOne() {
	j := &job{id: pick(g, []string{"a", "b", "c"}), space: pick(g, onceSpaces)}
	if slices.ContainsFunc(g.in(j.space), func(other *job) bool { return other.id == j.id }) {
		return
	}
	if g.send(g.office, j.space, g.fresh(j.space, op("create", "inspections", j.id, map[string]any{"used": 0, "risk": 0}))).Code == "" {
		if slices.ContainsFunc(g.jobs, func(other *job) bool { return other.id == j.id && slices.Contains(other.been, j.space) }) {
			g.met["namesake"]++
		}
		j.been, g.jobs = []string{j.space}, append(g.jobs, j)
		g.tell("job %d is created as %s in %s", len(g.jobs)-1, j.id, j.space)
	}
}

// fresh makes an edit that is dated later than all before it.
func (g *game) fresh(space string, ops ...lens.NamedOp) wire.Edit {
	edit := g.edit(space, ops...)
	edit.Time = uint64(len(g.log))
	return edit
}

func (g *game) move() {
	j, to := pick(g, g.jobs), pick(g, onceSpaces)
	if j.erased || j.deleted || to == j.space {
		return
	}
	d := g.begin(g.moveOf(j.id, j.space, to))
	reply := must.Get(DecodeReply(g.execute(d.Arrive(NoObstacle, 0))))
	if g.execute(d.Finish(reply, 0)); reply.Obstacle == NoObstacle {
		if slices.Contains(j.been, to) {
			g.met["return"]++
		}
		j.space, j.been = to, append(j.been, to)
		g.tell("job %d moves to %s", slices.Index(g.jobs, j), to)
	}
}

func (g *game) deleteOrRestore() {
	if j := pick(g, g.jobs); !j.erased && (j.deleted || g.dice.IntN(2) == 0) {
		j.deleted = !j.deleted
		g.tell("job %d is deleted: %v", slices.Index(g.jobs, j), j.deleted)
		g.gets("", g.office, j.space, g.fresh(j.space, map[bool]lens.NamedOp{true: remove(j.id), false: restore(j.id)}[j.deleted]))
	}
}

func (g *game) changeRules() {
	rules := pick(g, [][]string{nil, nil, {riskyNotes}, {riskyNotes}, {closedNotes}})
	g.tell("the rules are %.12v", rules)
	g.meddling(func() { g.mend(rules...) })
}

// write queues an edit to one or two jobs. Its bases are arbitrary, as they are on top of rejected edits.
func (g *game) write() {
	h, e := pick(g, g.hands), errand{space: pick(g, onceSpaces)}
	var ops []lens.NamedOp
	for _, j := range g.in(e.space) {
		if j.deleted || len(ops) == 2 || len(g.additions) == onceAdditions || g.dice.IntN(4) == 0 {
			continue
		}
		base := len(g.additions) // so that the op says which addition it is
		named := add(j.id, base, base+1<<base)
		if g.dice.IntN(2) == 0 {
			named.Set["notes"] = fmt.Sprint(base)
		}
		ops, e.jobs, g.additions = append(ops, named), append(e.jobs, j), append(g.additions, j)
		g.tell("%s queues addition %d to job %d, in %s", h.Author, base, slices.Index(g.jobs, j), e.space)
	}
	if ops != nil {
		e.edit = g.fresh(e.space, ops...)
		h.queue = append(h.queue, e)
	}
}

// additionIn returns the power of two that an op adds.
func (g *game) additionIn(op *lens.Op) int {
	for _, set := range op.Sets {
		if set.Base != "" {
			return int(set.Base.Apply(set.Value).Decode().(float64))
		}
	}
	return -1
}

// believe takes in a verdict on some ops, and returns those that it rejects.
func (g *game) believe(ops []lens.Op, verdict wire.Rejection) (rejected []lens.Op) {
	for _, op := range ops {
		named := slices.ContainsFunc(verdict.Parts, func(p wire.RejectedPart) bool { return p.Key == recordOf(&op) })
		if n := g.additionIn(&op); verdict.Code != "" && (verdict.Code != lens.PartlyApplied || named) {
			rejected = append(rejected, op)
		} else if n >= 0 {
			g.additions[n].used |= 1 << n
		}
	}
	return rejected
}

func (g *game) flush() {
	h := pick(g, g.hands)
	if len(h.queue) == 0 {
		return
	}
	e := h.queue[0]
	h.queue, e.by = h.queue[1:], h.Writer
	g.meddling(func() { e.verdict = g.send(h.Writer, e.space, e.edit) })
	g.met["verdict "+string(e.verdict.Code)]++
	g.tell("%s sends the edit with addition %d: %+v", h.Author, g.additionIn(&e.edit.Ops[0]), e.verdict)
	g.sent[yardWriter{h.Writer, e.space}]--
	if repeat := g.send(h.Writer, e.space, e.edit); fmt.Sprint(repeat) != fmt.Sprint(e.verdict) {
		g.fail("a repeat got %+v", repeat)
	}
	isErased := func(j *job) bool { return j.erased }
	if e.verdict.Code == lens.RecordErased && !slices.ContainsFunc(e.jobs, isErased) {
		g.fail("the edit's jobs have not been erased")
	}
	if e.edit.Ops = g.believe(e.edit.Ops, e.verdict); e.edit.Ops != nil && h.Launch != 0 && e.verdict.Code != lens.Forgotten {
		h.rejected = append(h.rejected, e)
	}
}

// retry leaves the edit among the rejected, as an older copy of the device would have it.
func (g *game) retry() {
	if h := pick(g, g.hands); len(h.rejected) > 0 {
		e := pick(g, h.rejected)
		e.edit = g.retried(e.by, e.space, e.verdict, e.edit)
		e.edit.Time = uint64(len(g.log))
		h.queue = append(h.queue, e)
		g.met["retry"]++
	}
}

func opsIn(kept *Kept) []lens.Op {
	var edit wire.Edit
	_ = edit.Decode(kept.Body)
	return edit.Ops
}

func (g *game) reapplyOne() {
	space := pick(g, onceSpaces)
	all := slices.DeleteFunc(g.keptIn(space), func(k *Kept) bool { return k.Reapplied != 0 || k.Code == lens.Forgotten || k.Author == office.Author })
	if len(all) > 0 {
		kept, rejections := pick(g, all), []wire.Rejection(nil)
		g.meddling(func() { rejections = g.reapply(space, kept) })
		g.tell("an admin applies the edit with addition %d again, in %s: %+v", g.additionIn(&opsIn(kept)[0]), space, rejections)
		g.believe(opsIn(kept), append(rejections, wire.Rejection{})[0])
	}
}

func (g *game) rarely() {
	if j := pick(g, g.jobs); g.dice.IntN(2) == 0 && !j.erased {
		g.tell("job %d is erased", slices.Index(g.jobs, j))
		j.erased = true
		others := slices.DeleteFunc(g.keptAdditions(), func(n int) bool { return g.additions[n] == j })
		g.eraseBack(ErasureQuestion{Space: j.space, Root: g.inspection(j.id)})
		if kept := g.keptAdditions(); !slices.Equal(kept, others) {
			g.fail("the spaces keep the additions %v, want %v", kept, others)
		}
		return
	}
	g.tell("the retention passes")
	g.met["retention"]++
	g.runPastRetention()
	g.office.Launch++
	for _, h := range g.hands {
		h.Launch += min(h.Launch, 1) << 40 // the old one has been forgotten
	}
}

// keptAdditions returns those of the rejected edits that the spaces keep.
func (g *game) keptAdditions() (all []int) {
	for _, space := range onceSpaces {
		for _, kept := range g.keptIn(space) {
			for _, op := range opsIn(kept) {
				if n := g.additionIn(&op); n >= 0 && kept.Author != office.Author {
					all = append(all, n)
				}
			}
		}
	}
	return all
}

// eraseBack erases a record in a space, and then in those that it came from.
func (g *game) eraseBack(q ErasureQuestion) {
	plan := func() ErasurePlan {
		return must.Get(PlanErasure.Answer(must.Get(g.Query(must.Get(PlanErasure.Query(q))))))
	}
	if first := plan(); first.More.IsEmpty() {
		return
	}
	g.eraseIn(q)
	done := plan()
	for i := 0; i < len(done.Sources) && done.Incomers != nil; i++ {
		g.eraseBack(ErasureQuestion{Space: done.Sources[i], Root: q.Root, Next: q.Space, Records: done.Incomers, Identities: done.Identities})
	}
	done = plan()
	g.execute(done.Open.Close(q.Space))
}

// compare takes in what the lists of rejections say, and then holds every job to the model.
func (g *game) compare() {
	for _, space := range onceSpaces {
		for _, kept := range g.keptIn(space) {
			if kept.Reapplied != 0 {
				g.met["reapplied"]++
				g.believe(opsIn(kept), wire.Rejection{})
			} else if kept.Code == lens.PartlyApplied {
				g.believe(opsIn(kept), kept.Rejection)
			}
		}
	}
	for _, n := range g.keptAdditions() {
		if g.additions[n].erased {
			g.fail("addition %d is kept, and its job has been erased", n)
		}
	}
	for i, j := range g.jobs {
		if j.erased {
			continue
		}
		if got := g.field(j.space, j.id, "used"); got != fmt.Sprint(float64(j.used)) {
			var used float64
			_, _ = fmt.Sscan(got, &used)
			g.fail("job %d has the additions\n%050b, want\n%050b", i, int(used), j.used)
		}
	}
}
