package space

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// A fault is a panic, or a stored value that has a good checksum and does not decode. Either is likely to be a bug, and
// every replica then meets it. So unlike damage to a disk, it is no reason for a replica to give up its data.
//
// A fault in a read or in upkeep fails only that work. If it is one replica's alone, package scrub has that one rebuilt.
//
// After a fault in Apply, the replica undoes what the command has written, and tries it again with empty caches. If that
// fails too, the shard may refuse the command and go on without it. Its sender keeps the edits, and can send them again
// once the bug is fixed. But a replica that can apply the command, perhaps because it has that fix, does so and acknowledges
// it without asking anybody. So a refusal needs every replica that has a vote, and not just a majority. It is a two-phase commit:
//
//  1. A replica waits until all the others have failed too. If it is restarted meanwhile, it tries the command again.
//  2. It stores that it will never apply the command, and waits until all the others have stored that too.
//     It then asks them all once more. The first to answer may have lost its disk, and started again, before the last had stored anything.
//
// If another replica turns out to have applied the command, this one is damaged after all, and is rebuilt.
//
// A command that fails as the log is replayed may have succeeded the first time, with other caches or on another release, and
// may have been acknowledged. So the replica does not take the first step, and the shard waits for a release that can apply it.
// That holds even if another has taken the second: it may have done so on this replica's word from before it applied the command.
// It holds too if its own disk says that it has, since that may be an old copy. Once any has barred the command, only an operator can end the wait.
//
// A replica that had no vote, or whose disk has been put back, may come to a refused command without having stored anything.
// Package replica sees to it that such an entry is marked as doubted. The replica then asks the others first, and if it has
// missed a refusal it takes a copy of their state.

// ErrFault marks a fault.
var ErrFault = errors.New("the server has met an internal error, which its log describes")

const (
	// A replica that waits asks the others again after a pause, which doubles from the first of these up to the second.
	minFaultPoll, maxFaultPoll = time.Millisecond, time.Second
	// keptRefusals is how many a replica stores. A replica that asks about an older one is rebuilt.
	keptRefusals = 8
)

// unreadable marks a stored value that does not decode. Pages and segments have checksums of their own.
func unreadable(err error) error {
	if errors.Is(err, wire.ErrDamaged) {
		return corrupt(err)
	}
	return fmt.Errorf("%w: a stored value cannot be read: %w", ErrFault, err)
}

// A fatal panic is one after which nothing in the store can be trusted. It is never contained.
type fatal string

func (f fatal) Error() string { return string(f) }

// contain, when it is deferred, turns a panic into a fault.
func (m *machine) contain(err *error) {
	if m.store.config.Uncontained {
		return
	}
	switch cause := recover().(type) {
	case nil:
	case fatal:
		panic(cause)
	default:
		m.store.config.Logger.Error("a panic was contained", "shard", m.shard, "panic", cause, "stack", string(debug.Stack()))
		*err = ErrFault
	}
}

// A savepoint is how much had been written since the last commit, when a command or one of its runs began.
type savepoint struct {
	bytes, changes int
	writes         uint32
}

func (m *machine) save() {
	m.saved = savepoint{m.batch.Len(), len(m.appended), m.batch.Count()}
	m.saves++
}

// rollBack undoes what has been written since the savepoint, commits the rest, and forgets all that is cached.
func (m *machine) rollBack() error {
	kept := slices.Clone(m.batch.Repr()[:max(m.saved.bytes, batchrepr.HeaderLen)])
	batchrepr.SetCount(kept, m.saved.writes)
	m.batch.Reset()
	m.appended, m.rows, m.edit = m.appended[:m.saved.changes], rows{}, wire.Edit{}
	defer m.unloadAll()
	if err := m.batch.SetRepr(kept); err != nil {
		return err
	}
	return m.commit()
}

func (m *machine) attempt(command []byte) (result Result, err error) {
	defer m.contain(&err)
	m.saves = 0
	m.save()
	return m.execute(command)
}

// carryOut executes a command, and deals with any fault.
func (m *machine) carryOut(command []byte, doubted bool) (result Result, err error) {
	if own := m.faults.about(m.entry); own.stage == entryBarredBefore || own.stage == entryBarred {
		if err := m.awaitLeave(ErrFault); err != nil {
			return result, err
		}
		m.faults.update(func(f *faults) { f.upheld = m.entry })
		return m.refuse(command, own.failure, ErrFault)
	}
	if doubted && m.entry > m.faults.cleared {
		if err := m.clearDoubt(); err != nil {
			return result, err
		}
	}
	failed := failure{entry: m.entry}
	for range 2 {
		if result, err = m.attempt(command); !errors.Is(err, ErrFault) || m.store.config.Uncontained {
			return result, err
		} else if slices.Contains([]byte{commandCatalog, commandImport, commandHandOver}, command[0]) {
			return result, corrupt(err) // they change more than can be undone, and no writer has a say in them
		} else if err := m.rollBack(); err != nil {
			return result, err
		}
		failed.saves = max(failed.saves, m.saves)
	}
	if err := m.awaitLeave(err); err != nil {
		return Result{}, err
	}
	if err := m.bar(failed, err); err != nil {
		return Result{}, err
	}
	return m.refuse(command, failed, err)
}

var errMissedRefusal = errors.New("the other replicas have refused a command without this one")

// clearDoubt waits until it is sure that the entry has not been refused, and cannot be without this replica.
func (m *machine) clearDoubt() error {
	defer m.faults.update(func(f *faults) { f.promised = failure{} })
	complain := sync.OnceFunc(func() {
		m.store.config.Logger.Error("another replica has barred a command that this one may have acknowledged, so the shard waits "+
			"for `shapeshift cluster abandon`", "shard", m.shard, "entry", m.entry)
	})
	return m.poll(func(others []fate, all bool) (bool, error) {
		var barred failure
		for _, other := range others {
			if other.lastRefused >= m.entry {
				return true, corrupt(errMissedRefusal)
			} else if m.faults.cleared = max(m.faults.cleared, other.applied); other.stage == entryBarred || other.stage == entryBarredBefore {
				barred = other.failure
			}
		}
		// Those that have barred it may be waiting for this replica, or may hold its word from before it lost its disk.
		switch {
		case barred.entry == 0:
		case m.mayHaveApplied():
			complain()
		default:
			m.faults.update(func(f *faults) { f.promised = barred })
		}
		return m.faults.cleared >= m.entry || all && barred == failure{}, nil
	})
}

// Barred implements [cluster.Refuser].
func (m *machine) Barred() uint64 {
	m.faults.mu.Lock()
	defer m.faults.mu.Unlock()
	if barred := m.faults.barred; len(barred) > 0 {
		return barred[len(barred)-1].entry
	}
	return 0
}

func (m *machine) mayHaveApplied() bool {
	mayHave := m.store.config.MayHaveApplied
	return mayHave != nil && mayHave(m.shard, m.entry)
}

// awaitLeave waits for as long as this replica may have applied the entry before. Another that has refused it shows that it had not.
func (m *machine) awaitLeave(cause error) error {
	if !m.mayHaveApplied() {
		return nil
	}
	m.store.config.Logger.Error("a command that may have been acknowledged cannot be applied again, so the shard waits for a release "+
		"that fixes this bug, or for `shapeshift cluster abandon`", "shard", m.shard, "entry", m.entry, "error", cause)
	return m.poll(func(others []fate, _ bool) (bool, error) {
		if slices.ContainsFunc(others, func(other fate) bool { return other.stage == entryApplied }) {
			return true, corrupt(cause)
		}
		refused := func(other fate) bool { return other.stage == entryRefused }
		return slices.ContainsFunc(others, refused) || !m.mayHaveApplied(), nil
	})
}

// bar waits until every replica has failed as this one has, and then stores that it will never apply the entry.
func (m *machine) bar(failed failure, cause error) error {
	m.store.config.Logger.Error("a command cannot be applied, so the shard waits until every replica has tried it",
		"shard", m.shard, "entry", m.entry, "error", cause)
	m.faults.update(func(f *faults) { f.failed = failed })
	defer m.faults.update(func(f *faults) { f.failed = failure{} })
	if err := m.awaitOthers(failed, entryFailed, cause); err != nil {
		return err
	}
	barred := append(slices.Clone(m.faults.barred[max(len(m.faults.barred)+1-keptRefusals, 0):]), failed)
	m.set(shardKey(m.shard, kindBarred), wire.AppendList(nil, barred, (*failure).append))
	if err := m.commitDurably(); err != nil {
		return err
	}
	m.faults.update(func(f *faults) { f.barred, f.upheld = barred, m.entry })
	return nil
}

// refuse passes over an entry that this replica has barred, once every other has too.
func (m *machine) refuse(command []byte, failed failure, cause error) (Result, error) {
	if err := m.awaitOthers(failed, entryBarred, cause); err != nil {
		return Result{}, err
	}
	logger := m.store.config.Logger.With("shard", m.shard, "entry", m.entry, "command", command[0], "error", cause)
	if b, ok := BatchIn(command); ok && len(b.Runs) > 0 {
		logger = logger.With("subject", b.Subject, "space", b.Runs[0].Space)
	}
	logger.Error("a command cannot be applied, and has been refused; this is a bug")
	m.applied = m.entry
	return Result{Refusal: Faulted}, m.commitDurably() // or a restart would need every replica again
}

func (m *machine) commitDurably() error {
	if err := m.commit(); err != nil {
		return err
	}
	return m.Sync()
}

// Siblings gives a query to each of the other replicas of a shard that must agree before an entry is refused. It returns the
// answers of those that gave one, and whether all did. It fails only if the node is stopping.
type Siblings func(ctx context.Context, shard uint32, entry uint64, query []byte) (answers [][]byte, all bool, err error)

// poll asks the other replicas about the entry, for as long as it takes, until done says that their answers suffice.
func (m *machine) poll(done func(others []fate, all bool) (bool, error)) error {
	if m.store.config.Siblings == nil {
		return nil
	}
	for delay := minFaultPoll; ; delay = min(2*delay, maxFaultPoll) {
		answers, all, err := m.store.config.Siblings(m.store.ctx, m.shard, m.entry, wire.AppendUint([]byte{queryFault}, m.entry))
		if err != nil {
			return err
		}
		var others []fate
		for _, answer := range answers {
			if other := new(fate); decode(string(answer), other.read) == nil {
				others = append(others, *other)
			}
		}
		if ended, err := done(others, all && len(others) == len(answers)); ended {
			return err
		} else if !pause.For(m.store.ctx, delay) {
			return m.store.ctx.Err()
		}
	}
}

// awaitOthers waits until all the other replicas have reached a stage after the same failure.
func (m *machine) awaitOthers(failed failure, stage entryStage, cause error) error {
	mustAskAgain := stage == entryBarred
	return m.poll(func(others []fate, all bool) (bool, error) {
		for _, other := range others {
			switch {
			case other.stage == entryApplied:
				return true, corrupt(cause)
			case other.stage == entryRefused && other.failure == failed: // so all have barred it
				return true, nil
			}
			all = all && other.stage >= stage && other.failure == failed
		}
		if all && mustAskAgain {
			all, mustAskAgain = false, false
		}
		return all, nil
	})
}

// A failure is where a replica has met a fault. What came before the last savepoint stays, so replicas must agree on that too.
type failure struct{ entry, saves uint64 }

func (f *failure) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(b, f.entry), f.saves)
}
func (f *failure) read(r *wire.Reader) { f.entry, f.saves = r.Uint(), r.Uint() }

// An entryStage is how far a replica has got with an entry.
type entryStage uint32

const (
	entryAhead entryStage = iota
	entryApplied
	entryBarredBefore // its disk says so, but that may be a copy from before it applied the entry
	entryFailed
	entryBarred
	entryPromised // it doubts the entry, and will not apply it while another has it barred
	entryRefused
)

// A fate is what a replica has made of an entry.
type fate struct {
	stage   entryStage
	failure failure
	// applied is how far it has got in all, and lastRefused is the last entry up to there that it has refused.
	applied, lastRefused uint64
}

func (f *fate) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(f.failure.append(wire.AppendUint(b, f.stage)), f.applied), f.lastRefused)
}

func (f *fate) read(r *wire.Reader) {
	f.stage = entryStage(r.Uint32())
	f.failure.read(r)
	f.applied, f.lastRefused = r.Uint(), r.Uint()
}

// faults is what a replica can tell the others while its Apply is waiting. Only the holder of applying changes it.
type faults struct {
	mu       sync.Mutex
	applied  uint64
	failed   failure   // zero unless it is waiting in the first phase
	barred   []failure // as they are stored
	upheld   uint64    // the last of those that this process has barred, or is sure that the replica has never applied
	promised failure   // zero unless it is waiting to clear a doubt, and another has barred that entry
	cleared  uint64    // no entry up to here that it has yet to apply is refused
}

func (f *faults) update(change func(*faults)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change(f)
}

func (f *faults) about(entry uint64) fate {
	f.mu.Lock()
	defer f.mu.Unlock()
	own := fate{applied: f.applied}
	for _, barred := range f.barred {
		if barred.entry <= f.applied {
			own.lastRefused = barred.entry
		}
	}
	switch i := slices.IndexFunc(f.barred, func(barred failure) bool { return barred.entry == entry }); {
	case i >= 0 && f.applied >= entry:
		own.stage, own.failure = entryRefused, f.barred[i]
	case i >= 0 && f.upheld == entry:
		own.stage, own.failure = entryBarred, f.barred[i]
	case i >= 0:
		own.stage, own.failure = entryBarredBefore, f.barred[i]
	case f.applied >= entry:
		own.stage = entryApplied
	case f.failed.entry == entry:
		own.stage, own.failure = entryFailed, f.failed
	case f.promised.entry == entry:
		own.stage, own.failure = entryPromised, f.promised
	}
	return own
}
