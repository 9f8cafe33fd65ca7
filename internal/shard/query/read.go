// Package query is what a replica answers: named reads that run beside the data, and pulls, which bring a device up to date.
// Replicas hold the same bytes, so any of them can answer, and a download can go on at another.
package query

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// turnWait is how long a read waits for its subject's earlier ones, before the asker is told to come back.
const turnWait = 5 * time.Second

// The first byte of a query.
const (
	queryPull = iota + 1
	queryRead
	queryPart
	queryNews
	queryPrepare
	queryFile
)

// A Read is a question that runs on a replica, beside the data. Q and A travel as JSON. An error
// from Run reaches the asker only as text, so failures that it should act on belong in A.
type Read[Q, A any] struct {
	Name string
	Run  func(*space.Reader, Q) (A, error)
	// Stale says that a replica which is behind may answer.
	Stale bool
	// AtLeader sends the read to the shard's leader, as a download. That spreads a heavy reader of all shards over all nodes.
	AtLeader bool
	// Only, if set, names the one space whose keys Run looks at. Such a read costs a busy shard less.
	Only func(Q) string
	// Concerns, if set, reports whether a space matters to a read of the whole shard. The read waits only for such spaces, if they are staged.
	Concerns func(q Q, space string) bool
}

// PaidFor, embedded in a question, names the subject whose budget is charged on the node where the read runs.
type PaidFor struct{ Payer string }

func (p PaidFor) payer() string { return p.Payer }

// Verbatim, embedded in an answer, holds bytes that reach the asker as they are. It is for a part
// that the asker only passes on, and so need not decode and encode again.
type Verbatim struct {
	Bytes []byte `json:"-"`
	Size  int    `json:"-"` // of the whole answer, as it arrived
}

func (v *Verbatim) verbatim() *Verbatim { return v }

// verbatimOf returns the Verbatim in an answer, or else an empty one.
func verbatimOf(answer any) *Verbatim {
	if a, ok := answer.(interface{ verbatim() *Verbatim }); ok {
		return a.verbatim()
	}
	return new(Verbatim)
}

// A Runner is a [Read] of any types.
type Runner interface {
	name() string
	run(s *Server, replica *space.Replica, question string) ([]byte, error)
}

// Query encodes a question for a shard.
func (read Read[Q, A]) Query(question Q) ([]byte, error) {
	encoded, err := json.Marshal(question)
	return append(wire.AppendString([]byte{queryRead}, read.Name), encoded...), err
}

// Answer decodes what a shard said to a query: a line of JSON, and then any verbatim bytes.
func (Read[Q, A]) Answer(encoded []byte) (answer A, err error) {
	verbatimOf(&answer).Size = len(encoded)
	encoded, verbatimOf(&answer).Bytes, _ = bytes.Cut(encoded, []byte("\n"))
	err = json.Unmarshal(encoded, &answer)
	return answer, err
}

func (read Read[Q, A]) name() string { return read.Name }

func (read Read[Q, A]) run(s *Server, replica *space.Replica, encoded string) ([]byte, error) {
	var question Q
	if err := json.Unmarshal([]byte(encoded), &question); err != nil {
		return nil, err
	}
	var payer string
	if paid, ok := any(question).(interface{ payer() string }); ok {
		payer = paid.payer()
	}
	var in extent
	if read.Only != nil {
		in.isOne, in.name = true, read.Only(question)
	} else if read.Concerns != nil {
		in.chosen = func(name string) bool { return read.Concerns(question, name) }
	}
	return s.answer(replica, in, payer, func(r *space.Reader) ([]byte, error) {
		answer, err := read.Run(r, question)
		if err != nil {
			return nil, err
		}
		line, err := json.Marshal(answer)
		return slices.Concat(line, []byte("\n"), verbatimOf(&answer).Bytes), err
	})
}

// A Server answers the queries that reach one node.
type Server struct {
	// PieceBytes is the constant of that name, unless a test sets it.
	PieceBytes int
	// Scopes has the indexes from which parts of spaces are served.
	Scopes *scope.Pool

	reads   map[string]Runner
	budget  *budget.Node
	opening uint64
	pins    pins
}

// NewServer returns a server that has these reads and this package's own, and charges a budget for them. The number opening is
// random, and new each time that the node's store is opened.
func NewServer(reads []Runner, budget *budget.Node, opening uint64) *Server {
	s := &Server{reads: map[string]Runner{}, budget: budget, opening: opening, pins: pins{all: map[pinKey]*pin{}}}
	for _, read := range append([]Runner{Holds, CatalogAfter}, reads...) {
		s.reads[read.name()] = read
	}
	return s
}

// Answer answers a query from a replica.
func (s *Server) Answer(replica *space.Replica, query []byte) ([]byte, error) {
	in := wire.NewReader(string(query))
	switch kind := in.Uint(); kind {
	case queryPull:
		var pull Pull
		if pull.read(&in); in.End() != nil {
			return nil, in.End()
		}
		return s.answer(replica, extent{isOne: true, name: pull.Space}, pull.Payer, func(r *space.Reader) ([]byte, error) {
			v := r.Space(pull.Space)
			if v.Quarantined() {
				return nil, space.ErrQuarantined
			}
			answer := s.pull(v, &pull)
			if r.Meter() == nil {
				return answer, nil
			}
			return answer, r.Meter().Answer(len(answer))
		})
	case queryPart:
		pull := Pull{Part: &Part{Claims: value.Raw(in.Text()), Mark: in.Uint()}}
		if pull.read(&in); in.End() != nil || pull.Part.Claims.Check() != nil {
			return nil, wire.ErrMalformed
		}
		return s.pullPart(replica, &pull)
	case queryNews:
		name, after := in.Text(), in.Uint()
		if in.End() != nil {
			return nil, in.End()
		}
		return s.news(replica, name, after)
	case queryFile:
		var q FileQuestion
		if q.read(&in); in.End() != nil || q.Claims.Check() != nil {
			return nil, wire.ErrMalformed
		}
		return s.searchPart(replica, &q)
	case queryPrepare:
		s.Scopes.Prepare(replica, in.Text())
		return nil, nil
	case queryRead:
		name := in.Text()
		if read := s.reads[name]; read != nil {
			return read.run(s, replica, in.Rest())
		}
		return nil, fmt.Errorf("no read is named %q", name)
	default:
		return nil, fmt.Errorf("no query has kind %d", kind)
	}
}

// NoSpace is the [Read.Concerns] of a read that is about the shard itself.
func NoSpace[Q any](Q, string) bool { return false }

// An extent is one space, or the whole shard.
type extent struct {
	isOne bool
	name  string
	// chosen is nil unless only some spaces of the whole shard matter.
	chosen func(name string) bool
}

func (s *extent) concerns(name string) bool {
	if s.isOne {
		return name == s.name
	}
	return s.chosen == nil || s.chosen(name)
}

// answer runs f on an extent, at a subject's expense. It fails if the subject has no time left.
func (s *Server) answer(replica *space.Replica, in extent, payer string, f func(*space.Reader) ([]byte, error)) (answer []byte, err error) {
	var meter *budget.Meter
	if payer != "" {
		// The read would wait for this anyway, but the subject is not to pay for that.
		if err := replica.Settle(in.concerns); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(context.Background(), turnWait)
		defer cancel()
		account := s.budget.Open(payer)
		defer account.Close()
		if meter, err = account.Meter(ctx); err != nil {
			return nil, err
		}
		defer meter.Stop()
	}
	run := func(r *space.Reader) (err error) {
		if meter != nil {
			r.ChargeTo(meter)
		}
		answer, err = f(r)
		return err
	}
	if in.isOne {
		err = replica.ReadSpace(in.name, run)
	} else {
		err = replica.ReadSome(in.concerns, run)
	}
	return answer, err
}
