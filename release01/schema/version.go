package schema

import (
	"cmp"
	"strings"

	"github.com/shapeshift-sync/shapeshift/release01/expr"
)

// A Slot is the permanent identity of a field or of a table: the number of the version that
// introduced it, and its place among the slots of that version. Names can be reused; slots never are.
type Slot uint32

const (
	ordinalBits = 12
	// MaxSlots is how many slots one version may introduce.
	MaxSlots = 1 << ordinalBits
	// MaxVersion is the highest version number. It keeps a slot below 2^31.
	MaxVersion = 1<<(31-ordinalBits) - 1
)

// MakeSlot returns the slot with this ordinal among those that version introduces.
func MakeSlot(version uint32, ordinal int) Slot { return Slot(version<<ordinalBits) | Slot(ordinal) }

// Version returns the number of the version that introduced s.
func (s Slot) Version() uint32 { return uint32(s >> ordinalBits) }

// Ordinal returns the index of s in the Slots of the version that introduced it.
func (s Slot) Ordinal() int { return int(s & (MaxSlots - 1)) }

// A Version is one migration file, compiled. Its JSON form is what the catalog carries and what an
// app bundles, so a device never parses a migration file.
type Version struct {
	Number      uint32 `json:"number"`
	Parent      uint32 `json:"parent"` // 0 for the root
	Description string `json:"description,omitempty"`
	// Fingerprint hashes the shape, the lenses' slots and the ancestry, but no lens function.
	Fingerprint string `json:"fingerprint"`
	// Level is the level of the expression language that the lenses need.
	Level int `json:"level"`
	// Slots are those that this version introduces, by ordinal.
	Slots []SlotDef `json:"slots"`
	// Tables is the whole shape, parents before their children.
	Tables []Table `json:"tables"`
	// Lenses lead from the parent to this version, in the order that they run up.
	Lenses []Lens `json:"lenses"`
	// Formulas give new slots their first values. Each may read what those before it give.
	Formulas []Formula `json:"formulas,omitempty"`
	// Narrows are conditions, each a slot, on the records that show in all versions but this one
	// and its descendants. Each is true of a record that only those other versions have written.
	Narrows []Slot `json:"narrows,omitempty"`
}

// Table returns the table with this full name, or nil.
func (v *Version) Table(name string) *Table {
	for i := range v.Tables {
		if v.Tables[i].Name == name {
			return &v.Tables[i]
		}
	}
	return nil
}

// TableBySlot returns the table with this identity, or else the first that shows the whole of the
// records stored under that slot. It returns nil if v shows neither.
func (v *Version) TableBySlot(slot Slot) (found *Table) {
	for i := range v.Tables {
		if t := &v.Tables[i]; t.Identity() == slot {
			return t
		} else if found == nil && t.Slot == slot && t.Part == nil {
			found = t
		}
	}
	return found
}

// ListsOf returns the lists that appear inside the records of t.
func (v *Version) ListsOf(t *Table) (lists []*Table) {
	for i := range v.Tables {
		child := &v.Tables[i]
		if child.List != nil && child.Link.Table == t.Slot && child.Name == t.Name+"."+child.List.Path {
			lists = append(lists, child)
		}
	}
	return lists
}

// ParentOf returns the table to which t has a link, or nil.
func (v *Version) ParentOf(t *Table) *Table {
	switch {
	case t.Link == nil:
		return nil
	case t.List != nil:
		return v.Table(strings.TrimSuffix(t.Name, "."+t.List.Path))
	}
	return v.TableBySlot(t.Link.Table)
}

// A SlotDef says what a slot may hold. It never changes.
type SlotDef struct {
	Name     string `json:"name"`  // its path when it was introduced, for people
	Table    Slot   `json:"table"` // the table whose records have it; a table's is itself
	Type     Type   `json:"type"`
	Required bool   `json:"required,omitempty"`
	Default  any    `json:"default,omitempty"`
}

// Kind is the outermost part of a type.
type Kind string

// The kinds. A field of type object or list has no slot of that kind: an object is the slots of
// its fields, and a list is a table. Object appears only inside an array or a map.
const (
	String    Kind = "string"
	Int       Kind = "int"
	Number    Kind = "number"
	Bool      Kind = "bool"
	Timestamp Kind = "timestamp" // RFC 3339 text, kept as written
	Date      Kind = "date"      // as in 2027-02-28
	Decimal   Kind = "decimal"   // exact, as text: "12.50"
	Bytes     Kind = "bytes"     // base 64 text
	File      Kind = "file"      // the text of a FileRef, or "" for no file
	Enum      Kind = "enum"
	JSON      Kind = "json"
	Array     Kind = "array"
	Map       Kind = "map" // from any text to values of one type
	Object    Kind = "object"
	TableKind Kind = "table" // the slot names a table, and holds nothing
)

// A Type is a set of values.
type Type struct {
	Kind   Kind            `json:"kind"`
	Values []string        `json:"values,omitempty"` // of an enum; the first is its zero
	Of     *Type           `json:"of,omitempty"`     // of an array or a map
	Fields map[string]Type `json:"fields,omitempty"` // of an object
	// Keyed says that a writer gives an id to each object of an array that lacks one.
	Keyed bool `json:"keyed,omitempty"`
}

// A Table is a collection or a list, as one version sees it. Both hold records, which is why a
// list can become a collection without any data moving.
//
// Several tables of one version can show the same stored records: each some of the records, or each
// some of the fields. Ops and storage know only Slot.
type Table struct {
	Slot Slot `json:"slot"`
	// Shape identifies a table that was split from another, and so shares its Slot.
	Shape Slot `json:"shape,omitempty"`
	// Name is the full path: "photos" for a collection, "inspections.photos" for a list.
	Name   string  `json:"name"`
	Fields []Field `json:"fields"`
	// Link is set if records belong to a parent, and are hidden with it: those of a list, and those
	// of a collection that was extracted from one.
	Link *Link `json:"link,omitempty"`
	// List is set if this version shows the records inside their parent.
	List *List `json:"list,omitempty"`
	// Position is the slot of the field, if there is one, that orders a collection as a list is ordered.
	Position Slot `json:"position,omitempty"`
	// Refs are the fields that hold another record's id, in order of slot.
	Refs []Ref `json:"refs,omitempty"`
	// Where must all be true of a record for the table to show it.
	Where []Condition `json:"where,omitempty"`
	// Part is set if the table shows only part of each record, which another table creates and deletes.
	Part *Part `json:"part,omitempty"`
	// Source is set if apps see the table only through a collection that is made from it.
	Source *Source `json:"source,omitempty"`
}

// Identity returns the slot by which t is known from one version to the next.
func (t *Table) Identity() Slot { return cmp.Or(t.Shape, t.Slot) }

// A Ref says that a field holds the id of a record of some table.
type Ref struct {
	Slot  Slot `json:"slot"`
	Table Slot `json:"table"`
	// Cascade hides the record while the one that it refers to is deleted. As with a link, no lens
	// ever touches the slot.
	Cascade bool `json:"cascade,omitempty"`
}

// A Condition is a boolean slot, which has a [Formula], and the value that it must have.
type Condition struct {
	Slot Slot `json:"slot"`
	Is   bool `json:"is"`
}

// A Part is a collection with one record for each of another's, under the same id.
type Part struct {
	Owner string `json:"owner,omitempty"` // the path at which it also shows that id, if it does
}

// Parents returns the ways in which a record of t is hidden with another: its link, and then each
// reference that cascades.
func (t *Table) Parents() (parents []Link) {
	if t.Link != nil {
		parents = append(parents, *t.Link)
	}
	for _, ref := range t.Refs {
		if ref.Cascade {
			parents = append(parents, Link{ref.Table, ref.Slot})
		}
	}
	return parents
}

// A Field shows one slot at a path within a record. Dots in the path make objects.
type Field struct {
	Path string `json:"path"`
	Slot Slot   `json:"slot"`
	// Merge is empty if the later of two concurrent writes simply wins.
	Merge MergeRule `json:"merge,omitempty"`
}

// A MergeRule says how two writes to a field are combined, when neither author had seen the other's.
type MergeRule string

// The rules.
const (
	MergeText MergeRule = "text" // both sides' changes to the words are kept
	MergeSum  MergeRule = "sum"  // both sides' differences are added
	MergeSet  MergeRule = "set"  // both sides' additions and removals are made
	// MergeList is MergeSet for an array in which a value may be repeated. `alter` with `type: list` gives it.
	MergeList MergeRule = "list"
)

// Suits reports whether a field of this type can have the rule.
func (r MergeRule) Suits(t *Type) bool {
	switch r {
	case MergeText:
		return t.Kind == String
	case MergeSum:
		return t.Kind == Int || t.Kind == Number
	case MergeSet, MergeList:
		return t.Kind == Array
	}
	return r == ""
}

// A Link ties the records of a table to those of another. In a collection its slot is also a
// [Field]; in a list it is not.
type Link struct {
	Table Slot `json:"table"` // the parent's table
	Slot  Slot `json:"slot"`  // holds the parent's id; no lens ever consumes or introduces it
}

// A List says how a table's records appear in their parent.
type List struct {
	Path  string `json:"path"`  // within the parent record
	Order Slot   `json:"order"` // holds an item's position, a string; null until an item is placed
	// Scalar lists have one field, "value", and show it in place of the item.
	Scalar bool `json:"scalar,omitempty"`
	// Form is how the items show, if not as a list.
	Form ListForm `json:"form,omitempty"`
}

// ListForm is another way to show the items of a list. A writer turns a write of the whole into
// ops on the items that it can see, so older versions still get a list.
type ListForm string

// The forms.
const (
	AsArray ListForm = "array" // they may be replaced all at once
	AsFirst ListForm = "first" // only the first shows, or null
)

// ScalarField is the path of the one field of a scalar list.
const ScalarField = "value"

// LensKind names the pair of functions that a lens runs.
type LensKind string

// The kinds of lens. Merge is split run the other way, and unwrap is wrap run the other way.
const (
	Split   LensKind = "split"   // consumes [whole], introduces the parts
	Merge   LensKind = "merge"   // consumes the parts, introduces [whole]
	Recode  LensKind = "enum"    // consumes [old], introduces [new]
	Wrap    LensKind = "wrap"    // consumes [head, hidden tail], introduces [array]
	Unwrap  LensKind = "unwrap"  // consumes [array], introduces [head, hidden tail]
	Convert LensKind = "convert" // consumes and introduces anything
	Alter   LensKind = "alter"   // consumes [old], introduces [new] of the same type, and copies
	// Itemwise consumes [old] and introduces [new], which are arrays or maps. Each side may have a second slot, the memory of the other.
	Itemwise LensKind = "items"
)

// A Lens is a pair of functions between the slots that a step consumes and those it introduces.
// An amendment may change everything but which slots are in Consumes and in Introduces.
type Lens struct {
	Kind       LensKind `json:"kind"`
	Consumes   []Slot   `json:"consumes"`
	Introduces []Slot   `json:"introduces"`

	Text  *TextLens  `json:"text,omitempty"` // split, merge
	Enum  *EnumLens  `json:"enum,omitempty"`
	Items *ItemsLens `json:"items,omitempty"`
	// Up has one expression for each introduced slot, over the consumed ones; Down is the reverse.
	// In a lens over items they are for the fields of each item instead, or are both empty.
	Up   []*expr.Node `json:"up,omitempty"`
	Down []*expr.Node `json:"down,omitempty"`
	// Older is what an alter gives older versions in place of null.
	Older any `json:"older,omitempty"`
	// Units is set if a convert turns one number into another.
	Units *Units `json:"units,omitempty"`
}

// Units says what a lens between two numbers does to a sum. It follows from the lens's functions, but a write
// has to know it without calling them.
type Units struct {
	// RoundsUp says that the newer of two ints is the coarser, so that up drops a remainder. RoundsDown says so of the older.
	RoundsUp   bool `json:"rounds_up,omitempty"`
	RoundsDown bool `json:"rounds_down,omitempty"`
	// Scale is how many of the smaller unit make the larger, if the lens only multiplies and rounds. Otherwise it is 0.
	Scale float64 `json:"scale,omitempty"`
}

// An ItemsLens changes some fields of each object inside an array or a map. If only the newer array is keyed, it gives
// ids to the items too.
type ItemsLens struct {
	// Route is the fields that lead to the objects from the outermost items.
	Route []string `json:"route,omitempty"`
	// Key is the field that tells the objects apart, if one does.
	Key string `json:"key,omitempty"`
	// Older and Newer are the fields that only that side has, in order of name.
	Older []string `json:"older,omitempty"`
	Newer []string `json:"newer,omitempty"`
	// Start gives an added field its value in an item that has no former self. It reads the other fields, in order of name.
	Start *expr.Node `json:"start,omitempty"`
}

// A TextLens relates one string to its parts, by a separator or else by a pattern.
type TextLens struct {
	Separator string        `json:"separator,omitempty"`
	Pattern   *expr.Pattern `json:"pattern,omitempty"`
	// Groups names the pattern's group for each part.
	Groups []string `json:"groups,omitempty"`
	// Literals is the text around the parts when a pattern's parts are joined: one more than parts.
	Literals []string `json:"literals,omitempty"`
	// Rest is the index of the part that takes surplus pieces, or text that the pattern does not match.
	Rest int `json:"rest"`
}

// An EnumLens relates free text, or an older enum, to an enum.
type EnumLens struct {
	// Cases are tried in order on the way up. On the way down a value becomes its first spelling.
	Cases []EnumCase `json:"cases"`
	// Loose ignores ASCII case and outer spaces. It is set when the older side is free text.
	Loose bool `json:"loose,omitempty"`
	// Fallback is what an unlisted value becomes. Free text is marked as untranslated even so.
	Fallback *string `json:"fallback,omitempty"`
}

// Key returns the form in which an older value is compared with spellings. It leaves all but ASCII
// alone, since Unicode's case tables differ between runtimes.
func (l *EnumLens) Key(older string) string {
	if !l.Loose {
		return older
	}
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, strings.Trim(older, " \t\n\v\f\r"))
}

// An EnumCase is one value of the newer enum, and the older values that it stands for.
type EnumCase struct {
	Value     string   `json:"value"`
	Spellings []string `json:"spellings"`
}
