package resolve_test

import (
	"fmt"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/next/model/lens"
)

func migrationFile(number, parent uint32, steps string) migration.File {
	if parent != 0 {
		steps += fmt.Sprint("], parent: ", parent, "}")
	} else {
		steps += "]}"
	}
	return must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s", number, steps)))
}

func entryOf(e schema.Entry, _ bool, err error) schema.Entry { return must.Get(e, err) }

// translator publishes a line of versions, each given by its steps.
func translator(versions ...string) *lens.Translator {
	c := schema.NewCatalog()
	for i, steps := range versions {
		c = must.Get(c.Apply(entryOf(migration.Publish(c, migrationFile(uint32(i+1), uint32(i), steps)))))
	}
	return must.Get(lens.New(c))
}
