package query

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// parentPath stands for the id of a record's parent. No field has this name.
const parentPath = " parent"

var anything = &schema.Type{Kind: schema.JSON}

// A collection is one as a version shows it.
type collection struct {
	*Indexer
	name string
	// table is nil for a composite.
	table *schema.Table
	types map[string]*schema.Type // by path
	// parent is the path that has the id of a record's parent, or "".
	parent string
}

func (x *Indexer) collection(name string) (*collection, error) {
	catalog, text := x.t.Catalog(), &schema.Type{Kind: schema.String}
	c, v := &collection{Indexer: x, name: name, types: map[string]*schema.Type{"id": text}}, catalog.Version(x.version)
	if sources := v.Sources(name); len(sources) > 0 {
		c.parent = sources[0].Source.Parent
		for _, column := range catalog.Columns(v, name) {
			c.types[column.Path] = &schema.Type{Kind: column.Kind, Of: anything}
		}
		if c.parent != "" {
			c.types[c.parent] = text
		}
		return c, nil
	} else if c.table = v.Table(name); c.table == nil {
		return nil, fmt.Errorf("version %d has no collection %q", x.version, name)
	}
	for _, f := range c.table.Fields {
		c.types[f.Path] = &catalog.Slot(f.Slot).Type
	}
	for _, list := range v.ListsOf(c.table) {
		switch path := list.List.Path; {
		case list.List.Form == schema.AsFirst && list.List.Scalar:
			c.types[path] = &catalog.Slot(list.Fields[0].Slot).Type
		case list.List.Scalar:
			c.types[path] = &schema.Type{Kind: schema.Array, Of: &catalog.Slot(list.Fields[0].Slot).Type}
		default:
			c.types[path] = anything
		}
	}
	if c.table.Part != nil && c.table.Part.Owner != "" {
		c.types[c.table.Part.Owner] = text
	}
	if c.table.Link != nil {
		c.parent, c.types[parentPath] = parentPath, text
	}
	return c, nil
}

// typeAt fails for a field that the version lacks, since a query on it would quietly match nothing.
func (c *collection) typeAt(path string) (*schema.Type, error) {
	if c.types[path] == nil {
		return nil, fmt.Errorf("%s has no field %q", c.name, path)
	}
	return c.types[path], nil
}

func (c *collection) isID(path string) bool {
	return path == "id" || c.table != nil && c.table.Part != nil && c.table.Part.Owner == path
}

// An Indexer compiles queries and indexes for one version of an app.
type Indexer struct {
	t         *lens.Translator
	version   uint32
	signature func() string
}

// NewIndexer returns the indexer of a version that the translator has.
func NewIndexer(t *lens.Translator, version uint32) *Indexer {
	return &Indexer{t, version, sync.OnceValue(func() string {
		catalog, sum := t.Catalog(), sha256.New()
		causes := []any{keysRevision, version, catalog.Erased(), catalog.ErasedItemFields()}
		for _, v := range catalog.Versions() {
			causes = append(causes, v.Fingerprint, v.Slots, v.Lenses, v.Formulas, v.Narrows, catalog.Withdrawn(v.Number))
		}
		_ = json.NewEncoder(sum).Encode(causes) // all of them came as JSON
		return fmt.Sprintf("%x", sum.Sum(nil)[:16])
	})}
}

// Signature stands for all the lenses through which records are read.
func (x *Indexer) Signature() string { return x.signature() }

// Index returns the index that has an [Index.Definition], or nil if it cannot be stored.
func (x *Indexer) Index(text string) *Index {
	var d definition
	if json.Unmarshal([]byte(text), &d) != nil {
		return nil
	}
	c, err := x.collection(d.Collection)
	if err != nil {
		return nil
	}
	if index, err := c.index(d); err == nil && index.projection != nil {
		return index
	}
	return nil
}

// A definition is what an index is stored under.
type definition struct {
	Collection string `json:"collection"`
	// Order is as in a query, and has the id.
	Order []string `json:"order"`
	// Columns are the fields whose keys each row has besides.
	Columns []string `json:"columns,omitempty"`
}

// An Index gives each record of a collection a row.
type Index struct {
	*collection
	definition
	text  string
	paths []string // those of the order, and then the columns
	// projection is nil if the rows can only be made from whole documents. The index is then never stored.
	projection *lens.FieldReader
}

func (c *collection) index(d definition) (*Index, error) {
	text, _ := json.Marshal(d) // it is a plain struct
	x := &Index{collection: c, definition: d, text: string(text)}
	var slots []schema.Slot
	isProjected := c.table != nil
	for _, term := range slices.Concat(d.Order, d.Columns) {
		path := strings.TrimPrefix(term, "-")
		x.paths = append(x.paths, path)
		fields := searchedBy(path)
		if fields == nil {
			fields = []string{path}
		}
		for _, path := range fields {
			if _, err := c.typeAt(path); err != nil {
				return nil, err
			}
			switch {
			case !isProjected || c.isID(path) || path == parentPath:
			case c.table.Field(path) == nil:
				isProjected = false
			default:
				slots = append(slots, c.table.Field(path).Slot)
			}
		}
	}
	if isProjected {
		x.projection = c.t.FieldReader(c.version, c.table.Identity(), slots)
	}
	return x, nil
}

// Definition returns what [Indexer.Index] takes.
func (x *Index) Definition() string { return x.text }

// Table returns the table whose records the index has.
func (x *Index) Table() schema.Slot { return x.table.Slot }

// A row is a record in an index.
type row struct {
	// key sorts as the index does.
	key string
	// value has the record's id, and then the key of each column. It is empty if the record has no row.
	value string
}

func (r row) id() string {
	reader := wire.NewReader(r.value)
	return reader.Text()
}

// Entry returns the row of a record, which may be nil. Its value is empty if the record has none.
func (x *Index) Entry(id string, r *lens.Record) (key, value string) {
	fields, ok := x.projection.Read(id, r)
	if !ok {
		return "", ""
	}
	made := x.row(id, r, func(string) (next any) {
		next, fields = fields[0], fields[1:]
		return next
	})
	return made.key, made.value
}

// row makes a row from a function that is asked for each field in turn. The record is nil in a composite.
func (x *Index) row(id string, r *lens.Record, field func(path string) any) row {
	var room [2][128]byte
	sorted, value := room[0][:0], wire.AppendString(room[1][:0], id)
	read := func(path string) any {
		if path == parentPath {
			return r.Text(x.table.Link.Slot)
		} else if x.isID(path) {
			return id
		}
		return field(path)
	}
	for i, path := range x.paths {
		var key string
		var err error
		if fields := searchedBy(path); fields != nil {
			key = textKey(tagText, x.termsOf(fields, read))
		} else {
			key, err = keyOf(x.types[path], read(path))
		}
		if err != nil { // only a stand-in for a missing value can fail
			key = nullKey
		}
		if i < len(x.Order) {
			sorted = x.appendTerm(sorted, i, key)
		} else {
			value = wire.AppendString(value, key)
		}
	}
	return row{string(sorted), string(value)}
}

func (x *Index) appendTerm(b []byte, term int, key string) []byte {
	if x.Order[term][0] == '-' {
		return appendReversed(b, key)
	}
	return append(b, key...)
}
