package model

import (
	"fmt"
	"slices"
)

// OrLater returns the later of two orders, which covers the edits of both.
func (s SetAside) OrLater(other SetAside) SetAside {
	if other.Time > s.Time {
		return other
	}
	return s
}

// Add makes the lists the union of both.
func (l *Lists) Add(more Lists) {
	if len(more.Erased) > 0 {
		l.Erased = append(l.Erased, Lacking(l.Erased, more.Erased)...)
	}
	l.Revoked, l.Forgotten = latest(l.Revoked, more.Revoked), latest(l.Forgotten, more.Forgotten)
	l.LastSetAside = l.LastSetAside.OrLater(more.LastSetAside)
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

// Due returns what a cluster that has some erasures needs in order to repeat others: those that it lacks, and every file that was kept.
func Due(done, wanted []Erasure) []Erasure {
	return Lacking(slices.DeleteFunc(slices.Clone(done), func(e Erasure) bool { return e.Kept }), wanted)
}
