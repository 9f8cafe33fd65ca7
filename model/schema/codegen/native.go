package codegen

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A language says how Kotlin or Swift spells what both have: a type for each kind of record, with defaults, and enums.
type language struct {
	// These names are not given to a type, and to a property.
	types, words []string
	scalars      map[schema.Kind]string // any other is a String
	// These are formats of an item's type, and of a default's quoted JSON.
	list, dictionary, parsed string
	// These are expressions.
	null, noItems, newID string

	quote    func(string) string
	constant func(value string) string // names a value of an enum
	class    func(class) string
	enum     func(name string, constants []named) string
}

// A role is what a class stands for.
type role int

const (
	ofCollection role = iota // it has a constant for each field, for queries
	ofFields                 // an item of a list, or fields whose paths start alike
	ofObject                 // an object within one value, which leaves out what is null
)

type class struct {
	name       string
	role       role
	properties []named
	fields     []named // of a collection, with their whole paths as keys
}

// A named is something with its name in the language, and its key in JSON.
type named struct {
	name, key string
	typed
}

func (n named) declaration() string {
	if n.fallback == "" {
		return n.name + ": " + n.typ
	}
	return n.name + ": " + n.typ + " = " + n.fallback
}

// A typed is the type of a property, and what it is unless it is given. It must be given if that is empty.
type typed struct {
	typ, fallback string
	// leaves has the type of each field in it by its path, if it gathers several.
	leaves map[string]string
}

// A classWriter writes the types of one version.
type classWriter struct {
	language
	taken        map[string]bool // the names of types, in lower case since each may become a file
	declarations []string
}

// classes returns the declarations of a version's types, its collections, and the name for its bundle.
func (l language) classes(c *schema.Catalog, v *schema.Version) (declarations string, collections []named, bundle string, _ error) {
	members, err := appOutline(c, v)
	bundle = fmt.Sprint("SchemaV", v.Number)
	w := classWriter{language: l, taken: reserved(l.types, bundle)}
	properties := reserved(l.words, "name")
	for _, m := range members {
		collections = append(collections, named{claim(properties, lowerCamel(m.path)), m.path, w.declare(m.path, withID(m.members), ofCollection)})
	}
	return strings.Join(w.declarations, ""), collections, bundle, err
}

func (w *classWriter) declare(wanted string, members []member, r role) typed {
	c, at := class{name: claim(w.taken, upperCamel(wanted)), role: r}, len(w.declarations)
	w.declarations = append(w.declarations, "")
	whole := typed{typ: c.name, fallback: c.name + "()", leaves: map[string]string{}}
	properties := reserved(w.words)
	for len(members) > 0 {
		var p named
		p.key, p.typed, members = w.first(c.name, members, r)
		p.name = claim(properties, lowerCamel(p.key))
		c.properties = append(c.properties, p)
		if p.fallback == "" {
			whole.fallback = ""
		}
		if p.leaves == nil {
			whole.leaves[p.key] = p.typ
		}
		for path, typ := range p.leaves {
			whole.leaves[p.key+"."+path] = typ
		}
	}
	if r == ofCollection {
		constants := reserved(w.words)
		for _, path := range slices.Sorted(maps.Keys(whole.leaves)) {
			c.fields = append(c.fields, named{claim(constants, lowerCamel(path)), path, typed{typ: whole.leaves[path]}})
		}
	}
	w.declarations[at] = w.class(c)
	return whole
}

// first makes a property of the first member, and of any others whose paths start alike.
func (w *classWriter) first(owner string, members []member, r role) (key string, _ typed, rest []member) {
	key, _, isNested := strings.Cut(members[0].path, ".")
	if !isNested || r == ofObject {
		return members[0].path, w.member(owner+"_"+members[0].path, members[0]), members[1:]
	}
	var inner []member
	for _, m := range members {
		if path, isInner := strings.CutPrefix(m.path, key+"."); isInner {
			m.path = path
			inner = append(inner, m)
		} else {
			rest = append(rest, m)
		}
	}
	return key, w.declare(owner+"_"+key, inner, ofFields), rest
}

func (w *classWriter) member(name string, m member) typed {
	switch {
	case m.kind == idKind:
		return typed{typ: "String", fallback: w.newID}
	case m.scalar:
		return typed{typ: fmt.Sprintf(w.list, w.member(name, m.members[0]).typ), fallback: w.noItems}
	case m.kind == listKind:
		return typed{typ: fmt.Sprintf(w.list, w.declare(name, withID(m.members), ofFields).typ), fallback: w.noItems}
	case m.kind == positionKind:
		return typed{typ: "String?", fallback: w.null}
	}
	typ := w.value(name, m.def.Type)
	switch {
	case m.def.Nullable(), m.isStarted && m.def.Default != nil: // its default would pass for no value, and so give way to the formula
		return typed{typ: typ + "?", fallback: w.null}
	case m.def.Default == nil:
		return typed{typ: typ}
	}
	text, _ := json.Marshal(m.def.Default) // it was read from the like
	switch m.def.Type.Kind {
	case schema.Bool, schema.Int:
		return typed{typ: typ, fallback: string(text)}
	case schema.String:
		return typed{typ: typ, fallback: w.quote(fmt.Sprint(m.def.Default))}
	}
	return typed{typ: typ, fallback: fmt.Sprintf(w.parsed, w.quote(string(text)))}
}

func (w *classWriter) value(name string, t schema.Type) string {
	switch t.Kind {
	case schema.Array:
		return fmt.Sprintf(w.list, w.value(name, *t.Of))
	case schema.Map:
		return fmt.Sprintf(w.dictionary, w.value(name, *t.Of))
	case schema.Object:
		return w.declare(name, itemMembers(schema.Type{Of: &t}), ofObject).typ
	case schema.Enum:
		name = claim(w.taken, upperCamel(name))
		taken := map[string]bool{}
		for _, word := range w.words {
			taken[word] = w.constant(word) == word // one in capitals is no keyword
		}
		var constants []named
		for _, v := range t.Values {
			constants = append(constants, named{name: claim(taken, w.constant(v)), key: v})
		}
		w.declarations = append(w.declarations, w.enum(name, constants))
		return name
	}
	if scalar, ok := w.scalars[t.Kind]; ok {
		return scalar
	}
	return "String"
}

func reserved(names []string, more ...string) map[string]bool {
	taken := map[string]bool{}
	for _, name := range slices.Concat(names, more) {
		taken[strings.ToLower(name)] = true
	}
	return taken
}

// claim puts underscores after a name until it is free.
func claim(taken map[string]bool, name string) string {
	for taken[strings.ToLower(name)] {
		name += "_"
	}
	taken[strings.ToLower(name)] = true
	return name
}

func upperCamel(path string) (name string) {
	for _, w := range word.FindAllString(path, -1) {
		name += strings.ToUpper(w[:1]) + w[1:]
	}
	return legal(name)
}

func lowerCamel(path string) string {
	name := upperCamel(path)
	return strings.ToLower(name[:1]) + name[1:]
}

func legal(name string) string {
	if !identifier.MatchString(name) {
		return "X" + name
	}
	return name
}
