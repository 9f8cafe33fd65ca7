package cluster

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/shapeshift-sync/shapeshift/internal/replication/replica"
)

// An Applier carries out one group's tasks on its Machine. It starts no goroutine, so the simulator uses it too.
// Run and Capture must be called one at a time, in the order of the tasks, except that a Flush may run beside later
// Apply and Answer tasks. The other methods may run beside them.
type Applier struct {
	machines Machines
	shard    uint32
	// isOnly, if set, reports whether the shard has no other replica to be refilled from.
	isOnly func() bool

	// using is held for reading around each call of the Machine, and for writing to open or close it.
	using   sync.RWMutex
	machine Machine
	refuser atomic.Pointer[Refuser] // the last that was opened
	// damage is set from when the state is known to be bad until it has been replaced.
	damage atomic.Pointer[error]
	// generation rises whenever the state is about to be replaced, and again when it has been.
	generation atomic.Uint64
}

// NewApplier returns the applier of a shard, with no Machine open.
func NewApplier(machines Machines, shard uint32) *Applier {
	return &Applier{machines: machines, shard: shard}
}

// An Outcome is what came of a task.
type Outcome struct {
	// Tell, if set, must be called on the goroutine that runs the replica.
	Tell func()
	// Results are the commands of an Apply task, if they were applied.
	Results []Entry
	// Generation is what Query must be given for the reads of an Answer task.
	Generation uint64
	// Refilled says that the state has been replaced by a copy.
	Refilled bool
}

// A Fetcher asks another node for the state that a Refill task wants. The stream must end in io.EOF only if it is whole.
type Fetcher func(replica.Task) (replica.Base, io.Reader, error)

// Run carries out any task but SetAside. After an error the node must stop.
func (a *Applier) Run(t replica.Task, fetch Fetcher) (outcome Outcome, err error) {
	r := t.Replica
	switch t.Kind {
	case replica.Open:
		a.damage.Store(nil)
		applied, err := a.open()
		if err != nil && !a.spoiledBy(err) {
			return Outcome{}, err
		}
		return Outcome{Tell: func() { r.Opened(applied, err) }}, nil
	case replica.Discard:
		a.Condemn(errMoved)
		return Outcome{Tell: r.Discarded}, a.discard()
	case replica.Begin:
		err := a.replace(true, func() error { return nil })
		return Outcome{Tell: func() { r.Refilled(*t.Base) }}, err
	case replica.Refill:
		return a.refill(t, fetch)
	case replica.Answer:
		outcome.Generation, err = a.generation.Load(), a.use(func() error { return nil })
	case replica.Flush:
		outcome.Tell, err = r.Flushed, a.use(func() error { return a.machine.Sync() })
	case replica.Apply:
		outcome = Outcome{Tell: func() { r.Applied(t.Entries) }, Results: make([]Entry, 0, len(t.Entries))}
		for i := range t.Entries {
			if e := &t.Entries[i]; e.Type == replica.EntryCommand {
				outcome.Results = append(outcome.Results, Entry{Index: e.Index, Command: e.Data, Doubted: t.Doubts(e)})
			}
		}
		if len(outcome.Results) > 0 {
			err = a.use(func() error { return a.machine.Apply(outcome.Results) })
		}
	}
	if damage := a.damage.Load(); damage != nil {
		return Outcome{Tell: func() { r.Damaged(*damage) }}, nil
	}
	return outcome, err
}

var (
	errMoved        = errors.New("the replica has moved")
	errNoRoomToCopy = errors.New("the disk has no room for a copy of the shard beside its old state")
)

// use runs f, a call of the Machine, unless the state is bad. It takes note of any damage that f finds.
func (a *Applier) use(f func() error) error {
	a.using.RLock()
	defer a.using.RUnlock()
	if a.machine == nil || a.damage.Load() != nil {
		return replica.ErrNotHere
	}
	err := f()
	a.spoiledBy(err)
	return err
}

func (a *Applier) spoiledBy(err error) bool {
	corrupt := errors.Is(err, ErrCorrupt)
	if corrupt {
		a.Condemn(err)
	}
	return corrupt
}

// Condemn stops all use of the state, until it is replaced. The caller must tell the replica that it is damaged.
func (a *Applier) Condemn(why error) { a.damage.CompareAndSwap(nil, &why) }

// Damage says why the state is not to be trusted, or is nil.
func (a *Applier) Damage() error {
	if why := a.damage.Load(); why != nil {
		return *why
	}
	return nil
}

func (a *Applier) open() (applied uint64, err error) {
	a.using.Lock()
	defer a.using.Unlock()
	a.generation.Add(1)
	machine := a.machines.Machine(a.shard)
	if applied, err = machine.Open(); err == nil {
		a.machine = machine
		if refuser, ok := machine.(Refuser); ok {
			a.refuser.Store(&refuser)
		}
	}
	return applied, err
}

// Barred returns the index of the last entry that the Machine has barred, or zero.
func (a *Applier) Barred() uint64 {
	if refuser := a.refuser.Load(); refuser != nil {
		return (*refuser).Barred()
	}
	return 0
}

// Close closes the Machine, once no call of it is running.
func (a *Applier) Close() error {
	a.using.Lock()
	defer a.using.Unlock()
	machine := a.machine
	if a.machine = nil; machine == nil {
		return nil
	}
	return machine.Close()
}

func (a *Applier) discard() error {
	_ = a.Close() // whatever went wrong is about to be deleted
	return a.machines.Discard(a.shard)
}

// replace runs fill on the Machine, which is first emptied if need be.
func (a *Applier) replace(empties bool, fill func() error) error {
	a.generation.Add(1)
	if empties {
		if err := a.discard(); err != nil {
			return err
		}
		if _, err := a.open(); err != nil {
			return err
		}
	}
	a.using.RLock()
	defer a.using.RUnlock()
	if a.machine == nil {
		return ErrClosed
	}
	err := fill()
	if a.generation.Add(1); err == nil && empties {
		a.damage.Store(nil)
	}
	return err
}

// refill deletes a bad state only once another has begun to arrive.
func (a *Applier) refill(t replica.Task, fetch Fetcher) (Outcome, error) {
	failed := Outcome{Tell: t.Replica.RefillFailed}
	base, stream, err := fetch(t)
	if err != nil {
		return failed, nil
	}
	in := &watchedReader{Reader: stream}
	err = a.replace(a.damage.Load() != nil, func() error { return a.machine.Restore(in) })
	switch {
	case err == nil:
		if c, ok := stream.(*copier); ok {
			base = c.base // the sender may have gone on from a later state
		}
		return Outcome{Tell: func() { t.Replica.Refilled(base) }, Refilled: true}, nil
	case errors.Is(err, errNoRoomToCopy) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		// The old state is of no use, since no log follows on from it. The next try deletes it first.
		a.Condemn(errNoRoomToCopy)
		return Outcome{Tell: func() { t.Replica.RefillFailed(); t.Replica.Damaged(errNoRoomToCopy) }}, nil
	case in.broken || a.spoiledBy(err):
		return failed, nil
	}
	return Outcome{}, err
}

// A watchedReader tells a stream that broke from a Machine that failed.
type watchedReader struct {
	io.Reader
	broken bool
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.broken = r.broken || err != nil && err != io.EOF
	return n, err
}

// Query asks the Machine, if its state is still of the generation that an Answer task gave. Zero stands for any.
func (a *Applier) Query(generation uint64, req []byte) (answer []byte, err error) {
	err = a.use(func() (err error) {
		if answer, err = a.machine.Query(req); errors.Is(err, ErrCorrupt) && a.isOnly != nil && a.isOnly() {
			return errors.New(err.Error()) // nothing can repair it, so it fails only the reads that need it
		}
		return err
	})
	if a.damage.Load() != nil || generation != 0 && generation != a.generation.Load() {
		return nil, replica.ErrNotHere
	}
	return answer, err
}

func (a *Applier) snapshot() (snapshot Snapshot, err error) {
	err = a.use(func() (err error) { snapshot, err = a.machine.Snapshot(); return err })
	return snapshot, err
}

// Capture returns what writes the present state out for another replica, and then lets go of it. That may run
// beside later tasks, and must be called once. It calls renew for a later state whenever it gets [ErrOutdated].
func (a *Applier) Capture(renew func() (Snapshot, error)) (write func(io.Writer) error, err error) {
	snapshot, err := a.snapshot()
	if err != nil {
		return nil, err
	}
	return a.writerOf(snapshot, renew), nil
}

func (a *Applier) writerOf(snapshot Snapshot, renew func() (Snapshot, error)) func(io.Writer) error {
	generation := a.generation.Load()
	return func(w io.Writer) error {
		out := &trailingWriter{to: w, trusted: func() bool { return a.damage.Load() == nil && a.generation.Load() == generation }}
		writeOn := func() error { _, err := snapshot.WriteTo(out); return err }
		err := a.use(writeOn)
		for errors.Is(err, ErrOutdated) {
			var later Snapshot
			if later, err = renew(); err == nil {
				snapshot.(Resumable).Resume(later)
				err = a.use(writeOn)
			}
		}
		if err = errors.Join(err, snapshot.Close()); err != nil {
			return err
		}
		return out.send(len(out.held))
	}
}

// copyChunkBytes is the size of the pieces in which a state is sent.
const copyChunkBytes = 256 << 10

// A trailingWriter keeps back the end of a state. So one that is found to be bad, even at the last moment,
// cannot be taken for whole.
type trailingWriter struct {
	to      io.Writer
	trusted func() bool
	held    []byte
}

func (w *trailingWriter) Write(p []byte) (int, error) {
	for w.held = append(w.held, p...); len(w.held) >= 2*copyChunkBytes; {
		if err := w.send(copyChunkBytes); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (w *trailingWriter) send(size int) error {
	if !w.trusted() {
		return replica.ErrNotHere
	}
	_, err := w.to.Write(w.held[:size])
	w.held = w.held[size:]
	return err
}
