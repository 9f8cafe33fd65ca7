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
		if answer, code := second.as(auth.Grant{Subject: "operator", Admin: true}).call(0, "POST", "/v1/admin/files/adopt", []byte("{}")); code != "" {
			t.Fatalf("%s", answer)
		}
		second.reads(crew, second.put(crew, f), "")
	})
}
