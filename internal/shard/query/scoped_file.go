package query

import (
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A FileQuestion asks whether a token with a part of a space may fetch a file. A node of release 0.4 refuses it.
type FileQuestion struct {
	Space, Hash, Subject, Payer string
	Claims                      value.Raw
}

// Query encodes the question for a shard's leader. The answer is one bool.
func (q *FileQuestion) Query() []byte {
	b := wire.AppendString(wire.AppendString([]byte{queryFile}, q.Space), q.Hash)
	return wire.AppendString(wire.AppendString(wire.AppendString(b, q.Subject), q.Payer), q.Claims)
}

func (s *Server) searchPart(replica *space.Replica, q *FileQuestion) (encoded []byte, _ error) {
	err := s.Scopes.Read(replica, q.Space, func(v *space.View, x *scope.Index) func() error {
		search := x.SearchFor(q.Claims, q.Subject, q.Hash)
		return func() error {
			return s.charging(v.Reader, q.Payer, 0, func() int {
				_, isDefault := files.InCatalog(v.Translator().Catalog())[q.Hash]
				encoded = wire.AppendBool(nil, isDefault || search.Finds(v))
				return len(encoded)
			})
		}
	})
	return encoded, err
}
