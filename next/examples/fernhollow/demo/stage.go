package main

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A stage is the cluster and the tablets that a story plays on. As in a test, the first thing that
// goes wrong ends the story, so its methods return no errors.
type stage struct {
	*narrator
	ctx     context.Context
	files   string // holds migrations/ and incident/
	dir     string // holds the tablets' files
	cluster *local.Cluster
	admin   *admin.Client
	bundles map[uint32]schema.Bundle // each version as it was published, which is what its app ships
	tablets []*tablet
	checks  int
}

// A failure is the panic that ends a story early.
type failure struct{ error }

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

// perform plays a story, and returns what stopped it, if anything did.
func (s *stage) perform(story func(*stage)) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	defer func() {
		for _, t := range s.tablets {
			t.close()
		}
	}()
	story(s)
	return nil
}

// check ends the story unless got is want.
func (s *stage) check(what string, got, want any) {
	if got != want {
		must(fmt.Errorf("%s: got %v, want %v", what, got, want))
	}
	s.checks++
}

func (s *stage) load(path string) model.File {
	files, err := admin.LoadFiles(filepath.Join(s.files, path))
	must(err)
	return files[0]
}

func (s *stage) publish(path string) {
	_, err := s.admin.Publish(s.ctx, s.load(path))
	must(err)
	published, err := s.admin.Catalog(s.ctx)
	must(err)
	catalog, err := schema.Replay(published.Entries)
	must(err)
	head := catalog.Head()
	s.bundles[head] = catalog.Bundle(head)
	s.event(cyan, "publish", "v%d  %s", head, catalog.Version(head).Description)
}

func (s *stage) rollBack(version uint32, amendment string) {
	file := s.load(amendment)
	_, err := s.admin.Rollback(s.ctx, version, &file)
	must(err)
	s.event(yellow, "rollback", "v%d, amended by %s", version, amendment)
}

func (s *stage) retire(version uint32) {
	_, err := s.admin.Retire(s.ctx, version)
	must(err)
	s.event(yellow, "retire", "v%d", version)
}

func (s *stage) kill(index int) {
	node := s.cluster.Nodes[index]
	must(node.Kill())
	s.event(red, "kill -9", "%s, which the tablets were using", node.Name)
}

func (s *stage) restart(index int) {
	node := s.cluster.Nodes[index]
	must(node.Start())
	must(node.WaitReady(s.ctx))
	s.event(green, "restart", "%s is back", node.Name)
}

// agrees checks that one node, asked over HTTP, shows the pump as a tablet does.
func (s *stage) agrees(index int, t *tablet) {
	node := s.cluster.Nodes[index]
	direct := &admin.Client{URLs: []string{node.URL}, Patience: patience}
	record, _, err := direct.Record(s.ctx, space, inspections, pump, t.version)
	must(err)
	s.check(node.Name+"'s record", show(record), show(t.read(pump)))
	s.event(green, "same", "%s, which was killed, answers with %s's record exactly", node.Name, t.name)
}
