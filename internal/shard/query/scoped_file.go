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
	// Doubt, unless it is nil, is another space's about an edit that was sent here. The question is then whether its subject has proved the file.
	Doubt *files.Doubt
}

// doubtTag is that of a later field.
const doubtTag = 1

func (q *FileQuestion) read(r *wire.Reader) {
	*q = FileQuestion{Space: r.Text(), Hash: r.Text(), Subject: r.Text(), Payer: r.Text(), Claims: value.Raw(r.Text())}
	for q.Seen = (lens.Cursor{Epoch: r.Uint(), Position: r.Uint()}); r.More(); {
		if tag, field := r.Uint(), wire.NewReader(r.Text()); tag == doubtTag {
			q.Doubt = new(files.Doubt)
			if q.Doubt.Read(&field); field.End() != nil {
				r.Fail()
			}
		}
	}
}

// A FileAnswer says whether she may.
type FileAnswer struct {
	May bool
	// Provers have been found able to fetch the file. The space should note that, since their references rest on it.
	Provers []string
	// Foreign are the doubts that may keep the file from her, and that only their sources can end.
	Foreign files.Doubts
}

// DecodeFileAnswer reads what a leader has answered.
func DecodeFileAnswer(encoded []byte) FileAnswer {
	r := wire.NewReader(wire.Freeze(encoded))
	return FileAnswer{r.Bool(), wire.ReadList(&r, func(s *string, r *wire.Reader) { *s = r.Text() }), wire.ReadList(&r, (*files.Doubt).Read)}
}

// maxFileCursors is at how many cursors a file is looked for in what a user has had.
const maxFileCursors = 16

// Query encodes the question for a shard's leader.
func (q *FileQuestion) Query() []byte {
	b := wire.AppendString(wire.AppendString([]byte{queryFile}, q.Space), q.Hash)
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, q.Subject), q.Payer), q.Claims)
	if b = wire.AppendUint(wire.AppendUint(b, q.Seen.Epoch), q.Seen.Position); q.Doubt != nil {
		b = wire.AppendString(wire.AppendUint(b, doubtTag), wire.Freeze(q.Doubt.Append(nil)))
	}
	return b
}

func (s *Server) searchPart(replica *space.Replica, q *FileQuestion) (encoded []byte, _ error) {
	err := s.Scopes.Read(replica, q.Space, func(v *space.View, x *scope.Index) func() error {
		search := x.SearchFor(q.Claims, q.Subject, q.Hash)
		return func() error {
			return s.charging(v.Reader, q.Payer, 0, func() int {
				answer := q.answer(v, search)
				encoded = wire.AppendList(wire.AppendBool(nil, answer.May), answer.Provers, func(s *string, b []byte) []byte { return wire.AppendString(b, *s) })
				encoded = wire.AppendList(encoded, answer.Foreign, (*files.Doubt).Append)
				return len(encoded)
			})
		}
	})
	return encoded, err
}

func (q *FileQuestion) answer(v *space.View, search *scope.FileSearch) FileAnswer {
	doubts := files.ReadDoubts(v, q.Hash)
	if q.Doubt != nil {
		return FileAnswer{May: q.Doubt.IsOver(v, q.Hash) || q.couldFetch(v, search, q.Doubt, doubts)}
	}
	var cursors []lens.Cursor // of her edits that have copied the reference
	if q.Seen.Position != 0 {
		cursors = append(cursors, q.Seen)
	}
	for _, d := range doubts {
		if d.Subject == q.Subject && d.Via == "" && len(cursors) < maxFileCursors && !slices.Contains(cursors, d.Seen) {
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
	} else if may || len(doubts) == 0 || len(cursors) == 0 && !search.Finds(v, nil) {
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
		question := files.Doubt{Subject: d.Subject, Seen: d.Seen, Source: d.Source}
		if d.Subject == q.Subject && d.Via == "" || asked[question] || len(asked) == maxFileCursors || !slices.Contains(left, d) {
			continue
		}
		if asked[question] = true; d.Via != "" {
			answer.Foreign = append(answer.Foreign, d)
		} else if q.couldFetch(v, search, &d, left) {
			answer.Provers, left = append(answer.Provers, d.Subject), left.Without(d.Subject)
		}
	}
	answer.May = len(answer.Provers) > 0 && search.Finds(v, left.Records())
	return answer
}

// couldFetch reports whether the subject of a doubt could fetch the file at its cursor. If the space has kept no claims of hers, her leases must show it.
func (q *FileQuestion) couldFetch(v *space.View, search *scope.FileSearch, d *files.Doubt, others files.Doubts) bool {
	claims := d.Claims(v, q.Hash)
	audience := search.AudienceOf(cmp.Or(claims, value.Null))
	if hidden, areKnown := d.Hidden(); claims == "" && areKnown {
		audience.Hidden = hidden
	}
	return decide.CouldFetch(v, audience, d.Subject, q.Hash, []lens.Cursor{d.Seen}, others.Records())
}
