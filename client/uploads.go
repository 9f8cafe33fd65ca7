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
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An upload is stored in the same commit as the edit that names its file. It waits for that edit's verdict, so edits go first, and it
// is made even if the edit is rejected, since the server keeps that for the office.

// refusalPause is how long a file that the server has refused waits for its next try.
const refusalPause = 5 * time.Minute

const codeErased = "erased"

// An Upload is a file that a space on the server still lacks.
type Upload struct {
	Space string `json:"space"`
	Ref   string `json:"ref"`
	User  string `json:"user,omitempty"`
	// Edit is the id of the edit that named it, and Time is when that was made, in Unix milliseconds.
	Edit uint64 `json:"edit"`
	Time uint64 `json:"time"`
	// NamedBy has the ids of all the edits that need it.
	NamedBy []uint64 `json:"namedBy,omitempty"`
	// Repeats says that their records named the file already, so it may be a colleague's to upload.
	Repeats bool `json:"repeats,omitempty"`
	// Seen has, for each space of which the device held a part, its cursor at the first of them. The file's record may leave that part.
	Seen map[string]lens.Cursor `json:"seen,omitempty"`
	// Refusal is nil unless the last try was refused.
	Refusal error `json:"-"`

	refused time.Time
}

func (u *Upload) file() schema.FileRef {
	file, _ := schema.ParseFileRef(u.Ref) // this client has made it
	return file
}

func (u *Upload) key() string { return uploadKey(u.Space, u.file().Hash, u.User) }

func uploadKey(space, hash, user string) string {
	return fmt.Sprintf("%s/%s/%s/%x", kindUpload, space, hash, user)
}

func (l loader) loadUpload(data []byte) error {
	u := new(Upload)
	err := json.Unmarshal(data, u)
	if err == nil {
		l.uploads[u.key()] = u
		l.lastID = slices.Max(append([]uint64{l.lastID, u.Edit}, u.NamedBy...)) // its edits may have been forgotten, and no other may get their ids
	}
	return err
}

// queueUploads is told of new edits, and of any that they replace, just before they are committed. If the commit fails, it must be undone.
//
// Only the server knows whether it still has a file, and it answers at once if so. The one file that needs no question is one
// that the edit merely leaves in its record.
func (c *Client) queueUploads(edits, instead []*Edit) (undo func()) {
	before := map[string]*Upload{}
	for _, e := range edits {
		for hash, file := range filesIn(e.edit.Ops) {
			f, isRepeated := c.kept[hash], c.isNamedAlready(e, hash)
			if isRepeated && f != nil && slices.Contains(f.Spaces, e.Space) && !slices.Contains(f.Adders, e.notes.User) {
				continue
			}
			u := c.uploadFor(e, file)
			if _, isNoted := before[u.key()]; !isNoted {
				before[u.key()] = c.uploads[u.key()]
			}
			u.Repeats = u.Repeats && isRepeated
			for _, old := range instead {
				u.disown(old)
			}
			c.putUpload(u)
		}
	}
	return func() {
		for key, u := range before {
			if c.dropUploads(func(other *Upload) bool { return other.key() == key }); u != nil {
				c.putUpload(u)
			}
		}
	}
}

// uploadFor returns the upload of a file, with one more edit that needs it. The caller puts it.
func (c *Client) uploadFor(e *Edit, file schema.FileRef) *Upload {
	if f := c.kept[file.Hash]; f != nil {
		file.Size, file.MediaType = f.Size, f.MediaType
	}
	u := Upload{Space: e.Space, Ref: file.String(), User: e.notes.User, Edit: e.id, Time: e.edit.Time, Repeats: true}
	if known := c.uploads[u.key()]; known != nil {
		u = *known
	} else {
		u.Seen = c.cursorsOfParts()
	}
	u.NamedBy = append(slices.Clone(u.NamedBy), e.id)
	return &u
}

// offerAgain is for an edit that is sent again after a restore, which may have lost the files that the cluster had confirmed.
func (c *Client) offerAgain(e *Edit) {
	for hash, file := range filesIn(e.edit.Ops) {
		if f := c.kept[hash]; f != nil && slices.Contains(f.Spaces, e.Space) {
			u := c.uploadFor(e, file)
			u.NamedBy = slices.Compact(slices.Sorted(slices.Values(u.NamedBy))) // it may still have been waiting
			c.putUpload(u)
		}
	}
}

func (c *Client) putUpload(u *Upload) {
	c.uploads[u.key()] = u
	c.saveJSON(u.key(), u)
}

// disown reports whether an edit was one of those for which the upload is made. Release 0.4 gave out the id of a forgotten edit again, so it takes only one.
func (u *Upload) disown(e *Edit) bool {
	i := slices.Index(u.NamedBy, e.id)
	if i >= 0 {
		u.NamedBy = slices.Concat(u.NamedBy[:i], u.NamedBy[i+1:])
	}
	return i >= 0
}

// dropErasedUploads is for an edit that has lost values. It gives up each file that no other edit needs, since the server could not tell whose
// that was. If the edit has been applied, the server knows, and also whether another record has come to name the file.
func (c *Client) dropErasedUploads(e *Edit) {
	if len(c.uploads) == 0 || e.isApplied() {
		return
	}
	left := filesIn(e.edit.Ops)
	for _, hash := range schema.HashesOfRefs(string(e.body)) {
		u := c.uploads[uploadKey(e.Space, hash, e.notes.User)]
		if _, stays := left[hash]; stays || u == nil || !u.disown(e) {
			continue
		} else if left[hash] = u.file(); len(u.NamedBy) > 0 {
			c.putUpload(u)
		} else {
			c.settleUpload(u, false)
		}
	}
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

// Uploaded waits until the server has all of the user's files, which [Client.Sync] does not. It fails once only refused ones are left,
// or with [ErrUserChanged].
func (c *Client) Uploaded(ctx context.Context) error {
	var refusal error
	user := locked(c, &c.config.User)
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
	return cmp.Or(err, c.leftUnsent(user), refusal)
}

// dueUploads returns those that can be made now, with their files, and those whose files the device lacks.
func (c *Client) dueUploads() (due []string, files []upload.File, lacking []Upload) {
	if c.status.State != session.Online || len(c.uploads) == 0 {
		return nil, nil, nil
	}
	for _, u := range c.ownUploads() {
		_, awaitsVerdict := slices.BinarySearchFunc(c.queue, u.Edit, func(e *Edit, id uint64) int { return cmp.Compare(e.id, id) })
		if awaitsVerdict || u.Refusal != nil && time.Since(u.refused) < refusalPause {
			continue
		}
		if f := c.kept[u.file().Hash]; f != nil {
			due, files = append(due, u.key()), append(files, upload.File{Space: u.Space, Ref: u.file(), Content: fileReader{c, f.Hash}})
		} else {
			lacking = append(lacking, *u)
		}
	}
	return due, files, lacking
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
		var due []string
		var lacking []Upload
		var files []upload.File
		waiting, cancel := context.WithTimeout(ctx, refusalPause)
		_ = c.await(waiting, func() bool {
			due, files, lacking = c.dueUploads()
			return len(due)+len(lacking) > 0
		})
		cancel()
		_ = sender.SendAll(ctx, files, func(i int, refusal error) { c.endUpload(due[i], refusal) }) // it fails only once ctx has ended
		sender.Close()
		c.borrowAll(ctx, lacking)
	}
}

func (c *Client) endUpload(key string, refusal error) {
	answer, _ := errors.AsType[*upload.Refusal](refusal)
	if refusal == nil || answer != nil && answer.Code == codeErased {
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
