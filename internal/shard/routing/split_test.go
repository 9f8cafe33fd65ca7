package routing_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	server "github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/services/scrub"
	"github.com/shapeshift-sync/shapeshift/internal/shard/births"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/machine"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// crews are spaces in different groups, and how many records each has been given.
type crews struct {
	names []string
	made  []uint64
	// skipped is how many positions of each log have no edit.
	skipped []uint64
}

func newCrews(count int) *crews {
	c := &crews{made: make([]uint64, count), skipped: make([]uint64, count)}
	for i := range count {
		c.names = append(c.names, fmt.Sprintf("g%02d:crew", i))
	}
	return c
}

// startFolding starts nodes that fold after every few edits.
func startFolding(t *testing.T, size, shards int, publishes bool) []nodetest.Node {
	return nodetest.Start(t, size, func(config *server.Config) {
		if config.Cluster.Shards, config.LogBytes = shards, 2<<10; publishes {
			config.Migrations = must.Get(migration.Load("../../../examples/fernhollow/migrations"))[:1]
		}
	})
}

// write gives a space its next record, sends that edit twice, and reads it back.
func (c *crews) write(ctx context.Context, client *routing.Client, i int) error {
	c.made[i]++
	create := lens.NamedOp{Op: "create", Collection: "inspections", ID: fmt.Sprint("r", c.made[i]), Set: map[string]any{"title": strings.Repeat("Boiler ", 40)}}
	edit := wire.Edit{Ops: must.Get(lower.Resolve(client.Translator(), 1, []lens.NamedOp{create}))}
	run := routing.Run{Run: wire.Run{Space: c.names[i], Writer: 1, Seq: c.made[i], Version: 1, Edits: wire.MakeEdits(string(edit.Append(nil)))}}
	run.Fingerprint = client.Translator().Catalog().Version(1).Fingerprint
	outcomes, err := client.Submit(ctx, routing.Submission{Author: "tablet", Caller: 1, Runs: []routing.Run{run, run}})
	if err != nil {
		return err
	}
	pulled, err := client.Pull(ctx, &query.Pull{Space: c.names[i], Tail: true})
	if err == nil && (len(outcomes) != 2 || len(outcomes[1].Verdicts) != 1 || outcomes[1].Verdicts[0].Code != "" || pulled.Head != c.made[i]+c.skipped[i]) {
		err = fmt.Errorf("%s: edit %d got %+v, and then the head was %d", c.names[i], c.made[i], outcomes, pulled.Head)
	}
	return err
}

// writeDuring has each node edit its share of the spaces, for at least so many rounds and until a function has returned.
func (c *crews) writeDuring(t *testing.T, nodes []nodetest.Node, rounds int, meanwhile func()) {
	load, stop := context.WithCancel(t.Context())
	defer stop()
	var writers errgroup.Group
	for first, n := range nodes {
		writers.Go(func() error {
			for round := 0; round < rounds || load.Err() == nil; round++ {
				for i := first; i < len(c.names); i += len(nodes) {
					if err := c.write(t.Context(), n.Shards, i); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	meanwhile()
	stop()
	must.Do(t, writers.Wait())
}

// verify waits until every space has been folded and its replicas hold the same bytes, and counts its records.
func (c *crews) verify(t *testing.T, nodes []nodetest.Node) {
	for i, name := range c.names {
		shard := nodes[0].Shards.Of(name)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			var found []string
			_, replicas := nodes[0].Cluster.Route(shard)
			for _, address := range replicas {
				found = append(found, fmt.Sprint(scrub.Ask(t.Context(), nodes[0].Cluster, address, shard, name)))
			}
			var records, folded uint64
			for _, n := range nodes {
				_ = n.Leader.Replica(shard).ReadSpace(name, func(r *space.Reader) error { // a node may have no replica
					records, folded = r.Space(name).Count(), r.Space(name).Folded()
					return nil
				})
			}
			if len(slices.Compact(found)) == 1 && records == c.made[i] && folded > 0 {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("%s has %d of %d records, is folded through %d, and has the digests %v", name, records, c.made[i], folded, found)
			}
		}
	}
}

func backUp(t *testing.T, n nodetest.Node) (parts []*bytes.Buffer) {
	for shard := range uint32(n.Shards.Count()) {
		index, err := n.Shards.Barrier(t.Context(), shard)
		for ; space.Is(err, space.ErrMoved); index, err = n.Shards.Barrier(t.Context(), shard) {
			time.Sleep(10 * time.Millisecond)
		}
		must.Do(t, err)
		parts = append(parts, new(bytes.Buffer))
		must.Do(t, n.Shards.ReadCopy(t.Context(), shard, index, func(r io.Reader) error {
			_, err := parts[shard].ReadFrom(r)
			return err
		}))
	}
	return parts
}

func TestShardsSplitUnderEditsAndFoldsAndKeepEveryEditOnce(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			nodes, c := startFolding(t, size, 1, true), newCrews(24)
			first := nodes[0].Shards
			c.writeDuring(t, nodes, 12, func() {
				for _, shard := range []uint32{0, 1, 0} {
					must.Do(t, first.Split(t.Context(), shard))
					must.Do(t, first.AwaitSplit(t.Context()))
				}
			})
			c.verify(t, nodes)
			moved := c.names[slices.IndexFunc(c.names, func(name string) bool { return first.Of(name) != 0 })]
			if _, err := nodes[0].Cluster.Query(t.Context(), 0, (&query.Pull{Space: moved}).Query()); !space.Is(err, space.ErrMoved) {
				t.Errorf("the old shard answered a pull with %v", err)
			}
			parts := backUp(t, nodes[0])
			for shard, part := range parts {
				must.Get(machine.ReadBackup(part, func(item command.Item) error {
					if item.Space != space.Own && first.Of(item.Space) != uint32(shard) {
						return fmt.Errorf("shard %d still has %q of %s", shard, item.Key, item.Space)
					}
					return nil
				}))
			}
			if len(parts) != 4 {
				t.Errorf("there are %d shards", len(parts))
			}
		})
	}
}

func TestABackupIsRestoredIntoOtherShardsAndANewEpoch(t *testing.T) {
	t.Parallel()
	old, c := startFolding(t, 1, 2, true), newCrews(8)
	c.writeDuring(t, old, 12, func() {})
	parts, fresh := backUp(t, old[0]), startFolding(t, 1, 3, false)
	into := fresh[0].Shards
	must.Get(into.BeginRestore(t.Context(), "monday", len(parts)))
	for i, part := range parts {
		must.Do(t, into.RestorePart(t.Context(), "monday", i, part))
	}
	must.Do(t, into.FinishRestore(t.Context(), "monday", old[0].Shards.Translator(), decide.SetAside{}, false, func() error { return nil }))
	for i, made := range c.made {
		c.skipped[i] = births.FirstAfterRestore - made
	}
	c.writeDuring(t, fresh, 1, func() {})
	c.verify(t, fresh)
	want := []uint64{old[0].Cluster.Identity().Epoch, fresh[0].Cluster.Identity().Epoch}
	if got := must.Get(routing.Ask(t.Context(), into, into.Of(c.names[0]), query.Holds, struct{}{})).Epochs; !slices.Equal(got, want) {
		t.Errorf("the lineage is %v, want %v", got, want)
	}
}

func TestEditsAndFoldsGoOnAtTheNextLeader(t *testing.T) {
	t.Parallel()
	nodes, c := startFolding(t, 3, 1, true), newCrews(6)
	c.writeDuring(t, nodes, 12, func() {})
	leader := slices.IndexFunc(nodes, func(n nodetest.Node) bool { return n.Cluster.Leads(0) })
	gone, rest := nodes[max(leader, 0)], slices.Delete(slices.Clone(nodes), max(leader, 0), max(leader, 0)+1)
	c.writeDuring(t, rest, 20, func() {
		_, err := rest[0].Shards.Barrier(t.Context(), 0) // by which time edits are in flight
		must.Do(t, err)
		must.Do(t, gone.Cluster.Close())
	})
	for i, name := range c.names {
		for deadline, settled := time.Now().Add(time.Minute), false; !settled; time.Sleep(10 * time.Millisecond) {
			must.Do(t, rest[0].Leader.Replica(0).ReadSpace(name, func(r *space.Reader) error {
				v := r.Space(name)
				if settled = v.Count() == c.made[i] && v.Folded()+10 > c.made[i]; !settled && time.Now().After(deadline) {
					return fmt.Errorf("%s has %d of %d records, and is folded through %d", name, v.Count(), c.made[i], v.Folded())
				}
				return nil
			}))
		}
	}
}
