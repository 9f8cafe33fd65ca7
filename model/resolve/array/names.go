package array

import (
	"maps"
	"slices"
	"strings"
)

// A byName has something for an outermost item, and for each item inside it, by [Family.name]. Most have none inside them, and so need no map.
// The zero value of T stands for nothing.
type byName[T comparable] struct {
	own   T
	inner map[string]T
}

func (b *byName[T]) get(name string) T {
	if name == "" {
		return b.own
	}
	return b.inner[name]
}

func (b *byName[T]) set(name string, v T) {
	var nothing T
	switch {
	case name == "":
		b.own = v
	case v == nothing:
		delete(b.inner, name)
	case b.inner == nil:
		b.inner = map[string]T{name: v}
	default:
		b.inner[name] = v
	}
}

func (b *byName[T]) clone() byName[T] {
	if b.inner == nil {
		return *b
	}
	return byName[T]{b.own, maps.Clone(b.inner)}
}

// all ranges over everything, in no order.
func (b *byName[T]) all(yield func(string, T) bool) {
	var nothing T
	if b.own != nothing && !yield("", b.own) {
		return
	}
	for name, v := range b.inner {
		if !yield(name, v) {
			return
		}
	}
}

// onlyOwn has the name of an outermost item.
var onlyOwn = []string{""}

// below returns, in order, a name and those inside it, as far as they have anything. The caller must not change them.
func (b *byName[T]) below(name string) (names []string) {
	var nothing T
	if name == "" && b.own != nothing {
		names = onlyOwn[:1:1]
	}
	if len(b.inner) == 0 {
		return names
	}
	for other := range b.inner {
		if strings.HasPrefix(other, name) {
			names = append(names, other)
		}
	}
	slices.Sort(names)
	return names
}
