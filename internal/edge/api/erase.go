package api

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/services/erasure"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxOnward bounds how far an erasure follows a record to find out which side of a partition it is on.
const maxOnward = 64

// erase erases a record. Only an admin may, since nothing can undo it.
func (s *Server) erase(c *call) error {
	q, err := s.question(c, atVersion)
	if err != nil {
		return err
	}
	var in model.Erase
	if c.r.ContentLength != 0 {
		if err := c.decode(&in); err != nil {
			return err
		} else if in.Home != "" && wire.CheckSpace(in.Home) != nil {
			return model.BadRequest.With("home must be the name of a space")
		}
	}
	q.EvenIfRetired, q.Reserve = true, in.Reserve
	found, err := askSpace(s, c, reads.Erasable, q)
	for there, onward, hops := q, found, 0; err == nil && onward.Body.Onward != "" && hops < maxOnward; hops++ {
		there.Space = onward.Body.Onward
		onward, err = askSpace(s, c, reads.Erasable, there)
	}
	if err != nil {
		return err
	}
	c.w.Header().Del(model.CursorHeader) // it is from before the erasure
	ctx, cancel := context.WithTimeout(c.ctx, operatorWaits*s.Wait)
	defer cancel()
	order := erasure.OrderOf(q.Space, found.Body.Record, c.grant.Subject, in)
	spaces, err := s.Eraser.Erase(ctx, order)
	refusal, isRefused := errors.AsType[*erasure.Refusal](err)
	switch {
	case errors.Is(err, erasure.ErrUnknown):
		return model.NoRecord.With("%s %.80q cannot be erased: %v", q.Collection, q.ID, err)
	case isRefused && refusal.IsEarly:
		return model.DevicesAbsent.With("%s %.80q cannot be erased yet: %v", q.Collection, q.ID, err)
	case isRefused && !refusal.IsErased:
		return model.Refused.With("%s %.80q cannot be erased: %v", q.Collection, q.ID, err)
	case err != nil && !isRefused:
		return err
	}
	s.Logger.Info("a record was erased", "space", q.Space, "collection", q.Collection, "id", q.ID, "version", q.Version, "by", c.grant.Subject)
	if isRefused {
		return model.Refused.With("%s %.80q has been erased, but %v", q.Collection, q.ID, err)
	}
	return c.reply(model.ErasedRecord{Spaces: append([]string{}, spaces...), FormerStores: s.Files.Unreached(ctx)})
}

// eraseField adds the entry to the catalog. Each shard's leader then takes its spaces through the erasure.
func (s *Server) eraseField(c *call) error {
	var in model.EraseField
	if err := c.decode(&in); err != nil {
		return err
	}
	var epoch uint64
	if in.Again == nil {
		if holds, err := s.Eraser.HoldsFiles(c.ctx); err != nil {
			return err
		} else if holds { // the command of release 0.3 does not say, and a new erasure would destroy them
			return model.Refused.With("files are held for `erase again`, so say whether this erasure is a repeat: use the command of this release, or give `again`")
		}
	}
	if in.Again == nil || !*in.Again {
		if err := s.Eraser.AwaitCopies(c.ctx); err != nil {
			return err
		}
		epoch = s.Cluster.Identity().Epoch
	}
	return s.evolveOne(c, in.Version, "erased", func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		entry, changed, err := migration.Erase(catalog, in.Version, in.Field)
		entry.Epoch = epoch
		return entry, changed, err
	})
}

// erasures lists the erased fields, and then the erased records shard by shard.
func (s *Server) erasures(c *call) error {
	var from erasure.Place
	if after := c.after(); after != "" {
		encoded, err := base64.RawURLEncoding.DecodeString(after)
		if err != nil || json.Unmarshal(encoded, &from) != nil || int(from.Shard) >= s.Shards.Count() {
			return model.BadRequest.With("after must be the next of an earlier page")
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	all, next, err := s.Eraser.List(ctx, from)
	if err != nil {
		return err
	}
	if c.query.Get("files") != "true" {
		all = slices.DeleteFunc(all, func(e model.Erasure) bool { return e.File != "" })
	}
	page := model.Erasures{Erasures: append([]model.Erasure{}, all...)}
	if next != nil {
		encoded, _ := json.Marshal(next) // it has only text and numbers
		page.Next = new(base64.RawURLEncoding.EncodeToString(encoded))
	}
	return c.reply(page)
}

func (s *Server) fileAgain(c *call) error {
	var in model.FileAgain
	if err := c.decode(&in); err != nil {
		return err
	} else if wire.CheckSpace(in.Space) != nil || !schema.IsHash(in.File) || !slices.Contains([]string{model.HoldFile, model.ReleaseFile, model.EraseFile}, in.Step) {
		return model.BadRequest.With("give a space, the hash of a file, and a step, which is hold, release or erase")
	} else if err := s.Eraser.RepeatFile(c.ctx, in); err != nil {
		return err
	}
	return c.reply(struct{}{})
}
