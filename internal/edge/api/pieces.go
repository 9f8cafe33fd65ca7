package api

import (
	"cmp"
	"context"
	"io"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/pieces"
)

// readLongBody has a body of any length read, and answers the call. The body is the request's own or,
// if the query gives its length, the pieces that this request and others bring.
func (s *Server) readLongBody(c *call, read func(context.Context, io.Reader) error) error {
	if !c.query.Has("length") {
		if err := read(c.ctx, steadyBody{c}); err != nil {
			return cmp.Or(c.stillAllowed(), err)
		}
		return c.reply(struct{}{})
	}
	length, badLength := strconv.ParseUint(c.query.Get("length"), 10, 63)
	offset, badOffset := strconv.ParseUint(c.query.Get("offset"), 10, 63)
	name := c.query.Get("body")
	if badLength != nil || badOffset != nil || name == "" && offset > 0 {
		return model.BadRequest.With("give the length of the whole, the offset of this piece, and after the first piece the body that its answer names")
	}
	data, err := io.ReadAll(io.LimitReader(steadyBody{c}, pieces.MaxBytes+1))
	if err != nil {
		return cmp.Or(c.stillAllowed(), err)
	} else if len(data) > pieces.MaxBytes {
		return model.TooLarge.With("a piece may take %d bytes", pieces.MaxBytes)
	} else if name == "" {
		name = s.pieces.Begin(int64(length), read)
	}
	if err := s.pieces.Add(c.ctx, name, int64(offset), data); err != nil {
		return err
	}
	return c.reply(map[string]string{"body": name})
}
