// Package revert undoes a subject's work, as an ordinary caller of the HTTP API. It asks each space for a plan, and sends the
// plan's edits. It keeps no state of its own, since a plan holds only what is still to be done.
package revert

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

const (
	// spacesAtOnce is how many spaces are worked on at a time.
	spacesAtOnce = 4
	// writingPasses bounds the passes that send edits, in case the subject is still writing.
	writingPasses = 6
)

// A Job is one revert. Its functions may be nil, and are called one at a time.
type Job struct {
	Client *admin.Client
	model.Revert
	// Spaces are patterns of names. None means every space.
	Spaces []string
	// OnChange is given each record whose edits have been applied, or would be in a dry run.
	OnChange func(space string, record model.Reversal)
	// OnLeft is given, at the end, each record of which something has been left alone. A record with no id stands for its space.
	OnLeft func(space string, record model.Reversal)
	// OnProgress is told how many records a pass has read, and how many it has to.
	OnProgress func(pass int, read, total uint64)
}

// A Summary says what a revert has done, or what a dry run would do.
type Summary struct {
	Spaces uint64 `json:"spaces"`
	Edits  uint64 `json:"edits"`
	// Left counts what has been left alone, by reason.
	Left map[string]uint64 `json:"left"`
	// Remaining counts those of them in which some of the subject's work may still show.
	Remaining uint64 `json:"remaining"`
	// Writer is the name by which this revert can itself be reverted.
	Writer string `json:"writer"`
}

// A run is a job in progress.
type run struct {
	*Job
	writer string
	// spaces are those that the job covers, and visited those to which it has followed records.
	spaces, visited map[string]*spaceRun
	sendings        map[string]*sending

	mu          sync.Mutex // guards what follows, and the job's functions
	trails      map[trail]bool
	summary     Summary
	pass        int
	read, total uint64
}

// Run makes passes over the spaces until one finds nothing to send. A later pass puts back a colleague's value that an edit raced
// with, reaches the records whose parents have been restored, and finds those that moved meanwhile.
// After an error, the summary says what had been done.
func (j *Job) Run(ctx context.Context) (Summary, error) {
	r := &run{Job: j, spaces: map[string]*spaceRun{}, summary: Summary{Left: map[string]uint64{}, Writer: j.Selection().Writer()}}
	r.visited, r.sendings, r.trails = map[string]*spaceRun{}, map[string]*sending{}, map[trail]bool{}
	if err := j.Check(); err != nil {
		return r.summary, err
	}
	r.writer = r.summary.Writer + "+" + rand.Text()[:10]
	for r.pass = 1; ; r.pass++ {
		before := r.summary.Edits
		if err := r.makePass(ctx); err != nil {
			return r.summary, err
		} else if j.DryRun || r.pass > 1 && r.summary.Edits == before {
			break
		}
	}
	alone := r.leftAlone()
	for _, name := range slices.Sorted(maps.Keys(alone)) {
		for _, record := range alone[name] {
			for _, left := range record.Left {
				if r.summary.Left[left.Why]++; !left.Harmless {
					r.summary.Remaining++
				}
			}
			if j.OnLeft != nil {
				j.OnLeft(name, record)
			}
		}
	}
	return r.summary, nil
}

func (j *Job) covers(space string) bool {
	return len(j.Spaces) == 0 || (&auth.Grant{Read: j.Spaces}).CanRead(space)
}

// makePass goes through the spaces that have changed since the last pass began.
func (r *run) makePass(ctx context.Context) error {
	var due []*spaceRun
	r.read, r.total = 0, 0
	for listed, err := range r.Client.Spaces(ctx) {
		if err != nil {
			return err
		} else if !r.covers(listed.Name) {
			continue
		}
		s := r.spaces[listed.Name]
		if s == nil {
			s = &spaceRun{run: r, name: listed.Name, sending: r.sendingTo(listed.Name)}
			if r.pass == 1 {
				s.began = listed.Head
			}
			r.spaces[listed.Name] = s
		} else if s.listed.Head == listed.Head {
			continue
		}
		s.listed, due, r.total = listed, append(due, s), r.total+listed.Records
	}
	if r.summary.Spaces = uint64(len(r.spaces)); len(r.spaces) == 0 && len(r.Spaces) > 0 {
		return errors.New("no space matches the patterns")
	}
	group, working := errgroup.WithContext(ctx)
	group.SetLimit(spacesAtOnce)
	for _, s := range due {
		group.Go(func() error {
			if err := s.revert(working); err != nil {
				return fmt.Errorf("%s: %w", s.listed.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.followTrails(ctx)
}

func (r *run) sendingTo(space string) *sending {
	if r.sendings[space] == nil {
		r.sendings[space] = &sending{rejected: map[[2]string]string{}, shown: map[[2]string]bool{}}
	}
	return r.sendings[space]
}

func (r *run) noteChange(space string, record model.Reversal) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.summary.Edits += uint64(len(record.Edits)); r.OnChange != nil && len(record.Edits) > 0 {
		record.Left = nil
		r.OnChange(space, record)
	}
}

func (r *run) noteRead(records uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.read += records; r.OnProgress != nil {
		r.OnProgress(r.pass, r.read, max(r.total, r.read))
	}
}
