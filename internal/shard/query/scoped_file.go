package query

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A FileQuestion asks whether a token with a part of a space may fetch a file. A node of release 0.4 refuses it.
type FileQuestion struct {
	Space, Hash, Subject, Payer string
	Claims                      value.Raw
	// Seen is zero, or how far the device had read the space when its user copied the file's reference.
	Seen lens.Cursor
}

// A FileAnswer says whether she may.
type FileAnswer struct {
	May bool
	// Provers have been found able to fetch the file. The space should note that, since their references rest on it.
	Provers []string
}

// DecodeFileAnswer reads what a leader has answered.
func DecodeFileAnswer(encoded []byte) FileAnswer {
	r := wire.NewReader(wire.Freeze(encoded))
	return FileAnswer{r.Bool(), wire.ReadList(&r, func(s *string, r *wire.Reader) { *s = r.Text() })}
}

// maxFileCursors is at how many cursors a file is looked for in what a user has had.
const maxFileCursors = 16

// Query encodes the question for a shard's leader.
func (q *FileQuestion) Query() []byte {
	b := wire.AppendString(wire.AppendString([]byte{queryFile}, q.Space), q.Hash)
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, q.Subject), q.Payer), q.Claims)
	return wire.AppendUint(wire.AppendUint(b, q.Seen.Epoch), q.Seen.Position)
}

func (s *Server) searchPart(replica *space.Replica, q *FileQuestion) (encoded []byte, _ error) {
	err := s.Scopes.Read(replica, q.Space, func(v *space.View, x *scope.Index) func() error {
		search := x.SearchFor(q.Claims, q.Subject, q.Hash)
		return func() error {
			return s.charging(v.Reader, q.Payer, 0, func() int {
				answer := q.answer(v, search)
				encoded = wire.AppendList(wire.AppendBool(nil, answer.May), answer.Provers, func(s *string, b []byte) []byte { return wire.AppendString(b, *s) })
				return len(encoded)
			})
		}
	})
	return encoded, err
}

func (q *FileQuestion) answer(v *space.View, search *scope.FileSearch) FileAnswer {
	doubts := files.ReadDoubts(v, q.Hash)
	var cursors []lens.Cursor // of her edits that have copied the reference
	if q.Seen.Position != 0 {
		cursors = append(cursors, q.Seen)
	}
	for _, d := range doubts {
		if d.Subject == q.Subject && len(cursors) < maxFileCursors && !slices.Contains(cursors, d.Seen) {
			cursors = append(cursors, d.Seen)
		}
	}
	if len(cursors) > 0 && files.IsProved(v, q.Hash, q.Subject) {
		return FileAnswer{May: true}
	}
	_, isDefault := files.InCatalog(v.Translator().Catalog())[q.Hash]
	isDoubted := doubts.Records()
	may := isDefault || search.Finds(v, isDoubted) || len(cursors) > 0 && decide.CouldFetch(v, search.Audience(), q.Subject, q.Hash, cursors, isDoubted)
	if may && len(cursors) > 0 {
		return FileAnswer{May: true, Provers: []string{q.Subject}}
	} else if may || len(doubts) == 0 || !search.Finds(v, nil) {
		return FileAnswer{May: may}
	}
	return q.answerForWriters(v, search, doubts)
}

// answerForWriters is for a file that only doubted references give her. It asks what their writers' own devices would have asked.
func (q *FileQuestion) answerForWriters(v *space.View, search *scope.FileSearch, doubts files.Doubts) (answer FileAnswer) {
	slices.SortStableFunc(doubts, func(a, b files.Doubt) int { // a reference may have been copied from an earlier one
		return cmp.Or(cmp.Compare(a.Seen.Epoch, b.Seen.Epoch), cmp.Compare(a.Seen.Position, b.Seen.Position))
	})
	asked, left := map[files.Doubt]bool{}, doubts
	for _, d := range doubts {
		question := files.Doubt{Subject: d.Subject, Seen: d.Seen}
		if d.Subject == q.Subject || asked[question] || len(asked) == maxFileCursors || !slices.Contains(left, d) {
			continue
		}
		asked[question] = true
		if claims := d.Claims(v, q.Hash); claims != "" && decide.CouldFetch(v, search.AudienceOf(claims), d.Subject, q.Hash, []lens.Cursor{d.Seen}, left.Records()) {
			answer.Provers, left = append(answer.Provers, d.Subject), left.Without(d.Subject)
		}
	}
	answer.May = len(answer.Provers) > 0 && search.Finds(v, left.Records())
	return answer
}
