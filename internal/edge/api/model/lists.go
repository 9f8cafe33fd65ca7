package model

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// WithOrders returns some orders and any more that are not zero, each once. It does not change the first.
func WithOrders(orders []SetAside, more ...SetAside) []SetAside {
	for _, order := range more {
		if order.Epoch != 0 && !slices.Contains(orders, order) {
			orders = append(slices.Clip(orders), order)
		}
	}
	return orders
}

// TakeOver returns some orders as they hold for a restore in an epoch, of a backup that has a lineage.
func TakeOver(orders []SetAside, epoch uint64, lineage []uint64) []SetAside {
	all := orders
	for _, order := range orders {
		isInForce := slices.ContainsFunc(orders, func(o SetAside) bool {
			return cmp.Or(o.Origin, o.Epoch) == order.Epoch && (o.Epoch == epoch || slices.Contains(lineage, o.Epoch))
		})
		if order.Origin == 0 && !isInForce {
			order.Origin, order.Epoch = order.Epoch, epoch
			all = WithOrders(all, order)
		}
	}
	return all
}

// Add makes the lists the union of both.
func (l *Lists) Add(more Lists) {
	if len(more.Erased) > 0 {
		l.Erased = append(l.Erased, Lacking(l.Erased, more.Erased)...)
	}
	l.Revoked, l.Forgotten = latest(l.Revoked, more.Revoked), latest(l.Forgotten, more.Forgotten)
	l.Orders = WithOrders(WithOrders(l.Orders, more.Orders...), more.LastSetAside)
}

// IsEmpty reports whether the lists have no revocation, erasure or order.
func (l *Lists) IsEmpty() bool { return len(l.Revoked)+len(l.Orders)+len(l.Erased) == 0 }

// Without returns the revocations, erasures and orders that some other lists lack.
func (l *Lists) Without(known *Lists) Lists {
	rest := Lists{Revoked: maps.Clone(l.Revoked), Erased: Lacking(known.Erased, l.Erased)}
	maps.DeleteFunc(rest.Revoked, func(subject string, second int64) bool { return known.Revoked[subject] >= second })
	rest.Orders = slices.DeleteFunc(slices.Clone(l.Orders), func(order SetAside) bool { return slices.Contains(known.Orders, order) })
	return rest
}

func latest(seconds, more map[string]int64) map[string]int64 {
	if seconds == nil {
		seconds = map[string]int64{}
	}
	for subject, second := range more {
		seconds[subject] = max(seconds[subject], second)
	}
	return seconds
}

// ListsIn returns the union of some notes.
func ListsIn(notes []Note) (all Lists) {
	for _, note := range notes {
		all.Erased, note.Erased = append(all.Erased, note.Erased...), nil
		all.Add(note.Lists)
	}
	return all
}

// Lacking returns those of some wanted erasures that are not among the known.
func Lacking(known, wanted []Erasure) []Erasure {
	nameOf := func(e Erasure) string {
		if e.File != "" {
			return fmt.Sprint(e.Space, " ", e.File, " ", e.Kept)
		}
		return fmt.Sprintf("%d %q", e.Version, []string{e.Field, e.Home, e.Collection, e.ID})
	}
	isKnown := map[string]bool{}
	for _, e := range known {
		isKnown[nameOf(e)] = true
	}
	return slices.DeleteFunc(slices.Clone(wanted), func(e Erasure) bool { return isKnown[nameOf(e)] })
}

// Due returns what a cluster that has some erasures needs in order to repeat others: those that it lacks, and with them every file that was kept.
func Due(done, wanted []Erasure) []Erasure {
	due := Lacking(slices.DeleteFunc(slices.Clone(done), func(e Erasure) bool { return e.Kept }), wanted)
	// A backup that was made during the upgrade from release 0.2 may have the line of a file without its hash.
	due = slices.DeleteFunc(due, func(e Erasure) bool { return e.ID == "" && e.Field == "" && e.File == "" })
	if !slices.ContainsFunc(due, func(e Erasure) bool { return !e.Kept }) {
		return nil
	}
	return due
}
