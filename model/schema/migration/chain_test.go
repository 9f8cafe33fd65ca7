package migration_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestAChainThatNoNodeCouldCarryIsRefused(t *testing.T) {
	converts := strings.Repeat("{convert: jobs.n, to: {n: int}, up: n + 1, down: n - 1}, ", 1000)
	var files []migration.File
	for i, steps := range []string{"{create: jobs, fields: {n: int, m: int}}", converts, strings.ReplaceAll(converts, "jobs.n, to: {n: int}, up: n + 1, down: n", "jobs.m, to: {m: int}, up: m + 1, down: m"), converts} {
		files = append(files, must.Get(migration.Parse("test.yaml", fmt.Appendf(nil, "{version: %d, steps: [%s]}", i+1, steps))))
	}
	_, _, err := migration.Plan(schema.NewCatalog(), files[:3])
	must.Do(t, err)
	if _, _, err = migration.Plan(schema.NewCatalog(), files); err == nil || !strings.Contains(err.Error(), "jobs.n has been changed by 1447 steps") {
		t.Errorf("the fourth version gives %v", err)
	}
}
