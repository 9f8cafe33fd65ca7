package files_test

import (
	"bytes"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAPartMustSendTheBytesOfAFileThatItMayNotFetch(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(1000))
	account := budget.New(0).Open("cleo")
	defer account.Close()
	send := func(content []byte) (isStored bool, err error) {
		u := must.Get(s.nodes[0].Files.Begin(s.ctx, &auth.Grant{Subject: "cleo", WritePart: []string{crew}}, account, crew, f.FileRef))
		defer u.Close()
		if len(content) > 0 {
			err = u.Write(s.ctx, content)
		}
		return u.Progress().Stored, err
	}
	if isStored, _ := send(nil); isStored {
		t.Fatal("the hash alone is taken for the file")
	} else if isStored, err := send(bytes.Repeat([]byte{1}, len(f.content))); isStored || err == nil {
		t.Fatal("other bytes are taken for it")
	}
	s.reads(crew, f, "")
	for i, content := range [][]byte{f.content[:400], f.content[400:], nil} {
		if isStored, err := send(content); err != nil || isStored != (i > 0) {
			t.Fatalf("request %d gives %v and %v", i, isStored, err)
		}
	}
	if s.reads(crew, f, ""); s.objects(f) != 1 {
		t.Errorf("the store has %d objects", s.objects(f))
	}
}
