package api

import (
	"cmp"
	"context"

	"github.com/shapeshift-sync/shapeshift/next/internal/edge/presence"
	"github.com/shapeshift-sync/shapeshift/next/internal/shard/reads"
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
