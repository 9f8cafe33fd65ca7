package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// erase forgets the values of the records and fields that one space has announced as erased, wherever the device has them.
// A record's copies in other spaces go only if the device had one in this. Otherwise they wait for their own spaces to tell,
// since only those know all of its children.
func (c *Client) erase(space string, announced []lens.Address, had func(lens.Key) bool) {
	var erased, held []lens.Address
	isHeld := map[lens.Key]bool{}
	for _, a := range announced {
		if a.Home = cmp.Or(a.Home, space); a.Table == 0 {
			c.eraseFile(space, a.ID)
		} else if erased = append(erased, a); a.ID == "" || had(a.Key) {
			held, isHeld[a.Key] = append(held, a), true
		}
	}
	if len(erased) == 0 {
		return
	}
	c.erasing = true
	var inside lens.Redactor
	if slices.ContainsFunc(erased, func(a lens.Address) bool { return a.ID == "" }) {
		inside.Fields = c.catalog.ErasedItemFields()
	}
	c.eraseNotices(erased)
	c.shown.NotePlaces(func(key lens.Key, _ string) bool { return isHeld[key] })
	for _, s := range c.spaces {
		gone := held
		if s.name == space {
			gone = erased
		}
		news := s.replica.Forget(s.name, gone, s.shown().IsOutranked)
		if news.Touched = append(news.Touched, s.replica.Redact(&inside)...); len(news.Touched) > 0 {
			c.saveNews(s, &news)
			s.showCopy()
		}
	}
	var edits, redacted []*pending.Edit
	for _, e := range c.editsWhere(anyEdit) {
		if edits = append(edits, &e.edit); !e.notes.MayBeErased && mayMeanAny(e, erased) {
			e.notes.MayBeErased = true
			c.saveEdit(e)
		}
		if ops := redactedOps(&inside, e); ops != nil {
			e.edit.Ops, redacted = ops, append(redacted, &e.edit)
		}
	}
	c.saveBlanked(append(c.shown.Erase(edits, erased), redacted...))
}

// saveBlanked stores some edits that have lost values.
func (c *Client) saveBlanked(edits []*pending.Edit) {
	for _, changed := range edits {
		e := c.edits[stamp{changed.Space, changed.Writer, changed.Seq}]
		if e.notes.Rejection != nil && e.notes.Rejection.Code == lens.Invalid {
			e.notes.Rejection = &Verdict{lens.Invalid, pending.ErasedReason}
		}
		c.dropErasedUploads(e)
		body := e.edit.Body()
		if e.isAbsorbed {
			c.space(e.Space).historyBytes += len(body) - len(e.body)
		}
		e.body = body
		c.saveEdit(e)
	}
}

// redactedOps returns the ops of an edit without the erased fields of their items, or nil if they have none.
func redactedOps(x *lens.Redactor, e *Edit) []lens.Op {
	ops, before := slices.Clone(e.edit.Ops), x.Count
	for i := range ops {
		x.Op(&ops[i])
	}
	if x.Count == before {
		return nil
	}
	return ops
}

// askAboutErasures forgets what has been erased in the spaces of which the device keeps edits, and has no feed.
func (c *Client) askAboutErasures(ctx context.Context) error {
	var questions []wire.Erased
	for name, records := range c.unwatched() {
		for some := range slices.Chunk(slices.Collect(maps.Keys(records)), wire.MaxErasedRecords) {
			questions = append(questions, wire.Erased{Space: name, Records: some})
		}
	}
	return c.session.AskAll(ctx, questions, func(answer *wire.Erased) error {
		return c.update(func() error {
			c.eraseProvisional(answer.Space, answer.Records)
			kept := slices.DeleteFunc(answer.Records, func(a lens.Address) bool { return !c.keepsValuesOf(a) })
			c.erase(answer.Space, kept, func(lens.Key) bool { return false })
			return nil
		})
	})
}

// unwatched returns the records of those edits that have values, by the space that decided each. Their homes are spelled as there.
func (c *Client) unwatched() map[string]map[lens.Address]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	records := map[string]map[lens.Address]bool{}
	add := func(name string, a lens.Address) {
		if records[name] == nil {
			records[name] = map[lens.Address]bool{}
		}
		records[name][a] = true
	}
	for _, e := range c.edits {
		name := e.Space
		if e.edit.Verdict != nil {
			name = cmp.Or(e.edit.Verdict.Space, name)
		}
		if s := c.spaces[name]; s != nil && s.followed && s.denied == "" && !e.notes.MayBeErased && (e.verdict() == nil || e.verdict().Code != lens.RecordErased) {
			continue
		}
		for _, op := range e.edit.Ops {
			if a := op.Address; len(op.Writes) > 0 || op.Move != nil {
				if a.Home = cmp.Or(a.Home, e.Space); a.Home == name {
					a.Home = ""
				}
				if !op.Provisional {
					add(name, a)
				}
				for _, asked := range provisionalRecords(&op) {
					add(e.Space, asked)
				}
			}
		}
	}
	return records
}

// keepsValuesOf reports whether any edit still has a value of an erased field, or perhaps a digest of one. An answer names every such field each time.
func (c *Client) keepsValuesOf(a lens.Address) bool {
	return a.ID != "" || len(c.editsWhere(func(e *Edit) bool {
		return e.edit.HasDigests() || slices.ContainsFunc(e.edit.Ops, func(op lens.Op) bool { return op.Find(a.Table) != nil }) ||
			redactedOps(&lens.Redactor{Fields: c.catalog.ErasedItemFields()}, e) != nil
	})) > 0
}
