package space

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A tail is folded once it has foldEdits edits, or has waited for about foldAfter. Waiting lets
	// one rewrite of a record pay for several edits; folding keeps reads of the tail short.
	foldEdits = 4096
	foldAfter = 10 * time.Second
	// foldTick is how often the folder looks for tails that are due.
	foldTick = 100 * time.Millisecond
)

// A folder folds the tails of all the spaces in a store, in the background.
type folder struct {
	logger *slog.Logger
	debt   atomic.Int64 // edits in all tails
	quit   chan struct{}
	done   chan struct{}

	mu    sync.Mutex
	tails map[tailID]*tail
}

type tailID struct {
	machine *machine
	space   string
}

// A tail is the positions of a space after folded, through head.
type tail struct {
	folded, head uint64
	due          time.Time
}

func (t *tail) edits() int64 { return int64(t.head - t.folded) }

func startFolder(logger *slog.Logger) *folder {
	f := &folder{logger: logger, tails: map[tailID]*tail{}, quit: make(chan struct{}), done: make(chan struct{})}
	go f.run()
	return f
}

func (f *folder) stop() {
	close(f.quit)
	<-f.done
}

// owe notes that positions first through last of a space are in its tail.
func (f *folder) owe(m *machine, space string, first, last uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	id := tailID{m, space}
	t := f.tails[id]
	if t == nil {
		t = &tail{folded: first - 1, head: first - 1, due: nextDue()}
		f.tails[id] = t
	}
	if last > t.head {
		f.debt.Add(int64(last - t.head))
		t.head = last
	}
}

// nextDue is jittered, so that spaces that were written together are not folded together.
func nextDue() time.Time { return time.Now().Add(foldAfter/2 + rand.N(foldAfter/2)) }

func (f *folder) run() {
	defer close(f.done)
	for {
		due := f.due(time.Now())
		wait := foldTick
		for _, id := range due {
			select {
			case <-f.quit:
				return
			default:
			}
			if f.fold(id) {
				wait = 0
			}
		}
		select {
		case <-f.quit:
			return
		case <-time.After(wait):
		}
	}
}

func (f *folder) due(now time.Time) (due []tailID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, t := range f.tails {
		if t.edits() >= foldEdits || now.After(t.due) {
			due = append(due, id)
		}
	}
	return due
}

// fold folds one step of a tail, and reports whether another is due at once.
func (f *folder) fold(id tailID) (again bool) {
	f.mu.Lock()
	t := f.tails[id]
	goal := t.head
	f.mu.Unlock()

	folded, err := id.machine.fold(id.space)

	f.mu.Lock()
	defer f.mu.Unlock()
	if errors.Is(err, errClosed) {
		folded = t.head
	} else if err != nil {
		f.logger.Error("a fold failed", "space", id.space, "error", err)
		t.due = nextDue()
		return false
	}
	folded = min(max(folded, t.folded), t.head)
	f.debt.Add(-int64(folded - t.folded))
	t.folded = folded
	if t.edits() == 0 {
		delete(f.tails, id)
	} else if folded >= goal {
		t.due = nextDue()
	}
	return folded < goal
}
