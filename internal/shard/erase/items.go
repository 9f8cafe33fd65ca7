package erase

import (
	"cmp"
	"crypto/sha256"
	"fmt"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// ItemsIn returns the items in some of a record's cells, by the row ids of their hidden ids. Each has the row id by which apps know it.
func ItemsIn(key lens.Key, cells []lens.Cell) map[string]string {
	var values []any
	for i := range cells {
		for set := range cells[i].All {
			values = append(values, set.Value.Decode())
		}
	}
	return ItemsOf(key, values)
}

// ItemsOf is [ItemsIn] for one value.
func ItemsOf(key lens.Key, value any) map[string]string {
	found := map[string]string{}
	var walk func(any)
	walk = func(v any) {
		switch v := v.(type) {
		case []any:
			for _, item := range v {
				walk(item)
			}
		case map[string]any:
			if chosen, _ := v["id"].(string); items.ID(v) != "" {
				row := items.RowID(key.ID, items.ID(v))
				found[row] = items.RowID(key.ID, cmp.Or(chosen, found[row], row))
			}
			for _, field := range v {
				walk(field)
			}
		}
	}
	walk(value)
	return found
}

// HashOf stands for a row id in the list of erasures, since an id can be made from a value.
func HashOf(row string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(row))) }
