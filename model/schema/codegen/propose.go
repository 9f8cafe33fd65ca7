package codegen

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

// A Question asks what became of something that only the old schema has. A rename keeps its values,
// and a removal hides them, so nothing but the author can say which is meant.
type Question struct {
	Gone    string   // a full path, in the new name of its collection
	Fresh   []string // what only the new schema has there
	Choices []string // those of them that could well be it, the likeliest first; there may be none
}

// An Answerer returns one of a question's fresh names, or "" if the thing was removed.
type Answerer func(Question) (string, error)

// Propose returns the migration that follows the head of c, with steps that lead from the head of one
// catalog to the head of another. Where values must be translated, it guesses and says so in a comment.
func Propose(c, from, to *schema.Catalog, description string, answer Answerer) (File, error) {
	p := proposer{answer: answer, names: map[string]string{}}
	p.collections(outline(from, from.Version(from.Head())), outline(to, to.Version(to.Head())))
	f := heading(c, description)
	f.Data = append(f.Data, p.steps.String()...)
	return f, p.err
}

type proposer struct {
	answer Answerer
	err    error
	names  map[string]string // the new name of each collection that has one
	steps  strings.Builder
}

func (p *proposer) step(verb, subject string, keys ...string) {
	fmt.Fprintf(&p.steps, "  - {%s}\n", strings.Join(append([]string{verb + ": " + scalar(subject)}, keys...), ", "))
}

func (p *proposer) comment(format string, args ...any) {
	fmt.Fprintf(&p.steps, "  # "+format+"\n", args...)
}

func index(members []member, path string) int {
	return slices.IndexFunc(members, func(m member) bool { return m.path == path })
}

func lastName(path string) string { return path[strings.LastIndex(path, ".")+1:] }

type pair struct{ old, new member }

// match pairs the members of one scope: by path, and then by asking. It returns those left over.
func (p *proposer) match(prefix string, old, new []member) (pairs []pair, gone, fresh []member) {
	fresh = slices.DeleteFunc(slices.Clone(new), func(m member) bool { return index(old, m.path) >= 0 })
	var unsure []member
	take := func(m member, at int) {
		pairs = append(pairs, pair{m, fresh[at]})
		fresh = slices.Delete(fresh, at, at+1)
	}
	for _, m := range old {
		// What has moved into an object, or out of one, with its name and its type, needs no question.
		twin := func(other member) bool { return lastName(other.path) == lastName(m.path) && other.kind == m.kind }
		if at := index(new, m.path); at >= 0 {
			pairs = append(pairs, pair{m, new[at]})
		} else if count(fresh, twin) == 1 && count(old, twin) == 1 {
			take(m, slices.IndexFunc(fresh, twin))
		} else {
			unsure = append(unsure, m)
		}
	}
	for _, m := range unsure {
		if at := index(fresh, p.ask(prefix, m, fresh)); at >= 0 {
			take(m, at)
		} else {
			gone = append(gone, m)
		}
	}
	return pairs, gone, fresh
}

func count(members []member, is func(member) bool) (n int) {
	for _, m := range members {
		if is(m) {
			n++
		}
	}
	return n
}

// ask suggests each fresh member that could hold the values of m, or whose name is much like its own.
func (p *proposer) ask(prefix string, m member, fresh []member) string {
	var all, alike, others []string
	for _, other := range fresh {
		all = append(all, other.path)
		if migration.Nearest(m.path, []string{other.path}) != "" {
			alike = append(alike, other.path)
		} else if other.kind == m.kind || other.def.Type.Kind != "" && other.def.Type.Kind == m.def.Type.Kind {
			others = append(others, other.path)
		}
	}
	if p.err != nil {
		return ""
	}
	chosen, err := p.answer(Question{prefix + m.path, all, append(alike, others...)})
	p.err = err
	return chosen
}

func (p *proposer) collections(old, new []member) {
	old = p.extract(old, new)
	pairs, gone, fresh := p.match("", old, new)
	for _, m := range gone {
		p.step("drop", m.path)
	}
	for _, pair := range pairs {
		if p.names[pair.old.path] = pair.new.path; pair.old.path != pair.new.path {
			p.step("rename", pair.old.path, "to: "+scalar(pair.new.path))
		}
	}
	// A new collection gets its references only once all exist.
	for _, m := range fresh {
		start := m
		start.members = slices.DeleteFunc(slices.Clone(m.members), refers)
		if pairs = append(pairs, pair{start, m}); len(start.members) == 0 {
			p.step("create", m.path)
		} else {
			p.step("create", m.path, "fields: "+fields(start.members))
		}
	}
	for _, pair := range pairs {
		p.members(pair.new.path, pair.old.members, pair.new.members)
	}
}

func refers(m member) bool { return m.kind == refKind || slices.ContainsFunc(m.members, refers) }

// extract proposes a step for each list or array that has given way to a new collection of its name,
// if that has a field for the parent. It returns the old collections as they then are.
func (p *proposer) extract(old, new []member) []member {
	old = slices.Clone(old)
	for i := range len(old) {
		owner, kept := old[i], index(new, old[i].path)
		for _, m := range owner.members {
			name, items := lastName(m.path), m.members
			if m.def.Type.Kind == schema.Array {
				items = itemMembers(m.def.Type)
			}
			at := index(new, name)
			if items == nil || at < 0 || index(old, name) >= 0 || kept < 0 || index(new[kept].members, m.path) >= 0 {
				continue
			}
			added := slices.DeleteFunc(slices.Clone(new[at].members), func(f member) bool { return index(items, f.path) >= 0 })
			parent := slices.IndexFunc(added, func(f member) bool {
				return f.to == owner.path || strings.HasPrefix(owner.path, strings.TrimSuffix(f.path, "_id"))
			})
			if parent < 0 {
				continue
			}
			keys, made := []string{"parent: " + scalar(added[parent].path)}, append(slices.Clone(items), added[parent])
			if position := slices.IndexFunc(added, func(f member) bool { return f.kind == positionKind }); position >= 0 {
				keys, made = append(keys, "position: "+scalar(added[position].path)), append(made, added[position])
			}
			p.step("extract", owner.path+"."+m.path, keys...)
			old[i].members = slices.DeleteFunc(slices.Clone(old[i].members), func(f member) bool { return f.path == m.path })
			old = append(old, member{path: name, kind: collectionKind, members: made})
		}
	}
	return old
}

// members proposes the steps within a collection, a list or the items of an array.
func (p *proposer) members(scope string, old, new []member) {
	pairs, gone, fresh := p.match(scope+".", old, new)
	for _, m := range gone {
		p.step("remove", scope+"."+m.path)
	}
	for _, pair := range pairs {
		if pair.old.path != pair.new.path {
			p.step("rename", scope+"."+pair.old.path, "to: "+scalar(pair.new.path))
		}
		p.change(scope, pair.old, pair.new)
	}
	for _, m := range fresh {
		if m.def.Required && m.def.Default == nil {
			p.comment("Records from older apps will show %s here, unless you give a default.", scalar(m.def.Type.Zero()))
		}
		p.step("add", scope+"."+m.path, m.keys())
	}
}

// change proposes the steps that make one member, which has its new name by now, another.
func (p *proposer) change(scope string, old, new member) {
	path, was, is := scope+"."+new.path, old.def.Type, new.def.Type
	objects := func(t schema.Type) bool { return t.Of != nil && t.Of.Kind == schema.Object }
	switch {
	case old.kind == listKind && new.kind == listKind && old.scalar && new.scalar:
		p.change(path, old.members[0], new.members[0])
	case old.kind == listKind && new.kind == listKind:
		p.members(path, old.members, new.members)
	case old.kind == listKind && is.Kind == schema.Array, was.Kind == schema.Array && new.kind == listKind:
		p.step("alter", path, "type: "+new.kind)
	case old.kind == listKind || new.kind == listKind:
		p.comment("%s becomes a %s. docs/reference/cookbook.md has recipes that keep its values; these two steps hide them.", path, new.kind)
		p.step("remove", path)
		p.step("add", path, new.keys())
	case was.Equal(is):
		p.alter(path, old, new)
	case was.Kind == is.Kind && objects(was) && objects(is):
		p.members(path, itemMembers(was), itemMembers(is))
		p.alter(path, old, new)
	case is.Kind == schema.Enum && (was.Kind == schema.String || was.Kind == schema.Enum):
		p.enum(path, was, new)
	case is.Kind == schema.Array && is.Of.Equal(was):
		p.step("wrap", path, constraints(new)...)
	case was.Kind == schema.Array && was.Of.Equal(is):
		p.step("unwrap", path, constraints(new)...)
	default:
		p.convert(scope, old, new)
	}
}

// constraints are the keys that give a lens's new field what m has, whatever the old field had.
func constraints(m member) []string {
	keys := []string{fmt.Sprint("required: ", m.def.Required)}
	if m.def.Default != nil {
		keys = append(keys, "default: "+scalar(m.def.Default))
	}
	if m.merge != "" {
		keys = append(keys, "merge: "+string(m.merge))
	}
	return keys
}

func (p *proposer) alter(path string, old, new member) {
	var keys []string
	if old.def.Required != new.def.Required {
		keys = append(keys, fmt.Sprint("required: ", new.def.Required))
	}
	if !reflect.DeepEqual(old.def.Default, new.def.Default) {
		keys = append(keys, "default: "+scalar(new.def.Default))
	}
	if old.merge != new.merge {
		keys = append(keys, "merge: "+string(cmp.Or(new.merge, "last")))
	}
	switch {
	case new.kind != refKind && old.kind == refKind:
		keys = append(keys, "type: string")
	case new.kind == refKind && old.cascade && !new.cascade:
		keys = append(keys, "type: ref", new.refKeys(), "on_delete: keep")
	case new.kind == refKind && (p.names[old.to] != new.to || old.cascade != new.cascade):
		keys = append(keys, "type: ref", new.refKeys())
	}
	if keys != nil {
		p.step("alter", path, keys...)
	}
}

// enum lists each retired value under the first of the new ones, and shows an added one to older
// apps as the first of theirs.
func (p *proposer) enum(path string, was schema.Type, new member) {
	values := new.def.Type.Values
	if was.Kind == schema.String {
		p.comment("Other text will be untranslated. To map it, write values such as {open: [open, new]}, or give a fallback.")
		p.step("enum", path, append([]string{"values: " + sequence(values)}, constraints(new)...)...)
		return
	}
	retired := slices.DeleteFunc(slices.Clone(was.Values), func(v string) bool { return slices.Contains(values, v) })
	var kept, added []string
	for _, v := range values {
		if slices.Contains(was.Values, v) {
			kept = append(kept, v)
		} else {
			added = append(added, v)
		}
	}
	var cases []string
	for i, v := range append(kept, added...) { // an older value goes up to its first listing
		older := []string{v}
		if i >= len(kept) && len(retired) > 0 {
			older, retired = retired[:1:1], retired[1:]
		} else if i >= len(kept) {
			older = was.Values[:1]
		}
		if i == len(values)-1 {
			older = append(older, retired...)
		}
		cases = append(cases, scalar(v)+": "+sequence(older))
	}
	p.comment("This is a guess. Each value lists the older ones that it stands for, and older apps read the first.")
	p.step("enum", path, append([]string{"values: {" + strings.Join(cases, ", ") + "}"}, constraints(new)...)...)
}

// conversions are the expressions that make a value of one kind from one of another.
var conversions = map[[2]schema.Kind]string{
	{schema.String, schema.Int}:       "int(%s)",
	{schema.String, schema.Number}:    "double(%s)",
	{schema.String, schema.Bool}:      "bool(%s)",
	{schema.String, schema.Timestamp}: "%s",
	{schema.String, schema.Date}:      "%s",
	{schema.String, schema.Decimal}:   "%s",
	{schema.String, schema.Enum}:      "%s",
	{schema.String, schema.JSON}:      "parseJson(%s)",
	{schema.Int, schema.String}:       "string(%s)",
	{schema.Int, schema.Number}:       "double(%s)",
	{schema.Int, schema.Bool}:         "%s != 0",
	{schema.Number, schema.String}:    "string(%s)",
	{schema.Number, schema.Int}:       "int(%s)",
	{schema.Bool, schema.String}:      "string(%s)",
	{schema.Bool, schema.Int}:         "%s ? 1 : 0",
	{schema.Timestamp, schema.String}: "string(%s)",
	{schema.Timestamp, schema.Date}:   `formatTime(%s, "%%Y-%%m-%%d")`,
	{schema.Date, schema.String}:      "%s",
	{schema.Date, schema.Timestamp}:   `parseTime(%s, "%%Y-%%m-%%d")`,
	{schema.Decimal, schema.String}:   "%s",
	{schema.Enum, schema.String}:      "%s",
	{schema.JSON, schema.String}:      "toJson(%s)",
}

func (p *proposer) convert(scope string, old, new member) {
	expression := func(from, to member) string {
		if format, ok := conversions[[2]schema.Kind{from.def.Type.Kind, to.def.Type.Kind}]; ok {
			return scalar(fmt.Sprintf(format, new.path))
		}
		return "TODO"
	}
	p.comment("%s.%s was %s. Check or write the expressions: up makes the new value, and down the old.", scope, new.path, old.def.Type.Kind)
	p.step("convert", scope, "from: "+sequence([]string{new.path}), "to: "+fields([]member{new}),
		"up: "+expression(old, new), "down: "+expression(new, old))
}
