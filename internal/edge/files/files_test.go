package files_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/client/upload"
	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/link"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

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
		if answers := s.fetch(token, f); !bytes.Contains(answers, []byte(want)) {
			t.Errorf("the socket gave %q, want %s", answers, want)
		}
	}
}

// fetch asks for the first bytes of one of the crew's files on a device's socket, and returns the last answer.
func (s *site) fetch(token string, f file) (answers []byte) {
	network := session.Network{URLs: []string{s.nodes[0].URL}}
	socket, _, err := network.Open(s.ctx, s.nodes[0].URL, "/v1/files")
	must.Do(s.t, err)
	defer socket.CloseNow()
	for _, request := range []string{`{"token": "` + token + `"}`, `{"get": "` + f.Hash + `", "space": "` + crew + `", "length": 10}`} {
		if !bytes.Contains(answers, []byte(`"code"`)) && socket.Write(s.ctx, 2, []byte(request+"\n")) == nil {
			_, answers, _ = socket.Read(s.ctx)
		}
	}
	return answers
}

func TestAPartGetsOnlyTheFilesOfWhatItMayRead(t *testing.T) {
	s := start(t, 1, files.Options{})
	operator := admin.New(s.nodes[0].URL, s.as(auth.Grant{Subject: "ops", Admin: true}).token)
	publish := func(lookUp bool) {
		const rules = "{version: 1, scopes: [{collection: jobs, match: [{record: title, token: auth.sub}], lookup: %v}], hide: [{collection: jobs, fields: [extra]}]}"
		must.Get(operator.PublishRules(s.ctx, model.File{Name: "rules.yaml", Source: fmt.Sprintf(rules, lookUp)}))
	}
	publish(false)
	hers, hidden, his := s.put(crew, newFile(100)), s.put(crew, newFile(100)), s.put(crew, newFile(100))
	s.write(1, 0, "create", "a", fields{"title": "cleo", "photo": hers.String(), "extra": hidden.String()})
	s.write(1, 0, "create", "b", fields{"title": "bo", "photo": his.String()})
	cleo := s.as(auth.Grant{Subject: "cleo", ReadPart: []string{crew}})
	gets := func(want ...bool) {
		t.Helper()
		for i, f := range []file{hers, hidden, his} {
			answer := []byte("unavailable")
			for bytes.Contains(answer, []byte("unavailable")) && s.ctx.Err() == nil { // while the index is being built
				answer = s.fetch(cleo.token, f)
			}
			if bytes.HasSuffix(answer, f.content[:10]) != want[i] || !want[i] && !bytes.Contains(answer, []byte("not_arrived")) {
				t.Errorf("file %d gives %q", i, answer)
			}
		}
	}
	gets(true, false, false)
	publish(true)
	gets(true, false, true)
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
