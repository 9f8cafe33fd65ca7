package admin

import (
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

// A Moment says when a read happened.
type Moment struct {
	Cursor   model.Cursor // in the space's log
	Revision uint64       // of the catalog
}

func momentOf(header http.Header) (at Moment) {
	at.Cursor, _ = model.ParseCursor(header.Get(model.CursorHeader))
	at.Revision, _ = strconv.ParseUint(header.Get(model.RevisionHeader), 10, 64)
	return at
}

// spacePath returns the path of something in a space. Dots are escaped so that an id of ".." stays one.
func spacePath(space string, parts ...string) string {
	path := "/v1/spaces/" + url.PathEscape(space)
	for _, part := range parts {
		path += "/" + strings.ReplaceAll(url.PathEscape(part), ".", "%2E")
	}
	return path
}

// Submit returns the verdicts on some edits.
func (c *Client) Submit(ctx context.Context, space string, edits model.Edits) ([]model.Verdict, error) {
	answer, err := Post[model.Verdicts](ctx, c, spacePath(space, "edits"), edits)
	return answer.Verdicts, err
}

// Record reads one record. It returns nil, and no error, if the version shows none.
func (c *Client) Record(ctx context.Context, space, collection, id string, version uint32) (model.Document, Moment, error) {
	path := fmt.Sprintf("%s?version=%d", spacePath(space, "records", collection, id), version)
	record, header, err := call[model.Document](ctx, c, http.MethodGet, path, nil)
	if Is(err, model.NoRecord) {
		err = nil
	}
	return record, momentOf(header), err
}

// DeletedRecord reads a record that is deleted, or hidden with a deleted parent. For any other, a [model.NoRecord] says what it is.
func (c *Client) DeletedRecord(ctx context.Context, space, collection, id string, version uint32) (model.Document, error) {
	return Get[model.Document](ctx, c, fmt.Sprintf("%s?version=%d&deleted=true", spacePath(space, "records", collection, id), version))
}

// LiveAndDeleted ranges over the live records of a collection, and then over those that are deleted or hidden with a parent.
func (c *Client) LiveAndDeleted(ctx context.Context, space, collection string, version uint32) iter.Seq2[model.Document, error] {
	return func(yield func(model.Document, error) bool) {
		for _, deleted := range []bool{false, true} {
			for after := new(string); after != nil; {
				page, err := c.RecordsIf(ctx, space, collection, version, deleted, *after)
				if err != nil {
					yield(nil, err)
					return
				} else if slices.ContainsFunc(page.Records, func(record model.Document) bool { return !yield(record, nil) }) {
					return
				}
				after = page.Next
			}
		}
	}
}

// RecordsIf reads a page of the records that are deleted, or of those that are not.
func (c *Client) RecordsIf(ctx context.Context, space, collection string, version uint32, deleted bool, after string) (model.Records, error) {
	path := fmt.Sprintf("%s?version=%d&deleted=%t&after=%s", spacePath(space, "records", collection), version, deleted, url.QueryEscape(after))
	return Get[model.Records](ctx, c, path)
}

// Records reads a page of a collection. after is "" or the Next of the page before.
func (c *Client) Records(
	ctx context.Context, space, collection string, version uint32, after string,
) (model.Records, Moment, error) {
	path := fmt.Sprintf("%s?version=%d&after=%s", spacePath(space, "records", collection), version, url.QueryEscape(after))
	page, header, err := call[model.Records](ctx, c, http.MethodGet, path, nil)
	return page, momentOf(header), err
}

// HasRecords reports whether a version may show any record of a collection.
func (c *Client) HasRecords(ctx context.Context, space, collection string, version uint32) (bool, error) {
	page, err := Get[model.Records](ctx, c, fmt.Sprintf("%s?version=%d&limit=1", spacePath(space, "records", collection), version))
	return len(page.Records) > 0 || page.Next != nil, err
}

// AllRecords reads every page of a collection. Each page is a read of its own.
func (c *Client) AllRecords(
	ctx context.Context, space, collection string, version uint32,
) (all []model.Document, err error) {
	for after := new(string); after != nil; {
		page, _, err := c.Records(ctx, space, collection, version, *after)
		if err != nil {
			return nil, err
		}
		all, after = append(all, page.Records...), page.Next
	}
	return all, nil
}

// History reads a page of a record's history.
func (c *Client) History(
	ctx context.Context, space, collection, id string, version uint32, after uint64,
) (model.History, error) {
	path := spacePath(space, "records", collection, id, "history")
	return Get[model.History](ctx, c, fmt.Sprintf("%s?version=%d&after=%d", path, version, after))
}

// Log reads a page of a space's log as written, from after a position or else from what is left.
func (c *Client) Log(ctx context.Context, space string, after uint64) (model.Log, error) {
	return Get[model.Log](ctx, c, fmt.Sprintf("%s?after=%d", spacePath(space, "log"), after))
}

// LogWithBases is Log, with the values that each op's author saw.
func (c *Client) LogWithBases(ctx context.Context, space string, after uint64) (model.Log, error) {
	return Get[model.Log](ctx, c, fmt.Sprintf("%s?after=%d&bases=true", spacePath(space, "log"), after))
}

// LogWithFrames is Log, with each entry as a device is sent it.
func (c *Client) LogWithFrames(ctx context.Context, space string, after uint64) (model.Log, error) {
	return Get[model.Log](ctx, c, fmt.Sprintf("%s?after=%d&frames=true", spacePath(space, "log"), after))
}

// Conflicts reads a page of a space's open conflicts, as a version sees them.
func (c *Client) Conflicts(ctx context.Context, space string, version uint32, after uint64) (model.Conflicts, error) {
	return Get[model.Conflicts](ctx, c, fmt.Sprintf("%s?version=%d&after=%d", spacePath(space, "conflicts"), version, after))
}

// Change reads what the applied edit at a position did, as a version sees it.
func (c *Client) Change(ctx context.Context, space string, position uint64, version uint32) (model.Change, error) {
	return Get[model.Change](ctx, c, fmt.Sprintf("%s?after=%d&version=%d&follow=false&limit=1", spacePath(space, "changes"), position-1, version))
}

// Rejections reads a page of a space's rejected edits. after is "" or the Next of the page before.
func (c *Client) Rejections(ctx context.Context, space, after string) (model.Rejections, error) {
	return Get[model.Rejections](ctx, c, spacePath(space, "rejections")+"?after="+url.QueryEscape(after))
}

// Reapply applies the rejected edit at a position again, unless that has been done.
func (c *Client) Reapply(ctx context.Context, space string, position uint64, how model.Reapply) (model.Reapplied, error) {
	return Post[model.Reapplied](ctx, c, fmt.Sprintf("/v1/admin/spaces/%s/rejections/%d/apply", url.PathEscape(space), position), how)
}

// Quarantine sets a space aside, or releases it.
func (c *Client) Quarantine(ctx context.Context, space string, quarantined bool) (model.Quarantine, error) {
	path := "/v1/admin/spaces/" + url.PathEscape(space) + "/quarantine"
	return Post[model.Quarantine](asOneCommand(ctx), c, path, model.Quarantine{Quarantined: quarantined})
}

// Move moves a record to another space.
func (c *Client) Move(ctx context.Context, space, collection, id string, version uint32, to string) (model.Moved, error) {
	return c.MoveOnce(ctx, space, collection, id, version, to, "")
}

// MoveOnce is [Client.Move] under a key. To repeat it moves nothing, even if the record has come back.
func (c *Client) MoveOnce(ctx context.Context, space, collection, id string, version uint32, to, key string) (model.Moved, error) {
	return c.move(ctx, space, collection, id, version, model.Move{To: to}, key)
}

// MoveAs is [Client.Move] with all of the request. Its tries have one key, since a paused node may carry one out much later.
func (c *Client) MoveAs(ctx context.Context, space, collection, id string, version uint32, how model.Move) (model.Moved, error) {
	return c.move(ctx, space, collection, id, version, how, rand.Text())
}

func (c *Client) move(ctx context.Context, space, collection, id string, version uint32, how model.Move, key string) (model.Moved, error) {
	path := fmt.Sprintf("%s?version=%d&key=%s", spacePath(space, "records", collection, id, "move"), version, url.QueryEscape(key))
	return Post[model.Moved](ctx, c, path, how)
}

// UploadFile gives a space the whole of the file at a path, which must have this hash. It tries once.
func (c *Client) UploadFile(ctx context.Context, space, hash, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	return c.postFile(ctx, fmt.Sprint(spacePath(space, "files", hash, "upload"), "?size=", info.Size()), "application/octet-stream", path)
}

// Known returns those of the ids that records of a collection have taken.
func (c *Client) Known(ctx context.Context, space, collection string, version uint32, ids []string) ([]string, error) {
	return c.askKnown(ctx, space, collection, version, model.IDs{IDs: ids})
}

// HasFile reports whether a file has arrived in a space.
func (c *Client) HasFile(ctx context.Context, space, hash string) (bool, error) {
	response, err := c.Do(ctx, http.MethodGet, spacePath(space, "files", hash), nil)
	if Is(err, model.NotArrived) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, response.Body.Close()
}

// Marked returns the ids with any of some marks whose records have moved or been erased.
func (c *Client) Marked(ctx context.Context, space, collection string, version uint32, marks []string) ([]string, error) {
	return c.askKnown(ctx, space, collection, version, model.IDs{IDs: []string{}, Marks: marks})
}

// Imported returns what imports have written to those of some records that others have written to.
func (c *Client) Imported(ctx context.Context, space, collection string, version uint32, question model.AskImported) (model.Imported, error) {
	return Post[model.Imported](ctx, c, fmt.Sprintf("%s?version=%d", spacePath(space, "imported", collection), version), question)
}

func (c *Client) askKnown(ctx context.Context, space, collection string, version uint32, question model.IDs) ([]string, error) {
	known, err := Post[model.IDs](ctx, c, fmt.Sprintf("%s?version=%d", spacePath(space, "known", collection), version), question)
	return known.IDs, err
}

// PlanRevert reads a page of the edits that would undo a subject's work in a space.
func (c *Client) PlanRevert(ctx context.Context, space string, request model.Revert) (model.RevertPlan, error) {
	path := "/v1/admin/spaces/" + url.PathEscape(space) + "/revert-plan"
	plan, err := Post[model.RevertPlan](ctx, c, path, request)
	if Is(err, model.BadRequest) && request.LeftAfter != nil { // as a node of release 0.4 answers
		request.LeftAfter = nil
		return Post[model.RevertPlan](ctx, c, path, request)
	}
	return plan, err
}
