package check

import (
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// hiding lists the collections of v's parent that may have records which v cannot show.
func (t *Trial) hiding(v *schema.Version) (all []model.Hidden) {
	for old, now := range t.kept(v) {
		if why := t.whyHidden(old, now); why != "" {
			all = append(all, model.Hidden{Collection: old.Name, Why: why})
		}
	}
	return all
}

// kept ranges over the tables that v has from its parent, as they were and as they are.
func (t *Trial) kept(v *schema.Version) func(func(old, now *schema.Table) bool) {
	return func(yield func(old, now *schema.Table) bool) {
		parent := t.proposed.Catalog().Version(v.Parent)
		for i := 0; parent != nil && i < len(parent.Tables); i++ {
			old := &parent.Tables[i]
			if now := v.TableBySlot(old.Identity()); now != nil && !yield(old, now) {
				return
			}
		}
	}
}

func (t *Trial) whyHidden(old, now *schema.Table) string {
	// A partition's condition is false where it fails, and a filter's is true.
	filters := func(c schema.Condition) bool {
		return !slices.Contains(old.Where, c) && t.proposed.Catalog().Slot(c.Slot).Default == true
	}
	switch {
	case now.List != nil && (old.List == nil || *old.Link != *now.Link):
		return fmt.Sprintf("a record whose parent is null or does not exist is in no list of %s", now.Name)
	case slices.ContainsFunc(now.Where, filters):
		return "the filter leaves them out"
	case slices.ContainsFunc(now.Parents(), func(l schema.Link) bool { return !slices.Contains(old.Parents(), l) }):
		return "a record that refers to a deleted one is hidden with it"
	}
	return ""
}

// countHidden counts a record if v's parent shows it and no collection of v does.
func (t *Trial) countHidden(v *schema.Version, record found, all []model.Hidden) {
	visible := func(version uint32, table *schema.Table) bool {
		return table.Slot == record.table &&
			t.proposed.Visible(version, table.Identity(), record.id, record.Record, record.source)
	}
	for i := range all {
		old := t.proposed.Catalog().Version(v.Parent).Table(all[i].Collection)
		alike := func(now schema.Table) bool { return (now.Part == nil) == (old.Part == nil) && visible(v.Number, &now) }
		if visible(v.Parent, old) && !slices.ContainsFunc(v.Tables, alike) {
			all[i].Records++
		}
	}
}

// warnings says what v loses that no lens accounts for.
func (t *Trial) warnings(v *schema.Version) (all []string) {
	for old, now := range t.kept(v) {
		if old.List != nil && now.List == nil && now.Position == 0 {
			all = append(all, fmt.Sprintf("%s has no field for the order of %s, so this version can neither read nor "+
				"change it; give the extract a `position`, or later add a field of type position", now.Name, old.Name))
		}
	}
	return all
}
