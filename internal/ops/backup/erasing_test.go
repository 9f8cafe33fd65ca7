package backup_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/internal/ops/local"
	"github.com/shapeshift-sync/shapeshift/internal/pause"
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

// The erasure cannot know of the photo, which the restore has lost. Only its returning create says whose child it was.
func TestAChildThatReturnsToAnErasedRecordIsErasedWithItsLaterEdits(t *testing.T) {
	old, storages, ana, _ := withRecord(t)
	b := old.backUp()
	for _, op := range []lens.NamedOp{
		{Op: "create", Collection: "inspections.photos", ID: "p", Parent: "a", Set: fields{"url": "gone-first"}},
		{Op: "update", Collection: "inspections.photos", ID: "p", Set: fields{"url": "gone-second"}},
	} {
		must.Get(ana.Space(crew).Edit(op))
		old.sync(ana)
	}

	spaces := []string{crew, "south:away"}
	for _, last := range spaces {
		t.Run("erased in "+last, func(t *testing.T) {
			t.Parallel()
			fresh := start(t, local.Config{Shards: 1, Args: []string{"--erase-within", "4s"}})
			must.Do(t, b.Restore(fresh.ctx, fresh.Client, quiet))
			if last != crew {
				must.Get(fresh.Move(fresh.ctx, crew, "inspections", "a", 1, last))
			}
			must.Get(fresh.EraseRecord(fresh.ctx, last, "inspections", "a", 1, model.Erase{}))
			fresh.sync(fresh.tablet(clones(storages, 0)[0]))
			for {
				erased, kept := must.Get(fresh.Erasures(t.Context(), "")).Erasures, ""
				for _, name := range spaces {
					kept += string(must.Get(admin.Get[json.RawMessage](t.Context(), fresh.Client, "/v1/spaces/"+name+"/rejections?version=1")))
				}
				if len(erased) == 2 && !strings.Contains(kept, "gone-") {
					return
				} else if !pause.For(fresh.ctx, 20*time.Millisecond) {
					t.Fatalf("the server has erased %v, and keeps %s", erased, kept)
				}
			}
		})
	}
}
