package importer_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/importer"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A cook imports random rows at the versions of one of the cookbook's recipes.
type cook struct {
	desk
	catalog *schema.Catalog
	// words are the texts that the recipe's expressions look for, and the ids of the first records.
	words []string
}

func (c *cook) value(t schema.Type) any {
	switch t.Kind {
	case schema.Object:
		members := object{}
		for _, name := range slices.Sorted(maps.Keys(t.Fields)) {
			if name != "id" && c.IntN(4) > 0 {
				members[name] = c.value(t.Fields[name])
			}
		}
		return members
	case schema.Array:
		return []any{c.value(*t.Of), c.value(*t.Of)}[c.IntN(3):]
	case schema.Map:
		return object{pick(c.Rand, c.words...): c.value(*t.Of)}
	case schema.Enum:
		return pick(c.Rand, t.Values...)
	case schema.String, schema.JSON:
		return pick(c.Rand, c.words...)
	}
	return pick(c.Rand, append(samples[t.Kind], nil)...)
}

var samples = map[schema.Kind][]any{
	schema.Int: {0, 1, 2}, schema.Number: {1, 2.5}, schema.Bool: {true, false}, schema.Decimal: {"1.5", "2.25"},
	schema.Date: {"2027-01-02", "2027-03-04"}, schema.Timestamp: {"2027-01-02T03:04:05Z", "2027-05-02T03:04:05Z"},
}

// row returns some values of a record or an item, by path.
func (c *cook) row(table *schema.Table) object {
	if source := table.Source; source != nil && source.Kind == schema.Items {
		row := c.value(*c.catalog.Slot(table.Fields[0].Slot).Type.Of).(object)
		row[source.Parent] = pick(c.Rand, c.words...)
		return row
	}
	row := object{}
	for _, field := range table.Fields {
		if slot := c.catalog.Slot(field.Slot); slot.Required || c.IntN(3) > 0 {
			row[field.Path] = c.value(slot.Type)
		} else if c.IntN(2) > 0 {
			row[field.Path] = nil
		}
	}
	for _, list := range c.catalog.Version(c.Version).ListsOf(table) {
		items := []any{}
		for range c.IntN(3) {
			if list.List.Scalar {
				items = append(items, c.value(c.catalog.Slot(list.Fields[0].Slot).Type))
			} else {
				items = append(items, c.row(list))
			}
		}
		if row[list.List.Path] = items; list.List.Form == schema.AsFirst {
			row[list.List.Path] = append(items, nil)[0]
		}
	}
	return row
}

// has reports whether a stored value has all of a row's that is not null.
func has(stored, given any) bool {
	switch given := given.(type) {
	case []any:
		items, _ := stored.([]any)
		return slices.EqualFunc(items, given, has)
	case object:
		for path, want := range given {
			v := stored
			for name := range strings.SplitSeq(path, ".") {
				members, _ := v.(object)
				v = members[name]
			}
			if !has(v, want) {
				return false
			}
		}
		return true
	}
	return given == nil || show(stored) == show(given)
}

func (c *cook) upsert(table *schema.Table) (good []object) {
	var rows []object
	for _, id := range []string{"a", "b", "c", fmt.Sprint("new", c.Int32())} {
		rows = append(rows, c.row(table))
		rows[len(rows)-1]["id"] = id
	}
	c.Collection = table.Collection()
	_, bad := c.run(rows, true)
	for i, row := range rows {
		stored, _, err := c.Client.Record(c.Context(), c.Space, c.Collection, row["id"].(string), c.Version)
		if must.Do(c, err); bad[i] != nil {
			continue
		} else if good = append(good, row); stored != nil && !has(stored, row) {
			c.Fatalf("at version %d, the row %s of %s is stored as %s", c.Version, show(row), c.Collection, show(stored))
		}
	}
	c.checkRepeat(good)
	return good
}

func TestEveryRecipeStoresARowOrReportsIt(t *testing.T) {
	t.Parallel()
	cookbook := string(must.Get(os.ReadFile("../../../docs/reference/cookbook.md")))
	for _, block := range regexp.MustCompile("(?s)```yaml\n(about:.*?)```").FindAllStringSubmatch(cookbook, -1) {
		var recipe struct {
			About      string
			Migrations []yaml.Node
		}
		must.Do(t, yaml.Unmarshal([]byte(block[1]), &recipe))
		t.Run(recipe.About, func(t *testing.T) {
			var migrations []string
			for _, migration := range recipe.Migrations {
				migrations = append(migrations, string(must.Get(yaml.Marshal(migration))))
			}
			c, good := &cook{words: []string{"a", "b", "c"}}, 0
			for _, quoted := range regexp.MustCompile(`"(\w+)"`).FindAllStringSubmatch(strings.Join(migrations, ""), 2) {
				c.words = append(c.words, quoted[1])
			}
			if embed := regexp.MustCompile(`embed: .*into: (\w+).*parent: (\w+)`).FindStringSubmatch(block[1]); embed != nil {
				c.embeddedIn, c.embeddedBy = embed[1], embed[2]
			}
			c.T, c.Client, c.Twins, c.NullIsDefault = t, startNode(t, migrations...), importer.NewRecord, true
			c.catalog = must.Get(schema.Replay(must.Get(c.Client.Catalog(t.Context())).Entries))
			for seed := range *seeds / 3 {
				c.Space, c.Rand = fmt.Sprint("recipe:", seed), rand.New(rand.NewPCG(seed, 0))
				for round := range 2 * c.catalog.Head() {
					c.Version = 1 + round/2
					tables := c.catalog.Version(c.Version).Tables
					for i := range tables {
						if tables[i].List == nil && tables[i].Part == nil {
							good += len(c.upsert(&tables[i]))
						}
					}
				}
			}
			if good == 0 {
				t.Error("every row was bad")
			}
		})
	}
}
