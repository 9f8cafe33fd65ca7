package files

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// Suppose that Bo, underground, copies a photo's reference into a new job, and that Ana meanwhile replaces the photo.
// Nothing on the server names it now, but Bo's edit will, and he does not have the bytes. So a file goes only after
// a whole retention in which nothing named it, and no device that could have seen it was absent. A device is absent
// once it has not synced for half the retention, so the wait can never run out before its absence is noticed.
//
// A tablet that is lost for good therefore keeps the files of its day for good, and no later ones.

const (
	// maxSweepEvery bounds the wait for a sweep, or nodes that are restarted daily would never make one.
	maxSweepEvery = 12 * time.Hour
	// sweepRest is the pause between two spaces, which leaves the shard to its writers.
	sweepRest = 10 * time.Millisecond
	// removalTries is how often a removal races the space's writers before it waits for the next sweep.
	removalTries = 8
)

var errOutrun = errors.New("the space keeps changing")

// Collect removes unused files from the shards that this node leads, until ctx ends.
func (s *Service) Collect(ctx context.Context, leads func(shard uint32) bool, retention time.Duration) {
	for s.Store != nil && pause.For(ctx, min(retention/space.Milestones, maxSweepEvery)) {
		if err := s.Sweep(ctx, leads, retention); err != nil && ctx.Err() == nil {
			s.logger.Warn("some unused files are left until the next sweep", "error", err)
		}
	}
}

// Sweep goes once through the files of some shards.
func (s *Service) Sweep(ctx context.Context, leads func(shard uint32) bool, retention time.Duration) error {
	absent := sync.OnceValues(func() (presence.Absences, error) {
		ctx, cancel := context.WithTimeout(ctx, shardTimeout)
		defer cancel()
		return presence.AbsentSince(ctx, s.shards, time.Now().Add(-retention/2))
	})
	return s.eachSpace(ctx, leads, false, func(name string) error {
		absences, err := absent()
		if err != nil {
			return err
		}
		return s.sweepSpace(ctx, name, retention, absences.Latest(name))
	})
}

// eachSpace does work for the spaces of some shards that have files, or that owe some. One that fails holds up no other.
func (s *Service) eachSpace(ctx context.Context, leads func(shard uint32) bool, owing bool, work func(name string) error) (failure error) {
	for shard := range uint32(s.shards.Count()) {
		for question := (space.SpacesQuestion{Owing: owing}); leads(shard); {
			asking, cancel := context.WithTimeout(ctx, shardTimeout)
			names, err := routing.Ask(asking, s.shards, shard, space.SpacesWithFiles, question)
			if cancel(); len(names) == 0 {
				failure = cmp.Or(err, failure)
				break
			}
			for _, question.After = range names {
				if failure = cmp.Or(work(question.After), failure); !pause.For(ctx, sweepRest) {
					return ctx.Err()
				}
			}
		}
	}
	return failure
}

// sweepSpace is given the last time that a follower of the space was heard, of those that are absent.
func (s *Service) sweepSpace(ctx context.Context, name string, retention time.Duration, lastAbsent time.Time) error {
	// A device may have seen the files that were offered, or named by an edit, up to this time. Either can come first.
	heldThrough := lastAbsent.Add(retention / 2).UnixMilli()
	swept := uint64(math.MaxUint64)
	for after := ""; ; {
		list, err := ask(ctx, s, name, space.ListFiles, space.FileQuestion{Space: name, Hash: after})
		if err != nil {
			return err
		}
		// The trash is emptied a sweep late, so this also catches bytes that a dying node wrote after the drop.
		if after == "" {
			if err := s.emptyTrash(ctx, name, list.Trash); err != nil {
				return err
			}
		}
		if len(list.Files) == 0 {
			break
		}
		head, err := s.sweepPage(ctx, name, &list, uint64(retention.Milliseconds()), heldThrough)
		if err != nil {
			return err
		}
		if after = list.Files[len(list.Files)-1].Hash; head > list.Swept {
			swept = min(swept, head)
		} else {
			swept = 0
		}
	}
	if swept == 0 || swept == math.MaxUint64 {
		return nil
	}
	_, err := s.change(ctx, space.FileCommand{Step: space.MarkSwept, Space: name, Head: swept})
	return err
}

// sweepPage marks some files as used or idle, and drops those that are due. It returns the head that it went by.
func (s *Service) sweepPage(ctx context.Context, name string, list *space.FileList, retention uint64, heldThrough int64) (uint64, error) {
	question := space.NamingQuestion{Space: name, Hashes: hashesOf(list.Files), LogAfter: list.Swept, LoggedBy: uint64(max(heldThrough, 0))}
	naming, err := ask(ctx, s, name, space.NamedFiles, question)
	if err != nil {
		return 0, err
	}
	var used, idle, due []space.File
	for _, f := range list.Files {
		switch {
		case f.Erased:
		case naming.Named[f.Hash] || int64(f.Offered) <= heldThrough || len(f.Owed) > 0:
			if f.IdleSince != 0 {
				used = append(used, f)
			}
		case list.Due(&f, retention):
			due = append(due, f)
		case f.IdleSince == 0 || f.IdleSince > list.Running+1:
			idle = append(idle, f)
		}
	}
	for step, files := range map[space.FileStep][]space.File{space.MarkUsed: used, space.MarkIdle: idle} {
		if _, err := s.change(ctx, space.FileCommand{Step: step, Space: name, Files: files}); err != nil {
			return 0, err
		}
	}
	drop := space.FileCommand{Step: space.DropFile, Space: name, Files: due, Head: naming.Head, Retention: retention}
	return naming.Head, s.remove(ctx, drop)
}

// remove proposes a removal, which the shard takes only if no edit has come since its files were found unnamed.
// If one has, it leaves out the files that the new edits name, and tries again.
func (s *Service) remove(ctx context.Context, command space.FileCommand) error {
	for range removalTries {
		if refusal, err := s.change(ctx, command); err != nil || refusal != space.Outrun {
			return err
		}
		question := space.NamingQuestion{Space: command.Space, Hashes: hashesOf(command.Files), LogAfter: command.Head, OnlyLog: true}
		naming, err := ask(ctx, s, command.Space, space.NamedFiles, question)
		if err != nil {
			return err
		}
		command.Head, command.Files = naming.Head, unnamed(command.Files, naming)
	}
	return errOutrun
}

func (s *Service) emptyTrash(ctx context.Context, name string, trash []space.File) error {
	if err := s.deleteBytes(ctx, trash); err != nil {
		return err
	}
	s.events.WithLabelValues("collected").Add(float64(len(trash)))
	_, err := s.change(ctx, space.FileCommand{Step: space.ForgetTrash, Space: name, Files: trash})
	return err
}

func (s *Service) deleteBytes(ctx context.Context, trash []space.File) error {
	for _, f := range trash {
		if err := s.CheckOwner(ctx); err != nil {
			return err
		}
		ctx, cancel := withStoreTimeout(ctx, 0)
		err := s.Store.Remove(ctx, folderOf(&f))
		if cancel(); err != nil {
			return s.failed(err)
		}
	}
	return nil
}

func hashesOf(files []space.File) (hashes []string) {
	for _, f := range files {
		hashes = append(hashes, f.Hash)
	}
	return hashes
}

func unnamed(files []space.File, naming space.Naming) []space.File {
	return slices.DeleteFunc(files, func(f space.File) bool { return naming.Named[f.Hash] })
}
