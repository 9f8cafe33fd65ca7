package files_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/link"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/next/client/session"
	"github.com/shapeshift-sync/shapeshift/next/client/upload"
	"github.com/shapeshift-sync/shapeshift/next/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/next/internal/node"
	"github.com/shapeshift-sync/shapeshift/next/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/census"
	rows "github.com/shapeshift-sync/shapeshift/next/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/lead"
)

const (
	crew, other = "north:crew", "south:crew"
	patience    = 2 * time.Minute
	retention   = 90 * 24 * time.Hour
)

type fields = map[string]any

// A watchedStore knows what it holds, and can be made full.
type watchedStore struct {
	filestore.Store
	full    atomic.Bool
	folders sync.Map
}

func (s *watchedStore) Put(ctx context.Context, name string, r io.Reader, size int64, hash string) error {
	if s.full.Load() {
		return filestore.ErrFull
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
}

func start(t *testing.T, nodes int, options files.Options) *site {
	t.Parallel()
	key := filepath.Join(t.TempDir(), "key")
	must.Get(0, auth.GenerateKey(key))
	if options.Store == nil {
		options.Store = must.Get(filestore.OpenStore(newLocation(t)))
	}
	s := &site{t: t, days: new(time.Duration), store: &watchedStore{Store: options.Store}, signer: must.Get(auth.NewSigner(key))}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	s.ctx, options.Store = ctx, s.store
	s.nodes = nodetest.Start(t, nodes, func(config *node.Config) {
		config.Cluster.Shards, config.Files, config.Quotas.Subject = 1, options, 1<<40
		config.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: key + ".pub"}))
		config.Migrations = must.Get(migration.Load("testdata/migrations"))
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
	return must.Get(admin.New(s.nodes[0].URL, s.token).Submit(s.ctx, crew, edits))[0]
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
	must.Do(s.t, n.Upkeep.Fold(s.ctx, n.Leader, 0, crew))
	must.Do(s.t, n.Upkeep.ExpireHistories(s.ctx, n.Leader, 0, crew, 1<<40))
}

func (s *site) erase(name, id string) {
	operator := admin.New(s.nodes[0].URL, s.as(auth.Grant{Subject: "operator", Admin: true}).token)
	must.Get(operator.EraseRecord(s.ctx, name, "jobs", id, 2, model.Erase{}))
}

func (s *site) heard(author, follows string, at time.Time) {
	must.Do(s.t, census.Record(s.ctx, s.nodes[0].Leader, 0, []census.Sighting{{Author: author, Time: at, Spaces: []uint32{census.Tag(follows)}}}))
}

func TestUnfinishedUploadsOfOneFileDoNotPileUp(t *testing.T) {
	const size, tries = 10_000, 20
	s, f := start(t, 1, files.Options{}), newFile(size)
	for i := range tries {
		shorter := file{schema.FileRef{Hash: f.Hash, Size: int64(size - i)}, f.content}
		s.send(0, crew, shorter, 0, size-tries, "")
	}
	if s.objects(f) != 1 {
		t.Errorf("after uploads of different sizes, the store has %d parts", s.objects(f))
	}

	f = newFile(size)
	account := budget.New(0).Open(s.subject)
	defer account.Close()
	var uploads []*files.Upload
	for range tries {
		uploads = append(uploads, must.Get(s.nodes[0].Files.Begin(s.ctx, &auth.Grant{Subject: s.subject, Write: []string{crew}}, account, crew, f.FileRef)))
	}
	for i, u := range uploads {
		must.Do(t, u.Write(s.ctx, f.content[:size-tries+i]))
		u.Close()
	}
	if s.objects(f) > 2 {
		t.Errorf("after uploads at the same time, the store has %d parts", s.objects(f))
	}
	s.send(0, crew, f, size-1, size, "")
	s.reads(crew, f, "")
}

func TestAnUploadGoesOnAtAnyNode(t *testing.T) {
	s, f := start(t, 3, files.Options{}), newFile(9<<20)
	s.send(0, crew, f, 0, 1000, "")
	s.reads(crew, f, "not_arrived")
	s.send(1, crew, f, 2000, 3000, "gap")
	s.send(1, crew, f, 500, 5<<20, "")
	if asked := s.send(2, crew, f, 0, 0, ""); asked.Received != 5<<20 || asked.Stored {
		t.Errorf("%+v", asked)
	}
	// Another writer's bytes are no part of it.
	spoiled := file{f.FileRef, make([]byte, f.Size)}
	s.as(auth.Grant{Subject: "mallory", Write: []string{crew}}).send(0, crew, spoiled, 0, 9<<20, "wrong_hash")
	if last := s.send(2, crew, f, 5<<20, 9<<20, ""); !last.Stored || s.objects(f) != 1 {
		t.Errorf("%+v, in %d objects", last, s.objects(f))
	}
	s.reads(crew, f, "")
	if part, _ := s.call(1, "GET", "/v1/spaces/"+crew+"/files/"+f.Hash, nil, "Range", "bytes=10-19"); !bytes.Equal(part, f.content[10:20]) {
		t.Errorf("the range is %x", part)
	}
	s.reads(crew, s.put(crew, newFile(0)), "")

	// No connection of this link can carry a third of the file.
	line := link.Link{Kbit: 4000, RoundTrip: 20 * time.Millisecond, Up: 400 * time.Millisecond, Regular: true}.Line(1, new(net.Dialer).DialContext)
	sender := upload.Sender{Network: session.Network{
		URLs: []string{s.nodes[0].URL, s.nodes[1].URL, s.nodes[2].URL}, Dial: line.Dial,
		Token: func(context.Context) (string, error) { return s.token, nil },
	}}
	defer sender.Close()
	f = newFile(700_000)
	must.Do(t, sender.Send(s.ctx, crew, f.FileRef, bytes.NewReader(f.content)))
	s.reads(crew, f, "")
}

func TestAccessFollowsTheSpace(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(1000))
	reader := s.as(auth.Grant{Subject: "cleo", Read: []string{crew}})
	reader.reads(crew, f, "")
	reader.send(0, crew, newFile(1), 0, 1, "forbidden")

	mallory := s.as(auth.Grant{Subject: "mallory", Write: []string{other}})
	mallory.reads(crew, f, "forbidden")
	if claimed := mallory.send(0, other, f, 0, 0, ""); claimed.Stored || claimed.Received > 0 {
		t.Errorf("a hash alone got %+v", claimed)
	}
	mallory.reads(other, f, "not_arrived")
	for token, want := range map[string]string{mallory.token: "forbidden", "forged": "needs_auth"} {
		sender := upload.Sender{Network: session.Network{URLs: []string{s.nodes[0].URL}}}
		socket, _, err := sender.Network.Open(s.ctx, s.nodes[0].URL, "/v1/files")
		must.Do(t, err)
		defer socket.CloseNow()
		var answers []byte
		for _, request := range []string{`{"token": "` + token + `"}`, `{"get": "` + f.Hash + `", "space": "` + crew + `", "length": 10}`} {
			if !bytes.Contains(answers, []byte("code")) && socket.Write(s.ctx, 2, []byte(request+"\n")) == nil {
				_, answers, _ = socket.Read(s.ctx)
			}
		}
		if !bytes.Contains(answers, []byte(want)) {
			t.Errorf("the socket gave %q, want %s", answers, want)
		}
	}
}

func TestRefusalsSayWhy(t *testing.T) {
	const size = 100_000
	s := start(t, 1, files.Options{FileBytes: size, Quotas: files.Quotas{Space: 2 * size, Subject: 3 * size}})
	s.send(0, crew, newFile(size+1), 0, 0, "too_large")

	f := newFile(size)
	wrong := file{f.FileRef, newFile(size).content}
	s.send(0, crew, wrong, 0, 10, "")
	s.send(0, crew, wrong, 10, size, "wrong_hash")
	s.store.full.Store(true)
	s.send(0, crew, f, 0, size, "store_full")
	s.reads(crew, f, "not_arrived")
	s.store.full.Store(false)
	s.put(crew, f) // none of those tries has been charged twice, or has left a part behind
	s.send(0, crew, file{schema.FileRef{Hash: f.Hash}, nil}, 0, 0, "wrong_hash")

	s.put(crew, newFile(size))
	s.send(0, crew, newFile(1), 0, 1, "quota_exceeded")
	s.put(other, newFile(size))
	s.send(0, other, newFile(1), 0, 1, "quota_exceeded")
	s.as(auth.Grant{Subject: "bo", Write: []string{other}}).put(other, newFile(size))

	sender := upload.Sender{Network: session.Network{URLs: []string{s.nodes[0].URL}, Token: func(context.Context) (string, error) { return s.token, nil }}}
	err := sender.Send(s.ctx, crew, newFile(size+1).FileRef, nil)
	if refusal, ok := errors.AsType[*upload.Refusal](err); !ok || refusal.Code != "too_large" {
		t.Error(err)
	}
}

func TestOnlyWhatNothingNamesIsCollected(t *testing.T) {
	s := start(t, 1, files.Options{})
	bo := s.as(auth.Grant{Subject: "bo", Write: []string{crew}})
	kept := map[string]file{}
	keep := func(why string) string {
		kept[why] = s.put(crew, newFile(100))
		return kept[why].String()
	}
	replaced, orphan, unfinished := s.put(crew, newFile(100)), s.put(other, newFile(100)), newFile(100)
	s.send(0, crew, unfinished, 0, 50, "")
	s.write(1, 0, "create", "contested", fields{"title": "x"})
	s.write(1, 1, "update", "contested", fields{"photo": keep("it lost a conflict")})
	bo.write(1, 1, "update", "contested", fields{"photo": keep("it won a conflict")})
	s.write(1, 0, "create", "replaced", fields{"photo": replaced.String()})
	s.write(1, 4, "update", "replaced", fields{"photo": keep("only an old version shows it")})
	s.forgetHistories()
	s.write(1, 0, "create", "changed", fields{"photo": keep("it is in a record's history")})
	s.write(1, 6, "update", "changed", fields{"photo": nil})
	must.Do(t, s.nodes[0].Upkeep.Fold(s.ctx, s.nodes[0].Leader, 0, crew))
	s.write(2, 0, "create", "new", fields{"signatures": []any{keep("it is in an array")}, "extra": fields{"a": keep("it is in JSON")}})
	s.write(1, 0, "create", "deleted", fields{"photo": keep("its record can be restored")})
	s.write(1, 0, "delete", "deleted", nil)
	s.write(1, 0, "update", "missing", fields{"photo": keep("its edit was rejected")})
	s.write(1, 0, "create", "invalid", fields{"title": 7, "photo": keep("its edit was invalid")})
	late := keep("an edit named it after 89 days")
	s.pass(89)
	s.reads(crew, replaced, "")
	s.write(1, 0, "create", "late", fields{"photo": late})
	s.pass(10)

	for why, f := range kept {
		if s.objects(f) != 1 {
			t.Errorf("a file is gone, although %s", why)
		}
		s.reads(crew, f, "")
	}
	for _, f := range []file{replaced, orphan, unfinished} {
		if s.reads(crew, f, "not_arrived"); s.objects(f) > 0 {
			t.Error("an unused file is still stored")
		}
	}
	s.reads(crew, s.put(crew, replaced), "")
}

func TestAnAbsentDeviceKeepsTheFilesOfItsDay(t *testing.T) {
	s := start(t, 1, files.Options{})
	// One tablet was there when its file was offered, and the other had long been lost.
	seen, unseen := s.put(crew, newFile(100)), s.put(other, newFile(100))
	s.heard("underground", crew, s.now())
	s.heard("lost", other, s.now().Add(-100*day))
	s.pass(200)
	s.reads(crew, seen, "")
	s.reads(other, unseen, "not_arrived")

	for range 9 {
		s.heard("underground", crew, s.now())
		s.reads(crew, seen, "")
		s.pass(10)
	}
	s.pass(2)
	s.reads(crew, seen, "not_arrived")
}

func TestAnAbsentDeviceKeepsAFileThatItSawNamedLongBeforeItsUpload(t *testing.T) {
	s, f := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	s.heard("underground", crew, s.now())
	*s.days += 100
	must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, crew, func(tx *lead.Tx) error {
		rows.Put(tx, rows.File{Hash: f.Hash, Generation: 1, Offered: uint64(s.now().UnixMilli())})
		return nil
	}))
	s.put(crew, f)
	s.write(1, 1, "update", "a", fields{"photo": nil})
	s.forgetHistories()
	s.pass(100)
	s.reads(crew, f, "")
}

func TestAFileAgesByNeitherClockAlone(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(100))
	for i := range time.Duration(200) {
		must.Do(t, s.nodes[0].Files.Sweep(s.ctx, files.Sweep{Now: s.now(), Elapsed: day, Retention: retention}))
		must.Do(t, s.nodes[0].Files.Sweep(s.ctx, files.Sweep{Now: s.now().Add(i * day), Elapsed: time.Second, Retention: retention}))
	}
	s.reads(crew, f, "")
}

func TestAMoveTakesAFileThatOnlyItsHashNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	f, checksum := s.put(crew, newFile(100)), newFile(100)
	s.write(1, 0, "create", "a", fields{"title": f.Hash, "extra": checksum.Hash})
	s.move("a", crew, other)
	s.pass(1)
	s.reads(other, f, "")
	must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, other, func(tx *lead.Tx) error {
		if row := rows.Read(tx.View, checksum.Hash); row.Generation != 0 {
			t.Errorf("text that names no file has the row %+v", row)
		}
		return nil
	}))
}

func TestAMoveTakesAFileThatOnlyADefaultNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	f, operator := s.put(crew, newFile(100)), admin.New(s.nodes[0].URL, s.as(auth.Grant{Subject: "operator", Admin: true}).token)
	s.write(1, 0, "create", "a", fields{"title": "Pump"})
	next := s.nodes[0].Shards.Translator().Catalog().Head() + 1
	must.Get(operator.Publish(s.ctx, model.File{Name: "m.yaml", Source: fmt.Sprintf("{version: %d, steps: [{add: jobs.logo, type: file, default: %q}]}", next, f.String())}))
	s.move("a", crew, other)
	s.reads(other, f, "")
}

func TestAnErasureTakesAFileThatOnlyItsHashNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(100))
	s.write(1, 0, "create", "a", fields{"title": f.Hash})
	s.erase(crew, "a")
	s.reads(crew, f, "erased")
}

func TestFilesFollowAMoveEvenIfTheyArriveAfterIt(t *testing.T) {
	const third = "east:crew"
	s := start(t, 1, files.Options{})
	early, late := s.put(crew, newFile(100)), newFile(100)
	s.write(2, 0, "create", "a", fields{"signatures": []any{early.String(), late.String()}})
	s.move("a", crew, other, third, crew, other)
	s.reads(third, early, "")
	s.reads(third, late, "not_arrived")
	s.pass(100)
	s.put(crew, late)
	for _, name := range []string{crew, other, third} {
		s.reads(name, late, "")
	}
	if s.chores(); s.objects(early) != 3 || s.objects(late) != 3 {
		t.Errorf("three spaces have %d and %d copies", s.objects(early), s.objects(late))
	}
}

func TestAMoveTakesItsFilesAndThoseOfLateEdits(t *testing.T) {
	s := start(t, 1, files.Options{})
	first, late, slow := s.put(crew, newFile(100)), newFile(100), s.put(crew, newFile(100))
	s.write(1, 0, "create", "a", fields{"photo": first.String(), "title": strings.Repeat("padding ", 10_000)})
	s.write(1, 0, "create", "b", fields{"photo": slow.String()})
	s.move("a", crew, other)
	s.reads(other, first, "")
	if verdict := s.write(1, 1, "update", "a", fields{"photo": late.String()}); verdict.Status != model.Applied {
		t.Fatal(verdict)
	}
	s.reads(other, s.put(crew, late), "")

	s.store.full.Store(true)
	s.move("b", crew, other)
	s.reads(other, slow, "")
	s.store.full.Store(false)
	if s.chores(); s.objects(slow) != 2 {
		t.Error("the new space has no copy of its own")
	}
}

func TestAMoveIsRefusedIfItsFilesWouldNotFit(t *testing.T) {
	s := start(t, 1, files.Options{Quotas: files.Quotas{Space: 100_000}})
	s.put(other, newFile(100))
	s.write(1, 0, "create", "a", fields{"photo": s.put(crew, newFile(100)).String()})
	if answer, code := s.call(0, "POST", "/v1/spaces/"+crew+"/records/jobs/a/move?version=2", []byte(`{"to": "`+other+`"}`)); code != "refused" {
		t.Errorf("%s", answer)
	}
}

func TestTheCopiesThatMovesMakeCountTowardsTheMoversQuota(t *testing.T) {
	const size, third = 1 << 20, "east:crew"
	s := start(t, 1, files.Options{Quotas: files.Quotas{Subject: 5 * size / 2}})
	f := s.put(crew, newFile(size))
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	s.move("a", crew, other, third)
	if s.chores(); s.objects(f) != 2 {
		t.Errorf("the store has %d copies", s.objects(f))
	}
	s.reads(third, f, "")
}

func TestErasureTakesOnlyWhatNoOtherRecordNames(t *testing.T) {
	s := start(t, 1, files.Options{})
	erased, shared, unsent := s.put(crew, newFile(100)), s.put(crew, newFile(100)), newFile(100)
	s.write(1, 0, "create", "a", fields{"photo": shared.String()})
	s.write(2, 0, "create", "x", fields{"signatures": []any{erased.String(), shared.String(), unsent.String()}})
	s.erase(crew, "x")
	s.reads(crew, shared, "")
	if s.reads(crew, erased, "erased"); s.objects(erased) > 0 {
		t.Error("its bytes are still stored")
	}
	s.send(0, crew, unsent, 0, 100, "erased")
	s.write(1, 0, "create", "b", fields{"photo": erased.String()})
	s.reads(crew, s.put(crew, erased), "")
}

func TestALateEditErasesOnlyTheFilesThatNobodyElseHasUploaded(t *testing.T) {
	s := start(t, 1, files.Options{})
	for id, way := range map[string][]string{"stays": {crew}, "moves": {crew, other}} {
		s.write(1, 0, "create", id, nil)
		s.move(id, way...)
		s.erase(crew, id)
		own, unsent, his := s.put(crew, newFile(100)), newFile(100), s.as(auth.Grant{Subject: "bo", Write: []string{crew}}).put(crew, newFile(100))
		s.write(2, 0, "update", id, fields{"signatures": []any{own.String(), unsent.String(), his.String()}})
		s.chores()
		s.reads(crew, his, "")
		s.send(0, crew, unsent, 0, 100, "erased")
		if s.reads(crew, own, "erased"); s.objects(own) > 0 {
			t.Error("its bytes are still stored")
		}
	}
}

func TestAnUploadLeavesNothingOfAFileThatIsErasedMeanwhile(t *testing.T) {
	s, f := start(t, 1, files.Options{}), newFile(100)
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	account := budget.New(0).Open(s.subject)
	defer account.Close()
	u := must.Get(s.nodes[0].Files.Begin(s.ctx, &auth.Grant{Subject: s.subject, Write: []string{crew}}, account, crew, f.FileRef))
	s.erase(crew, "a")
	must.Do(t, u.Write(s.ctx, f.content[:50]))
	if u.Close(); s.objects(f) > 0 {
		t.Error("a part is stored")
	}
}

// In each story x and y begin in one space, x names a file, and x is erased. The story returns the space in which
// y must then have the file, if any. Once y is erased too, the store must have no copy.
func TestAnErasureLetsAFileFollowAnotherRecordThatHasMoved(t *testing.T) {
	const third = "east:crew"
	s := start(t, 1, files.Options{})
	var f file
	var x, y string
	attach := func(id string) { s.write(1, 0, "update", id, fields{"photo": f.String()}) }
	erase, pay := s.erase, s.chores
	for name, story := range map[string]func() string{
		"the upload comes last": func() string {
			attach(y)
			s.move(y, crew, other)
			s.send(0, crew, f, 0, 40, "")
			erase(crew, x)
			pay()
			s.send(0, crew, f, 40, 100, "")
			return other
		},
		"the copy is late": func() string {
			attach(y)
			s.put(crew, f)
			s.store.full.Store(true)
			s.move(y, crew, other)
			erase(crew, x)
			s.store.full.Store(false)
			pay()
			return other
		},
		"a late edit names it after the erasure": func() string {
			s.move(y, crew, other)
			erase(crew, x)
			attach(y)
			s.put(crew, f)
			return other
		},
		"y passes through a space that has erased it": func() string {
			s.move(x, crew, other)
			erase(other, x)
			attach(y)
			s.move(y, crew, other, third)
			s.put(crew, f)
			return third
		},
		"y comes back": func() string {
			attach(y)
			s.put(crew, f)
			s.store.full.Store(true)
			s.move(y, crew, other)
			erase(crew, x)
			s.move(y, other, crew)
			s.store.full.Store(false)
			pay()
			return crew
		},
		"y is erased too": func() string {
			attach(y)
			s.move(y, crew, other, third)
			s.send(0, crew, f, 0, 40, "")
			erase(crew, x)
			erase(third, y)
			s.send(0, crew, f, 40, 100, "erased")
			return ""
		},
		"x alone has gone round in a circle": func() string {
			s.move(x, crew, other, third, crew)
			s.send(0, crew, f, 0, 40, "")
			erase(crew, x)
			s.send(0, crew, f, 40, 100, "erased")
			pay()
			return ""
		},
	} {
		t.Log(name)
		f = newFile(100)
		x, y = "x"+f.Hash[:8], "y"+f.Hash[:8]
		s.write(1, 0, "create", x, fields{"photo": f.String()})
		s.write(1, 0, "create", y, nil)
		if keeper := story(); keeper != "" {
			s.reads(keeper, f, "")
			pay()
			erase(keeper, y)
		}
		if s.reads(crew, f, "erased"); s.objects(f) != 0 {
			t.Errorf("the store has %d objects", s.objects(f))
		}
	}
}

// A node erases the file's row, and dies before it has deleted the bytes.
func TestALeaderDeletesTheBytesOfAnErasedFileThatADeadNodeHasLeft(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(100))
	must.Do(t, s.nodes[0].Leader.Do(s.ctx, 0, crew, func(tx *lead.Tx) error {
		rows.Put(tx, rows.File{Hash: f.Hash, Erased: true})
		return nil
	}))
	if s.chores(); s.objects(f) != 0 {
		t.Error("the store still has the bytes")
	}
}
