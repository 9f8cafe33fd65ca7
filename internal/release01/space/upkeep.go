package space

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// LeadingEvery is how often a node should call [Store.SetLeading].
	LeadingEvery = time.Second
	// upkeepRetry is the pause after a chore has failed.
	upkeepRetry = time.Second
	// maxRest bounds the pause after a fold, which may have been slow because the disk stalled.
	maxRest = 2 * time.Second

	// A store is in a storm while it applies more than stormEditsPerCore each second, which take about a
	// sixth of its CPU. A fold then waits until the tail is stormTail intervals long.
	stormEditsPerCore = 8000
	stormTail         = 2

	// People are at work while more than busyChangesPerCore small changes are applied each second.
	busyChangesPerCore = 50

	// Folds lag when the tails that wait for one are more than easyTail intervals long on average. A tail
	// counts for no more than longTail, and the average is over at least fewTails, so that a few
	// spaces cannot slow down everybody's backlogs.
	easyTail, longTail = 2 * stormTail, 16
	fewTails           = 32
)

// Upkeep is a store's background work: sealing logs, folding them, and trimming their history. What is
// due follows from the spaces' sizes alone, so it reads no clock, and a test can do it step by step.
//
// Folds yield to edits in three ways:
//
//   - In a storm, a fold waits for a longer tail. So a short storm pays for its folds afterwards, and a long one
//     needs half as many.
//   - While live edits are arriving, a worker pauses after each fold. The pause is longer if the node is short of
//     CPU, and shorter if the tail was long. So as edits come faster, tails grow, each edit costs less to fold, and
//     folds get more of the CPU, up to half.
//   - If folds still fall behind, [Load.FoldLag] has the gateway slow backlogs down.
//
// overload.md has the measurements.
type upkeep struct {
	config *Config
	gauge  gauge
	load   atomic.Pointer[Load]

	mu               sync.Mutex
	spaces           map[spaceID]*tended
	seal, fold, trim chore
	redact           chore
	history          uint64 // the stored bytes of all spaces' histories
	historyShare     uint64 // what the trims that are due will leave of each
	edits, small     tally  // all that are applied, and the changes that are too small to be backlogs
}

// A tally counts events, and keeps a moving average of their rate.
type tally struct {
	count uint64 // since it was last measured
	rate  float64
}

// measure returns how many there have lately been each second.
func (t *tally) measure(elapsed time.Duration) float64 {
	t.count, t.rate = 0, (t.rate+float64(t.count)/elapsed.Seconds())/2
	return t.rate
}

// A Load says how busy a store is, so that other work can yield to it.
type Load struct {
	// Storm says that edits are arriving so fast that work which nobody waits for should be put off.
	Storm bool
	// Busy says that people are at work, whose edits should not wait for the CPU.
	Busy bool
	// Pressure says how short of CPU the node is while they work. It is 0 if nothing waits for a core, and at most 1.
	Pressure float64
	// FoldLag is 0 while folds keep up, and then 1 for each further interval by which the tails that wait
	// for one have grown.
	FoldLag float64
}

type spaceID struct {
	machine *machine
	name    string
}

// A tended is what upkeep knows of one space.
type tended struct {
	spaceID
	header
	head, headBytes uint64 // the last position in the log, and the unpacked bytes that it has ever had
	storedBytes     uint64 // headBytes, as far as Pebble is known to have them
	queued          map[*chore]bool
	putOff          bool          // its fold is due, and waits for a storm to pass
	releases        atomic.Uint32 // how often it has been released from a quarantine
}

// A chore is one kind of work, with the spaces that are waiting for it. It takes them in sweeps, in
// order of key, so that the tables that a sweep writes lie side by side, and no space is passed over.
// sweeps.md has the measurements.
type chore struct {
	due         func(*tended) bool
	work        func(*rewrite)
	sweep, next []*tended
	wake        chan struct{}
}

func newUpkeep(config *Config) *upkeep {
	u := &upkeep{config: config, spaces: map[spaceID]*tended{}, historyShare: math.MaxUint64}
	u.load.Store(new(Load))
	u.seal.due = func(s *tended) bool { return u.fillsSegment(s, s.storedBytes) }
	u.seal.work = (*rewrite).seal
	u.fold.due = func(s *tended) bool { return s.unfinished() || s.checkpoint(s.name, s.machine) > s.foldedWeight }
	u.fold.work = (*rewrite).fold
	u.redact.due = func(s *tended) bool { return s.redactionIsDue() }
	u.redact.work = (*rewrite).redact
	u.trim.due = func(s *tended) bool { return s.historyBytes > u.historyShare }
	u.trim.work = func(w *rewrite) {
		u.mu.Lock()
		share := u.historyShare
		u.mu.Unlock()
		w.trim(math.MaxInt64, share)
	}
	for _, c := range u.chores() {
		c.wake = make(chan struct{}, 1)
	}
	return u
}

// fillsSegment reports whether there is a segment to seal in so many bytes of a space's log.
func (u *upkeep) fillsSegment(s *tended, bytes uint64) bool {
	return bytes >= s.sealedBytes+uint64(u.config.segmentBytes())
}

func (u *upkeep) chores() []*chore { return []*chore{&u.seal, &u.fold, &u.redact, &u.trim} }

// start does the chores in the background until ctx ends.
func (u *upkeep) start(ctx context.Context, workers *sync.WaitGroup) {
	for range max(runtime.GOMAXPROCS(0)/4, 1) {
		workers.Go(func() { u.run(ctx, &u.seal) })
	}
	for range max(runtime.GOMAXPROCS(0)/2, 1) {
		workers.Go(func() { u.run(ctx, &u.fold) })
	}
	workers.Go(func() { u.run(ctx, &u.redact) })
	workers.Go(func() { u.run(ctx, &u.trim) })
	workers.Go(func() { u.gauge.run(ctx) })
}

func (u *upkeep) run(ctx context.Context, c *chore) {
	for ctx.Err() == nil {
		began := time.Now()
		if worked, tail, err := u.step(c); err != nil {
			u.config.Logger.Error("background work on a space failed", "error", err)
			pause.For(ctx, upkeepRetry)
		} else if !worked {
			select {
			case <-c.wake:
			case <-ctx.Done():
			}
		} else if load := u.load.Load(); c == &u.fold && load.Busy {
			pause.For(ctx, restAfter(time.Duration(float64(time.Since(began))*load.slowdown()), tail))
		}
	}
}

// restAfter returns how long a worker rests after folding a tail of so many intervals. Half of the cores have
// a worker, so folds take a fourteenth of the CPU while tails are short, and half once they lag.
func restAfter(took time.Duration, tail float64) time.Duration {
	return min(time.Duration(float64(took)*2*max(easyTail-tail, 0)), maxRest)
}

// Step does one piece of the work that [Config.Stepped] leaves to the caller, and reports whether
// there was any.
func (s *Store) Step() (worked bool, err error) {
	s.writeBack()
	for _, c := range s.upkeep.chores() {
		if worked, _, err = s.upkeep.step(c); worked {
			break
		}
	}
	return worked, err
}

// step also returns how many intervals long the tail was, in the space that it worked on.
func (u *upkeep) step(c *chore) (worked bool, tail float64, err error) {
	s := u.take(c)
	if s == nil {
		return false, 0, nil
	}
	var before header
	releases := s.releases.Load()
	after, err := s.machine.rewrite(s.name, func(w *rewrite) {
		before = w.header
		c.work(w)
	})
	u.mu.Lock()
	defer u.mu.Unlock()
	delete(s.queued, c)
	switch {
	case u.spaces[s.spaceID] != s || errors.Is(err, errClosed):
		return true, 0, nil
	case err != nil:
		u.review(s)
	case after.rewrites > before.rewrites: // otherwise it waits for the next edit, rather than spin
		u.update(s, after)
	case s.releases.Load() != releases: // it may have found the space still in quarantine
		u.review(s)
	}
	return true, before.tailIntervals(s.machine), err
}

func (u *upkeep) take(c *chore) *tended {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(c.sweep) == 0 {
		c.sweep, c.next = c.next, nil
		slices.SortFunc(c.sweep, func(a, b *tended) int {
			return cmp.Or(cmp.Compare(a.machine.shard, b.machine.shard), cmp.Compare(Hash(a.name), Hash(b.name)), cmp.Compare(a.name, b.name))
		})
	}
	if len(c.sweep) == 0 {
		return nil
	}
	s := c.sweep[0]
	if c.sweep = c.sweep[1:]; len(c.sweep) > 0 {
		c.signal() // for another worker
	}
	return s
}

func (c *chore) signal() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// released queues the chores that a space's quarantine has put off.
func (u *upkeep) released(id spaceID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if s := u.spaces[id]; s != nil {
		s.releases.Add(1)
		u.review(s)
	}
}

// review queues a space for the chores that are due. The caller holds u.mu.
func (u *upkeep) review(s *tended) {
	for _, c := range u.chores() {
		u.reviewFor(c, s)
	}
}

func (u *upkeep) reviewFor(c *chore, s *tended) {
	due := c.due(s) && !s.queued[c]
	if c == &u.fold {
		s.putOff = due && u.load.Load().Storm && !s.unfinished() && s.purgedWeight <= s.foldedWeight &&
			s.tailIntervals(s.machine) < stormTail
		due = due && !s.putOff
	}
	if due {
		s.queued[c], c.next = true, append(c.next, s)
		c.signal()
	}
}

// update takes in a space's new header, unless another worker has brought a newer. The caller holds u.mu.
func (u *upkeep) update(s *tended, h header) {
	if h.rewrites >= s.rewrites {
		u.history += h.historyBytes - s.historyBytes
		s.header = h
	}
	if u.history > uint64(u.config.HistoryBytes) && len(u.trim.sweep)+len(u.trim.next) == 0 {
		u.shareHistory()
	}
	u.review(s)
}

// shareHistory brings the store's history an eighth below its budget, by cutting the longest to one
// length. A quiet space therefore keeps all of its history, however busy the others are.
func (u *upkeep) shareHistory() {
	sizes := make([]uint64, 0, len(u.spaces))
	for _, s := range u.spaces {
		sizes = append(sizes, s.historyBytes)
	}
	slices.Sort(sizes)
	room := uint64(u.config.HistoryBytes - u.config.HistoryBytes/8)
	for i, size := range sizes {
		if u.historyShare = room / uint64(len(sizes)-i); size > u.historyShare {
			break
		}
		room -= size
	}
	for _, s := range u.spaces {
		u.reviewFor(&u.trim, s)
	}
}

func (u *upkeep) tend(id spaceID) *tended {
	if u.spaces[id] == nil {
		u.spaces[id] = &tended{spaceID: id, queued: map[*chore]bool{}}
	}
	return u.spaces[id]
}

// loaded notes a space that a replica has on its disk.
func (u *upkeep) loaded(v *View) {
	loose := v.looseBytes()
	u.mu.Lock()
	defer u.mu.Unlock()
	s := u.tend(spaceID{v.reader.machine, v.name})
	s.head, s.headBytes, s.storedBytes = v.head, v.sealedBytes+loose, v.sealedBytes+loose
	u.update(s, v.header)
}

// A ripeSpace has a segment to seal, once Pebble has so many bytes of its log.
type ripeSpace struct {
	*tended
	bytes uint64
}

// appended notes changes that are being committed. It returns the spaces that they make ripe for sealing, which
// must be passed to written once Pebble has the changes.
func (u *upkeep) appended(changes []appended) (ripe []ripeSpace) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, change := range changes {
		to := change.space
		if to.tended == nil {
			to.tended = u.tend(spaceID{to.machine, to.name})
		}
		s := to.tended
		bytes, _ := entrySize(change.frame) // it has just been encoded
		if u.edits.count += change.last - min(s.head, change.last); bytes < aloneBytes {
			u.small.count++
		}
		if s.head, s.headBytes = change.last, s.headBytes+uint64(bytes); u.fillsSegment(s, s.headBytes) {
			ripe = append(ripe, ripeSpace{s, s.headBytes})
		}
	}
	return ripe
}

func (u *upkeep) written(ripe []ripeSpace) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range ripe {
		s.storedBytes = s.bytes
		u.reviewFor(&u.seal, s.tended)
	}
}

// forget drops the spaces of a replica that is being closed or replaced.
func (u *upkeep) forget(m *machine) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, s := range u.spaces {
		if id.machine == m {
			u.history -= s.historyBytes
			delete(u.spaces, id)
		}
	}
}

// FoldDebt returns how many edits are waiting for work that is due: to be sealed, or to be folded. A
// tail that has yet to reach its checkpoint is no debt.
func (s *Store) FoldDebt() (edits int64) {
	u := s.upkeep
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.spaces {
		if s.queued[&u.seal] || s.storedBytes < s.headBytes && u.fillsSegment(s, s.headBytes) {
			edits += int64(s.head) - int64(min(s.sealed, s.head))
		}
		if s.queued[&u.fold] || s.putOff {
			edits += int64(s.sealed - s.folded)
		}
	}
	return edits
}

// Load returns how hard the store is pressed. It can be a second old.
func (s *Store) Load() Load { return *s.upkeep.load.Load() }

// measureLoad is called at intervals, with the time since the last call.
func (u *upkeep) measureLoad(elapsed time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	var tails, intervals float64
	for _, s := range u.spaces {
		if s.queued[&u.seal] || s.queued[&u.fold] {
			loose := float64((s.headBytes-min(s.sealedBytes, s.headBytes))/maxPacking) / float64(s.interval(u.config))
			tails, intervals = tails+1, intervals+min(s.tailIntervals(s.machine)+loose, longTail)
		}
	}
	cores := float64(runtime.GOMAXPROCS(0))
	load := Load{
		Storm:   u.edits.measure(elapsed) > stormEditsPerCore*cores,
		Busy:    u.small.measure(elapsed) > busyChangesPerCore*cores,
		FoldLag: max(intervals/max(tails, fewTails)-easyTail, 0),
	}
	if load.Busy {
		load.Pressure = u.gauge.pressure()
	}
	if u.load.Swap(&load).Storm && !load.Storm {
		for _, s := range u.spaces {
			u.reviewFor(&u.fold, s)
		}
	}
}

// SetLeading tells the store which of its shards this node leads, and is called every [LeadingEvery]. Until then it takes all to be led here.
//
// A new leader has tails that are too long for downloads. To fold them in a storm would add to the work of
// nodes that may just have lost a peer, so it goes on folding as a follower until the storm has passed.
func (s *Store) SetLeading(leads func(shard uint32) bool) {
	s.mu.Lock()
	machines := slices.Collect(maps.Values(s.open))
	s.mu.Unlock()
	for _, m := range machines {
		if !leads(m.shard) {
			m.follows.Store(true)
		} else if !s.Load().Storm && m.follows.Swap(false) {
			s.upkeep.reviewFolds(m)
		}
	}
}

func (u *upkeep) reviewFolds(m *machine) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.spaces {
		if s.machine == m {
			u.reviewFor(&u.fold, s)
		}
	}
}

// HistoryBytes returns how much of the disk the logs take that have been folded and not yet trimmed.
func (s *Store) HistoryBytes() int64 {
	s.upkeep.mu.Lock()
	defer s.upkeep.mu.Unlock()
	return int64(s.upkeep.history)
}
