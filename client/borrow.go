package client

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/upload"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit may name a file that the device lacks, as when it copies a reference from another space. Unless the edit's own space has
// that file, the device downloads it from one that does, and then uploads it like any other.

// borrowingPause is the wait after a try at which no node answered.
const borrowingPause = time.Second

var refPattern = regexp.MustCompile(`sha256:[0-9a-f]{64}:(0|[1-9]\d{0,14}):[\w/.+-]{0,255}`)

// filesIn returns, by hash, the files that some ops write references to, in values of any type.
func filesIn(ops []lens.Op) map[string]schema.FileRef {
	files := map[string]schema.FileRef{}
	for i := range ops {
		for _, w := range ops[i].Writes {
			for _, ref := range refPattern.FindAllString(string(w.Value), -1) {
				if file, ok := schema.ParseFileRef(ref); ok {
					files[file.Hash] = file
				}
			}
		}
	}
	return files
}

// isNamedAlready reports whether a record that an edit changes names a file, in the server's copy or as the edit's author saw it.
func (c *Client) isNamedAlready(e *Edit, hash string) bool {
	return slices.ContainsFunc(e.edit.Ops, func(op lens.Op) bool {
		if r := c.space(e.Space).replica.Record(op.Table, op.ID); r != nil && strings.Contains(string(wire.AppendRecord(nil, r)), hash) {
			return true
		}
		return slices.ContainsFunc(op.Writes, func(w lens.Write) bool {
			return w.Base != "" && strings.Contains(string(w.Base.Apply(w.Value)), hash)
		})
	})
}

func (c *Client) cursorsOfParts() map[string]lens.Cursor {
	cursors := map[string]lens.Cursor{}
	for name, s := range c.spaces {
		if s.isScope && !s.isHidden() {
			cursors[name] = s.cursor()
		}
	}
	return cursors
}

// borrowAll leaves each upload with its file, or settled, or refused, unless no node answers.
func (c *Client) borrowAll(ctx context.Context, lacking []Upload) {
	if unanswered := slices.DeleteFunc(lacking, func(u Upload) bool { return c.borrow(ctx, &u) }); len(unanswered) > 0 {
		pause, cancel := context.WithTimeout(ctx, borrowingPause)
		defer cancel()
		<-pause.Done()
	}
}

// borrow reports whether it has had an answer.
func (c *Client) borrow(ctx context.Context, u *Upload) bool {
	refusal := ErrNotArrived
	for _, s := range c.lenders(u.Space) {
		d := s.startDownload(ctx, u.file())
		if d.seen = u.Seen[s.name]; s.name != u.Space {
			d.skipStart()
		}
		err := d.resume()
		if err == nil && s.name != u.Space {
			return c.keepBorrowed(d, u.key())
		}
		_ = d.Close()                                                                // it never fails
		if problem, ok := errors.AsType[*MoveError](err); ok && problem.Code != "" { // as from a node that has no store for files
			err = &upload.Refusal{Code: problem.Code, Detail: problem.Detail}
		}
		switch answer, isRefused := errors.AsType[*upload.Refusal](err); {
		case err == nil || isRefused && answer.Code == codeErased && s.name == u.Space:
			c.endUpload(u.key(), err)
			return true
		case isRefused && answer.IsPassing() || !isRefused && !errors.Is(err, ErrNotArrived):
			return false
		case isRefused && answer.Code != "forbidden":
			refusal = err
		}
	}
	if errors.Is(refusal, ErrNotArrived) && c.dropIfRepeated(u.key()) {
		return true
	}
	c.endUpload(u.key(), refusal)
	return true
}

// lenders returns the spaces that the device knows, with one of them first.
func (c *Client) lenders(first string) []*Space {
	c.mu.Lock()
	defer c.mu.Unlock()
	spaces := []*Space{c.space(first)}
	for _, name := range withoutName(slices.Sorted(maps.Keys(c.spaces)), first) {
		spaces = append(spaces, c.spaces[name])
	}
	return spaces
}

// keepBorrowed stores the file of an upload. It reports false if the client has disconnected meanwhile, or its link has failed.
func (c *Client) keepBorrowed(d *fileDownload, key string) bool {
	defer d.Close()
	err := d.store(func(f *keptFile) error {
		if c.uploads[key] == nil {
			return errors.New("the upload has been given up")
		} else if d.space.followed {
			f.Spaces = withName(f.Spaces, d.space.name)
		}
		f.MediaType = d.file.MediaType
		return nil
	})
	if d.ctx.Err() != nil || d.isCut {
		return false
	} else if err != nil {
		c.endUpload(key, err)
	}
	return true
}

// dropIfRepeated gives up an upload whose file is still on a colleague's device, and reports whether it is such.
func (c *Client) dropIfRepeated(key string) (is bool) {
	err := c.update(func() error {
		u := c.uploads[key]
		if is = u != nil && u.Repeats && c.kept[u.file().Hash] == nil; is {
			c.settleUpload(u, false)
		}
		return nil
	})
	return is && err == nil
}
