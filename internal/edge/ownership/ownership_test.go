package ownership_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/replication/directory"
)

// A site is a cluster of which only the directory is real.
type site struct {
	id         uint64
	others     int // how many nodes it has, less one
	knowsFiles bool
	down       error

	mu    sync.Mutex
	state directory.State
}

func (s *site) FoundingID() uint64 { return s.id }

func (s *site) List(_ context.Context, list string, after uint64) ([][]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.down != nil {
		return nil, s.down
	}
	return s.state.Answer(directory.Query{List: list, After: after}).Items, nil
}

func (s *site) Append(_ context.Context, list string, after uint64, item []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.state.Apply(directory.Command{List: list, After: after, Item: item}) {
		return cluster.ErrConflict
	}
	return nil
}

func (s *site) Nodes() []cluster.NodeInfo { return make([]cluster.NodeInfo, 1+s.others) }

type member struct {
	*site
	address string
}

func (m member) Self() cluster.NodeInfo { return cluster.NodeInfo{Address: m.address} }

func (s *site) node(store filestore.Dir) *ownership.Guard {
	return &ownership.Guard{Store: store, Cluster: member{s, rand.Text()}, KnowsFiles: func(context.Context) (bool, error) { return s.knowsFiles, nil }}
}

func check(t *testing.T, g *ownership.Guard, want error) {
	t.Helper()
	if err := g.Check(t.Context()); !errors.Is(err, want) {
		t.Errorf("got %v, want %v", err, want)
	}
}

func TestNodesThatStartTogetherProveThatTheyShareAStore(t *testing.T) {
	s, store := &site{id: 1, others: 9}, filestore.Dir{Path: t.TempDir()}
	var nodes sync.WaitGroup
	for range 8 {
		nodes.Go(func() { check(t, s.node(store), nil) })
	}
	nodes.Wait()
	check(t, s.node(filestore.Dir{Path: t.TempDir()}), ownership.ErrNotShared)

	node := s.node(store)
	check(t, node, nil)
	s.down = errors.New("the directory is down")
	check(t, node, nil)
}

func TestAStoreHasOneOwner(t *testing.T) {
	store := filestore.Dir{Path: t.TempDir()}
	live, restored := (&site{id: 1}).node(store), (&site{id: 12, knowsFiles: true}).node(store)
	check(t, live, nil)
	check(t, restored, ownership.ErrForeign)
	must.Do(t, restored.Adopt(t.Context()))
	check(t, restored, nil)
	check(t, live, ownership.ErrForeign)
}

// Release 0.1 left no mark.
func TestAStoreWithFilesAndNoMarkGoesOnlyToAClusterThatHasFiles(t *testing.T) {
	store := filestore.Dir{Path: t.TempDir()}
	must.Do(t, store.Put(t.Context(), "9f/9f86-1/data", strings.NewReader("x"), 1, ""))
	check(t, (&site{id: 2}).node(store), ownership.ErrForeign)
	check(t, (&site{id: 1, knowsFiles: true}).node(store), nil)
}

func TestNoNodePassesIfEachHasAStoreOfItsOwn(t *testing.T) {
	first, second := filestore.Dir{Path: t.TempDir()}, filestore.Dir{Path: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		s := &site{id: 1, others: 2}
		claimer := s.node(first)
		check(t, claimer, ownership.ErrUnproven)
		check(t, s.node(second), ownership.ErrNotShared)
		check(t, s.node(first), nil)
		check(t, claimer, nil)
	})
}

func TestANodeOnACopyOfTheStoreDoesNotPassWhileOthersUseTheOriginal(t *testing.T) {
	s, original, copied := &site{id: 1}, filestore.Dir{Path: t.TempDir()}, filestore.Dir{Path: t.TempDir()}
	first := s.node(original)
	check(t, first, nil)
	s.others = 2
	var nodes sync.WaitGroup
	nodes.Go(func() { check(t, first, nil) })
	check(t, s.node(original), nil)
	nodes.Wait()
	must.Do(t, os.CopyFS(copied.Path, os.DirFS(original.Path)))
	if s.node(copied).Check(t.Context()) == nil && first.Check(t.Context()) == nil {
		must.KnownBug(t, "both confirm uploads that the other cannot read")
	}
}
