package revert_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/node"
	"github.com/shapeshift-sync/shapeshift/internal/node/nodetest"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/revert"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

const migrations = "testdata/migrations"

var longAgo = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// A site is a cluster with auth, and the space in it that a test uses.
type site struct {
	testing.TB
	node   nodetest.Node
	urls   []string
	signer *auth.Signer
	space  string
	seqs   map[string]uint64
}

func newSite(t testing.TB) (s *site, keyFile string) {
	keyFile = filepath.Join(t.TempDir(), "key.pem")
	must.Do(t, auth.GenerateKey(keyFile))
	return &site{TB: t, signer: must.Get(auth.NewSigner(keyFile)), space: "north:a", seqs: map[string]uint64{}}, keyFile
}

func start(t testing.TB, adjust ...func(*node.Config)) *site {
	s, keyFile := newSite(t)
	s.node = nodetest.Start(t, 1, func(c *node.Config) {
		c.Cluster.Shards, c.Migrations = 2, must.Get(migration.Load(migrations))
		c.Verifier = must.Get(auth.NewVerifier(auth.Config{KeyFile: keyFile}))
		for _, change := range adjust {
			change(c)
		}
	})[0]
	s.urls = []string{s.node.URL}
	return s
}

func (s site) in(t testing.TB, space string) *site {
	s.TB, s.space = t, space
	return &s
}

func (s *site) as(subject string) *admin.Client {
	grant := auth.Grant{Subject: subject, Admin: subject == "admin", Write: []string{"*"}, Expires: time.Now().Add(time.Hour)}
	return &admin.Client{URLs: s.urls, Token: must.Get(s.signer.Sign(auth.Claims{Grant: grant})), Patience: 2 * time.Minute}
}

// parse reads a line such as "ana v1 update jobs/j {set} {base}". An entry of a list is "jobs.photos/id/parent/position".
func parse(line string) (subject string, version uint32, op lens.NamedOp) {
	head, _, _ := strings.Cut(line, "{")
	var name string
	must.Get(fmt.Sscanf(head, "%s v%d %s %s", &subject, &version, &op.Op, &name))
	parts := strings.Split(name+"//", "/")
	op.Collection, op.ID, op.Parent, op.Position = parts[0], parts[1], parts[2], parts[3]
	objects := json.NewDecoder(strings.NewReader(line[len(head):]))
	for _, object := range []*map[string]any{&op.Set, &op.Base} {
		if objects.More() {
			must.Get(0, objects.Decode(object))
		}
	}
	return subject, version, op
}

// do runs lines. Besides the ops, "sees" checks some fields, or with none that the record does not show, and "revert" is followed
// by a subject and by all that is to be left alone.
func (s *site) do(script string) {
	s.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		if words := strings.Fields(line); words[0] == "revert" {
			s.run(s.job(words[1]), words[2:]...)
			if again := must.Get(s.job(words[1]).Run(s.Context())); again.Edits != 0 {
				s.Fatalf("a second run made %d edits", again.Edits)
			}
			continue
		}
		subject, version, op := parse(strings.TrimSpace(line))
		if op.Op != "sees" {
			s.submit(subject, version, op)
			continue
		}
		record, _, err := s.as(subject).Record(s.Context(), s.space, op.Collection, op.ID, version)
		must.Do(s, err)
		isRight := (record == nil) == (op.Set == nil)
		for field, want := range op.Set {
			isRight = isRight && reflect.DeepEqual(withoutNulls(record[field]), want)
		}
		if !isRight {
			s.Fatalf("%s: got %s", strings.TrimSpace(line), must.Get(json.Marshal(record)))
		}
	}
}

func withoutNulls(v any) any {
	array, _ := v.([]any)
	for _, item := range array {
		object, _ := item.(map[string]any)
		for name, field := range object {
			if field == nil {
				delete(object, name)
			}
		}
	}
	return v
}

// try sends each op as an edit.
func (s *site) try(subject string, version uint32, ops ...lens.NamedOp) []model.Verdict {
	request := model.Edits{Version: version, Writer: subject + "-desk"}
	for _, op := range ops {
		s.seqs[subject+s.space]++
		request.Edits = append(request.Edits, model.Edit{Seq: s.seqs[subject+s.space], Ops: []lens.NamedOp{op}})
	}
	return must.Get(s.as(subject).Submit(s.Context(), s.space, request))
}

func (s *site) submit(subject string, version uint32, ops ...lens.NamedOp) {
	s.Helper()
	for i, verdict := range s.try(subject, version, ops...) {
		if verdict.Status != model.Applied {
			s.Fatalf("%+v: %+v", ops[i], verdict)
		}
	}
}

// each makes an edit to each of some jobs.
func (s *site) each(from, to int, line string) {
	subject, version, op := parse(line)
	var ops []lens.NamedOp
	for i := from; i < to; i++ {
		op.ID = fmt.Sprint(i)
		ops = append(ops, op)
	}
	s.submit(subject, version, ops...)
}

func (s *site) job(subject string) *revert.Job {
	return &revert.Job{Client: s.as("admin"), Revert: model.Revert{Subject: subject, Since: longAgo}, Spaces: []string{s.space}}
}

// run runs a job, and checks all that it leaves alone, each as "id.field:why" or "id:why".
func (s *site) run(job *revert.Job, want ...string) revert.Summary {
	s.Helper()
	var got, details []string
	job.OnLeft = func(_ string, record model.Reversal) {
		for _, left := range record.Left {
			got, details = append(got, strings.TrimSuffix(record.ID+"."+left.Field, ".")+":"+left.Why), append(details, left.Detail)
		}
	}
	summary := must.Get(job.Run(s.Context()))
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		s.Fatalf("left alone: got %q, want %q; %q", got, want, details)
	}
	return summary
}

// everything returns all that every version shows.
func (s *site) everything() map[string][]model.Document {
	all := map[string][]model.Document{}
	for _, v := range must.Get(migration.Catalog(migrations)).Versions() {
		for _, collection := range v.Collections() {
			all[fmt.Sprint("v", v.Number, " ", collection)] = must.Get(s.as("admin").AllRecords(s.Context(), s.space, collection, v.Number))
		}
	}
	return all
}

func (s *site) shows(want map[string][]model.Document) {
	s.Helper()
	for name, got := range s.everything() {
		if !reflect.DeepEqual(got, want[name]) {
			s.Fatalf("%s:\n got %.2000s\nwant %.2000s", name, must.Get(json.Marshal(got)), must.Get(json.Marshal(want[name])))
		}
	}
}

func (s *site) tablet(subject string, version uint32) *client.Client {
	token, catalog := s.as(subject).Token, must.Get(schema.Replay(must.Get(s.as("admin").Catalog(s.Context())).Entries))
	c := must.Get(client.Open(client.Config{
		Network: session.Network{URLs: s.urls, Token: func(context.Context) (string, error) { return token, nil }},
		Bundle:  catalog.Bundle(version), Storage: client.NewMemory(), Spaces: []string{s.space},
	}))
	s.Cleanup(func() { c.Close() })
	must.Do(s, c.Sync(s.Context()))
	return c
}

// aroundEdits is a transport that hands each request with edits to a function, which may send it.
type aroundEdits func(send func() (*http.Response, error)) (*http.Response, error)

func (around aroundEdits) RoundTrip(r *http.Request) (*http.Response, error) {
	send := func() (*http.Response, error) { return http.DefaultTransport.RoundTrip(r) }
	if strings.HasSuffix(r.URL.Path, "/edits") {
		return around(send)
	}
	return send()
}

// racing returns a job that calls a function between its first plan and its first edits.
func (s *site) racing(subject string, race func()) *revert.Job {
	job := s.job(subject)
	job.Client.HTTP = &http.Client{Transport: aroundEdits(func(send func() (*http.Response, error)) (*http.Response, error) {
		race()
		race = func() {}
		return send()
	})}
	return job
}

func (s *site) publishRules(rules string) {
	must.Get(s.as("admin").PublishRules(s.Context(), model.File{Name: "rules.yaml", Source: "{version: 1, rules: [" + rules + "]}"}))
}
