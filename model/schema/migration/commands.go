package migration

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Each command returns the entry to append to c, or reports that c needs no change. So a command
// that was interrupted can be run again, and so can one that lost a race for its revision.

// Publish adds the version that f defines. Nothing changes if that version has ever been published
// or amended to say what f says, whatever has become of it since.
func Publish(c *schema.Catalog, f File) (e schema.Entry, changed bool, err error) {
	if c.Version(f.Version) != nil {
		return e, false, checkRepublished(c, f)
	}
	if err := checkPlace(c, f); err != nil {
		return e, false, err
	}
	v, err := Compile(c, f)
	if err == nil {
		err = checkChains(c, f, v)
	}
	if err != nil {
		return e, false, err
	}
	return f.entry(c, schema.Publish, v)
}

// checkPlace returns an error unless f continues the one line of versions that is not withdrawn.
func checkPlace(c *schema.Catalog, f File) error {
	follow := fmt.Sprintf("write `parent: %d`", c.Head())
	switch {
	case f.Version < c.Latest():
		return f.errorAt(f.versionLine, fmt.Sprintf("number it %d", c.Latest()+1),
			"version %d is lower than version %d, which is published", f.Version, c.Latest())
	case c.Withdrawn(f.Parent):
		return f.errorAt(f.parentLine, follow, "its parent, version %d, was rolled back", f.Parent)
	case c.Version(f.Parent) != nil && f.Parent != c.Head():
		return f.errorAt(f.parentLine,
			fmt.Sprintf("%s, or first roll back version %d", follow, nextOnLine(c, f.Parent)),
			"its parent is version %d, but the newest version is %d", f.Parent, c.Head())
	}
	return nil
}

// nextOnLine returns the child of parent that leads to the head, or 0.
func nextOnLine(c *schema.Catalog, parent uint32) uint32 {
	for _, v := range c.Ancestry(c.Head()) {
		if v.Parent == parent {
			return v.Number
		}
	}
	return 0
}

func checkRepublished(c *schema.Catalog, f File) error {
	v, err := Compile(c, f)
	if err != nil {
		return err
	}
	if published := c.Version(f.Version); v.Fingerprint != published.Fingerprint || !v.StoresLike(published) {
		return f.errorAt(f.versionLine, fmt.Sprintf("undo the change, and make it in version %d", c.Latest()+1),
			"version %d is already published, and this file differs: %s", f.Version, difference(c, published, v))
	}
	for _, e := range c.Entries() {
		if e.Number == f.Version && e.Version != nil && sameFunctions(e.Version, v) {
			return nil
		}
	}
	return f.errorAt(f.versionLine, "to replace them, run `shapeshift migrate amend "+f.Name+"`",
		"version %d is already published with other lens functions", f.Version)
}

// Amend replaces the lens functions of a published version with those of f.
func Amend(c *schema.Catalog, f File) (e schema.Entry, changed bool, err error) {
	v, err := amendment(c, f)
	if v == nil {
		return e, false, err
	}
	return f.entry(c, schema.Amend, v)
}

// amendment returns f compiled, or nil if the catalog already has its functions.
func amendment(c *schema.Catalog, f File) (*schema.Version, error) {
	published := c.Version(f.Version)
	if published == nil {
		return nil, f.errorAt(f.versionLine, "publish it instead", "version %d is not published", f.Version)
	}
	v, err := Compile(c, f)
	switch {
	case err != nil:
		return nil, err
	case v.Fingerprint != published.Fingerprint, !v.StoresLike(published):
		return nil, f.errorAt(f.versionLine,
			fmt.Sprintf("change only the lens functions here, and the rest in version %d", c.Latest()+1),
			"an amendment may change neither the shape nor the slots of a lens: %s", difference(c, published, v))
	case sameFunctions(published, v):
		return nil, nil
	}
	return v, nil
}

// Rollback withdraws version n and its descendants. If amended is not nil, the same entry amends n.
func Rollback(c *schema.Catalog, n uint32, amended *File) (e schema.Entry, changed bool, err error) {
	switch {
	case amended != nil && amended.Version != n:
		return e, false, amended.errorAt(amended.versionLine, fmt.Sprintf("give the amended file of version %d", n),
			"this is version %d, but version %d is being rolled back", amended.Version, n)
	case amended != nil && c.Withdrawn(n):
		return Amend(c, *amended)
	case amended != nil:
		if v, err := amendment(c, *amended); err != nil {
			return e, false, err
		} else if v != nil {
			return amended.entry(c, schema.Rollback, v)
		}
	case c.Withdrawn(n):
		return e, false, nil
	}
	return checked(c, schema.Entry{Kind: schema.Rollback, Number: n})
}

// Retire refuses apps at version n from now on.
func Retire(c *schema.Catalog, n uint32) (e schema.Entry, changed bool, err error) {
	if c.Retired(n) {
		return e, false, nil
	}
	return checked(c, schema.Entry{Kind: schema.Retire, Number: n})
}

// Erase returns the entry that erases a field, which version n has at a path such as "inspections.phone". It fails
// while any version that is not retired depends on the field.
func Erase(c *schema.Catalog, n uint32, path string) (e schema.Entry, changed bool, err error) {
	if c.Version(n) == nil {
		return e, false, fmt.Errorf("version %d is not published", n)
	}
	slots := c.SlotsOf(n, path)
	if len(slots) == 0 {
		return eraseItemField(c, n, path)
	}
	if slots = slices.DeleteFunc(slots, func(slot schema.Slot) bool { return slices.Contains(c.Erased(), slot) }); len(slots) == 0 {
		return e, false, nil
	}
	return checked(c, schema.Entry{Kind: schema.Erase, Number: n, Slots: slots, Source: path})
}

func eraseItemField(c *schema.Catalog, n uint32, path string) (e schema.Entry, changed bool, _ error) {
	fields, err := c.ItemFieldsOf(n, path)
	if err == nil && len(fields) == 0 {
		err = fmt.Errorf("version %d has no field %.80q: name it with its collection, as in inspections.phone", n, path)
	}
	if fields = slices.DeleteFunc(fields, func(f schema.ItemField) bool { return slices.ContainsFunc(c.ErasedItemFields(), f.Equal) }); len(fields) == 0 {
		return e, false, err
	}
	return checked(c, schema.Entry{Kind: schema.Erase, Number: n, ItemFields: fields, Source: path})
}

func (f File) entry(c *schema.Catalog, kind schema.EntryKind, v *schema.Version) (schema.Entry, bool, error) {
	e, changed, err := checked(c, schema.Entry{Kind: kind, Number: v.Number, Version: v, Source: f.Source})
	if errors.Is(err, schema.ErrMergedFormula) {
		err = f.errorAt(f.versionLine, "convert that field in a step of its own, or give it no rule", "%v", err)
	} else if err != nil {
		err = f.errorAt(f.versionLine, "see the limits and rules in spec/migrations.md", "%v", err)
	}
	return e, changed, err
}

func checked(c *schema.Catalog, e schema.Entry) (schema.Entry, bool, error) {
	e.Revision = c.Revision() + 1
	after, err := c.Apply(e)
	if err == nil && (e.Kind == schema.Erase || e.Kind == schema.SetRules) {
		err = after.CheckReadersErased()
	}
	if err != nil {
		return schema.Entry{}, false, err
	}
	return e, true, nil
}

// An Action is what publishing one file of several comes to.
type Action struct {
	File    File
	Entries []schema.Entry // none if the file is already published
	Note    string         // for the operator, such as "already published, and since rolled back"
}

// Plan works out how to publish some files, and returns the catalog as it would then be. If any
// file is wrong it returns only the error, so nothing need be published.
//
// The files may tell of a rollback: a version, and a later one that forks from before it. If the
// first is new to c, as it is to a fresh cluster or an app's build, the plan rolls it back between
// the two. It rolls back a version that c already has only to finish such a plan that was interrupted.
// Any other rollback is for an operator to decide.
func Plan(c *schema.Catalog, files []File) (actions []Action, after *schema.Catalog, err error) {
	if files, err = inOrder(files); err != nil {
		return nil, nil, err
	}
	p := planner{catalog: c}
	for i, f := range files {
		forksBefore := func(later File) bool { return later.Parent != 0 && later.Parent < f.Version }
		action, err := p.publish(f, slices.ContainsFunc(files[i+1:], forksBefore))
		if err != nil {
			return nil, nil, err
		}
		actions = append(actions, action)
	}
	return actions, p.catalog, nil
}

type planner struct {
	catalog *schema.Catalog // with the entries planned so far
}

// mayRollBack reports whether version n, and all that would be withdrawn with it, were published only to be replaced.
func (p *planner) mayRollBack(n uint32) bool {
	return !slices.ContainsFunc(p.catalog.Entries(), func(e schema.Entry) bool {
		return e.Kind == schema.Publish && !e.Replaced && p.catalog.IsAncestor(n, e.Number) && !p.catalog.Withdrawn(e.Number)
	})
}

// publish plans one file, which a later file of the plan may replace.
func (p *planner) publish(f File, replaced bool) (Action, error) {
	a := Action{File: f, Note: "published"}
	take := func(e schema.Entry, changed bool, err error) error {
		if changed {
			e.Replaced = replaced && e.Kind == schema.Publish
			a.Entries = append(a.Entries, e)
			p.catalog, err = p.catalog.Apply(e)
		}
		return err
	}
	isNew := f.Parent != 0 && f.Version > p.catalog.Latest()
	if abandoned := nextOnLine(p.catalog, f.Parent); isNew && abandoned != 0 && p.mayRollBack(abandoned) {
		a.Note += fmt.Sprintf(", after rolling back version %d, which it replaces", abandoned)
		if err := take(Rollback(p.catalog, abandoned, nil)); err != nil {
			return a, err
		}
	}
	err := take(Publish(p.catalog, f))
	if err == nil && a.Entries == nil {
		a.Note = standing(p.catalog, f)
	}
	return a, err
}

// standing says what has become of a file that is already published.
func standing(c *schema.Catalog, f File) string {
	note := "already published"
	if v, _ := amendment(c, f); v != nil {
		note += ", and since amended"
	}
	if c.Withdrawn(f.Version) {
		note += ", and since rolled back"
	}
	if c.Retired(f.Version) {
		note += ", and since retired"
	}
	return note
}
