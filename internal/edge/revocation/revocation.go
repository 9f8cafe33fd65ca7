// Package revocation carries `shapeshift token revoke` to every node.
//
// A revocation is an item of a list in the directory, and each node reads that list once a second. A node
// also keeps a copy of what it has read in its data directory. A node that has just started may have missed
// some, so it serves nobody until it has read the list, or enough of its mirrors: see [cluster.Node.Recall]. So it is after an unsafe recovery.
// Admins are excepted after a short wait, since it may take an
// admin to bring the directory back. But an admin's token must then have been issued since the node started, so that no
// revocation which it has missed can apply. A token that may only read metrics is judged by the copy.
package revocation

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

const (
	listName = "revocations"
	fileName = "revocations.json"

	// subjectsInItem keeps an item of the list within the size of a command.
	subjectsInItem = 512

	pollEvery   = time.Second
	pollTimeout = 2 * time.Second
	// savePoll is how often a node looks whether its copy lacks anything that it has read.
	savePoll = 200 * time.Millisecond
	// learnedPoll is how often a request looks whether the list has been read.
	learnedPoll = 10 * time.Millisecond
	// adminsWait is for how long after its start a node has admins wait for that.
	adminsWait = 2 * time.Second
)

// A List is one node's copy of the cluster's revocations.
type List struct {
	auth.Revocations
	node   *cluster.Node
	path   string
	logger *slog.Logger

	opened time.Time
	// learned is the epoch in which [List.Learn] has last succeeded.
	learned atomic.Uint64

	mu     sync.Mutex
	epoch  uint64 // in which items were read; the list may be shorter in the next
	items  uint64
	listed auth.Cutoffs // what those items have

	// saving orders the writes of the copy. It is not mu, so that a disk which hangs does not keep the node from reading the list.
	saving    sync.Mutex
	isUnsaved atomic.Bool
	notice    rate.Sometimes
}

// Open returns the list as the node last knew it. It needs [List.Learn] and [List.Run].
func Open(node *cluster.Node, dir string, logger *slog.Logger) *List {
	l := &List{node: node, path: filepath.Join(dir, fileName), logger: logger, opened: time.Now(), listed: auth.Cutoffs{}}
	l.notice.Interval = time.Minute
	known, err := Stored(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the copy of the revocations cannot be read, and will be fetched again", "error", err)
	}
	l.Add(known)
	return l
}

// Stored returns the copy of the list in a node's data directory.
func Stored(dir string) (known auth.Cutoffs, _ error) {
	err := ReadCopy(filepath.Join(dir, fileName), &known)
	return known, err
}

// Learn reads the directory's list, which must be complete for an epoch. The node then judges tokens for as long as that lasts.
func (l *List) Learn(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	err := l.Recall(ctx)
	if err == nil {
		l.learned.Store(epoch)
	}
	return err
}

// Recall reads what the directory's list has gained, without waiting for the next poll.
func (l *List) Recall(ctx context.Context) error {
	_, err := l.read(ctx, l.node.Recall)
	l.save()
	return err
}

// IsLearned reports whether the node judges tokens.
func (l *List) IsLearned() bool {
	epoch := l.learned.Load()
	return epoch != 0 && epoch == l.node.Identity().Epoch
}

// Run keeps the list level with the directory's until ctx ends.
func (l *List) Run(ctx context.Context) {
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() {
		for pause.For(ctx, savePoll) {
			l.save()
		}
		l.save()
	})
	var given uint64
	for pause.For(ctx, pollEvery) {
		poll, cancel := context.WithTimeout(ctx, pollTimeout)
		_, err := l.read(poll, l.node.Recall)
		if epoch := l.node.Identity().Epoch; err == nil && epoch != given { // a recovery may have lost some that the copy has
			if _, err := l.give(poll, l.All()); err == nil {
				given = epoch
			}
		}
		cancel()
	}
}

// Guard returns a verifier that refuses revoked tokens, and judges none before the node knows which those are.
func (l *List) Guard(v auth.Verifier) auth.Verifier {
	if _, open := v.(auth.Open); open {
		return v
	}
	return informed{l.Revocations.Guard(v), l}
}

type informed struct {
	auth.Verifier
	list *List
}

func (v informed) Verify(ctx context.Context, token string) (*auth.Grant, error) {
	grant, err := v.Verifier.Verify(ctx, token)
	if err != nil {
		return nil, err
	}
	wait := pollTimeout
	excepted := grant.Admin && grant.IssuedSince(v.list.opened) || grant.Metrics && !grant.Admin
	if excepted {
		wait = adminsWait - time.Since(v.list.opened)
	}
	for began := time.Now(); !v.list.IsLearned(); {
		isLate := time.Since(began) >= wait
		if isLate && excepted {
			break
		} else if isLate && grant.Admin {
			return nil, auth.ErrNotFresh
		} else if isLate || !pause.For(ctx, learnedPoll) {
			return nil, auth.ErrUnavailable
		}
	}
	if err := grant.Revoked(); err != nil {
		return nil, err
	}
	return grant, nil
}

// refresh returns the length of the directory's list.
func (l *List) refresh(ctx context.Context) (uint64, error) {
	defer l.save()
	return l.read(ctx, l.node.List)
}

// save brings the copy up to date. What it fails to write it tries again the next time.
func (l *List) save() {
	l.saving.Lock()
	defer l.saving.Unlock()
	if !l.isUnsaved.Swap(false) {
		return
	}
	if err := WriteCopy(l.path, l.All()); err != nil {
		l.isUnsaved.Store(true)
		l.notice.Do(func() { l.logger.Warn("the copy of the revocations cannot be written", "error", err) })
	}
}

// read takes in the items that list gives, and returns how many the node has had in all.
func (l *List) read(ctx context.Context, list func(context.Context, string, uint64) ([][]byte, error)) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if epoch := l.node.Identity().Epoch; epoch != l.epoch {
		l.epoch, l.items, l.listed = epoch, 0, auth.Cutoffs{}
	}
	items, err := list(ctx, listName, l.items)
	if err != nil || len(items) == 0 {
		return l.items, err
	}
	more := auth.Cutoffs{}
	for _, item := range items {
		if err := json.Unmarshal(item, &more); err != nil { // of two for one subject, the later stands
			return 0, err
		}
	}
	l.Add(more)
	maps.Copy(l.listed, more)
	l.items += uint64(len(items))
	l.isUnsaved.Store(true)
	return l.items, nil
}

// Revoke takes back every token that has been issued to a subject so far. A token says when it was issued
// only to the second, so Revoke returns once that second is over, and any token issued afterwards is good.
// If it fails and returns a cutoff, that may be in force all the same. check is asked before each attempt, and its error ends the call.
func (l *List) Revoke(ctx context.Context, subject string, check func(context.Context) error) (cutoff time.Time, err error) {
	for err = cluster.ErrConflict; errors.Is(err, cluster.ErrConflict); {
		var length uint64
		if length, err = l.refresh(ctx); err != nil {
			return cutoff, err
		} else if err := check(ctx); err != nil {
			return time.Time{}, err // any earlier attempt has met a conflict
		}
		cutoff = time.Unix(max(time.Now().Unix(), l.All()[subject]), 0)
		item, _ := json.Marshal(auth.Cutoffs{subject: cutoff.Unix()}) // it holds only text and a whole number
		err = l.node.Append(ctx, listName, length, item)
	}
	if err == nil {
		_, err = l.refresh(ctx)
		pause.For(ctx, min(time.Until(cutoff.Add(time.Second)), time.Second))
	}
	return cutoff, err
}

// Latest returns every revocation that was made before the call. The caller must not change them.
func (l *List) Latest(ctx context.Context) (auth.Cutoffs, error) {
	_, err := l.refresh(ctx)
	return l.All(), err
}

// Adopt takes in the revocations of another copy. It returns once the other nodes have had time to read them.
func (l *List) Adopt(ctx context.Context, cutoffs auth.Cutoffs) error {
	wereNew, err := l.give(ctx, cutoffs)
	l.save()
	if err == nil && wereNew && !pause.For(ctx, 2*pollEvery) {
		return ctx.Err()
	}
	return err
}

// give adds to the directory's list those of some revocations that it lacks. It does not wait for the disk, since the poller calls it.
func (l *List) give(ctx context.Context, cutoffs auth.Cutoffs) (wereNew bool, _ error) {
	for ; len(cutoffs) > 0; wereNew = true {
		length, err := l.read(ctx, l.node.List)
		some := l.unlisted(cutoffs)
		if err != nil || len(some) == 0 {
			return wereNew, err
		}
		item, _ := json.Marshal(some) // it holds only text and whole numbers
		if err := l.node.Append(ctx, listName, length, item); err != nil && !errors.Is(err, cluster.ErrConflict) {
			return true, err
		}
	}
	return false, nil
}

// unlisted returns one item's worth of the cutoffs that go beyond the directory's.
func (l *List) unlisted(cutoffs auth.Cutoffs) auth.Cutoffs {
	l.mu.Lock()
	defer l.mu.Unlock()
	some := auth.Cutoffs{}
	for subject, cutoff := range cutoffs {
		if cutoff > l.listed[subject] && len(some) < subjectsInItem {
			some[subject] = cutoff
		}
	}
	return some
}
