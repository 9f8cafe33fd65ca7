package node_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local/localtest"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const (
	migrations = "../../examples/fernhollow/migrations"
	crew       = "north:crew"
	// patience bounds every wait for something that must happen.
	patience = 2 * time.Minute
)

// A site is a cluster of real processes, and its operator.
type site struct {
	*admin.Client
	t     testing.TB
	ctx   context.Context
	local *local.Cluster
}

func start(t testing.TB, config local.Config) *site {
	config.Binary = cmp.Or(config.Binary, localtest.Binary(t))
	return operate(t, localtest.Start(t, config))
}

func operate(t testing.TB, c *local.Cluster) *site {
	return &site{&admin.Client{URLs: c.URLs(), Patience: patience}, t, t.Context(), c}
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// eventually waits until check returns nil.
func (s *site) eventually(check func() error) {
	s.t.Helper()
	deadline := time.Now().Add(patience)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			s.t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// await waits until the cluster's status passes check, and returns it.
func (s *site) await(what string, check func(cluster.Status) bool) (status cluster.Status) {
	s.t.Helper()
	s.eventually(func() (err error) {
		if status, err = s.Cluster(s.ctx); err != nil || check(status) {
			return err
		}
		return fmt.Errorf("still waiting for %s: %.6000s", what, fmt.Sprintf("%+v", status))
	})
	return status
}

func settled(status cluster.Status) bool { return status.Settled }

// up starts some nodes, and waits until they are ready.
func (s *site) up(nodes ...*local.Node) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	s.check(s.only(nodes...).Start())
	s.check(s.only(nodes...).WaitReady(ctx))
}

func (s *site) only(nodes ...*local.Node) *local.Cluster {
	return s.local.Only(func(n *local.Node) bool { return slices.Contains(nodes, n) })
}

// empty kills some nodes, and deletes their data.
func (s *site) empty(nodes ...*local.Node) {
	s.t.Helper()
	s.check(s.only(nodes...).Kill())
	for _, n := range nodes {
		s.check(os.RemoveAll(n.Dir))
	}
}

// metric returns one of a node's metrics that has no labels.
func (s *site) metric(n *local.Node, name string) float64 {
	_, rest, _ := strings.Cut(must.Get(admin.New(n.URL, s.Token).Metrics(s.ctx)), "\n"+name+" ")
	number, _, _ := strings.Cut(rest, "\n")
	return must.Get(strconv.ParseFloat(number, 64))
}

// creations returns a new writer's edits, each of which creates a record named after it.
func creations(writer string, count int, title func() string) model.Edits {
	edits := model.Edits{Version: 1, Writer: writer}
	for i := range count {
		op := lens.NamedOp{
			Op: "create", Collection: "inspections", ID: fmt.Sprint(writer, i), Set: map[string]any{"title": title()},
		}
		edits.Edits = append(edits.Edits, model.Edit{Seq: uint64(i + 1), Ops: []lens.NamedOp{op}})
	}
	return edits
}

func (s *site) write(writer string, count int) {
	s.t.Helper()
	_, err := s.Submit(s.ctx, crew, creations(writer, count, func() string { return "t" }))
	s.check(err)
}

func ids[Record ~map[string]any](records []Record) (all []string) {
	for _, record := range records {
		all = append(all, record["id"].(string))
	}
	slices.Sort(all)
	return all
}
