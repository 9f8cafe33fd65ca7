package files_test

import (
	"bytes"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/model/lens"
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

func TestAProofOutlastsItsFileInTheSpaceWhereItWasMade(t *testing.T) {
	s := start(t, 1, files.Options{})
	f, n := s.put(other, newFile(100)), s.nodes[0]
	s.put(crew, f)
	s.write(1, 0, "create", "j", fields{"photo": f.String()})
	do := func(name string, work func(*lead.Tx)) {
		must.Do(t, n.Leader.Do(s.ctx, n.Shards.Of(name), name, func(tx *lead.Tx) error { work(tx); return nil }))
	}
	do(other, func(tx *lead.Tx) { rows.Prove(tx, f.Hash, "ana") })
	do(crew, func(tx *lead.Tx) { // as when their edits have followed their records here
		rows.Expect(tx, other, "", rows.Mentions{f.Hash: true})
		for _, subject := range []string{"ana", "cy"} {
			(&rows.Doubt{Record: lens.Key{Table: 1, ID: subject}, Subject: subject, Source: rows.Source{Via: other}}).Put(tx, f.Hash, "")
		}
	})
	s.pass(100)
	s.reads(other, f, "not_arrived")
	var left rows.Doubts
	do(crew, func(tx *lead.Tx) { left = rows.ReadDoubts(tx.View, f.Hash) })
	if len(left) != 1 || left[0].Subject != "cy" {
		t.Errorf("the doubts are %+v", left)
	}
}
