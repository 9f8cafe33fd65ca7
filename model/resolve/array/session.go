package array

import (
	"sync"

	"github.com/shapeshift-sync/shapeshift/model/resolve/field"
)

// A session is the work on one scene. Its result refers to none of its memory, which the next session may use again.
type session struct {
	*Scene
	finder
	book   editor
	result Result
	// landing has the actors of the strays that have landed, each with the depth of its item. Only what strays deeper may land again.
	landing map[*field.Actor]int

	findings    findings
	resolutions stock[resolution]
	listings    stock[listing]
}

var sessions = sync.Pool{New: func() any { return new(session) }}

func (s *Scene) start() *session {
	started := sessions.Get().(*session)
	started.Scene, started.book.Book, started.finder = s, s.Book, finder{&started.findings}
	return started
}

// end frees the session's memory for another. Nothing need call it.
func (s *session) end() {
	s.resolutions.reset(func(r *resolution) {
		*r = resolution{guessed: emptied(r.guessed), presumed: emptied(r.presumed), returned: emptied(r.returned), shown: emptied(r.shown)}
	})
	s.listings.reset(func(l *listing) { *l = listing{changed: emptied(l.changed), placed: emptied(l.placed)} })
	*s = session{resolutions: s.resolutions, listings: s.listings}
	sessions.Put(s)
}

func (s *session) resolution(f *Family, before forms, form int) *resolution {
	r := s.resolutions.take()
	r.session, r.Family, r.by, r.before, r.form = s, f, s.By, before, form
	r.guessed, r.presumed, r.returned = orNew(r.guessed), orNew(r.presumed), orNew(r.returned)
	return r
}

// A stock hands out values of a type. It keeps the first few for the next session.
type stock[T any] struct {
	kept [2]*T
	used int
}

func (s *stock[T]) take() *T {
	if s.used == len(s.kept) {
		return new(T)
	} else if s.kept[s.used] == nil {
		s.kept[s.used] = new(T)
	}
	s.used++
	return s.kept[s.used-1]
}

func (s *stock[T]) reset(each func(*T)) {
	for ; s.used > 0; s.used-- {
		each(s.kept[s.used-1])
	}
}

// emptied returns a small map with its entries taken out, or else nil.
func emptied[K comparable, V any](m map[K]V) map[K]V {
	const small = 8
	if len(m) > small {
		return nil
	} else if len(m) > 0 {
		clear(m)
	}
	return m
}

func orNew[K comparable, V any](m map[K]V) map[K]V {
	if m == nil {
		return map[K]V{}
	}
	return m
}
