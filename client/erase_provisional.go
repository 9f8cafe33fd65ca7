package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

// A provisional op may not have its record's real home. So if a record with its id is erased, the device asks whether that is the one.

// provisionalRecords returns the records with which a provisional op would be erased, each with the address by which to ask about it.
func provisionalRecords(op *lens.Op) map[lens.Address]lens.Address {
	if !op.Provisional {
		return nil
	}
	named := []lens.Address{op.Address}
	for i := 0; i < len(op.Parents) && (op.Create || !op.Needs.IsZero()); i++ {
		named = append(named, op.Parents[i].Address)
	}
	asked := map[lens.Address]lens.Address{}
	for _, a := range named {
		asked[a] = lens.Address{Key: a.Key, Home: fmt.Sprint(a.Home, lens.SeenAt, op.Seen.Cursor.Position)}
	}
	return asked
}

// mayMeanAny reports whether an edit has a provisional op that may be on one of some records.
func mayMeanAny(e *Edit, records []lens.Address) bool {
	for i := range e.edit.Ops {
		for named := range provisionalRecords(&e.edit.Ops[i]) {
			if slices.ContainsFunc(records, func(a lens.Address) bool { return a.Key == named.Key && strings.HasPrefix(a.Home, lens.ConvertedHome) }) {
				return true
			}
		}
	}
	return false
}

// eraseProvisional takes in a space's answer about the records of provisional ops.
func (c *Client) eraseProvisional(space string, answer []lens.Address) {
	for _, e := range c.editsWhere(func(e *Edit) bool { return e.Space == space && len(answer) > 0 }) {
		var erased []lens.Address
		for i := range e.edit.Ops {
			for named, asked := range provisionalRecords(&e.edit.Ops[i]) {
				if slices.Contains(answer, asked) {
					erased = append(erased, lens.Address{Key: named.Key, Home: cmp.Or(named.Home, space)})
				}
			}
		}
		if erased != nil {
			c.saveBlanked(c.shown.Erase([]*pending.Edit{&e.edit}, erased))
		}
	}
}
