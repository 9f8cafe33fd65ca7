package importer

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

var notInName = regexp.MustCompile(`[^\pL\pN_-]+`)

// pasted matches the spaces, invisible characters and curly quotes that a name may have, but that nobody would type in one.
var pasted = regexp.MustCompile(`[\pZ\p{Cf}\p{Pi}\p{Pf}\p{Ps}]`)

// fieldName makes a name of a column's heading: "Due date" becomes due_date.
func fieldName(column string) string {
	if column = norm.NFC.String(column); schema.CheckName(column) == nil && !pasted.MatchString(column) {
		return column
	}
	name := strings.ToLower(strings.Trim(notInName.ReplaceAllString(column, "_"), "_"))
	if schema.CheckName(name) != nil {
		return "_" + name
	}
	return name
}

// fold returns what is the same in every way of writing a name: Due date, due_date and dueDate.
func fold(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || strings.ContainsRune("_-.", r) {
			return -1
		}
		return unicode.ToLower(r)
	}, norm.NFC.String(name))
}

// fieldFor returns the field that a column fills, or else one of kind Object if the column holds several.
func fieldFor(fields []schema.Column, column string) (schema.Column, bool) {
	for _, matches := range []func(schema.Column) bool{
		func(f schema.Column) bool { return f.Path == column },
		func(f schema.Column) bool { return strings.EqualFold(f.FlatName(), fieldName(column)) },
		func(f schema.Column) bool { return fold(f.Path) == fold(column) },
	} {
		if found := slices.DeleteFunc(slices.Clone(fields), func(f schema.Column) bool { return !matches(f) }); len(found) == 1 {
			return found[0], true
		}
	}
	for _, f := range fields {
		if len(f.Path) > len(column) && strings.EqualFold(f.Path[:len(column)+1], column+".") {
			return schema.Column{Path: f.Path[:len(column)], Kind: schema.Object}, true
		}
	}
	return schema.Column{}, false
}

var placeholder = regexp.MustCompile(`\{[^{}]*\}`)

// columns relates the columns of a source to the flags that name them, and to the fields that they fill.
type columns struct {
	*Import
	fields         []schema.Column
	slots          map[string]*schema.SlotDef // by path
	lists          map[string]bool            // likewise
	seen, unheaded map[string]bool
	targets        map[string]*target
	hasOwnNulls    bool // see [Source]
}

func (im *Import) newColumns(fields []schema.Column) *columns {
	return &columns{
		Import: im, fields: fields, slots: map[string]*schema.SlotDef{}, lists: map[string]bool{},
		seen: map[string]bool{}, unheaded: map[string]bool{}, targets: map[string]*target{},
	}
}

// meet notes the columns that a row has.
func (c *columns) meet(row Row) {
	if row.Columns == nil {
		for name := range row.Values {
			c.seen[name] = true
		}
	} else if len(c.seen) == 0 {
		for _, column := range row.Columns {
			c.seen[column.Name], c.unheaded[column.Name] = true, column.unheaded
		}
		if row.titles > 0 {
			c.notice("the header is not the first row, and what is above it is left out")
		}
	}
}

// names reports whether a flag's value names a column. It may be written in another way, unless a header has it as it is.
func (c *columns) names(given, column string) bool {
	_, inHeader := c.unheaded[given]
	return given == column || !inHeader && fold(given) == fold(column)
}

// renamed returns the field that the flags give a column, or Ignore, or "".
func (c *columns) renamed(column string) (field string) {
	for _, given := range slices.Sorted(maps.Keys(c.Rename)) {
		if c.names(given, column) && field != Ignore {
			field = c.Rename[given]
		}
	}
	return field
}

func (c *columns) isID(column string) bool {
	if c.IDColumn != "" {
		return c.names(c.IDColumn, column)
	}
	return strings.EqualFold(cmp.Or(c.renamed(column), column), "id")
}

func (c *columns) spaceColumns() (names []string) {
	for _, name := range placeholder.FindAllString(c.Space, -1) {
		names = append(names, strings.Trim(name, "{}"))
	}
	return names
}

// isKey reports whether a column says where a record goes. It then need not be a field.
func (c *columns) isKey(column string) bool {
	return c.isID(column) || slices.ContainsFunc(c.spaceColumns(), func(given string) bool { return c.names(given, column) })
}

// isColumn reports whether the import would know what to do with a column.
func (c *columns) isColumn(column string) bool {
	_, isField := fieldFor(c.fields, column)
	return column != "" && (isField || c.renamed(column) != "" || c.isKey(column))
}

// checkFlags refuses a flag that names no column, since what it was meant to do would not be done.
func (c *columns) checkFlags() error {
	all := slices.Sorted(maps.Keys(c.seen))
	for _, given := range slices.Concat(slices.Sorted(maps.Keys(c.Rename)), c.spaceColumns(), []string{c.IDColumn}) {
		if given != "" && len(all) > 0 && !slices.ContainsFunc(all, func(column string) bool { return c.names(given, column) }) {
			return fmt.Errorf("there is no column %q; there are %.300s", given, strings.Join(all, ", "))
		}
	}
	return nil
}

// checkHeader finds what would be wrong with every row.
func (c *columns) checkHeader(header []Column) error {
	filler := map[string]string{} // by path
	for i, column := range header {
		if column.unheaded {
			continue // it matters only if it has a value
		}
		t, err := c.targetOf(column.Name)
		if err != nil && len(header) == 1 {
			return fmt.Errorf("%w; if the file has more columns than one, give --separator or --header-line", err)
		} else if err != nil {
			return err
		} else if !t.ignored && slices.ContainsFunc(header[:i], func(other Column) bool { return other.Name == column.Name }) {
			return fmt.Errorf("two columns are named %q", column.Name)
		}
		for _, path := range []string{t.Path, map[bool]string{true: "the id"}[t.isID]} {
			if other, twice := filler[path]; twice && path != "" {
				return fmt.Errorf("the columns %q and %q both fill %s: give --ignore for one", other, column.Name, path)
			}
			filler[path] = column.Name
		}
	}
	return c.checkFlags()
}

func errUnheaded(column string) error {
	return fmt.Errorf("column %s has values but no heading: give --ignore '%[1]s' if they are row numbers, or --id-column '%[1]s', or --map '%[1]s=FIELD'", column)
}

func (c *columns) targetOf(column string) (*target, error) {
	if t := c.targets[column]; t != nil {
		return t, nil
	}
	renamed := c.renamed(column)
	t := &target{isID: c.isID(column), ignored: renamed == Ignore, hasOwnNulls: c.hasOwnNulls}
	if field, ok := fieldFor(c.fields, cmp.Or(renamed, column)); ok && !t.ignored {
		t.Column, t.slot, t.isList = field, c.slots[field.Path], field.Kind == schema.JSON && c.lists[field.Path]
		t.way = map[*convention]string{decimalMarks: c.Decimal, dateOrders: c.DateOrder}[conventionOf(t.Kind)]
	} else if needed := !t.ignored && !c.isKey(column); needed && renamed == "" && c.unheaded[column] {
		return nil, errUnheaded(column)
	} else if needed {
		return nil, fmt.Errorf("%s has no field for the column %q: give --map '%[2]s=FIELD' or --ignore '%[2]s'", c.Collection, column)
	}
	c.targets[column] = t
	return t, nil
}
