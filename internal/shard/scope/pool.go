package scope

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
)

// DefaultBytes is how much memory a node's indexes may take.
const DefaultBytes = 1 << 30

const (
	// buildPatience is how long a read waits for an index. It holds one of its gateway's few places for the shard meanwhile.
	buildPatience = time.Second
	// At most largeBuilds of more than largeSpaceBytes run at a time, since each takes several cores and its memory is not yet counted.
	largeBuilds, largeSpaceBytes = 2, 4 << 20
)

// ErrBuilding is a delay. The build goes on.
var ErrBuilding = errors.New("the index of the space's scopes is being built")

// Tuning has the sizes that tests make small.
type Tuning struct {
	// A step of a download has about StepBytes of records, and an answer AnswerBytes of frames, from at most so many Items.
	StepBytes, AnswerBytes, Items int
	// Events is how much history each label keeps at least.
	Events int
	// ForgetEvery, unless it is 0, has every so many reads lose their index.
	ForgetEvery int64
}

// Stress takes the rare paths all the time. A node uses it if its environment has LAB_SCOPE_STRESS, which is for the lab's checks.
var Stress = Tuning{StepBytes: 200, AnswerBytes: 400, Items: 5, Events: 8, ForgetEvery: 23}

var usual = Tuning{StepBytes: 128 << 10, AnswerBytes: 512 << 10, Items: 4096, Events: 512}

// A Pool holds the indexes of one node. Over its bound it drops standby indexes, then takes the bodies from those that were read longest
// ago, and then drops those whole. Only the index that was read last may stay beyond the bound, without bodies, since its space
// could not be served otherwise.
type Pool struct {
	Tuning Tuning
	// Builds counts the indexes that have been built.
	Builds atomic.Int64

	most    int64
	ctx     context.Context // of the work in the background
	stop    context.CancelFunc
	working sync.WaitGroup
	large   chan struct{}
	reads   atomic.Int64
	mayLead atomic.Pointer[func(shard uint32) bool]

	mu        sync.Mutex
	entries   map[entryKey]*entry
	bytes     int64
	isKeeping bool // see keep.go
}

type entryKey struct {
	shard uint32
	space string
}

// An entry is the place of one space's index. Its lock comes before the pool's.
type entry struct {
	entryKey
	mu    sync.Mutex
	index *Index   // nil until it is built
	build *attempt // nil unless it is being built
	// built is the memory that the index took when it was new, without bodies, and bodies what those took when it last had them all.
	built, bodies int64

	// These are guarded by the pool's lock.
	replica *space.Replica
	bytes   int64
	// asked is when it was last read or prepared, and read when it was last read. That is zero for a standby index.
	asked, read time.Time
}

// An attempt is one build. Its error is set before done is closed.
type attempt struct {
	done chan struct{}
	err  error
}

// NewPool returns a pool of at most so many bytes, or of the default if that is 0.
func NewPool(bytes int64) *Pool {
	p := &Pool{Tuning: usual, most: cmp.Or(bytes, DefaultBytes), large: make(chan struct{}, largeBuilds), entries: map[entryKey]*entry{}}
	if os.Getenv("LAB_SCOPE_STRESS") != "" {
		p.Tuning = Stress
	}
	p.ctx, p.stop = context.WithCancel(context.Background())
	return p
}

// Close ends the builds and drops the indexes.
func (p *Pool) Close() {
	p.mu.Lock()
	p.stop()
	for _, e := range p.entries {
		p.drop(e)
	}
	p.mu.Unlock()
	p.working.Wait()
}

// Size returns how many indexes there are, and about how much memory they take.
func (p *Pool) Size() (indexes int, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.entries), p.bytes
}

// Forget drops the index of a space, as an erasure must.
func (p *Pool) Forget(name string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range p.entries {
		if e.space == name {
			p.drop(e)
		}
	}
}

// Read calls use with a view of a space, and with its index, which is level with that view and is locked. It then calls what use has
// returned, without the lock. If the index takes long to build, it fails with [ErrBuilding].
func (p *Pool) Read(replica *space.Replica, name string, use func(*space.View, *Index) (then func() error)) error {
	if every := p.Tuning.ForgetEvery; every != 0 && p.reads.Add(1)%every == 0 {
		p.Forget(name)
	}
	var patience <-chan time.Time
	for {
		e, err := p.entry(replica, name)
		if err != nil {
			return err
		}
		awaited, err := p.read(e, replica, use)
		if awaited == nil {
			return err
		} else if patience == nil {
			patience = time.After(buildPatience)
		}
		select {
		case <-awaited.done:
			if awaited.err != nil {
				return awaited.err
			}
		case <-patience:
			return ErrBuilding
		}
	}
}

func (p *Pool) entry(replica *space.Replica, name string) (*entry, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if replica == nil || p.ctx.Err() != nil {
		return nil, store.ErrClosed
	}
	e := p.entryLocked(replica, name)
	e.read = e.asked
	return e, nil
}

func (p *Pool) entryLocked(replica *space.Replica, name string) *entry {
	e := p.entries[entryKey{replica.ID, name}]
	if e == nil {
		e = &entry{entryKey: entryKey{replica.ID, strings.Clone(name)}}
		p.entries[e.entryKey] = e
	}
	if e.replica, e.asked = replica, time.Now(); !p.isKeeping {
		p.isKeeping = true
		p.working.Go(p.keep)
	}
	return e
}

// read returns the build that must end first, if one must. It takes its view under the lock, so that no index is ahead of a view.
func (p *Pool) read(e *entry, replica *space.Replica, use func(*space.View, *Index) func() error) (awaited *attempt, err error) {
	e.mu.Lock()
	unlock := sync.OnceFunc(e.mu.Unlock)
	defer unlock()
	if e.build != nil {
		return e.build, nil
	}
	err = replica.ReadSpace(e.space, func(r *space.Reader) error {
		v, x := r.Space(e.space), e.index
		if v.Quarantined() {
			return space.ErrQuarantined
		} else if v.Err() != nil {
			return v.Err()
		}
		if e.index = nil; x == nil || !x.follow(v) || p.hasRoomAgain(e, x) {
			awaited = p.startBuild(e, replica)
			return nil
		}
		if x.catchUp(v); v.Err() != nil {
			return v.Err()
		}
		e.index = x // a failure or a panic before this leaves none
		then, isOver := use(v, x), p.count(e)
		if unlock(); isOver {
			p.trim()
		}
		return then()
	})
	return awaited, err
}

// hasRoomAgain reports whether an index that has given up its bodies could now keep them, with room to spare.
func (p *Pool) hasRoomAgain(e *entry, x *Index) bool {
	if x.keepsBodies {
		return false
	}
	_, bytes := p.Size()
	return bytes+2*e.bodies < p.most/2
}

// startBuild is called with the entry's lock.
func (p *Pool) startBuild(e *entry, replica *space.Replica) *attempt {
	a := &attempt{done: make(chan struct{})}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		a.err = store.ErrClosed
		close(a.done)
		return a
	}
	e.build = a
	p.working.Go(func() {
		defer close(a.done)
		x, err := p.buildIndex(e.space, replica)
		e.mu.Lock()
		if e.build, a.err = nil, err; err == nil {
			e.index, e.built, e.bodies = x, int64(x.otherBytes), x.recordBytes()
			p.count(e)
		}
		if e.mu.Unlock(); err != nil { // or it would be tried again and again, with nobody waiting
			p.mu.Lock()
			defer p.mu.Unlock()
			p.drop(e)
		}
	})
	return a
}

func (p *Pool) buildIndex(name string, replica *space.Replica) (x *Index, err error) {
	p.Builds.Add(1)
	err = replica.ReadSpace(name, func(r *space.Reader) (err error) {
		v := r.Space(name)
		if v.Layout().RecordBytes+v.TailBytes() > largeSpaceBytes {
			p.large <- struct{}{}
			defer func() { <-p.large }()
		}
		x, err = build(p.ctx, v, replica.Options, &p.Tuning, p.most)
		return err
	})
	return x, err
}

// count notes the size of an entry's index, and reports whether the pool is over its bound. The caller holds the entry's lock.
func (p *Pool) count(e *entry) (isOver bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if bytes := int64(e.index.bodyBytes + e.index.otherBytes); p.entries[e.entryKey] == e {
		p.bytes, e.bytes = p.bytes+bytes-e.bytes, bytes
	}
	return p.bytes > p.most
}

// trim brings the pool within its bound, as far as it can without dropping the index that was read last.
func (p *Pool) trim() {
	p.mu.Lock()
	oldest := slices.SortedFunc(maps.Values(p.entries), func(a, b *entry) int { return a.read.Compare(b.read) })
	for len(oldest) > 0 && oldest[0].read.IsZero() && p.bytes > p.most {
		p.drop(oldest[0])
		oldest = oldest[1:]
	}
	isDone := len(oldest) == 0 || p.bytes <= p.most
	if p.mu.Unlock(); isDone {
		return
	}
	last := oldest[len(oldest)-1]
	isBloated := false
	for _, e := range oldest {
		e.mu.Lock()
		isOver := true
		if x := e.index; x != nil {
			if x.keepsBodies {
				e.bodies = int64(x.bodyBytes)
				x.shedBodies()
			}
			isOver = p.count(e)
			isBloated = isBloated || e == last && int64(x.otherBytes) > 2*e.built+largeSpaceBytes // as with labels that nothing has any longer
		}
		if e.mu.Unlock(); !isOver {
			return
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, e := range oldest {
		if p.bytes > p.most && e.bytes > 0 && (e != last || isBloated) {
			p.drop(e)
		}
	}
}

// drop is called with the pool's lock. Those who are using the entry finish with it.
func (p *Pool) drop(e *entry) {
	if p.entries[e.entryKey] == e {
		delete(p.entries, e.entryKey)
		p.bytes -= e.bytes
	}
}
