package space

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/metrics"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var sequences = flag.Uint64("sequences", 4, "how many random sequences of commands to play")

// Each sequence mixes held, rejected, late, moved and erased edits, some of them at the limits of size. A second replica then
// applies the same log, with restarts and folds of its own. Go's own fuzzer cannot run this, since it allows an input only ten seconds.
//
// It fails if a replica panics, cannot apply a command or cannot read what it has stored; if the two differ; if the server
// builds a command that is too large to propose; or if a command takes memory or time out of proportion to its size.
//
// Each seed is played a second time with few files in each edit. Otherwise a bug in counting files would hide all the others.
func TestRandomSequencesOfHostileCommands(t *testing.T) {
	for play := range 2 * *sequences {
		seed, mostFiles := play/2, []int{14_000, 20}[play%2]
		t.Run(fmt.Sprint(seed, " with ", mostFiles), func(t *testing.T) {
			config := Config{Reads: []Runner{PlanErasure}, keptDeletes: 1, CacheBytes: DefaultCacheBytes}
			s := &sequence{rig: newRig(t, fernhollow(), config), Rand: rand.New(rand.NewPCG(seed, 1)), homes: map[string]string{}, mostFiles: mostFiles}
			defer s.close()
			for _, id := range sequenceIDs {
				s.homes[id] = crew
				s.send(s.edit(create(id), photoOf(photoID(id), id)))
			}
			s.eraseWholly(s.inspection(sequenceIDs[0]))
			steps := rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				sequenceSteps[int(byte(steps.Uint32()))%len(sequenceSteps)](s)
			}
			s.retryHeld()
			s.eraseWholly(wire.Key{})
			s.compare()
		})
	}
}

var (
	sequenceIDs    = []string{"erased", "a", "b", strings.Repeat("i", lens.MaxIDBytes)}
	sequenceSpaces = []string{crew, otherCrew, thirdCrew}
)

func photoID(parent string) string { return "p" + parent[:1] }

type sequence struct {
	*rig
	*rand.Rand
	homes map[string]string // of the records
	count int               // makes names, tickets and hashes new

	mostFiles int // in one edit
}

// An offered edit has a body, or else a verdict that it was given before the proposal.
type offered struct {
	Draft
	code lens.Code
}

var sequenceSteps = []func(*sequence){
	func(s *sequence) { s.send(s.some(6, (*sequence).anyEdit)...) },
	func(s *sequence) { s.send(s.some(6, (*sequence).anyEdit)...) },
	func(s *sequence) { s.send(s.invalidEdit()) },
	func(s *sequence) { // many edits that name files, the first of them a great many
		id := s.id()
		s.send(append([]offered{s.edit(note(id, s.files(14_000)))}, s.some(600, func(s *sequence) offered { return s.edit(note(id, s.files(1))) })...)...)
	},
	func(s *sequence) { // ops that claim to repeat rejected edits, and so leave marks
		id := s.id()
		for range s.upTo(9) {
			ops := slices.Repeat(s.resolve(note(id, "")), 3600)
			for i := range ops {
				s.count++
				ops[i].SetRepeats(uint64(s.count))
			}
			s.send(s.checked(ops))
		}
	},
	func(s *sequence) { // positions, which grow with each move
		place := lens.NamedOp{Op: "update", Collection: "inspections.photos", ID: photoID(s.id()), Position: "i000000001"}
		s.send(s.checked(slices.Repeat(s.resolve(place), s.upTo(lens.MaxOps))))
	},
	func(s *sequence) {
		id := s.id()
		for range s.upTo(3) {
			mv := s.moveOf(id, s.homes[id], sequenceSpaces[s.IntN(len(sequenceSpaces))])
			if mv.To == mv.From {
				continue
			} else if d := s.begin(mv); d != nil {
				reply := must.Get(DecodeReply(s.execute(d.Arrive(NoObstacle, 0))))
				if s.execute(d.Finish(reply, 0)); reply.Obstacle == NoObstacle {
					s.homes[id] = mv.To
				}
			}
		}
	},
	func(s *sequence) { // a rule that holds each new inspection, and some edits that depend on one
		s.publishRules(fmt.Sprintf(`{name: r%d, collection: inspections, on: create, allow: size(after.notes) > 0}`, len(s.log)))
		id := fmt.Sprint("held", len(s.log))
		s.send(append([]offered{s.edit(create(id)), s.edit(note(id, "n"))}, s.some(3, (*sequence).anyEdit)...)...)
	},
	func(s *sequence) {
		s.publishRules()
		s.retryHeld()
	},
	func(s *sequence) {
		root := s.inspection(s.id())
		s.eraseWholly([]wire.Key{root, {}, {}}[s.IntN(3)])
	},
	func(s *sequence) {
		[]func(){s.crash, s.steps, s.foldAll, s.runPastRetention}[s.IntN(4)]()
	},
}

func (s *sequence) id() string { return sequenceIDs[s.IntN(len(sequenceIDs))] }

// upTo returns a limit itself as often as some smaller number.
func (s *sequence) upTo(limit int) int { return []int{limit, 1 + s.IntN(limit)}[s.IntN(2)] }

func (s *sequence) files(limit int) string {
	count := min(s.upTo(limit), s.mostFiles)
	s.count += count
	return fileRefs(s.count-count, count)
}

func (s *sequence) some(limit int, edit func(*sequence) offered) (edits []offered) {
	for range s.upTo(limit) {
		edits = append(edits, edit(s))
	}
	return edits
}

func (s *sequence) edit(named ...lens.NamedOp) offered { return s.checked(s.resolve(named...)) }

// checked validates ops, as the node that proposes them does.
func (s *sequence) checked(ops []lens.Op) offered {
	e := offered{Draft: Draft{Body: bodyOf([]uint64{0, 4, s.head()}[s.IntN(3)], ops...)}}
	if len(e.Body) > wire.MaxEditBytes {
		e.code = lens.TooLarge
	} else if s.translator.Load().Validate(1, ops) != nil {
		e.code = lens.Invalid
	}
	return e
}

func (s *sequence) anyEdit() offered {
	id := s.id()
	s.count++
	switch s.IntN(8) {
	case 0:
		return offered{Draft{JSON: fmt.Sprintf(`[{"op":"update","id":%q,"set":{"notes":%q}}]`, id, s.files(3))}, lens.RecordMissing}
	case 1:
		return s.edit(remove(id))
	case 2, 3:
		return s.edit(restore(id))
	case 4:
		return s.edit(photoOf(fmt.Sprint(s.count), id), note(s.id(), "with a photo"))
	case 5:
		return s.edit(create(id))
	}
	return s.edit(note(id, s.files(2)))
}

func (s *sequence) invalidEdit() offered {
	photo := photoOf("p", s.id())
	photo.Set = map[string]any{"url": s.files(5000)}
	ops := s.resolve(photo, note(s.id(), "n"))
	switch op := &ops[s.IntN(2)]; s.IntN(4) {
	case 0:
		op.Table = 1 << 20
	case 1:
		op.Kind = lens.Purge
	default:
		ops[0].ID = []string{"\xff", strings.Repeat("i", s.upTo(100_000))}[s.IntN(2)]
	}
	return s.checked(ops)
}

// send has one of two devices send edits to the crew's space. Half of the time there is no room to keep a rejected one.
func (s *sequence) send(edits ...offered) {
	w, bodies := []Writer{tablet, mallory}[s.IntN(2)], make([]string, len(edits))
	run := Run{Space: crew, Seq: s.next[w] + 1, Version: 1}
	for i, e := range edits {
		if e.code == "" {
			bodies[i] = e.Body
		} else {
			run.Refused, run.Drafts = append(run.Refused, wire.Rejection{Seq: run.Seq + uint64(i), Count: 1, Code: e.code}), append(run.Drafts, e.Draft)
		}
	}
	run.Edits = wire.MakeEdits(bodies...).Pack()
	b := batchOf(w, run)
	b.Prepaid, b.Quotas.Rejected = true, uint64(s.IntN(2))
	s.next[w] = s.follow(b).Next - 1
}

func (s *sequence) retryHeld() {
	held := must.Get(ReadHeld.Answer(must.Get(s.Query(must.Get(ReadHeld.Query(HeldQuestion{}))))))
	for _, e := range held.Edits {
		run := Run{Space: e.Space, Launch: RetryLaunch, Seq: 1, Version: e.Version, Again: e.Position, Overtaken: e.Overtaken, Edits: wire.MakeEdits(string(e.Body))}
		s.follow(Batch{Subject: e.Subject, Author: e.Author, Caller: 1, Runs: []Run{run}, Retry: held.Revision, Prepaid: true})
	}
}

func allocatedBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// processorTime is that of the whole process in its own code, which a busy machine does not stretch as it does the clock.
func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano())
}

// compare gives the log to a second replica.
func (s *sequence) compare() {
	const allowance = 256 << 20                                                               // the store's own buffers take up to half of this at once
	other := newRig(s.t, fernhollow(), Config{keptDeletes: 1, CacheBytes: DefaultCacheBytes}) // a block that is read again would count as memory
	defer other.close()
	for _, entry := range s.log[len(other.log):] {
		before, began := allocatedBytes(), processorTime()
		result := other.execute(entry.Command)
		switch took := allocatedBytes() - before; {
		case len(entry.Command) > cluster.MaxCommandBytes:
			s.t.Fatalf("entry %d has %d bytes", entry.Index, len(entry.Command))
		case took > allowance+50*uint64(len(entry.Command)):
			s.t.Fatalf("entry %d has %d bytes, and took %d of memory", entry.Index, len(entry.Command), took)
		case processorTime()-began > 10*time.Second+time.Duration(len(entry.Command))*5*time.Microsecond:
			s.t.Fatalf("entry %d has %d bytes, and took %v", entry.Index, len(entry.Command), processorTime()-began)
		case string(other.log[entry.Index-1].Result) != string(entry.Result):
			s.t.Fatalf("entry %d got %+v on the second replica, and %+v on the first", entry.Index, result, must.Get(DecodeResult(entry.Result)))
		}
		switch s.IntN(20) {
		case 0:
			other.check(other.Sync())
			other.crash()
		case 1:
			other.steps()
		}
	}
	other.steps()
	for _, name := range sequenceSpaces {
		var digests [2]uint64
		for i, r := range []*rig{s.rig, other} {
			r.view(name, func(v *View) { digests[i] = readEverything(v) })
		}
		if digests[0] != digests[1] {
			s.t.Fatalf("the replicas differ on %s", name)
		}
	}
	other.check(ReadBackup(other.transferred(), func(Item) error { return nil }))
}
