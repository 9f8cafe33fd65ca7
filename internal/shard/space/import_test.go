package space

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func itemsOf(r *rig) (items []Item) {
	r.check(ReadBackup(r.transferred(), func(item Item) error {
		items = append(items, item)
		return nil
	}))
	return items
}

func TestAnImportSurvivesRepeatsCrashesAndStragglers(t *testing.T) {
	old := furnished(t)
	defer old.close()
	large := strings.Repeat("x", ImportBytes*3/4)
	old.submit(Writer{"cy", "laptop", 1}, old.run(1, 1, note("a", large), note("b", large), note("a", large)))
	const id = Import("backup")
	items := itemsOf(old)
	commands := id.Items(items)

	r := startRig(t, schema.NewCatalog())
	r.execute(id.Begin())
	r.execute(slices.Concat(commands, commands[:1], [][]byte{id.Begin()}, commands)...)
	r.publish(fernhollow())
	r.crash()
	pull, edit := (&Pull{Space: crew}).Query(), r.run(4, 1, note("a", "newer"))
	if _, err := r.Query(pull); !errors.Is(err, ErrRestoring) ||
		r.submit(Writer{"cy", "laptop", 1}, edit).Refusal != Restoring {
		t.Fatalf("a shard that is being restored answers: %v", err)
	}
	if r.store.FoldDebt() != 0 || !slices.Equal(itemsOf(r), items) {
		t.Fatal("the shard does not hold the items as they were sent")
	}
	if r.execute(Import("another").End()).Refusal != Occupied || old.execute(id.Begin()).Refusal != Occupied {
		t.Error("a shard with other data took part")
	}

	r.execute(id.End())
	for _, each := range []*rig{old, r} {
		each.submit(Writer{"cy", "laptop", 1}, edit)
		each.foldAll()
	}
	r.execute(append([][]byte{id.Begin()}, commands...)...)
	old.view(crew, func(want *View) {
		r.view(crew, func(got *View) {
			if got.Head() != want.Head() || got.Digest() != want.Digest() {
				t.Error("the restored space differs")
			}
		})
	})
}

func TestAnImportedFileBeginsItsWaitAgain(t *testing.T) {
	old := startRig(t, fernhollow())
	files := []File{{Hash: strings.Repeat("a", schema.HashDigits), Generation: 1}}
	old.execute((&FileCommand{Step: ClaimFile, Space: crew, Files: files}).Command(), (&FileCommand{Step: MarkIdle, Space: crew, Files: files}).Command())

	const id = Import("backup")
	standby := startRig(t, schema.NewCatalog())
	standby.execute(TickCommand(0, 24*time.Hour), id.Begin())
	standby.execute(id.Items(itemsOf(old))...)
	standby.publish(fernhollow())
	standby.execute(id.End(), (&FileCommand{Step: DropFile, Space: crew, Files: files, Retention: 1000}).Command())
	if !slices.ContainsFunc(itemsOf(standby), func(item Item) bool { _, ok := item.File(); return ok }) {
		t.Error("the time before the import counted as time in which the file was idle")
	}
}
