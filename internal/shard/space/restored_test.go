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
func (y *yard) restored(t *testing.T) *yard {
	var items []Item
	for _, item := range itemsOf(y.rig) {
		items = append(items, item.Restored()...)
	}
	const id = Import("backup")
	r := newRig(t, schema.NewCatalog(), Config{Reads: []Runner{PlanErasure}})
	t.Cleanup(r.close)
	r.execute(slices.Concat([][]byte{id.Begin()}, id.Items(items))...)
	r.publish(y.catalog())
	r.execute(id.End())
	return &yard{r, maps.Clone(y.sent)}
}

// playRestore plays a story of the job j, and returns the edit that is made at "edit". What is between "backup" and "restore" is lost.
func playRestore(t *testing.T, story ...string) (*yard, wire.Edit) {
	y := startYardOf(t, "{create: inspections, fields: {notes: string}}")
	var backup *yard
	var edit wire.Edit
	for _, step := range story {
		switch step {
		case "create":
			y.gets("", office, crew, y.edit(crew, op("create", "inspections", "j", nil)))
		case "other":
			y.gets("", office, crew, y.edit(crew, op("create", "inspections", "other", nil)))
		case "leave":
			y.tour("j", crew, otherCrew)
		case "move in":
			y.gets("", office, thirdCrew, y.edit(thirdCrew, op("create", "inspections", "j", nil)))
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
				op.SetMeant(crew, op.Table, op.ID, lens.Meant{Position: record.Born / lens.MaxOps, Identity: record.Identity(crew)})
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
		"its arrival is made again":                 {[]string{"other", "backup", "other", "move in", "edit", "restore", "move in"}, crew},
		"it is made again":                          {[]string{"other", "backup", "other", "other", "create", "edit", "restore", "create"}, crew},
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
