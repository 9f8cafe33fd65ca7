package erasure

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/pause"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A space that finishes an erasure says which others it has given work to. That word is lost if its leader changes, or if a call fails
// and is made again. So before an erasure returns, it looks in every shard for the rows of any work that is left.

// ConfirmGate is that of the search, and of the receipts on which it rests.
var ConfirmGate = cluster.Gate{Name: "the search for what an erasure has left", Protocol: 21}

const (
	// shardsAtOnce bounds the calls that are open while every shard is asked.
	shardsAtOnce = 16
	// cleanSearches is how many searches in a row must find nothing. The shards are not read at one moment, so a search can miss a
	// file's doom as background work passes it to a shard that has been read. But the next search then finds a new [files.Receipt].
	cleanSearches = 2
	// proofTime is how long all the searches may take, so that no receipt can come and go between them.
	proofTime = files.ReceiptLife / 2
)

// A leftover is a space with work to do for some erasure.
type leftover struct {
	Space string
	// Doomed has the files whose fate it has yet to decide.
	Doomed []doomed
	// Received has its receipts.
	Received []doomed `json:",omitempty"`
	// HasValues says that its log may still have the values of a record that it has marked.
	HasValues bool
}

// doomed is what a search tells of a [files.Doom].
type doomed struct{ Hash, Sender, Via, Stamp string }

// A pursuit tells the dooms that may be one erasure's from those that have come since. Any writer can keep a space supplied with
// those, by sending edits to an erased record, so an erasure that waited for them might never end.
type pursuit struct {
	searches int
	// hashes are those of the first [cleanSearches]. A doom keeps its hash as it is passed on.
	hashes map[string]bool
	// stamps has the first that was seen of each doom of a rejected edit, by its space, hash, sender and via.
	stamps map[[4]string]string
	// receipts has all that have been seen.
	receipts map[receipt]bool
}

type receipt struct {
	space string
	doomed
}

func newPursuit() *pursuit {
	return &pursuit{hashes: map[string]bool{}, stamps: map[[4]string]string{}, receipts: map[receipt]bool{}}
}

// sift notes the dooms of a space, and returns them without the later ones. One that has come since the last search counts even if it has gone.
func (p *pursuit) sift(left leftover) (earlier []doomed) {
	all := slices.Clip(left.Doomed)
	for _, d := range left.Received {
		if r := (receipt{left.Space, d}); !p.receipts[r] {
			if p.receipts[r] = true; p.searches > 0 {
				all = append(all, d)
			}
		}
	}
	for _, d := range all {
		if p.searches < cleanSearches {
			p.hashes[d.Hash] = true
		}
		if !p.hashes[d.Hash] {
			continue
		}
		row := [4]string{left.Space, d.Hash, d.Sender, d.Via}
		p.stamps[row] = cmp.Or(p.stamps[row], d.Stamp)
		if isOfLateEdit := d.Sender != "" && d.Stamp != p.stamps[row]; !isOfLateEdit {
			earlier = append(earlier, d)
		}
	}
	return earlier
}

// readLeftovers leaves out the quarantined spaces, which serve nothing.
var readLeftovers = query.Read[struct{}, []leftover]{Name: "leftovers of erasures", Run: func(r *space.Reader, _ struct{}) (all []leftover, _ error) {
	names := appendNew(slices.Collect(r.SpacesWith(files.ChoreRows)), slices.Collect(r.SpacesWith(erase.DueRows))...)
	for _, name := range names {
		v := r.Space(name)
		left := leftover{Space: name, HasValues: erase.Searches(v).IsOfRecords && len(newFields(v)) == 0}
		for d := range files.Dooms(v) {
			left.Doomed = append(left.Doomed, doomed{strings.Clone(d.Hash), strings.Clone(d.Sender), strings.Clone(d.Via), d.Stamp()})
		}
		for r := range files.Receipts(v) {
			left.Received = append(left.Received, doomed{r.Hash, r.Sender, name, fmt.Sprint(r.Stamp)}) // no doom has come by way of its own space
		}
		if hasWork := left.HasValues || len(left.Doomed)+len(left.Received) > 0; hasWork && !v.Quarantined() {
			all = append(all, left)
		}
	}
	return all, r.Err()
}}

// readHasErased reports whether a space has erased any of the files that another has doomed.
var readHasErased = query.Read[leftover, bool]{
	Name: "has erased a file",
	Only: func(q leftover) string { return q.Space },
	Run: func(r *space.Reader, q leftover) (bool, error) {
		v := r.Space(q.Space)
		return slices.ContainsFunc(q.Doomed, func(d doomed) bool { return files.Read(v, d.Hash).Erased }), nil
	},
}

// confirm returns once no space has work left of an erasure that has been finished in some. A repeat no longer knows the record's
// children, or where they have been, so it also finishes each space that has any record's values to remove.
func (e *Eraser) confirm(ctx context.Context, finished []string, isRepeat bool) error {
	ctx, cancel := context.WithTimeout(ctx, proofTime)
	defer cancel()
	seen := newPursuit()
	for clean := 0; clean < cleanSearches && e.Cluster.Require(ConfirmGate) == nil; isRepeat = false {
		due, err := e.spacesWithWork(ctx, finished, isRepeat, seen)
		seen.searches++
		if err != nil {
			return err
		} else if len(due) == 0 {
			clean++
			continue
		}
		for _, name := range due {
			if _, err := routing.Call(ctx, e.Shards, name, finishMethod, name); err != nil {
				return fmt.Errorf("%s has yet to confirm the erasure: %w", name, err)
			}
		}
		if clean, finished = 0, appendNew(finished, due...); !pause.For(ctx, rest) {
			return ctx.Err()
		}
	}
	return nil
}

// spacesWithWork passes over the files of other erasures, so that their troubles fail no call but their own.
func (e *Eraser) spacesWithWork(ctx context.Context, finished []string, isRepeat bool, seen *pursuit) (due []string, _ error) {
	all, err := askEveryShard(ctx, e.Shards, func(ctx context.Context, shard uint32) ([]leftover, error) {
		return routing.Ask(ctx, e.Shards, shard, readLeftovers, struct{}{})
	})
	if err != nil {
		return nil, err
	}
	for _, left := range slices.Concat(all...) {
		left.Doomed = seen.sift(left)
		isOurs := isRepeat && left.HasValues || len(left.Doomed) > 0 && slices.Contains(finished, left.Space)
		for i := 0; i < len(finished) && !isOurs && len(left.Doomed) > 0; i++ {
			isOurs, err = routing.AskAbout(ctx, e.Shards, finished[i], readHasErased, leftover{Space: finished[i], Doomed: left.Doomed})
			if err != nil {
				return nil, err
			}
		}
		if isOurs {
			due = append(due, left.Space)
		}
	}
	return due, e.Shards.AwaitSplit(ctx)
}

// askEveryShard returns the answer of each, and the first failure. One that fails holds up no other.
func askEveryShard[A any](ctx context.Context, shards *routing.Client, ask func(context.Context, uint32) (A, error)) ([]A, error) {
	var asking errgroup.Group
	asking.SetLimit(shardsAtOnce)
	answers := make([]A, shards.Count())
	for shard := range answers {
		asking.Go(func() (err error) {
			answers[shard], err = ask(ctx, uint32(shard))
			return err
		})
	}
	return answers, asking.Wait()
}
