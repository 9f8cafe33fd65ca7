package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/edge/files"
	"github.com/shapeshift-sync/shapeshift/internal/edge/ownership"
	"github.com/shapeshift-sync/shapeshift/internal/edge/revocation"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxBackupIDBytes bounds a backup's id, which every command of a restore carries.
const maxBackupIDBytes = 128

// formatGate opens with the gates of all that [model.BackupFormat] has added.
var formatGate = cluster.Gate{Name: fmt.Sprint("backup format ", model.BackupFormat), Protocol: 21}

// A node of release 0.4 would serve scopes that a restore has revoked.
var revokedScopesGate = cluster.Gate{Name: "a backup whose scopes may have changed since", Protocol: 22}

func (s *Server) backupFormat() int {
	if s.Cluster.Require(formatGate) != nil {
		return model.FormerBackupFormat
	}
	return model.BackupFormat
}

func (s *Server) backupInfo(c *call) error {
	// An earlier command would label the backup with its own format.
	format := s.backupFormat()
	if asked := c.query.Get("format"); asked != strconv.Itoa(format) && asked != strconv.Itoa(model.BackupFormat) {
		return model.Refused.With("this cluster writes backups of format %d, which the command does not read: run the command of the nodes' release. "+
			"A continuous backup then goes on in the same destination", format)
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	if err := s.Shards.AwaitSplit(ctx); err != nil {
		return err
	}
	if err := s.Shards.Refresh(ctx); err != nil {
		return err
	}
	s.FlushSightings(ctx)
	revoked, err := s.Revocations.Latest(ctx)
	if err != nil {
		return err
	}
	last, orders, err := s.Lasting.Orders(ctx)
	if err != nil {
		return err
	}
	catalog := s.Shards.Translator().Catalog()
	entries := append([]schema.Entry{}, catalog.Entries()...)
	revoked = revocation.WithFormerScopes(revoked, catalog)
	return c.reply(model.BackupInfo{
		Format: format, Epoch: s.Cluster.Identity().Epoch, Shards: s.Shards.Count(), Catalog: entries, Revoked: revoked,
		FileStore: s.Files.Directory(), Confirmed: s.Lasting.LastConfirmed(), LastSetAside: last, Orders: orders,
	})
}

func (s *Server) backupShard(c *call) error {
	shard, err := strconv.ParseUint(c.r.PathValue("shard"), 10, 32)
	if err != nil || shard >= uint64(s.Shards.Count()) {
		return model.BadRequest.With("the shards are numbered from 0 to %d", s.Shards.Count()-1)
	}
	ctx, cancel := context.WithTimeout(c.ctx, s.Wait)
	defer cancel()
	index, err := s.Shards.Barrier(ctx, uint32(shard))
	if err != nil {
		return err
	}
	if shard == 0 {
		_ = s.Lasting.Seal(ctx) // without it, a restore only takes more care
	}
	s.Logger.Info("an operator is backing up a shard", "shard", shard, "by", c.grant.Subject)
	return s.Shards.Copy(c.ctx, uint32(shard), index, func(page []byte) error {
		return c.stream("application/zstd", page)
	})
}

func (s *Server) restoreLists(c *call) error {
	cluster, err := strconv.ParseUint(c.query.Get("cluster"), 10, 64)
	if err != nil {
		return model.BadRequest.With("give the cluster's id, as the first entry of its catalog has it")
	}
	notes, err := files.Noted(c.ctx, s.Files.Store, cluster)
	if err != nil {
		return err
	}
	return c.reply(model.Notes{Notes: notes})
}

func (s *Server) beginRestore(c *call) error {
	var in model.Restore
	if err := c.decode(&in); err != nil {
		return err
	}
	if in.Backup == "" || len(in.Backup) > maxBackupIDBytes || in.Parts < 1 {
		return model.BadRequest.With("give the backup's id, of at most %d bytes, and its number of parts", maxBackupIDBytes)
	}
	if err := model.CheckBackupFormat(cmp.Or(in.Format, model.FirstBackupFormat)); err != nil {
		return model.Refused.With("the backup cannot be restored: %v", err)
	} else if in.Format > s.backupFormat() {
		return model.Unavailable.With("%v", s.Cluster.Require(formatGate)) // a new cluster learns its protocol in a moment
	}
	ctx, cancel := context.WithTimeout(c.ctx, operatorWaits*s.Wait)
	defer cancel()
	if err := s.Files.Owner.Check(ctx); err != nil {
		return restoreProblem(err)
	}
	r, err := s.Shards.BeginRestore(ctx, in.Backup, in.Parts)
	s.Logger.Info("an operator asked to restore a backup", "backup", in.Backup, "by", c.grant.Subject, "error", err)
	if err != nil {
		return restoreProblem(err)
	}
	return c.reply(model.Restore{Backup: r.Backup, Parts: r.Parts, Imported: r.Imported, Finished: r.IsOver(), Erasing: r.Erasing, Lacking: r.Lacking})
}

func (s *Server) restorePart(c *call) error {
	id := c.query.Get("backup")
	part, err := strconv.Atoi(c.query.Get("part"))
	if id == "" || err != nil || part < 0 {
		return model.BadRequest.With("say which backup, and which part of it")
	}
	return s.readLongBody(c, func(ctx context.Context, body io.Reader) error {
		return restoreProblem(routing.Unpack(body, func(r io.Reader) error { return s.Shards.RestorePart(ctx, id, part, r) }))
	})
}

// A steadyBody is a body of any length, which must not stall. It ends when its token does.
type steadyBody struct{ *call }

func (b steadyBody) Read(p []byte) (int, error) {
	control := http.NewResponseController(b.w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout))
	defer control.SetReadDeadline(time.Time{})
	n, err := b.r.Body.Read(p)
	if refusal := b.stillAllowed(); refusal != nil && n > 0 {
		return 0, refusal
	}
	return n, err
}

func (s *Server) finishRestore(c *call) error {
	var in model.RestoreEnd
	if by := c.grant; c.query.Has("length") {
		return s.readLongBody(c, func(ctx context.Context, pieces io.Reader) error {
			if body, err := io.ReadAll(io.LimitReader(pieces, MaxRequestBytes)); err != nil {
				return err
			} else if err := decodeExactly(body, &in); err != nil {
				return withReleaseHint(model.BadRequest.With("the body cannot be read: %s", explainJSON(err)))
			}
			return s.endRestore(ctx, by, in)
		})
	} else if err := c.decode(&in); err != nil {
		return withReleaseHint(err)
	} else if err := s.endRestore(c.ctx, by, in); err != nil {
		return err
	}
	return c.reply(struct{}{})
}

// withReleaseHint explains a member that the node does not know, such as the command of release 0.3 sends.
func withReleaseHint(err error) error {
	if problem, ok := errors.AsType[*model.Problem](err); ok && strings.Contains(problem.Detail, "unknown field") {
		problem.Detail += ". Run the restore again with the command of this node's release. It goes on from here"
	}
	return err
}

func (s *Server) endRestore(ctx context.Context, by *auth.Grant, in model.RestoreEnd) error {
	if in.Refill {
		return restoreProblem(s.Shards.FinishRefill(ctx, in.Backup))
	}
	// An entry that a shard could not apply would stop every node.
	catalog, err := schema.Replay(in.Catalog)
	var t *lens.Translator
	if err == nil {
		t, err = lens.New(catalog)
	}
	if err != nil || in.Backup == "" {
		return model.BadRequest.With("give the backup's id and its catalog, as its manifest has them")
	}
	ctx, cancel := context.WithTimeout(ctx, operatorWaits*s.Wait)
	defer cancel()
	restored, err := s.Shards.Restored(ctx)
	if err != nil {
		return err
	}
	// Only a new epoch tells devices of a restore. Two clusters have the same one if they were founded in the same millisecond.
	epoch := s.Cluster.Identity().Epoch
	if !restored.Finished && slices.Contains(restored.Epochs, epoch) {
		return model.Refused.With("this cluster has the same epoch as the one that was backed up, so devices could not tell them apart: " +
			"start its nodes on new data directories, and restore again")
	}
	orders := model.TakeOver(model.WithOrders(in.Orders, in.LastSetAside), epoch, restored.Epochs)
	if in.SetAside {
		in.LastSetAside = model.SetAside{Epoch: epoch, Time: uint64(time.Now().UnixMilli())}
	}
	if in.RevokeAll {
		in.Revoked = auth.WithAllRevoked(in.Revoked, by)
	}
	if !in.KeepScopes {
		in.Revoked = revocation.WithAllScopes(in.Revoked, catalog)
	}
	if err := s.Cluster.Require(revokedScopesGate); err != nil && revocation.CoversScopes(in.Revoked, catalog) {
		return model.Refused.With("%v", err)
	}
	if restored.Erasing && !in.Erasing {
		if err := s.Eraser.Clean(ctx); err != nil {
			return fmt.Errorf("erased values are still being removed, so ask again: %w", err)
		}
	}
	keep := func() error {
		return s.Lasting.Keep(ctx, model.Lists{Revoked: in.Revoked, Orders: model.WithOrders(orders, in.LastSetAside)})
	}
	if restored.Backup == in.Backup && restored.Erasing && in.Erasing { // the command has been run again, and may know of more
		err = keep()
	} else {
		err = s.Shards.FinishRestore(ctx, in.Backup, t, decide.SetAside(in.LastSetAside), in.Erasing, keep)
	}
	if err != nil {
		return restoreProblem(err)
	}
	_ = s.Lasting.Seal(ctx) // or else the first shard's leader does it soon
	s.Logger.Info("the backup is restored", "backup", in.Backup, "by", by.Subject)
	isAmended := slices.ContainsFunc(in.Catalog, schema.Entry.Amends)
	if isAmended && !in.Erasing && !s.awaitRepairs(ctx) {
		return model.Unavailable.With(model.StillRepairing)
	}
	return nil
}

func restoreProblem(err error) error {
	switch _, isForeign := errors.AsType[ownership.Refusal](err); {
	case isForeign, errors.Is(err, routing.ErrOccupied), errors.Is(err, routing.ErrOutOfOrder):
		return model.Refused.With("%v", err)
	case errors.Is(err, wire.ErrMalformed):
		return model.BadRequest.With("the part is damaged: %v", err)
	}
	return err
}
