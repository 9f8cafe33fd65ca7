package files_test

import (
	"bytes"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestAClusterUsesAnothersStoreOnlyOnceItHasAdoptedIt(t *testing.T) {
	first := start(t, 1, files.Options{})
	first.put(crew, newFile(100))
	t.Run("second", func(t *testing.T) {
		second, f := start(t, 1, files.Options{Store: first.store}), newFile(100)
		second.send(0, crew, f, 0, 100, "no_file_store")
		operator := second.as(auth.Grant{Subject: "operator", Admin: true})
		if answer, code := operator.call(0, "POST", "/v1/admin/tokens/revoke", []byte(`{"subject": "thief"}`)); code != "no_file_store" {
			t.Errorf("a revocation that could not be noted gets %s", answer)
		}
		if answer, code := operator.call(0, "POST", "/v1/admin/files/adopt", []byte("{}")); code != "" {
			t.Fatalf("%s", answer)
		}
		second.reads(crew, second.put(crew, f), "")
	})
}

func TestAnErasedFileIsNotServedFromAStoreThatAnotherClusterHasAdopted(t *testing.T) {
	s := start(t, 1, files.Options{})
	f := s.put(crew, newFile(100))
	s.write(1, 0, "create", "a", fields{"photo": f.String()})
	must.Do(t, s.store.Remove(s.ctx, "owner"))
	must.Do(t, s.store.Put(s.ctx, "owner/1-another", bytes.NewReader(f.content), f.Size, f.Hash))
	operator := s.as(auth.Grant{Subject: "operator", Admin: true})
	if answer, code := operator.call(0, "POST", "/v1/spaces/"+crew+"/records/jobs/a/erase?version=2", nil); code != "no_file_store" {
		t.Errorf("the erasure gets %s", answer)
	}
	s.reads(crew, f, "erased")
}
