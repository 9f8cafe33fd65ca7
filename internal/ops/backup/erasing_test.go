package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// Ana has added a photo offline to a record that was erased after the backup. If she got in first, it would stop the erasure.
func TestNobodyIsServedUntilARestoreHasRepeatedItsErasures(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	b := old.backUp()
	must.Get(ana.Space(crew).Edit(lens.NamedOp{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "a", Set: fields{"url": "u"}}))

	fresh, interrupted := start(t, local.Config{Shards: 1}), errors.New("interrupted")
	b.Erase = func() error { return interrupted }
	if err := b.Restore(fresh.ctx, fresh.Client, quiet); !errors.Is(err, interrupted) {
		t.Fatalf("the restore gave %v", err)
	}
	response := must.Get(http.Get(fresh.URLs[0] + "/v1/spaces/" + crew + "/records/inspections/a?version=1"))
	if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a read got %s", response.Status)
	}
	ana = fresh.tablet(clones(storages, 0)[0])
	ana.Connect()
	for changed := ana.Changed(); !strings.Contains(fmt.Sprint(ana.Status().Err), "being restored"); changed = ana.Changed() {
		if len(ana.Pending()) == 0 || fresh.ctx.Err() != nil {
			t.Fatalf("the device was not told to wait, and is %v", ana.Status())
		}
		select {
		case <-changed:
		case <-fresh.ctx.Done():
		}
	}

	b.Erase = func() error {
		_, err := fresh.EraseRecord(fresh.ctx, crew, "inspections", "a", 1, model.Erase{Childless: true})
		return err
	}
	must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
	ana.Disconnect() // so as not to wait for its next attempt
	if fresh.sync(ana); len(ana.Rejected()) != 1 || must.Get(ana.Rejected()[0].Wait(fresh.ctx)).Code != lens.RecordErased {
		t.Errorf("the rejected edits are %v", ana.Rejected())
	}
	fresh.agree(nil)
}
