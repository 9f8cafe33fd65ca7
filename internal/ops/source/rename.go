package source

import (
	"cmp"
	"context"
	"slices"
	"strings"
)

// renameFields gives some of [mapping.fields] the present names of their tables, and returns those by their former names.
func (r *session) renameFields(fields []string) map[string]string {
	names := map[string]string{}
	for i, field := range fields {
		for _, t := range r.tables {
			if path, former, _ := strings.Cut(field, fieldFrom); t.fills(path) && former != t.name {
				names[former], fields[i] = t.name, path+fieldFrom+t.name
			}
		}
	}
	return names
}

// carryOverNames files all that is known of each collection's rows under the name that its table has now.
func (r *session) carryOverNames(ctx context.Context) error {
	fields := slices.Clone(r.state.Fields)
	names := r.renameFields(fields)
	if len(names) == 0 {
		return nil
	} else if err := r.upgrade(ctx); err != nil {
		return err
	}
	r.state.Fields = fields
	return r.inTransaction(ctx, func(c *commit) error {
		for _, table := range []string{"shadows", "written", "problems", "kept"} {
			// By way of names that no table has, since two may have been swapped.
			c.queue(`UPDATE @.`+table+` SET "table" = ' ' || value FROM jsonb_each_text($1::text::jsonb) WHERE "table" = key`, encode(names))
			c.queue(`DELETE FROM @.`+table+` USING jsonb_each_text($1::text::jsonb) WHERE "table" = value`, encode(names))
			c.queue(`UPDATE @.` + table + ` SET "table" = substr("table", 2) WHERE "table" LIKE ' %'`)
		}
		c.saveState()
		return c.renameInEdits(ctx, names)
	})
}

// fills reports whether a path such as "jobs.status" is that of a field of the table's collection.
func (t *table) fills(path string) bool {
	field, isBelow := strings.CutPrefix(path, t.shape.Name+".")
	return isBelow && t.shape.Field(field) != nil
}

func (c *commit) renameInEdits(ctx context.Context, names map[string]string) error {
	renameIn := func(e *edit) {
		for i, row := range e.Rows {
			e.Rows[i].Table = cmp.Or(names[row.Table], row.Table)
		}
	}
	for _, isHeld := range []bool{false, true} {
		verdicts, err := c.loadVerdicts(ctx, "is_held = $1", isHeld)
		if err != nil {
			return err
		}
		for _, v := range verdicts {
			renameIn(v.Edit)
			c.saveVerdict(v, isHeld)
		}
	}
	return c.eachBatch(ctx, "true", func(b *batch) error {
		for _, e := range b.Edits {
			renameIn(e)
		}
		for i, m := range b.Moves {
			b.Moves[i].Table = cmp.Or(names[m.Table], m.Table)
		}
		_, err := c.conn.Exec(ctx, c.sql("UPDATE @.journal SET batch = $2 WHERE number = $1"), b.number, pack(b))
		return err
	})
}
