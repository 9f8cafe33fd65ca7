package space

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/release01/rules"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Rules read an excerpt of each record (see rules.go). An edit whose record has no excerpt yet costs about twice as
// much, because the record must first be loaded. So once the rules read a new field, each shard's leader goes through
// its spaces in the background, and proposes the excerpts before any edit needs them. Apply accepts them under the
// same conditions as those that come with a batch of edits, so this changes no verdict, and only saves time.

// preparedKey holds an empty excerpt, whose revision is that at which all of the space's records had theirs.
func (s spaceKeys) preparedKey() key { return s.excerptKey(rules.Key{}) }

func (m *machine) prepare(r *wire.Reader) (Result, error) {
	name, finished, excerpts := r.Text(), r.Uint(), wire.ReadList(r, (*Excerpt).read)
	if refusal := m.unavailable(name); r.Done() != nil || refusal != NotRefused {
		return Result{Refusal: refusal}, r.Done()
	}
	s, err := m.state(name, 0)
	if err != nil || s.head == 0 {
		return Result{}, err
	}
	if s.seen = s.head; finished != 0 {
		m.remember(s.preparedKey(), (&excerptRow{revision: finished}).append(nil))
	}
	err = s.storeExcerpts(m.book.Load(), excerpts)
	s.weigh()
	return Result{}, cmp.Or(err, s.err)
}
