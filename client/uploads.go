package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/client/upload"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An upload is stored in the same commit as the edit that names its file. It waits for that edit's verdict, so edits go first, and it
// is made even if the edit is rejected, since the server keeps that for the office.

// refusalPause is how long a file that the server has refused waits for its next try.
const refusalPause = 5 * time.Minute

// An Upload is a file that a space on the server still lacks.
type Upload struct {
	Space string `json:"space"`
	Ref   string `json:"ref"`
	User  string `json:"user,omitempty"`
	// Edit is the id of the edit that named it, and Time is when that was made, in Unix milliseconds.
	Edit uint64 `json:"edit"`
	Time uint64 `json:"time"`
	// Refusal is nil unless the last try was refused.
	Refusal error `json:"-"`

	refused time.Time
}

func (u *Upload) file() schema.FileRef {
	file, _ := schema.ParseFileRef(u.Ref) // this client has made it
	return file
}

func (u *Upload) key() string {
	return fmt.Sprintf("%s/%s/%s/%x", kindUpload, u.Space, u.file().Hash, u.User)
}

func (l loader) loadUpload(data []byte) error {
	u := new(Upload)
	err := json.Unmarshal(data, u)
	if err == nil {
		l.uploads[u.key()] = u
	}
	return err
}

// queueUploads is told of each new edit, just before that is committed. If the commit fails, it must be undone.
func (c *Client) queueUploads(edits []*Edit) (undo func()) {
	var queued []*Upload
	for i := 0; i < len(edits) && len(c.kept) > 0; i++ {
		e := edits[i]
		for _, hash := range schema.HashesOfRefs(string(e.body)) {
			if f := c.kept[hash]; f != nil && c.mayRead(f) && !slices.Contains(f.Spaces, e.Space) {
				u := &Upload{Space: e.Space, Ref: schema.FileRef{Hash: hash, Size: f.Size, MediaType: f.MediaType}.String(), User: c.config.User, Edit: e.id, Time: e.edit.Time}
				if c.uploads[u.key()] == nil {
					c.uploads[u.key()], queued = u, append(queued, u)
					c.saveJSON(u.key(), u)
				}
			} else if f != nil && slices.Contains(f.Adders, c.config.User) { // the server has it, so it joins the cache
				f.Adders = withoutName(f.Adders, c.config.User)
				c.saveFile(f)
			}
		}
	}
	return func() { c.dropUploads(func(u *Upload) bool { return slices.Contains(queued, u) }) }
}

func (c *Client) dropUploads(test func(*Upload) bool) {
	for key, u := range c.uploads {
		if test(u) {
			c.unsaved[key] = nil
			delete(c.uploads, key)
		}
	}
}

// Uploads returns the user's files that the server still lacks, oldest first.
func (c *Client) Uploads() (all []Upload) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range c.ownUploads() {
		all = append(all, *u)
	}
	return all
}

func (c *Client) ownUploads() []*Upload {
	all := slices.SortedFunc(maps.Values(c.uploads), func(a, b *Upload) int { return cmp.Or(cmp.Compare(a.Edit, b.Edit), cmp.Compare(a.Ref, b.Ref)) })
	return slices.DeleteFunc(all, func(u *Upload) bool { return u.User != c.config.User })
}

// Uploaded waits until the server has all of the user's files, which [Client.Sync] does not. It fails once only refused ones are left.
func (c *Client) Uploaded(ctx context.Context) error {
	var refusal error
	err := c.await(ctx, func() bool {
		refusal = nil
		for _, u := range c.uploads {
			if u.User == c.config.User && u.Refusal == nil {
				return false
			} else if u.User == c.config.User {
				refusal = fmt.Errorf("upload %s: %w", u.Ref, u.Refusal)
			}
		}
		return true
	})
	return cmp.Or(err, refusal)
}

// dueUploads returns those that can be made now, with their files.
func (c *Client) dueUploads() (due []*Upload, files []upload.File) {
	if c.status.State != session.Online || len(c.uploads) == 0 {
		return nil, nil
	}
	for _, u := range c.ownUploads() {
		_, awaitsVerdict := slices.BinarySearchFunc(c.queue, u.Edit, func(e *Edit, id uint64) int { return cmp.Compare(e.id, id) })
		if awaitsVerdict || u.Refusal != nil && time.Since(u.refused) < refusalPause {
			continue
		}
		content := fileReader{c, keptFile{Size: u.file().Size}} // if it has been lost, that is a refusal
		if f := c.kept[u.file().Hash]; f != nil {
			content.file = *f
		}
		due, files = append(due, u), append(files, upload.File{Space: u.Space, Ref: u.file(), Content: content})
	}
	return due, files
}

// forgetRefusals has each file tried again.
func (c *Client) forgetRefusals() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range c.uploads {
		u.Refusal = nil
	}
}

// uploadAll runs for as long as the client is connected.
func (c *Client) uploadAll(ctx context.Context) {
	sender := upload.Sender{Network: c.network()}
	for ctx.Err() == nil {
		var due []*Upload
		var files []upload.File
		waiting, cancel := context.WithTimeout(ctx, refusalPause)
		_ = c.await(waiting, func() bool {
			due, files = c.dueUploads()
			return len(due) > 0
		})
		cancel()
		_ = sender.SendAll(ctx, files, func(i int, refusal error) { c.endUpload(due[i].key(), refusal) }) // it fails only once ctx has ended
		sender.Close()
	}
}

func (c *Client) endUpload(key string, refusal error) {
	answer, _ := errors.AsType[*upload.Refusal](refusal)
	if refusal == nil || answer != nil && answer.Code == "erased" {
		refusal = c.update(func() error {
			c.settleUpload(c.uploads[key], refusal == nil)
			return nil
		})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if u := c.uploads[key]; u != nil {
		u.Refusal, u.refused = refusal, time.Now()
		c.notify()
	}
}

// settleUpload is for one, which may be nil, whose file the space has either stored or erased.
func (c *Client) settleUpload(u *Upload, isStored bool) {
	c.dropUploads(func(other *Upload) bool { return other == u })
	if u == nil || c.kept[u.file().Hash] == nil {
		return
	}
	f := c.kept[u.file().Hash]
	if f.Adders = withoutName(f.Adders, u.User); isStored && c.space(u.Space).followed {
		f.Spaces = withName(f.Spaces, u.Space)
		c.saveFile(f)
		c.trimCache(cmp.Or(c.config.FileCacheBytes, defaultFileCache))
	} else {
		c.erasing = c.erasing || !isStored
		c.release(f, u.Space)
	}
}
