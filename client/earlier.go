package client

import "github.com/shapeshift-sync/shapeshift/model/lens"

// earlierEdits returns the applied and pending edits to a space that have removed hidden values, or doubted a removal, oldest first.
func (c *Client) earlierEdits(space string) (found []lens.EarlierEdit) {
	earlier := func(e *Edit) lens.EarlierEdit { return lens.EarlierEdit{Ops: e.edit.Ops, Buried: e.edit.Buried} }
	for _, e := range c.editsWhere(func(e *Edit) bool {
		return e.Space == space && !e.isRejected() && !e.notes.Aside && earlier(e).Matters()
	}) {
		found = append(found, earlier(e))
	}
	return found
}
