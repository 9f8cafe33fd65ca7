package schema_test

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// fernhollow returns versions 1 to 5, the bad 6, its rollback, and the second try.
func fernhollow(t testing.TB) *schema.Catalog {
	t.Helper()
	const dir = "../../examples/fernhollow/"
	c, err := migration.Catalog(dir+"migrations", dir+"incident/006-bad.yaml", dir+"incident/007-second-try.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func replay(t testing.TB, entries []schema.Entry) *schema.Catalog {
	t.Helper()
	c, err := schema.Replay(entries)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func encode(t testing.TB, v any) []byte {
	t.Helper()
	data, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// copyOf returns v as it would arrive over the network.
func copyOf[T any](t testing.TB, v T) (out T) {
	t.Helper()
	if err := json.Unmarshal(encode(t, v), &out); err != nil {
		t.Fatal(err)
	}
	return out
}

func numbers(versions []*schema.Version) (out []uint32) {
	for _, v := range versions {
		out = append(out, v.Number)
	}
	return out
}

func TestTree(t *testing.T) {
	c := replay(t, copyOf(t, fernhollow(t).Entries()))
	if got := numbers(c.Ancestry(7)); !slices.Equal(got, []uint32{7, 5, 4, 3, 2, 1}) {
		t.Errorf("the ancestry of 7 is %v", got)
	}
	if got := c.Descendants(5); !slices.Equal(got, []uint32{5, 6, 7}) {
		t.Errorf("the descendants of 5 are %v", got)
	}
	if !c.IsAncestor(7, 7) || !c.IsAncestor(1, 7) || c.IsAncestor(6, 7) || c.IsAncestor(7, 5) || c.IsAncestor(0, 7) {
		t.Error("IsAncestor does not follow the tree")
	}
	if c.Version(8) != nil || c.Slot(schema.MakeSlot(7, 1)) != nil || c.Slot(0) != nil {
		t.Error("found something that was never published")
	}
}

func TestApplyLeavesTheCatalogAsItWas(t *testing.T) {
	c := fernhollow(t)
	rolledBack, err := c.Apply(schema.Entry{Revision: 9, Kind: schema.Rollback, Number: 5})
	if err != nil {
		t.Fatal(err)
	}
	retired, err := c.Apply(schema.Entry{Revision: 9, Kind: schema.Retire, Number: 1})
	if err != nil {
		t.Fatal(err)
	}
	if c.Head() != 7 || c.Retired(1) || rolledBack.Head() != 4 || !retired.Retired(1) ||
		rolledBack.Entries()[8].Kind != schema.Rollback {
		t.Error("two entries applied to one catalog affected each other")
	}
	if _, err := rolledBack.Apply(retired.Entries()[8]); !errors.Is(err, schema.ErrRevision) {
		t.Errorf("the loser of a race got %v", err)
	}
}

// Each case damages one of Fernhollow's versions, and then gives it the fingerprint that the damage
// calls for, as an attacker or a faulty compiler would.
func TestApplyRefusesDamagedVersions(t *testing.T) {
	entries := fernhollow(t).Entries()
	slot := schema.MakeSlot
	show := func(path string, s schema.Slot) func(*schema.Version) {
		return func(v *schema.Version) {
			v.Tables[0].Fields = append(v.Tables[0].Fields, schema.Field{Path: path, Slot: s})
		}
	}
	for _, test := range []struct {
		revision int
		want     string
		damage   func(v *schema.Version)
	}{
		{1, "its parent, version 1, is not published", func(v *schema.Version) { v.Parent = 1 }},
		{2, "its parent, version 0, is not published", func(v *schema.Version) { v.Parent = 0 }},
		{8, "was rolled back", func(v *schema.Version) { v.Parent = 6 }},
		{2, "carries version 3", func(v *schema.Version) { v.Number = 3 }},
		{2, "needs level 99", func(v *schema.Version) { v.Level = 99 }},
		{5, "needs level 1", func(v *schema.Version) { v.Level = 0 }},
		{2, "default is not of type", func(v *schema.Version) { v.Slots[2].Default = "3" }},
		{2, "belongs to no table", func(v *schema.Version) { v.Slots[2].Table = slot(1, 1) }},
		{2, "malformed type", func(v *schema.Version) { v.Slots[2].Type.Kind = schema.Array }},
		{1, "appears twice", func(v *schema.Version) { v.Tables = append(v.Tables, v.Tables[0]) }},
		{1, "does not come before", func(v *schema.Version) { slices.Reverse(v.Tables) }},
		{1, "does not come before", func(v *schema.Version) { v.Tables[1].Link = nil }},
		{1, "a scalar list has one field", func(v *schema.Version) { v.Tables[1].List.Scalar = true }},
		{4, "link is not a string field", func(v *schema.Version) { v.Tables[1].Link.Slot = slot(4, 0) }},
		{4, "shows a slot twice", show("again", slot(1, 14))},
		{4, "not its own", show("url", slot(1, 11))},
		{3, "is reserved", show("id", slot(1, 3))},
		{3, "is not an object", show("title.fax", slot(1, 3))},
		{3, `"photos" appears twice`, show("photos", slot(1, 3))},
		{3, "a lens of version 2 consumed it", show("address", slot(1, 1))},
		{8, "a lens of version 6 consumed it", show("lat", slot(6, 1))}, // it adopts that lens, and still shows the other side
		{3, "a lens of version 2 consumed it", func(v *schema.Version) { v.Lenses[0].Consumes[0] = slot(1, 1) }},
		{2, "it is not new", func(v *schema.Version) { v.Lenses[0].Introduces[0] = slot(1, 3) }},
		{2, "not a field of the lens's table", func(v *schema.Version) { v.Lenses[0].Consumes[0] = slot(1, 11) }},
		{4, "no lens may consume it", func(v *schema.Version) {
			v.Lenses = []schema.Lens{{Consumes: []schema.Slot{slot(1, 8)}, Introduces: []schema.Slot{slot(4, 0)}}}
		}},
		{2, "not of its kind", func(v *schema.Version) { v.Lenses[0].Text = nil }},
		{2, "rest is not one of its parts", func(v *schema.Version) { v.Lenses[0].Text.Rest = 3 }},
		{2, "either a separator or a pattern", func(v *schema.Version) { v.Lenses[0].Text.Separator = "" }},
		{3, "must stand for older values", func(v *schema.Version) { v.Lenses[0].Enum.Cases[0].Spellings = nil }},
		{3, "must be the enum's values", func(v *schema.Version) { v.Lenses[0].Enum.Cases[0].Value = "x" }},
		{5, "head and tail", func(v *schema.Version) { slices.Reverse(v.Lenses[0].Consumes) }},
		{6, "an expression for each output", func(v *schema.Version) { v.Lenses[1].Up[0] = nil }},
		{6, "an input that the lens does not have", func(v *schema.Version) { v.Lenses[1].Up[0] = v.Lenses[1].Down[0] }},
	} {
		c, e := replay(t, entries[:test.revision-1]), copyOf(t, entries[test.revision-1])
		test.damage(e.Version)
		e.Version.Fingerprint = c.Fingerprint(e.Version)
		if _, err := c.Apply(e); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("entry %d: want an error with %q, got %v", test.revision, test.want, err)
		}
	}
}

func TestAmendmentCannotBorrowAFingerprint(t *testing.T) {
	c := fernhollow(t)
	v := copyOf(t, c.Version(6))
	v.Lenses[0].Consumes[0] = schema.MakeSlot(1, 6)
	if _, err := c.Apply(schema.Entry{Revision: 9, Kind: schema.Amend, Number: 6, Version: v}); err == nil {
		t.Error("an amendment changed the slots of a lens")
	}
}

func TestBundle(t *testing.T) {
	c := fernhollow(t)
	if got := numbers(c.Bundle(2).Versions); !slices.Equal(got, []uint32{1, 2}) {
		t.Errorf("version 2 bundles %v", got)
	}
	bundle := copyOf(t, c.Bundle(7))
	if got := numbers(bundle.Versions); !slices.Contains(got, 6) {
		t.Errorf("version 7 restores a field of version 6, but bundles %v", got)
	}

	behind := replay(t, c.Entries()[:2])
	device := behind.WithBundle(bundle)
	if device.Version(2) != behind.Version(2) || device.Version(7) != bundle.Versions[6] || behind.Version(7) != nil {
		t.Error("a bundle must fill gaps, and only in the result")
	}

	other := copyOf(t, c.Bundle(3))
	other.Versions[2].Fingerprint = "another"
	if held := c.WithBundle(other); held.Version(3) != other.Versions[2] || held.Latest() != 3 {
		t.Error("a held app must see its own version, and nothing built on the other")
	}
}

func TestABundleHasTheRolledBackVersionThatAFormulaReads(t *testing.T) {
	var files []migration.File
	for _, source := range []string{
		"{version: 1, steps: [{create: jobs, fields: {title: string}}]}",
		"{version: 2, steps: [{add: jobs.risk, type: int}]}",
		"{version: 3, parent: 1, steps: [{add: jobs.notes, type: string}]}",
		"{version: 4, steps: [{restore: jobs.risk, from: 2}, {add: jobs.risky, type: bool, from: risk != null}, {remove: jobs.risk}]}",
	} {
		f, err := migration.Parse("m.yaml", []byte(source))
		if files = append(files, f); err != nil {
			t.Fatal(err)
		}
	}
	_, c, err := migration.Plan(schema.NewCatalog(), files)
	if err != nil {
		t.Fatal(err)
	}
	if got := numbers(c.Bundle(4).Versions); !slices.Equal(got, []uint32{1, 2, 3, 4}) {
		t.Errorf("version 4 bundles %v", got)
	}
}

// Whatever entry Apply takes, the fold can use. The fingerprint is put right first, or the fuzzer
// would get no further than that.
func FuzzApply(f *testing.F) {
	entries := fernhollow(f).Entries()
	var before []*schema.Catalog
	for i, e := range entries {
		e.Source = ""
		before = append(before, replay(f, entries[:i]))
		f.Add(encode(f, e))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var e schema.Entry
		if json.Unmarshal(data, &e) != nil {
			return
		}
		c := before[(e.Revision-1)%uint64(len(before))]
		if e.Version != nil {
			e.Version.Fingerprint = c.Fingerprint(e.Version)
		}
		c, err := c.Apply(e)
		if err != nil {
			return
		}
		translator, err := lens.New(c)
		if err != nil {
			t.Fatal(err)
		}
		for _, table := range c.Version(e.Number).Tables {
			translator.View(e.Number, table.Slot, "id", &lens.Record{Born: 1}, nil)
		}
	})
}
