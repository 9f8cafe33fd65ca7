package space

import (
	"maps"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// restored returns a new shard that has taken in a backup of this one.
func (y *yard) restored(t *testing.T) *yard { return y.restoredBy(t, Item.Restored) }

func (y *yard) restoredBy(t *testing.T, restored func(Item) []Item) *yard {
	var items []Item
	for _, item := range itemsOf(y.rig) {
		items = append(items, restored(item)...)
	}
	const id = Import("backup")
	r := newRig(t, schema.NewCatalog(), Config{Reads: []Runner{PlanErasure}})
	t.Cleanup(r.close)
	r.execute(slices.Concat([][]byte{id.Begin()}, id.Items(items))...)
	r.publish(y.catalog())
	r.execute(id.End())
	return &yard{r, maps.Clone(y.sent)}
}

// createAs returns an edit that creates the job j with an identity.
func (y *yard) createAs(space string, identity uint64) wire.Edit {
	edit := y.edit(space, op("create", "inspections", "j", nil))
	edit.Ops[0].Meant = edit.Ops[0].Meant.WithRecord(lens.Named{Identity: identity, New: true})
	return edit
}

// playRestore plays a story of the job j, and returns the edit that is made at "edit". What is between "backup" and "restore" is lost.
func playRestore(t *testing.T, story ...string) (*yard, wire.Edit) {
	y := startYardOf(t, "{create: inspections, fields: {notes: string}}")
	var backup *yard
	var edit wire.Edit
	identity := uint64(100)
	for _, step := range story {
		switch step {
		case "create", "create again":
			if step == "create" {
				identity++
			}
			y.gets("", office, crew, y.createAs(crew, identity))
		case "other":
			y.gets("", office, crew, y.edit(crew, op("create", "inspections", "other", nil)))
		case "leave":
			y.tour("j", crew, otherCrew)
		case "move in", "move in again":
			if step == "move in" {
				identity++
			}
			y.gets("", office, thirdCrew, y.createAs(thirdCrew, identity))
			y.tour("j", thirdCrew, crew)
		case "second leaves":
			y.tour("j", crew, thirdCrew)
		case "return":
			y.tour("j", otherCrew, crew)
		case "erase":
			y.erase(y.inspection("j"))
		case "backup":
			backup = y.restored(t)
		case "restore":
			y = backup
		case "edit":
			edit.Ops = y.edit(crew, note("j", "Leaks")).Ops
			y.view(crew, func(v *View) {
				op := &edit.Ops[0]
				record := v.Record(op.Table, op.ID)
				op.Meant = op.Meant.WithRecord(lens.Named{Identity: record.Identity(crew)}).WithBefore(v.head)
			})
		}
	}
	return y, edit
}

func TestAnEditFromBeforeARestoreReachesNoNamesake(t *testing.T) {
	again := append(slices.Repeat([]string{"other"}, 10), "backup", "restore")
	for name, c := range map[string]struct {
		story []string
		want  string // the space whose j takes the edit, if any
	}{
		"it left before the backup":                 {[]string{"create", "edit", "leave", "create", "backup", "restore"}, otherCrew},
		"it leaves after the restore":               {[]string{"create", "backup", "edit", "restore", "leave", "create"}, otherCrew},
		"it is the second":                          {[]string{"create", "leave", "create", "edit", "backup", "restore"}, crew},
		"it is lost":                                {[]string{"create", "backup", "leave", "create", "edit", "restore"}, ""},
		"it is lost, and the first left":            {[]string{"create", "leave", "backup", "create", "edit", "restore"}, ""},
		"its arrival is lost":                       {[]string{"create", "leave", "backup", "move in", "edit", "restore"}, ""},
		"its round trip is lost":                    {[]string{"create", "backup", "leave", "return", "edit", "restore"}, crew},
		"its return is lost":                        {[]string{"create", "leave", "backup", "return", "edit", "restore"}, otherCrew},
		"its return is lost, and a second is there": {[]string{"create", "leave", "create", "backup", "second leaves", "return", "edit", "restore"}, otherCrew},
		"it is lost, and the first leaves later":    {[]string{"create", "backup", "leave", "create", "edit", "restore", "leave"}, ""},
		"it is lost, and a second restore follows":  {slices.Concat([]string{"create", "backup", "leave", "create", "edit", "restore"}, again), ""},
		"it left between two restores":              {slices.Concat([]string{"other", "backup", "restore", "create", "edit", "leave", "create"}, again), otherCrew},
		"it came between two restores":              {slices.Concat([]string{"other", "backup", "restore", "create", "edit"}, again), crew},
		"it left, and the second is erased":         {[]string{"create", "edit", "leave", "create", "erase", "backup", "restore"}, otherCrew},
		"it is lost, and the first comes back":      {[]string{"create", "backup", "leave", "create", "edit", "restore", "leave", "return"}, ""},
		"it is lost, and another moves in":          {[]string{"other", "backup", "create", "edit", "restore", "move in"}, ""},
		"its arrival is lost, and another is made":  {[]string{"other", "backup", "move in", "edit", "restore", "create"}, ""},
		"its arrival is made again":                 {[]string{"other", "backup", "other", "move in", "edit", "restore", "move in again"}, crew},
		"it is made again":                          {[]string{"other", "backup", "other", "other", "create", "edit", "restore", "create again"}, crew},
		"it is lost, and a new one has the id":      {[]string{"other", "backup", "create", "edit", "restore", "create"}, ""},
		"it is lost, and both moved in":             {[]string{"move in", "leave", "backup", "move in", "edit", "restore"}, ""},
		"it is lost, and the first is erased":       {[]string{"create", "backup", "leave", "create", "edit", "restore", "erase"}, ""},
		"it is lost, and the first moves on":        {[]string{"other", "create", "leave", "backup", "create", "second leaves", "create", "edit", "restore", "return", "leave"}, ""},
		"it is lost, and the first had moved in":    {[]string{"other", "move in", "backup", "leave", "return", "leave", "move in", "edit", "restore", "leave", "return"}, ""},
		"it left before an unsafe recovery":         {[]string{"create", "edit", "leave", "create"}, otherCrew},
	} {
		t.Run(name, func(t *testing.T) {
			y, edit := playRestore(t, c.story...)
			y.crash()
			if verdict := y.send(van, crew, edit); (verdict.Code == lens.RecordMissing) != (c.want == "") {
				t.Errorf("the verdict is %+v", verdict)
			}
			for _, space := range []string{crew, otherCrew} {
				y.view(space, func(v *View) {
					if doc, _ := y.translator.Load().Get(1, "inspections", "j", v); (doc["notes"] == "Leaks") != (space == c.want) {
						t.Errorf("%s has %v", space, doc)
					}
				})
			}
		})
	}
}

func TestAnEditToAnErasedRecordLeavesNothingAfterARestore(t *testing.T) {
	y, edit := playRestore(t, "create", "leave", "create", "edit", "erase", "backup", "restore")
	if y.gets(lens.RecordErased, van, crew, edit); y.mentions("Leaks") {
		t.Error("the shard keeps the edit's values")
	}
}
