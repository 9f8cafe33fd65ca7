package client_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
)

func TestSyncBringsAnAmendmentToALongCatalog(t *testing.T) {
	step := func(factor int) string {
		return fmt.Sprintf("{convert: inspections.size, to: {parts: int}, up: size * %d, down: parts / %[1]d}", factor)
	}
	w := worldOf(t, "{create: inspections, fields: {size: int}}", step(2))
	old, space := w.open(w.config(1, client.NewMemory()))
	must.Get(space.Create(inspections, "j", fields{"size": 1.0}))
	w.sync(old)
	c, space := w.open(w.config(2, client.NewMemory()))
	for factor := 3; factor < 40; factor++ {
		file := model.File{Name: "2.yaml", Source: "{version: 2, steps: [" + step(factor) + "]}"}
		must.Get(admin.New(w.url, "").Amend(w.ctx, file))
		w.sync(c)
		w.shows(space, "j", "parts", float64(factor))
	}
}
