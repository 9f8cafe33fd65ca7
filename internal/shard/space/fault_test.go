package space

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// containing restarts the rig as a node runs, with its faults contained.
func (r *rig) containing() *rig {
	r.check(r.Sync())
	r.config.Uncontained = false
	r.crash()
	return r
}

// poison returns a batch whose second run creates a record, and then meets a row that does not decode.
func (r *rig) poison() []byte {
	r.check(r.store.db.Set(spaceKeys{r.shard, crew}.key(kindKeptBytes).rest(mallory.Subject), []byte{0xff}, pebble.NoSync))
	r.check(r.Sync())
	b := r.nextBatch(mallory, bodyOf(0, r.resolve(create("before"))...))
	bodies := wire.MakeEdits(bodyOf(0, r.resolve(create("undone"))...), bodyOf(0, r.resolve(note("missing", "n"))...))
	b.Runs = append(b.Runs, Run{Space: crew, Launch: mallory.Launch, Seq: 2, Version: 1, Edits: bodies})
	return b.Command()
}

func TestACommandThatCannotBeAppliedIsUndoneAndRefused(t *testing.T) {
	r := startRig(t, fernhollow()).containing()
	first, last := r.nextBatch(office, bodyOf(0, r.resolve(create("first"))...)), r.nextBatch(office, bodyOf(0, r.resolve(note("undone", "n"))...))
	result := r.execute(first.Command(), r.poison(), last.Command())
	if refusal := must.Get(DecodeResult(r.log[len(r.log)-2].Result)).Refusal; refusal != Faulted || len(rejectionsIn(result)) != 1 {
		t.Errorf("the command got %v, and the next %+v", refusal, result)
	}
	for range 2 {
		r.view(crew, func(v *View) {
			if v.head != 3 || v.Count() != 2 {
				t.Errorf("the log ends at %d, with %d records", v.head, v.Count())
			}
		})
		r.crash()
	}
}

var errStopping = errors.New("the node is stopping")

// A poll is what a replica's two siblings say of an entry, when it asks them once.
type poll [2]entryStage

// The second sibling of a poll may also be down, or have failed in an earlier run of the batch.
const (
	silent entryStage = 100 + iota
	failedSooner
)

// meet applies a command, while the other replicas answer by a script. The node stops when that has run out.
func (r *rig) meet(command []byte, script ...poll) (refusal Refusal, err error) {
	return r.meetEntry(cluster.Entry{Command: command}, script...)
}

func (r *rig) meetEntry(entry cluster.Entry, script ...poll) (refusal Refusal, err error) {
	entry.Index = r.applied + 1
	entries := []cluster.Entry{entry}
	r.store.config.Siblings = func(_ context.Context, _ uint32, _ uint64, query []byte) (answers [][]byte, all bool, _ error) {
		if len(script) == 0 {
			return nil, false, errStopping
		}
		var own fate
		r.check(decode(string(must.Get(r.Query(query))), own.read))
		for _, stage := range script[0] {
			other := fate{stage: stage, failure: failure{entry.Index, own.failure.saves}}
			switch stage {
			case silent:
				continue
			case failedSooner:
				other.stage, other.failure.saves = entryFailed, own.failure.saves-1
			case entryRefused:
				other.applied, other.lastRefused = entry.Index, entry.Index
			case entryApplied:
				other.applied = entry.Index
			}
			answers = append(answers, other.append(nil))
		}
		script = script[1:]
		return answers, len(answers) == 2, nil
	}
	if err = r.Apply(entries); err == nil {
		refusal = must.Get(DecodeResult(entries[0].Result)).Refusal
	}
	return refusal, err
}

// upgrade restarts the replica on a release that can apply the poison.
func (r *rig) upgrade() {
	r.crash()
	r.check(r.store.db.Delete(spaceKeys{r.shard, crew}.key(kindKeptBytes).rest(mallory.Subject), pebble.NoSync))
}

func (r *rig) stageOf(entry uint64) entryStage { return r.faults.about(entry).stage }

func TestACommandIsRefusedOnlyIfNoReplicaCanEverApplyIt(t *testing.T) {
	failed, barred := poll{entryFailed, entryFailed}, poll{entryBarred, entryBarred}
	for name, c := range map[string]struct {
		script []poll
		want   error
	}{
		"all fail":                              {[]poll{{entryFailed, entryAhead}, failed, barred, barred}, nil},
		"one has refused it and the other left": {[]poll{failed, {entryRefused, silent}}, nil},
		"the slowest applies it":                {[]poll{{entryFailed, entryAhead}, {entryFailed, entryAhead}, {entryFailed, entryApplied}}, cluster.ErrCorrupt},
		"one restarts and applies it":           {[]poll{failed, {entryBarred, entryFailed}, {entryBarred, entryFailed}, {entryBarred, entryApplied}}, cluster.ErrCorrupt},
		"one is down":                           {[]poll{{entryBarred, silent}, {entryBarred, silent}, {entryBarred, silent}}, errStopping},
		"one has kept less of it":               {[]poll{{entryBarred, failedSooner}, barred, barred}, errStopping},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t, fernhollow()).containing()
			if refusal, err := r.meet(r.poison(), c.script...); !errors.Is(err, c.want) || (refusal == Faulted) != (c.want == nil) {
				t.Errorf("Apply gives %v, %v", refusal, err)
			}
		})
	}
}

// This replica asks the first sibling, and is then paused and loses its vote. That sibling is put back to a disk from before its bar.
// It starts on the word of the second alone, which is slow to store its own bar, and applies the command. Then the second is asked.
func TestACommandIsNotRefusedOnAWordFromBeforeAllHadBarredIt(t *testing.T) {
	r := startRig(t, fernhollow()).containing()
	script := []poll{{entryFailed, entryFailed}, {entryBarred, entryBarred}, {entryApplied, entryBarred}}
	if refusal, err := r.meet(r.poison(), script...); !errors.Is(err, cluster.ErrCorrupt) {
		t.Errorf("Apply gives %v, %v", refusal, err)
	}
}

func TestAFixedReleaseDoesNotApplyWhatMayHaveBeenRefused(t *testing.T) {
	failed, barred := poll{entryFailed, entryFailed}, poll{entryBarred, entryBarred}
	for name, c := range map[string]struct {
		script        []poll
		before, after entryStage
		head          uint64
	}{
		"it was waiting for a replica that is down": {[]poll{{entryFailed, silent}}, entryAhead, entryApplied, 3},
		"it had barred the command":                 {[]poll{failed}, entryBarredBefore, entryRefused, 1},
		"it had refused the command":                {[]poll{failed, barred, barred}, entryRefused, entryRefused, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t, fernhollow()).containing()
			entry, command := r.applied+1, r.poison()
			_, _ = r.meet(command, c.script...)
			if r.upgrade(); r.stageOf(entry) != c.before {
				t.Errorf("after the restart it says %d", r.stageOf(entry))
			}
			if r.applied < entry {
				must.Get(r.meet(command, barred, barred))
			}
			r.check(r.Restore(r.transferred()))
			if r.stageOf(entry) != c.after || r.head() != c.head {
				t.Errorf("in the end it says %d, and the log ends at %d", r.stageOf(entry), r.head())
			}
			r.check(ReadBackup(r.transferred(), func(Item) error { return nil }))
		})
	}
}

// The command is applied and acknowledged. The node loses power before its state is durable, and fails on the command as it replays it.
func TestACommandThatMayHaveBeenAcknowledgedIsNotRefusedOnReplay(t *testing.T) {
	failed, barred := poll{entryFailed, entryFailed}, poll{entryBarred, entryBarred}
	for name, c := range map[string]struct {
		script []poll
		want   error
	}{
		"the others fail too":                  {[]poll{failed, failed, failed}, errStopping},
		"another has applied it":               {[]poll{{entryFailed, entryApplied}}, cluster.ErrCorrupt},
		"another has barred it on an old word": {[]poll{{entryBarred, entryFailed}, barred, barred, barred}, errStopping},
		"another has refused it":               {[]poll{{entryRefused, silent}, {entryRefused, silent}, {entryRefused, silent}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t, fernhollow()).containing()
			entry := r.applied + 1
			r.store.config.MayHaveApplied = func(uint32, uint64) bool { return true }
			if _, err := r.meet(r.poison(), c.script...); !errors.Is(err, c.want) || (r.stageOf(entry) == entryAhead) != (c.want != nil) {
				t.Errorf("Apply gives %v, and the replica says %d", err, r.stageOf(entry))
			}
		})
	}
}

// The replica is on a release that can apply the command, and has stored no promise, as when its disk has been put back.
func TestADoubtedCommandIsAppliedOnlyIfItCannotHaveBeenRefused(t *testing.T) {
	for name, c := range map[string]struct {
		script []poll
		want   error
	}{
		"both have refused it":           {[]poll{{entryRefused, entryRefused}}, cluster.ErrCorrupt},
		"they have barred it, and go on": {[]poll{{entryBarred, entryBarred}, {silent, entryRefused}}, cluster.ErrCorrupt},
		"they have barred it, and wait":  {[]poll{{entryBarred, entryBarred}, {entryBarred, entryPromised}}, errStopping},
		"one barred it before a restart": {[]poll{{entryBarredBefore, entryAhead}}, errStopping},
		"the one that knows is down":     {[]poll{{entryAhead, silent}}, errStopping},
		"one has applied it":             {[]poll{{entryApplied, silent}}, nil},
		"none has barred it":             {[]poll{{entryAhead, entryPromised}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			r := startRig(t, fernhollow()).containing()
			command := r.poison()
			r.upgrade()
			if _, err := r.meetEntry(cluster.Entry{Command: command, Doubted: true}, c.script...); !errors.Is(err, c.want) || (r.head() > 0) != (c.want == nil) {
				t.Errorf("Apply gives %v, and the log ends at %d", err, r.head())
			}
		})
	}
}

func TestAReplicaInDoubtLetsThoseThatHaveBarredACommandGoOn(t *testing.T) {
	r := startRig(t, fernhollow()).containing()
	barred := fate{stage: entryBarred, failure: failure{r.applied + 1, 2}}
	var own fate
	r.store.config.Siblings = func(_ context.Context, _ uint32, entry uint64, _ []byte) ([][]byte, bool, error) {
		if own = r.faults.about(entry); own.stage != entryAhead {
			return nil, false, errStopping
		}
		return [][]byte{barred.append(nil)}, true, nil
	}
	_ = r.Apply([]cluster.Entry{{Index: barred.failure.entry, Command: r.poison(), Doubted: true}})
	if own.stage < entryBarred || own.failure != barred.failure {
		t.Errorf("it tells them %+v", own)
	}
}

// The other heard that this replica had failed, and was slow to bar the command. Meanwhile this one was restarted, applied and
// acknowledged the command, and lost power.
func TestAReplicaThatMayHaveAppliedACommandPromisesNothingInItsDoubt(t *testing.T) {
	r := startRig(t, fernhollow()).containing()
	barred := fate{stage: entryBarred, failure: failure{r.applied + 1, 2}}
	var said []entryStage
	r.store.config.MayHaveApplied = func(uint32, uint64) bool { return len(said) < 3 } // until an operator's word
	r.store.config.Siblings = func(_ context.Context, _ uint32, entry uint64, _ []byte) ([][]byte, bool, error) {
		if said = append(said, r.stageOf(entry)); len(said) > 3 {
			return nil, false, errStopping
		}
		return [][]byte{barred.append(nil)}, true, nil
	}
	_ = r.Apply([]cluster.Entry{{Index: barred.failure.entry, Command: r.poison(), Doubted: true}})
	if !slices.Equal(said, []entryStage{entryAhead, entryAhead, entryAhead, entryPromised}) {
		t.Errorf("it tells them %v", said)
	}
}

// Its disk is copied once it has barred the command. It applies the command on an earlier copy, and is then put back to the later one.
func TestAReplicaThatMayHaveAppliedACommandDoesNotStandByABarOnItsDisk(t *testing.T) {
	r := startRig(t, fernhollow()).containing()
	entry, command, barred := r.applied+1, r.poison(), poll{entryBarred, entryBarred}
	_, _ = r.meet(command, poll{entryFailed, entryFailed})
	mayHave := true
	r.config.MayHaveApplied = func(uint32, uint64) bool { return mayHave }
	r.crash()
	if _, err := r.meet(command, barred, barred, barred); !errors.Is(err, errStopping) || r.stageOf(entry) >= entryFailed {
		t.Fatalf("Apply gives %v, and the replica says %d", err, r.stageOf(entry))
	}
	mayHave = false // on an operator's word
	r.crash()
	if refusal, err := r.meet(command, barred, barred); refusal != Faulted {
		t.Errorf("Apply gives %v, %v", refusal, err)
	}
}

func TestAValueThatDoesNotDecodeCostsOnlyItsSpace(t *testing.T) {
	r := furnished(t).containing()
	t.Cleanup(r.close)
	r.check(r.Sync())
	r.check(r.store.db.Set(spaceKeys{r.shard, crew}.key(kindHeader), []byte{0xff}, pebble.NoSync))
	r.check(r.Sync())
	r.crash()
	if _, err := r.Query((&Pull{Space: crew}).Query()); !errors.Is(err, ErrFault) || errors.Is(err, cluster.ErrCorrupt) {
		t.Errorf("a read gives %v", err)
	}
	if result := r.write(office, create("c")); result.Refusal != Faulted {
		t.Errorf("an edit gets %+v", result)
	}
	run := r.run(1, 1, create("c"))
	run.Space = neighbour
	if result := r.submit(office, run); result.Refusal != NotRefused {
		t.Errorf("the neighbour's edit gets %+v", result)
	}
	must.Get(r.Query((&Pull{Space: neighbour}).Query()))
}

func TestAPanicInAReadFailsOnlyThatRead(t *testing.T) {
	broken := Read[int, int]{Name: "broken", Run: func(r *Reader, _ int) (int, error) {
		for range r.Spaces("") {
			panic("a bug")
		}
		return 0, nil
	}}
	r := newRig(t, fernhollow(), Config{Reads: []Runner{broken}}).containing()
	t.Cleanup(r.close)
	r.write(office, create("x"))
	if _, err := r.Query(must.Get(broken.Query(0))); !errors.Is(err, ErrFault) {
		t.Errorf("the read gives %v", err)
	}
}
