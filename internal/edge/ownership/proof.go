package ownership

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
)

const (
	// proofLasts bounds how long a node could go on if its store were copied, and swapped for the copy, while it ran.
	proofLasts = 10 * time.Second

	yes, no = "yes", "no"
)

// A proof says that most nodes have seen a probe, which is an object that this node had just put beside the marks.
type proof struct {
	probe string
	began time.Time
}

// prove returns nil if most nodes have lately shown that they have this node's store. names are those in the folder of marks.
func (g *Guard) prove(ctx context.Context, mark string, names []string) error {
	last := g.proof.Load()
	if last != nil && time.Since(last.began) < proofLasts && slices.Contains(names, last.probe) || len(g.Cluster.Nodes()) == 1 {
		return nil
	}
	proving := g.proving.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pollTimeout) // other callers may be waiting too
		defer cancel()
		return nil, g.probe(ctx, mark, names)
	})
	select {
	case result := <-proving:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// probe replaces this node's probe, and asks the others whether they see the new one.
func (g *Guard) probe(ctx context.Context, mark string, names []string) error {
	own := fmt.Sprintf("%sprobe-%.8x-", g.prefix(), sha256.Sum256([]byte(g.Cluster.Self().Address)))
	next := &proof{own + strings.ToLower(rand.Text()), time.Now()}
	old := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, own) })
	err := g.put(ctx, next.probe, "A Shapeshift node wrote this file to see whether the others share its store.\n")
	if errors.Is(err, filestore.ErrFull) { // it takes no uploads, and deletions must go on, so the last probe will do, this once
		return g.askAll(ctx, []byte(mark+" "+append(old, mark)[0]))
	} else if err == nil && len(old) > 0 {
		err = g.Store.Remove(ctx, Folder, old...)
	}
	if err != nil {
		return err
	}
	if err := g.askAll(ctx, []byte(mark+" "+next.probe)); err != nil {
		g.mark.Store(nil) // those who were asked may have replaced it
		return err
	}
	g.proof.Store(next)
	return nil
}

// askAll returns nil once most nodes, counting this one, have said yes. Two stores cannot both have most of them.
func (g *Guard) askAll(ctx context.Context, question []byte) (silence error) {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	nodes, self := g.Cluster.Nodes(), g.Cluster.Self().Address
	answers := make(chan error, len(nodes))
	for _, node := range nodes {
		if node.Address == self {
			answers <- nil
		} else {
			go func() { answers <- g.ask(ctx, node.Address, question) }()
		}
	}
	var agreed, denied int
	for range nodes {
		switch err := <-answers; {
		case err == nil:
			agreed++
		case errors.Is(err, ErrCopy):
			denied++
		default:
			silence = err
		}
		if 2*agreed > len(nodes) {
			return nil
		} else if 2*denied >= len(nodes) {
			return ErrCopy
		}
	}
	return fmt.Errorf("only %d of %d nodes have shown that they share this node's file store: %v", agreed, len(nodes), silence)
}

func (g *Guard) ask(ctx context.Context, address string, question []byte) error {
	for {
		switch answer, err := g.Ask(ctx, address, question); {
		case err == nil && string(answer) == yes:
			return nil
		case err == nil:
			return ErrCopy
		case !pause.For(ctx, 4*witnessPoll):
			return err
		}
	}
}

// Answer says whether this node's store has another node's probe.
func (g *Guard) Answer(ctx context.Context, question []byte) ([]byte, error) {
	mark, probe, _ := strings.Cut(string(question), " ")
	names, err := g.Store.List(ctx, Folder)
	switch {
	case err != nil:
		return nil, err
	case slices.Contains(names, probe):
		return []byte(yes), nil
	case slices.Contains(names, mark) && g.proof.Load() != nil:
		return []byte(no), g.replace(ctx, mark)
	}
	return []byte(no), nil
}

// replace gives a store that is in use a new mark, because a copy has the old one. The copy lacks the later
// uploads, so it must not become the cluster's store merely by having most nodes restarted on it.
func (g *Guard) replace(ctx context.Context, copied string) error {
	recorded, err := g.refresh(ctx)
	if err != nil || recorded.mark != copied {
		return err
	}
	mark, err := g.putMark(ctx)
	if err != nil {
		return err
	}
	return g.Cluster.Append(ctx, listName, recorded.items, []byte(mark+" "+g.Cluster.Self().Address))
}
