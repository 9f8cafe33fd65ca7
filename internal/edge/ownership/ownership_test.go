package ownership_test

import (
	"context"
	"errors"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

	started atomic.Int32
	guards  sync.Map // by address

	mu    sync.Mutex
	state directory.State
}

func (s *site) FoundingID() uint64 { return s.id }

func (s *site) Recall(_ context.Context, list string, after uint64) ([][]byte, error) {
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

func (s *site) Nodes() (nodes []cluster.NodeInfo) {
	for i := range 1 + s.others {
		nodes = append(nodes, cluster.NodeInfo{Address: strconv.Itoa(i)})
	}
	return nodes
}

func (s *site) ask(ctx context.Context, address string, question []byte) ([]byte, error) {
	if g, ok := s.guards.Load(address); ok {
		return g.(*ownership.Guard).Answer(ctx, question)
	}
	return nil, errors.New("the node is down")
}

type member struct {
	*site
	address string
}

func (m member) Self() cluster.NodeInfo { return cluster.NodeInfo{Address: m.address} }

func (s *site) node(store ownership.Store) *ownership.Guard {
	return s.restart(int(s.started.Add(1)-1), store)
}

func (s *site) restart(node int, store ownership.Store) *ownership.Guard {
	address := strconv.Itoa(node)
	g := &ownership.Guard{Store: store, Cluster: member{s, address}, Ask: s.ask, KnowsFiles: func(context.Context) (bool, error) { return s.knowsFiles, nil }}
	s.guards.Store(address, g)
	return g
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

// withCopy runs a test on three nodes that have proved that they share a store, which has since been copied.
func withCopy(t *testing.T, test func(t *testing.T, s *site, nodes []*ownership.Guard, original, copied filestore.Dir)) {
	original, copied := filestore.Dir{Path: t.TempDir()}, filestore.Dir{Path: t.TempDir()}
	synctest.Test(t, func(t *testing.T) {
		s := &site{id: 1, others: 2}
		nodes := []*ownership.Guard{s.node(original), s.node(original), s.node(original)}
		var starting sync.WaitGroup
		for _, node := range nodes {
			starting.Go(func() { check(t, node, nil) })
		}
		starting.Wait()
		synctest.Wait()
		must.Do(t, os.CopyFS(copied.Path, os.DirFS(original.Path)))
		test(t, s, nodes, original, copied)
	})
}

func TestANodeOnACopyOfTheStoreDoesNotPassWhileOthersUseTheOriginal(t *testing.T) {
	withCopy(t, func(t *testing.T, s *site, nodes []*ownership.Guard, original, copied filestore.Dir) {
		check(t, s.restart(2, copied), ownership.ErrCopy)
		check(t, nodes[0], nil)
		check(t, s.restart(2, original), nil)
	})
}

func TestNodesThatAreRestartedInTurnOnACopyDoNotPass(t *testing.T) {
	withCopy(t, func(t *testing.T, s *site, _ []*ownership.Guard, _, copied filestore.Dir) {
		first := s.restart(0, copied)
		check(t, first, ownership.ErrCopy)
		check(t, s.restart(1, copied), ownership.ErrNotShared)
		check(t, s.restart(2, copied), ownership.ErrNotShared)
		check(t, first, ownership.ErrNotShared)
	})
}

func TestAStoppedClusterMovesToACopyAndLeavesAStrayNodeOut(t *testing.T) {
	withCopy(t, func(t *testing.T, s *site, _ []*ownership.Guard, original, copied filestore.Dir) {
		stray, second, third := s.restart(0, original), s.restart(1, copied), s.restart(2, copied)
		check(t, second, nil)
		check(t, stray, ownership.ErrCopy)
		check(t, third, nil)
	})
}

func TestANodeNoticesThatItsStoreWasSwappedForACopy(t *testing.T) {
	withCopy(t, func(t *testing.T, _ *site, nodes []*ownership.Guard, _, copied filestore.Dir) {
		nodes[2].Store = copied
		time.Sleep(10 * time.Second)
		check(t, nodes[2], ownership.ErrCopy)
		check(t, nodes[0], nil)
	})
}

func TestNodesThatAreDownDelayUploadsOnlyIfTheyAreMost(t *testing.T) {
	withCopy(t, func(t *testing.T, s *site, _ []*ownership.Guard, original, _ filestore.Dir) {
		s.guards.Delete("2")
		check(t, s.restart(0, original), nil)
		s.guards.Delete("1")
		err := s.restart(0, original).Check(t.Context())
		if _, isRefusal := errors.AsType[ownership.Refusal](err); err == nil || isRefusal {
			t.Errorf("got %v", err)
		}
	})
}

type fullStore struct{ filestore.Dir }

func (fullStore) Put(context.Context, string, io.Reader, int64, string) error {
	return filestore.ErrFull
}

func TestAFullStoreCanStillBeEmptied(t *testing.T) {
	withCopy(t, func(t *testing.T, s *site, _ []*ownership.Guard, original, copied filestore.Dir) {
		check(t, s.restart(0, original), nil)
		check(t, s.restart(0, fullStore{original}), nil)
		synctest.Wait()
		check(t, s.restart(0, fullStore{copied}), ownership.ErrCopy)
	})
}
