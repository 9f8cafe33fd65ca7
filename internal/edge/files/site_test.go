package files_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/shard/census"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const (
	crew, other = "north:crew", "south:crew"
	retention   = 90 * 24 * time.Hour
	// patience is how long a test may go on without an answer to a write. A busy machine may take longer than that for a hundred.
	patience = 2 * time.Minute
)

type fields = map[string]any

// A watchedStore knows what it holds, and can be made full or fail.
type watchedStore struct {
	filestore.Store
	full, down atomic.Bool
	folders    sync.Map
	// beforePut runs once.
	beforePut atomic.Pointer[func()]
}

func (s *watchedStore) Put(ctx context.Context, name string, r io.Reader, size int64, hash string) error {
	if f := s.beforePut.Swap(nil); f != nil {
		(*f)()
	}
	if s.full.Load() {
		return filestore.ErrFull
	} else if s.down.Load() {
		return io.ErrClosedPipe
	}
	s.folders.Store(filepath.Dir(name), true)
	return s.Store.Put(ctx, name, r, size, hash)
}

// A site is a cluster, and one user of it.
type site struct {
	t       *testing.T
	ctx     context.Context
	nodes   []nodetest.Node
	store   *watchedStore
	signer  *auth.Signer
	subject string
	token   string
	seq     map[string]uint64
	// days is how many have been made to pass.
	days *time.Duration
	// watchdog ends ctx once patience has run out.
	watchdog *time.Timer
}

func start(t *testing.T, nodes int, options files.Options, settings ...func(*node.Config)) *site {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	must.Get(0, auth.GenerateKey(key))
	if options.Store == nil {
		options.Store = must.Get(filestore.OpenStore(newLocation(t)))
	}
	s := &site{t: t, days: new(time.Duration), store: &watchedStore{Store: options.Store}, signer: must.Get(auth.NewSigner(key))}
	ctx, cancel := context.WithCancelCause(t.Context())
	s.watchdog = time.AfterFunc(patience, func() {
		_ = pprof.Lookup("goroutine").WriteTo(os.Stderr, 1) // which tells a deadlock from a slow machine
		cancel(fmt.Errorf("no write has been answered for %v", patience))
	})
	t.Cleanup(func() { s.watchdog.Stop() })
	s.ctx, options.Store = ctx, s.store
	s.nodes = nodetest.Start(t, nodes, func(config *node.Config) {
		config.Cluster.Shards, config.Files, config.Quotas.Subject = 1, options, 1<<40
		config.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"}))
		config.Migrations = must.Get(migration.Load("testdata/migrations"))
		for _, set := range settings {
			set(config)
		}
	})
	return s.as(auth.Grant{Subject: "ana", Write: []string{"*"}})
}

func (s site) as(grant auth.Grant) *site {
	grant.Expires = time.Now().Add(time.Hour)
	s.subject, s.token, s.seq = grant.Subject, must.Get(s.signer.Sign(auth.Claims{Grant: grant})), map[string]uint64{}
	return &s
}

type file struct {
	schema.FileRef
	content []byte
}

func newFile(size int) file {
	content := make([]byte, size)
	for i := range content {
		content[i] = byte(rand.Uint32())
	}
	return file{schema.FileRef{Hash: fmt.Sprintf("%x", sha256.Sum256(content)), Size: int64(size)}, content}
}

// call returns the body of a success, or else the code of the problem.
func (s *site) call(node int, method, path string, body []byte, headers ...string) (_ []byte, code string) {
	s.t.Helper()
	request := must.Get(http.NewRequestWithContext(s.ctx, method, s.nodes[node%len(s.nodes)].URL+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.token)
	if len(headers) > 0 {
		request.Header.Set(headers[0], headers[1])
	}
	response := must.Get(http.DefaultClient.Do(request))
	defer response.Body.Close()
	answer := must.Get(io.ReadAll(response.Body))
	var problem model.Problem
	if response.StatusCode >= http.StatusMultipleChoices {
		must.Do(s.t, json.Unmarshal(answer, &problem))
	}
	return answer, problem.Code
}

// send posts the bytes from one offset to another, and checks the code that it gets.
func (s *site) send(node int, space string, f file, from, to int, want string) (progress model.Upload) {
	s.t.Helper()
	answer, code := s.call(node, "POST", fmt.Sprintf("/v1/spaces/%s/files/%s/upload?size=%d&offset=%d", space, f.Hash, f.Size, from), f.content[from:to])
	if code != want {
		s.t.Fatalf("got %s, want %q", answer, want)
	}
	must.Do(s.t, json.Unmarshal(answer, &progress))
	return progress
}

func (s *site) put(space string, f file) file {
	s.t.Helper()
	if progress := s.send(0, space, f, 0, len(f.content), ""); !progress.Stored || progress.Ref != f.String() {
		s.t.Fatalf("%+v", progress)
	}
	return f
}

// reads checks that a space gives a file, or else the problem that is wanted.
func (s *site) reads(space string, f file, want string) {
	s.t.Helper()
	got, code := s.call(len(s.nodes)-1, "GET", "/v1/spaces/"+space+"/files/"+f.Hash, nil)
	if code != want || code == "" && !bytes.Equal(got, f.content) {
		s.t.Errorf("got %d bytes and %q, want %q", len(got), code, want)
	}
}

// objects counts what the store holds for a file, in all spaces.
func (s *site) objects(f file) (count int) {
	for folder := range s.store.folders.Range {
		if strings.Contains(folder.(string), f.Hash) {
			count += len(must.Get(s.store.List(s.ctx, folder.(string))))
		}
	}
	return count
}

func (s *site) write(version uint32, seen uint64, op, id string, set fields) model.Verdict {
	s.seq[crew]++
	edit := model.Edit{Seq: s.seq[crew], Seen: model.Cursor{Position: seen}, Ops: []lens.NamedOp{{Op: op, Collection: "jobs", ID: id, Set: set}}}
	edits := model.Edits{Version: version, Writer: s.subject, Edits: []model.Edit{edit}}
	verdicts := must.Get(admin.New(s.nodes[0].URL, s.token).Submit(s.ctx, crew, edits))
	s.watchdog.Reset(patience)
	return verdicts[0]
}

// move takes a record along a way, which begins with the space that it is in.
func (s *site) move(id string, way ...string) {
	s.t.Helper()
	for i, to := range way[1:] {
		if answer, code := s.call(0, "POST", "/v1/spaces/"+way[i]+"/records/jobs/"+id+"/move?version=2", []byte(`{"to": "`+to+`"}`)); code != "" {
			s.t.Fatalf("%s", answer)
		}
	}
}

const day = 24 * time.Hour

func (s *site) now() time.Time { return time.Now().Add(*s.days * day) }

// pass lets time go by, and sweeps after each day.
func (s *site) pass(days int) {
	for range days {
		*s.days++
		must.Do(s.t, s.nodes[0].Files.Sweep(s.ctx, files.Sweep{Now: s.now(), Elapsed: day, Retention: retention}))
	}
	s.chores()
}

// chores does those that are due, and those to which they lead in other spaces.
func (s *site) chores() {
	for range 3 {
		must.Do(s.t, s.nodes[0].Files.DoChores(s.ctx))
	}
}

// forgetHistories lets the retention pass for the records of the first space.
func (s *site) forgetHistories() {
	n := s.nodes[0]
	must.Do(s.t, n.Fold(s.ctx, crew))
	must.Do(s.t, n.Upkeep.ExpireHistories(s.ctx, n.Leader, 0, crew, 1<<40))
}

func (s *site) erase(name, id string) {
	operator := admin.New(s.nodes[0].URL, s.operator().token)
	if _, err := operator.EraseRecord(s.ctx, name, "jobs", id, 2, model.Erase{}); !s.store.full.Load() {
		must.Do(s.t, err)
	} else if !admin.Is(err, model.StoreFull) || !strings.Contains(err.Error(), "it is in force, but") {
		s.t.Fatalf("an erasure that could not be noted ends with %v", err)
	}
}

func (s *site) heard(author, follows string, at time.Time) {
	must.Do(s.t, census.Record(s.ctx, s.nodes[0].Leader, 0, []census.Sighting{{Author: author, Time: at, Spaces: []uint32{census.Tag(follows)}}}))
}
