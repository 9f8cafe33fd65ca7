package space

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A space is staged while it has a row that holds a transaction, which another shard's commit will decide. Its next transaction, the
// release, deletes that row, and installs what it holds or does not. Package lead has the protocol. A replica only makes reads wait.

var stagedRow = NewKind('t', "staged transaction")

const (
	// DefaultStagePatience is the default of [Options.StagePatience].
	DefaultStagePatience = time.Second
	// readPatience is for how many times that a read waits for a release, before it is told to come back.
	readPatience = 2
)

// ErrStaged says that a read has waited in vain for a staged space. It is a delay.
var ErrStaged = errors.New("the space waits for a commit on another shard")

// A Stage is a transaction that waits in its space.
type Stage struct {
	// Arbiter is the space that says whether it takes effect, which it can do only in Epoch.
	Arbiter string
	Epoch   uint64
	*command.Transaction
}

// Enter returns the transaction that stages it.
func (s *Stage) Enter() *command.Transaction {
	value := wire.AppendString(wire.AppendUint(wire.AppendString(nil, s.Arbiter), s.Epoch), wire.Freeze(s.Encode()))
	return &command.Transaction{Space: s.Space, Basis: s.Basis, Rows: []command.Row{{Key: stagedRow.letter, Value: wire.Freeze(value)}}}
}

// Release returns the transaction that ends it, on the state that it has left.
func (s *Stage) Release(basis command.Basis, takesEffect bool) *command.Transaction {
	t := command.Transaction{Space: s.Space}
	if takesEffect {
		t = *s.Transaction
	}
	var rows store.Overlay // which keeps them in order
	for _, row := range t.Rows {
		rows.Write(row)
	}
	rows.Write(command.Row{Key: stagedRow.letter, Deleted: true})
	t.Basis, t.Rows = basis, slices.Collect(rows.All)
	return &t
}

// Stage returns the transaction that the space has staged, or nil.
func (v *View) Stage() *Stage {
	var s Stage
	v.Decode(stagedRow, "", func(r *wire.Reader) {
		s.Arbiter, s.Epoch = r.Text(), r.Uint()
		c, err := command.Decode([]byte(r.Text()))
		if s.Transaction, _ = c.(*command.Transaction); err != nil || s.Transaction == nil || s.Space != v.name {
			r.Fail()
		}
	})
	if s.Transaction == nil || v.Err() != nil {
		return nil
	}
	return &s
}

// stages are the spaces that a replica has staged. The map is replaced, and never changed.
type stages struct {
	mu  sync.Mutex // orders changes
	all atomic.Pointer[map[string]*staging]
}

// A staging is one stay of a space among the staged.
type staging struct {
	since    time.Time
	released chan struct{}
	saved    atomic.Int64 // of the time for which work waits for it: see [Replica.Hasten]
}

func (s *stages) current() map[string]*staging {
	if all := s.all.Load(); all != nil {
		return *all
	}
	return nil
}

// set makes a space staged or not.
func (s *stages) set(name string, isStaged bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := map[string]*staging{}
	maps.Copy(all, s.current())
	if stay := all[name]; stay == nil && isStaged {
		all[strings.Clone(name)] = &staging{since: time.Now(), released: make(chan struct{})}
	} else if stay != nil && !isStaged {
		delete(all, name)
		defer close(stay.released)
	}
	s.all.Store(&all)
}

// NoteInstalling must be called before a transaction is installed, and [Replica.NoteInstalled] after. So a space counts as staged for
// at least as long as it is.
func (r *Replica) NoteInstalling(t *command.Transaction) {
	if isEntering(t) {
		r.stages.set(t.Space, true)
	}
}

// NoteInstalled is described with [Replica.NoteInstalling].
func (r *Replica) NoteInstalled(t *command.Transaction) {
	isRelease := func(row command.Row) bool { return row.Key == stagedRow.letter && row.Deleted }
	if r.IsStaged(t.Space) && slices.ContainsFunc(t.Rows, isRelease) {
		r.stages.set(t.Space, false)
	}
}

func isEntering(t *command.Transaction) bool {
	return len(t.Rows) == 1 && t.Rows[0].Key == stagedRow.letter && !t.Rows[0].Deleted
}

// FindStaged must be called whenever the replica's content has been replaced, before that can be read.
func (r *Replica) FindStaged(snapshot *store.Snapshot) {
	names := slices.Collect(snapshot.SpacesWith(stagedRow.letter[0]))
	for name := range r.stages.current() {
		r.stages.set(name, slices.Contains(names, name))
	}
	for _, name := range names {
		r.stages.set(name, true)
	}
}

// IsStaged reports whether a space is staged, or is just about to be.
func (r *Replica) IsStaged(name string) bool { return r != nil && r.stages.current()[name] != nil }

func (o *Options) stagePatience() time.Duration { return cmp.Or(o.StagePatience, DefaultStagePatience) }

// Overdue returns the spaces that have been staged for longer than their senders should need.
func (r *Replica) Overdue() (names []string) {
	for name, stay := range r.stages.current() {
		if time.Since(stay.since) >= r.stagePatience() {
			names = append(names, name)
		}
	}
	return names
}

// AwaitRelease waits for a space that is staged, and reports whether it was released before it was overdue.
func (r *Replica) AwaitRelease(name string) bool {
	stay := r.stages.current()[name]
	return stay == nil || stay.await(stay.since.Add(r.stagePatience()-time.Duration(stay.saved.Load())))
}

// Hasten has [Replica.AwaitRelease] wait for a space's present stage only for a moment longer than some time, if that is less than usual.
func (r *Replica) Hasten(name string, needed time.Duration) {
	if stay := r.stages.current()[name]; stay != nil {
		stay.saved.Store(int64(max(r.stagePatience()-r.moment()-needed, 0)))
	}
}

func (stay *staging) await(deadline time.Time) bool {
	pause.Until(context.Background(), time.Until(deadline), stay.released)
	select {
	case <-stay.released:
		return true
	default:
		return false
	}
}

// Settle waits for the release of the spaces that are staged now and that a read concerns. Those that are staged later do not matter
// to it: when it began, no shard could have shown anything of their pushes.
func (r *Replica) Settle(concerns func(name string) bool) error {
	f := r.Facts()
	if f == nil || f.Importing || len(r.stages.current()) == 0 {
		return nil
	}
	deadline := time.Now().Add(readPatience * r.stagePatience())
	for name, stay := range r.stages.current() {
		if concerns(name) && !f.Bounds.Reached(command.Closed, name) && !stay.await(deadline) {
			return ErrStaged
		}
	}
	return nil
}
