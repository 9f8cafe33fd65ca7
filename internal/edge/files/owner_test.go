package files_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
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
