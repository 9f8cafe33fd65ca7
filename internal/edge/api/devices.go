package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

func (s *Server) census(c *call) error {
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	census, err := presence.Census(ctx, s.Shards)
	if err != nil {
		return err
	}
	return c.reply(census)
}

func (s *Server) devices(c *call) error {
	version, err := c.version()
	if err != nil {
		return err
	}
	limit, err := c.number("limit", reads.MaxPageItems)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	page, err := presence.Devices(ctx, s.Shards, version, c.after(), cmp.Or(limit, reads.DefaultPageItems))
	if err != nil {
		return err
	}
	return c.reply(page)
}

// devicesOf takes an empty subject too, which is everybody's on a node with no auth.
func (s *Server) devicesOf(c *call) error {
	if !c.query.Has("subject") || len(c.query.Get("subject")) > auth.MaxSubjectBytes {
		return model.BadRequest.With("subject must be given, and have at most %d bytes", auth.MaxSubjectBytes)
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	found, err := presence.OfSubject(ctx, s.Shards, c.query.Get("subject"))
	if err != nil {
		return err
	}
	return c.reply(found)
}

func (s *Server) forgetDevices(c *call) error {
	var in model.ForgetDevices
	if err := c.decode(&in); err != nil {
		return err
	} else if err := checkSubject(in.Subject); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, operatorWaits*s.Wait)
	defer cancel()
	devices, err := presence.Forget(ctx, s.Shards, s.Leader, in.Subject)
	if err == nil {
		err = s.Files.Note(ctx, model.Lists{Forgotten: map[string]int64{in.Subject: time.Now().Unix()}})
	}
	if err != nil {
		return err
	}
	return c.reply(model.ForgottenDevices{Devices: devices})
}

func checkSubject(subject string) error {
	if subject == "" || len(subject) > auth.MaxSubjectBytes {
		return model.BadRequest.With("subject must be a name of 1 to %d bytes", auth.MaxSubjectBytes)
	}
	return nil
}

// liveDays is how lately a device must have connected for its SDK to count as live.
const liveDays = 90

// outgrownSDKs returns a warning for each live SDK that cannot run some entries. Apps of retired versions do not count.
func (s *Server) outgrownSDKs(ctx context.Context, catalog *schema.Catalog, entries []schema.Entry) (warnings []string) {
	q := presence.SDKQuestion{Since: time.Now().AddDate(0, 0, -liveDays)}
	for _, entry := range entries {
		q.Level = max(q.Level, entry.Level())
	}
	if q.Level <= 1 { // every SDK runs that
		return nil
	}
	for _, v := range catalog.Versions() {
		if catalog.Retired(v.Number) {
			q.Retired = append(q.Retired, v.Number)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, s.Wait)
	defer cancel()
	devices, err := presence.SDKsBelow(ctx, s.Shards, q)
	if err != nil {
		return []string{fmt.Sprintf("this needs level %d of the expression language, and the SDKs in use could not be listed: %v", q.Level, err)}
	}
	for _, sdk := range slices.Sorted(maps.Keys(devices)) {
		warnings = append(warnings, fmt.Sprintf("SDK %q cannot run level %d of the expression language. Devices seen with it in the last %d days: %d. "+
			"They still deliver their edits, but receive nothing until their app has a newer SDK", sdk, q.Level, liveDays, devices[sdk]))
	}
	return warnings
}
