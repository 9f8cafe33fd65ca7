package client

import (
	"errors"
	"reflect"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
)

// Draft returns a copy of the record's fields that the app may change, at any depth.
func (r Record) Draft() map[string]any {
	draft := make(map[string]any, len(r.Fields))
	for name, v := range r.Fields {
		draft[name] = cloneValue(v)
	}
	return draft
}

func cloneValue(v any) any {
	switch v := v.(type) {
	case map[string]any:
		return Record{Fields: v}.Draft()
	case []any:
		items := make([]any, len(v))
		for i, item := range v {
			items[i] = cloneValue(item)
		}
		return items
	}
	return v
}

// Save saves a form that was opened on a record. It is given all of the form's fields or only some, and writes those that differ from
// the ones that were shown. In a list it writes the items that were added, removed, changed or moved. So whatever has come from colleagues
// since stays, or merges with the save, or is a conflict.
//
// The form's next save starts from the record that Save returns, in which the new items of lists have their ids.
// Another from the same one is judged as [Space.Edit] says.
func (s *Space) Save(collection string, shown Record, fields map[string]any) (edit *Edit, next Record, err error) {
	if shown.ID() == "" {
		return nil, shown, errors.New("the record that was shown has no id")
	} else if reflect.ValueOf(fields).UnsafePointer() == reflect.ValueOf(shown.Fields).UnsafePointer() {
		return nil, shown, errors.New("the record that was shown must stay as it was, so change the result of its Draft")
	}
	named := withoutBlanks(lens.NamedOp{Op: lens.Update.String(), Collection: collection, ID: shown.ID(), Set: fields, Base: shown.Fields, View: shown.View})
	edit, err = s.write(func(e *pending.Edit) (err error) {
		next.View = s.client.shown.NewToken()
		next.Fields, err = s.shown().SaveForm(e, named[0])
		return err
	}, named...)
	if err != nil {
		return nil, shown, err
	}
	return edit, next, nil
}
