package items

import (
	"reflect"
	"slices"
)

// Includes reports whether a value has every item and field of a part of it, such as one side of a conflict.
func Includes(whole, part any) bool {
	if fields := Open(part); fields != nil {
		for name, inner := range fields {
			if !Includes(Field(whole, name), inner) {
				return false
			}
		}
		return Open(whole) != nil
	} else if some := list(part); len(some) > 0 && ID(some[0]) != "" {
		return !slices.ContainsFunc(some, func(item any) bool {
			at := slices.IndexFunc(list(whole), func(other any) bool { return ID(other) == ID(item) })
			return at < 0 || !Includes(list(whole)[at], item)
		})
	}
	return reflect.DeepEqual(whole, part)
}
