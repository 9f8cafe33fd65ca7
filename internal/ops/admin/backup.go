package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// IsFinal reports whether err is an answer that sending the request again would not change.
func IsFinal(err error) bool {
	problem, ok := errors.AsType[*model.Problem](err)
	return ok && problem.Status < http.StatusInternalServerError && !mayPass(err)
}

// BackupInfo returns the cluster's epoch, its number of shards, its whole catalog and its revocations.
// It fails unless the node writes backups of a format that this release reads.
func (c *Client) BackupInfo(ctx context.Context) (model.BackupInfo, error) {
	const path = "/v1/admin/backup?format="
	info, err := Get[model.BackupInfo](ctx, c, fmt.Sprint(path, model.BackupFormat))
	if problem, ok := errors.AsType[*model.Problem](err); ok && problem.Code == model.Refused.Code { // as a node of 0.3 answers
		info, err = Get[model.BackupInfo](ctx, c, fmt.Sprint(path, model.FormerBackupFormat))
	}
	if err != nil {
		return info, err
	} else if err := model.CheckBackupFormat(cmp.Or(info.Format, model.FirstBackupFormat)); err != nil {
		return info, fmt.Errorf("use the node's release for its backup: %w", err)
	}
	return info, nil
}

// Notes returns the revocations and erasures that a cluster has noted in the node's file store.
func (c *Client) Notes(ctx context.Context, cluster uint64) ([]model.Note, error) {
	found, err := Get[model.Notes](ctx, c, fmt.Sprint("/v1/admin/restore/lists?cluster=", cluster))
	return found.Notes, err
}

// AdoptFiles makes the file store of the node that answers the cluster's.
func (c *Client) AdoptFiles(ctx context.Context) (model.Adopted, error) {
	return Post[model.Adopted](ctx, c, "/v1/admin/files/adopt", struct{}{})
}

// BackupShard returns the compressed backup of one shard, which the caller must close.
func (c *Client) BackupShard(ctx context.Context, shard int) (io.ReadCloser, error) {
	response, err := c.Do(ctx, http.MethodGet, fmt.Sprint("/v1/admin/backup/", shard), nil)
	if err != nil {
		return nil, err
	}
	return backupBody(response), nil
}

// backupSilence is for how long the node that sends a backup may say nothing, however ready it seems.
const backupSilence = 2 * time.Minute

func backupBody(response *http.Response) io.ReadCloser {
	return watchedBody{response.Body, backupSilence, func() { _ = response.Body.Close() }} // which fails the read
}

// BeginRestore claims an empty cluster for a backup, or says how far it has got with that backup.
func (c *Client) BeginRestore(ctx context.Context, backup string, format, parts int) (model.Restore, error) {
	return Post[model.Restore](ctx, c, "/v1/admin/restore/begin", model.Restore{Backup: backup, Format: format, Parts: parts})
}

// RestorePart sends the file that BackupShard gave. After a failure, it must be called again from the start.
func (c *Client) RestorePart(ctx context.Context, backup string, part int, path string) error {
	return c.postInPieces(ctx, fmt.Sprintf("/v1/admin/restore/part?backup=%s&part=%d", url.QueryEscape(backup), part), "application/zstd", path)
}

// BackupFile returns the bytes of a file that a shard's backup names, and their number, or -1 if a proxy has hidden it.
// The caller must close them. storedIn is the file's space, if its row says that it was stored.
func (c *Client) BackupFile(ctx context.Context, hash string, generation uint64, storedIn string) (io.ReadCloser, int64, error) {
	path := fmt.Sprintf("/v1/admin/backup/files/%s?generation=%d&storedIn=%s", hash, generation, url.QueryEscape(storedIn))
	response, err := c.Do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return nil, 0, err
	}
	return backupBody(response), response.ContentLength, nil
}

// RestoreFile sends what BackupFile gave, as RestorePart does.
func (c *Client) RestoreFile(ctx context.Context, hash string, generation uint64, size int64, path string) error {
	target := fmt.Sprintf("/v1/admin/restore/files/%s?generation=%d&size=%d", hash, generation, size)
	return c.postInPieces(ctx, target, "application/octet-stream", path)
}

// postInPieces sends a file in requests that a proxy will pass.
func (c *Client) postInPieces(ctx context.Context, target, contentType, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	} else if info.Size() <= BodyBytes {
		return c.postFile(ctx, target, contentType, path)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return c.postPieces(ctx, target, contentType, file, info.Size())
}

func (c *Client) postPieces(ctx context.Context, target, contentType string, whole io.ReaderAt, size int64) (err error) {
	var answer struct{ Body string }
	read := func(response *http.Response) error {
		defer response.Body.Close()
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
			return fmt.Errorf("%w in full: %w", errNoAnswer, err)
		}
		return nil
	}
	for offset := int64(0); offset < size && err == nil; offset += BodyBytes {
		piece := make([]byte, min(BodyBytes, size-offset))
		if _, err = whole.ReadAt(piece, offset); err == nil {
			at := fmt.Sprintf("%s&length=%d&offset=%d&body=%s", target, size, offset, url.QueryEscape(answer.Body))
			_, err = c.persistWith(ctx, http.MethodPost, at, contentType, piece, read)
		}
	}
	return err
}

// postFile tries once, and after a failure moves on to the next node.
func (c *Client) postFile(ctx context.Context, target, contentType, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	node := c.node.Load()
	response, err := c.try(ctx, node, http.MethodPost, target, contentType, file)
	if err != nil {
		c.node.CompareAndSwap(node, node+1)
		return err
	}
	return response.Body.Close()
}

// FinishRestore gives the cluster the backup's catalog and revocations, after which it serves.
func (c *Client) FinishRestore(ctx context.Context, end model.RestoreEnd) error {
	const target = "/v1/admin/restore/finish"
	if body, err := json.Marshal(end); err == nil && len(body) > BodyBytes {
		return c.postPieces(ctx, target+"?", "application/json", bytes.NewReader(body), int64(len(body)))
	}
	_, err := Post[struct{}](ctx, c, target, end)
	return err
}

// IsStillRepairing reports whether [Client.FinishRestore] has failed only because an amendment's repairs have not ended.
func IsStillRepairing(err error) bool {
	problem, ok := errors.AsType[*model.Problem](err)
	return ok && problem.Detail == model.StillRepairing
}

// HoldMoves holds moves and forwarded edits back for a few seconds, or lets them go on.
func (c *Client) HoldMoves(ctx context.Context, hold bool) error {
	_, err := Post[model.Hold](ctx, c, "/v1/admin/moves/hold", model.Hold{Hold: hold})
	return err
}
