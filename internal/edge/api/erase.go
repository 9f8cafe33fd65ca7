package api

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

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
		}
	}
	q.EvenIfRetired, q.Reserve = true, in.Reserve
	found, err := askSpace(s, c, reads.Erasable, q)
	for there, onward, fetches := q, found, 0; err == nil && onward.Body.Onward != "" && fetches < maxFetches; fetches++ {
		there.Space = onward.Body.Onward
		onward, err = askPrivately(s, c, reads.Erasable, there)
	}
	if err != nil {
		return err
	}
	c.w.Header().Del(model.CursorHeader) // it is from before the erasure
	ctx, cancel := context.WithTimeout(c.ctx, operatorWaits*s.Wait)
	defer cancel()
	var spaces []string
	if in.Childless {
		spaces, err = s.Shards.EraseChildless(ctx, q.Space, found.Body.Record, c.grant.Subject, in.Reserve, in.Spared)
	} else {
		spaces, err = s.Shards.Erase(ctx, q.Space, found.Body.Record, c.grant.Subject, in.Reserve)
	}
	if errors.Is(err, routing.ErrUnknownRecord) {
		return model.NoRecord.With("%s %.80q cannot be erased: %v", q.Collection, q.ID, err)
	} else if errors.Is(err, routing.ErrTrailLost) || errors.Is(err, routing.ErrHasChild) || errors.Is(err, routing.ErrItemElsewhere) {
		return model.Refused.With("%s %.80q cannot be erased: %v", q.Collection, q.ID, err)
	} else if err != nil && !errors.Is(err, routing.ErrItemLeft) {
		return err
	}
	s.Logger.Info("a record was erased", "space", q.Space, "collection", q.Collection, "id", q.ID, "version", q.Version, "by", c.grant.Subject)
	if err != nil {
		return model.Refused.With("%s %.80q has been erased, but %v", q.Collection, q.ID, err)
	}
	return c.reply(model.ErasedRecord{Spaces: append([]string{}, spaces...)})
}

// eraseField adds the entry to the catalog. Each shard's leader then takes its spaces through the erasure.
func (s *Server) eraseField(c *call) error {
	var in model.EraseField
	if err := c.decode(&in); err != nil {
		return err
	}
	return s.evolveOne(c, in.Version, "erased", func(catalog *schema.Catalog) (schema.Entry, bool, error) {
		return migration.Erase(catalog, in.Version, in.Field)
	})
}

// erasures lists the erased fields, and then the erased records shard by shard.
func (s *Server) erasures(c *call) error {
	var shard uint64
	var from []byte
	if after := c.after(); after != "" {
		number, rest, _ := strings.Cut(after, ".")
		var shardErr, fromErr error
		shard, shardErr = strconv.ParseUint(number, 10, 32)
		if from, fromErr = base64.RawURLEncoding.DecodeString(rest); shardErr != nil || fromErr != nil || shard >= uint64(s.Shards.Count()) {
			return model.BadRequest.With("after must be the next of an earlier page")
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	list, err := routing.Ask(ctx, s.Shards, uint32(shard), space.ListErasures, from)
	if err == nil {
		err = s.Shards.Learn(ctx, uint32(shard))
	}
	if err != nil {
		return err
	}
	catalog, page := s.Shards.Translator().Catalog(), model.Erasures{Erasures: []model.Erasure{}}
	for _, e := range catalog.Entries() {
		if e.Kind == schema.Erase && c.after() == "" {
			page.Erasures = append(page.Erasures, model.Erasure{Version: e.Number, Field: e.Source, Subject: e.By, Time: time.UnixMilli(e.Time).UTC()})
		}
	}
	for _, e := range list.Erasures {
		// Any backup that can hold the record has the version that began its table.
		version := catalog.Version(e.Root.Table.Version())
		page.Erasures = append(page.Erasures, model.Erasure{
			Version: version.Number, Space: e.Space, Collection: version.TableBySlot(e.Root.Table).Name, ID: e.Root.ID,
			Subject: e.Subject, Time: time.UnixMilli(int64(e.Time)).UTC(), Spared: e.Spared,
		})
	}
	if list.Next == nil {
		shard++
	}
	if shard < uint64(s.Shards.Count()) {
		page.Next = new(fmt.Sprintf("%d.%s", shard, base64.RawURLEncoding.EncodeToString(list.Next)))
	}
	return c.reply(page)
}
