// Package schema holds the catalog: every version of an app's data, as a tree.
//
// Data is stored in slots, which are permanent. A [Version] is a shape, which gives some slots
// names, and the lenses that tie the slots it introduces to those of its parent. A [Catalog] is
// what a sequence of entries has made of the versions: published, amended, withdrawn or retired.
//
// The fold relies on these invariants, and [Catalog.Apply] refuses an entry that would break one:
//
//   - A version's number is higher than all before it, so "oldest first" is by number.
//   - A slot's definition, a version's shape and the slots of a lens never change.
//   - Along one line of ancestry a slot is consumed at most once, and is never shown afterwards.
//   - A version shows no slot that a lens outside its ancestry introduced.
//   - No lens touches a slot that any version uses to link or order records.
//   - Only retired versions depend on an erased slot.
//
// The package reads no files and runs no lenses. Package migration compiles files into entries,
// and package lens folds records.
package schema

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrRevision means that an entry was made for another revision of the catalog, as happens to the
// slower of two operators.
var ErrRevision = errors.New("the catalog has changed")

// A Catalog is immutable, as is everything that it returns, so it is safe for concurrent use.
// The zero Catalog is empty.
type Catalog struct {
	entries  []Entry
	versions map[uint32]standing
	rules    *Rules
	erased   []Slot

	erasedItemFields []ItemField
}

// A standing is a version, with its latest lenses, and what has become of it.
type standing struct {
	*Version
	withdrawn, retired bool
}

// NewCatalog returns an empty catalog.
func NewCatalog() *Catalog { return &Catalog{} }

// Replay returns the catalog that these entries make.
func Replay(entries []Entry) (c *Catalog, err error) {
	c = NewCatalog()
	for _, e := range entries {
		if c, err = c.Apply(e); err != nil {
			return nil, fmt.Errorf("catalog entry %d: %w", e.Revision, err)
		}
	}
	return c, nil
}

// Cluster returns the permanent id of the cluster that c belongs to, or 0 while c is empty. The id is
// drawn when the first version is published. It lives here because a catalog must be present before any
// edit is, and because a backup carries the catalog and a restore keeps it.
func (c *Catalog) Cluster() uint64 {
	if len(c.entries) == 0 {
		return 0
	}
	return c.entries[0].Cluster
}

// FirstEpoch returns the epoch in which the first version was published, or 0. A cluster that is still in that epoch
// has never been restored, so each position in its logs has only ever meant one edit.
func (c *Catalog) FirstEpoch() uint64 {
	if len(c.entries) == 0 {
		return 0
	}
	return c.entries[0].Epoch
}

// Apply returns the catalog that follows from e, and leaves c as it was. It trusts nothing in e,
// which the caller must not change afterwards.
func (c *Catalog) Apply(e Entry) (*Catalog, error) {
	if e.Revision != c.Revision()+1 {
		return nil, fmt.Errorf("%w: the entry is for revision %d, and the next is %d",
			ErrRevision, e.Revision, c.Revision()+1)
	}
	if e.Version != nil && e.Version.Number != e.Number {
		return nil, fmt.Errorf("an entry for version %d carries version %d", e.Number, e.Version.Number)
	}
	if e.Kind != Publish && c.Version(e.Number) == nil {
		return nil, fmt.Errorf("version %d is not published", e.Number)
	}
	next := c.clone()
	next.entries = append(next.entries, e)
	var err error
	switch {
	case e.Kind == Publish && e.Version != nil:
		err = next.publish(e.Version)
	case e.Kind == Amend && e.Version != nil:
		err = next.amend(e.Version)
	case e.Kind == Rollback:
		err = next.rollback(e.Number, e.Version)
	case e.Kind == Retire && e.Version == nil:
		err = next.retire(e.Number)
	case e.Kind == SetRules && e.Version == nil && e.Rules != nil:
		err = next.setRules(e.Number, e.Rules)
	case e.Kind == Erase && e.Version == nil && len(e.Slots) > 0:
		err = next.erase(e.Slots)
	case e.Kind == Erase && e.Version == nil && len(e.ItemFields) > 0:
		err = next.eraseItemFields(e.ItemFields)
	default:
		err = fmt.Errorf("malformed entry of kind %q", e.Kind)
	}
	if err == nil {
		err = next.checkErased()
	}
	if err == nil && e.Version != nil {
		err = next.checkMergedFormulas()
	}
	if err != nil {
		return nil, fmt.Errorf("version %d: %w", e.Number, err)
	}
	next.inheritErasedItemFields(c)
	return next, nil
}

func (c *Catalog) clone() *Catalog {
	next := &Catalog{entries: c.Entries(), versions: make(map[uint32]standing, len(c.versions)+1), rules: c.rules, erased: c.erased}
	maps.Copy(next.versions, c.versions)
	return next
}

func (c *Catalog) publish(v *Version) error {
	switch latest := c.Latest(); {
	case v.Number == 0 || v.Number > MaxVersion:
		return fmt.Errorf("a version's number is from 1 to %d", MaxVersion)
	case v.Number <= latest:
		return fmt.Errorf("a new version's number must be higher than %d", latest)
	case (latest != 0 || v.Parent != 0) && c.Version(v.Parent) == nil:
		return fmt.Errorf("its parent, version %d, is not published", v.Parent)
	case c.Withdrawn(v.Parent):
		return fmt.Errorf("its parent, version %d, was rolled back", v.Parent)
	}
	c.versions[v.Number] = standing{Version: v}
	return c.check(v)
}

func (c *Catalog) amend(amendment *Version) error {
	s := c.versions[amendment.Number]
	if amendment.Fingerprint != s.Fingerprint || c.Fingerprint(amendment) != s.Fingerprint || !amendment.StoresLike(s.Version) {
		return errors.New("an amendment may change neither the shape nor the slots of a lens")
	}
	s.Version = s.withFunctionsOf(amendment)
	c.versions[s.Number] = s
	return c.checkFunctions(s.Version)
}

// Unamended returns the catalog with the functions that its versions had before a revision. Later versions have their first.
func (c *Catalog) Unamended(revision uint64) *Catalog {
	then := c.clone()
	for _, e := range c.entries {
		if e.Kind == Publish || e.Amends() && e.Revision < revision {
			s := then.versions[e.Number]
			s.Version = s.withFunctionsOf(e.Version)
			then.versions[e.Number] = s
		}
	}
	return then
}

func (v Version) withFunctionsOf(other *Version) *Version {
	v.Lenses, v.Formulas, v.Level = other.Lenses, other.Formulas, other.Level
	return &v
}

func (c *Catalog) rollback(n uint32, amendment *Version) error {
	switch {
	case c.Withdrawn(n):
		return errors.New("it is already rolled back")
	case c.Version(n).Parent == 0:
		return errors.New("it is the first version, so there is nothing to go back to")
	}
	for _, number := range c.Descendants(n) {
		s := c.versions[number]
		s.withdrawn = true
		c.versions[number] = s
	}
	if amendment == nil {
		return nil
	}
	return c.amend(amendment)
}

func (c *Catalog) retire(n uint32) error {
	s := c.versions[n]
	if s.retired {
		return errors.New("it is already retired")
	}
	s.retired = true
	c.versions[n] = s
	return nil
}

// Revision returns the number of entries.
func (c *Catalog) Revision() uint64 { return uint64(len(c.entries)) }

// Entries returns every entry, in order.
func (c *Catalog) Entries() []Entry { return slices.Clip(c.entries) }

// Version returns version n with its latest lenses, or nil if it is not published.
func (c *Catalog) Version(n uint32) *Version { return c.versions[n].Version }

// Versions returns every version, oldest first.
func (c *Catalog) Versions() []*Version {
	versions := make([]*Version, 0, len(c.versions))
	for _, s := range c.versions {
		versions = append(versions, s.Version)
	}
	slices.SortFunc(versions, func(a, b *Version) int { return cmp.Compare(a.Number, b.Number) })
	return versions
}

// Withdrawn reports whether version n, or an ancestor of it, was rolled back.
func (c *Catalog) Withdrawn(n uint32) bool { return c.versions[n].withdrawn }

// Retired reports whether apps at version n are refused.
func (c *Catalog) Retired(n uint32) bool { return c.versions[n].retired }

// Latest returns the highest published number, or 0 if there is none.
func (c *Catalog) Latest() (latest uint32) {
	for n := range c.versions {
		latest = max(latest, n)
	}
	return latest
}

// Head returns the highest number that is published and not withdrawn, or 0 if there is none.
func (c *Catalog) Head() (head uint32) {
	for n, s := range c.versions {
		if !s.withdrawn {
			head = max(head, n)
		}
	}
	return head
}

// Slot returns the definition of s, or nil if no published version introduced it.
func (c *Catalog) Slot(s Slot) *SlotDef {
	if v := c.Version(s.Version()); v != nil && s.Ordinal() < len(v.Slots) {
		return &v.Slots[s.Ordinal()]
	}
	return nil
}

// IsAncestor reports whether version a is version of, its parent, its parent's parent, and so on.
func (c *Catalog) IsAncestor(a, of uint32) bool {
	v := c.Version(of)
	for v != nil && v.Number > a {
		v = c.Version(v.Parent)
	}
	return v != nil && v.Number == a
}

// Ancestry returns version n, its parent, and so on up to the root.
func (c *Catalog) Ancestry(n uint32) (line []*Version) {
	for v := c.Version(n); v != nil; v = c.Version(v.Parent) {
		line = append(line, v)
	}
	return line
}

// Descendants returns n and the number of every version that descends from it, oldest first.
func (c *Catalog) Descendants(n uint32) (numbers []uint32) {
	for _, v := range c.Versions() {
		if v.Number == n || slices.Contains(numbers, v.Parent) {
			numbers = append(numbers, v.Number)
		}
	}
	return numbers
}

// BindingLinks returns, by table, the links by which a record is moved and erased with its parent.
//
// Neither can be undone, so they go by the versions that are in use. A cascade that was rolled back, or that only
// retired versions have, binds nothing. If no version in use shows a table, the retired versions decide for it, and if
// there are none, those that were rolled back. So the notes of an erased customer are erased although no app shows them.
func (c *Catalog) BindingLinks() map[Slot][]Link {
	const inUse, retired, withdrawn = 0, 1, 2
	links, best := map[Slot][]Link{}, map[Slot]int{}
	for _, v := range c.Versions() {
		rank := inUse
		if c.Withdrawn(v.Number) {
			rank = withdrawn
		} else if c.Retired(v.Number) {
			rank = retired
		}
		for _, table := range v.Tables {
			if known, shown := best[table.Slot]; shown && known < rank {
				continue
			} else if !shown || rank < known {
				best[table.Slot], links[table.Slot] = rank, nil
			}
			for _, link := range table.Parents() {
				if !slices.Contains(links[table.Slot], link) {
					links[table.Slot] = append(links[table.Slot], link)
				}
			}
		}
	}
	return links
}
