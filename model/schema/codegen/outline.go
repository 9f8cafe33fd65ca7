package codegen

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A member is a collection, a list or a field as an app sees it, whichever steps made it.
type member struct {
	path string // within the collection or list around it
	// kind is "collection", or else the type that a file would declare.
	kind    string
	def     schema.SlotDef
	merge   schema.MergeRule
	to      string // of a reference: the collection
	cascade bool
	members []member // of a collection or a list
	scalar  bool     // a list whose one member is the item itself
	// isStarted says that a formula gives the field its value until it is written. Only [appOutline] sets it.
	isStarted bool
	slot      schema.Slot
}

const (
	collectionKind = "collection"
	listKind       = "list"
	refKind        = "ref"
	positionKind   = "position"
)

// outline returns the collections of a version.
func outline(c *schema.Catalog, v *schema.Version) (collections []member) {
	if v == nil {
		return nil
	}
	for _, name := range v.Collections() {
		t := append(v.Sources(name), v.Table(name))[0]
		collections = append(collections, member{path: name, kind: collectionKind, members: membersOf(c, v, t)})
	}
	return sorted(collections)
}

// appOutline is [outline] for the types with which an app creates records.
func appOutline(c *schema.Catalog, v *schema.Version) ([]member, error) {
	t, err := lens.New(c)
	if err != nil {
		return nil, err
	}
	var mark func([]member) []member
	mark = func(members []member) []member {
		for i, m := range members {
			members[i].isStarted = m.slot != 0 && t.Slot(m.slot).IsStarted()
			mark(m.members)
		}
		return members
	}
	return mark(outline(c, v)), nil
}

func sorted(members []member) []member {
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.path, b.path) })
	return members
}

func plainMember(path string, t schema.Type) member {
	return member{path: path, kind: string(t.Kind), def: schema.SlotDef{Type: t}}
}

// itemMembers returns the fields of the objects in an array or a map.
func itemMembers(t schema.Type) (members []member) {
	for name, field := range t.Of.Fields {
		if name != "id" || !t.Keyed {
			members = append(members, plainMember(name, field))
		}
	}
	return sorted(members)
}

func membersOf(c *schema.Catalog, v *schema.Version, t *schema.Table) (members []member) {
	text := schema.Type{Kind: schema.String}
	if t.Source != nil && t.Source.Kind == schema.Items {
		members = append(itemMembers(c.Slot(t.Fields[0].Slot).Type), plainMember(t.Source.Parent, text))
		if t.Source.Position != "" {
			members = append(members, plainMember(t.Source.Position, schema.Type{Kind: schema.Int}))
		}
		return sorted(members)
	}
	refs := t.Refs
	if t.Link != nil {
		refs = append(slices.Clip(refs), schema.Ref{Slot: t.Link.Slot, Table: t.Link.Table, Cascade: true})
	}
	for _, f := range t.Fields {
		m := member{path: f.Path, slot: f.Slot, def: *c.Slot(f.Slot), merge: f.Merge}
		if m.kind = string(m.def.Type.Kind); f.Slot == t.Position {
			m.kind = positionKind
		}
		for _, ref := range refs {
			if target := v.TableBySlot(ref.Table); ref.Slot == f.Slot && target != nil && target.List == nil {
				m.kind, m.to, m.cascade = refKind, target.Collection(), ref.Cascade
			}
		}
		members = append(members, m)
	}
	if t.Part != nil && t.Part.Owner != "" {
		members = append(members, plainMember(t.Part.Owner, text))
	}
	for _, list := range v.ListsOf(t) {
		path, items := list.List.Path, membersOf(c, v, list)
		if list.List.Form != schema.AsFirst {
			members = append(members, member{path: path, kind: listKind, members: items, scalar: list.List.Scalar})
			continue
		}
		for _, m := range items {
			if m.path, m.def.Required = path+"."+m.path, false; list.List.Scalar {
				m.path = path
			}
			members = append(members, m)
		}
	}
	return sorted(members)
}

// keys returns the keys that declare m, as in "type: int, default: 3".
func (m member) keys() string {
	keys := []string{"type: " + m.kind}
	switch t := m.def.Type; {
	case m.scalar:
		item := m.members[0]
		item.def.Required = false // as every item is
		keys = append(keys, "of: "+item.declaration())
	case m.kind == listKind:
		keys = append(keys, "fields: "+fields(m.members))
	case m.kind == refKind:
		keys = append(keys, m.refKeys())
	case t.Kind == schema.Enum:
		keys = append(keys, "values: "+sequence(t.Values))
	case t.Kind == schema.Object:
		keys = append(keys, "fields: "+fields(itemMembers(schema.Type{Of: &t})))
	case t.Of != nil && t.Of.Kind == schema.Object:
		keys = append(keys, "fields: "+fields(itemMembers(t)))
	case t.Of != nil:
		keys = append(keys, "of: "+plainMember("", *t.Of).declaration())
	}
	if m.def.Required {
		keys = append(keys, "required: true")
	}
	if m.def.Default != nil {
		keys = append(keys, "default: "+scalar(m.def.Default))
	}
	if m.merge != "" {
		keys = append(keys, "merge: "+string(m.merge))
	}
	return strings.Join(keys, ", ")
}

func (m member) refKeys() string {
	if m.cascade {
		return "to: " + scalar(m.to) + ", on_delete: cascade"
	}
	return "to: " + scalar(m.to)
}

func (m member) declaration() string {
	if keys := m.keys(); keys != "type: "+m.kind {
		return "{" + keys + "}"
	}
	return m.kind
}

func fields(members []member) string {
	var pairs []string
	for _, m := range members {
		pairs = append(pairs, scalar(m.path)+": "+m.declaration())
	}
	return "{" + strings.Join(pairs, ", ") + "}"
}

func sequence(texts []string) string {
	quoted := make([]string, len(texts))
	for i, text := range texts {
		quoted[i] = scalar(text)
	}
	return "[" + strings.Join(quoted, ", ") + "]"
}

var (
	bareText = regexp.MustCompile(`^[A-Za-z_][\w.-]*$`)
	notText  = regexp.MustCompile(`(?i)^(true|false|null)$`)
)

// scalar returns a value as YAML on one line.
func scalar(v any) string {
	if text, ok := v.(string); ok && bareText.MatchString(text) && !notText.MatchString(text) {
		return text
	}
	var out strings.Builder
	encoder := json.NewEncoder(&out)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(v) // it came from JSON
	return strings.TrimSpace(out.String())
}

// schemaFile returns a version as a file that `migrate new --to` can read.
func schemaFile(c *schema.Catalog, v *schema.Version) []byte {
	out := fmt.Appendf(nil, "# The shape of version %d. Edit it, and run `shapeshift migrate new --to` on this file.\n", v.Number)
	for _, collection := range outline(c, v) {
		out = fmt.Appendf(out, "%s:\n", scalar(collection.path))
		for _, m := range collection.members {
			out = fmt.Appendf(out, "  %s: %s\n", scalar(m.path), m.declaration())
		}
	}
	return out
}

// Differences returns the paths at which the heads of two catalogs look different to an app.
func Differences(a, b *schema.Catalog) (paths []string) {
	var sides [2]map[string]string
	for i, c := range []*schema.Catalog{a, b} {
		sides[i] = map[string]string{}
		for _, collection := range outline(c, c.Version(c.Head())) {
			sides[i][collection.path] = collectionKind
			for _, m := range collection.members {
				m.def.Type.Values = slices.Sorted(slices.Values(m.def.Type.Values)) // an app cannot tell their order
				sides[i][collection.path+"."+m.path] = m.declaration()
			}
		}
	}
	all := maps.Clone(sides[0])
	maps.Copy(all, sides[1])
	maps.DeleteFunc(all, func(path, _ string) bool { return sides[0][path] == sides[1][path] })
	return slices.Sorted(maps.Keys(all))
}
