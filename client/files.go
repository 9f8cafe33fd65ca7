package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A file's bytes are pages of the device's storage, so they are checked, encrypted and erased as records are, and no launch loads them.
// The device keeps a file while it may have the only copy. Any other is a cache, which gives way when it is full, or when the storage is.

const (
	chunkBytes = 256 << 10
	// chunksPerCommit bounds both the memory that a large file takes, and the time for which it holds up an edit.
	chunksPerCommit  = 8
	defaultFileCache = 256 << 20
)

// A keptFile is one that the device holds, or is writing.
type keptFile struct {
	name string // random, since the hash is known only at the end
	// Hash is empty until all of it has been written.
	Hash      string `json:"hash,omitempty"`
	Size      int64  `json:"size"`
	MediaType string `json:"type,omitempty"`
	// Adders are the users who have added it, and have yet to name it in an edit.
	Adders []string `json:"adders,omitempty"`
	// Spaces are those that have had it on the server, and whose readers may see it. They may have lost it since.
	Spaces []string `json:"spaces,omitempty"`
	// StartOf is the hash of the file whose first bytes it has, if it is what a download had brought when that was cut off.
	StartOf string `json:"startOf,omitempty"`
	// Used is when it was last opened, in Unix milliseconds. It is stored only with other changes.
	Used int64 `json:"used"`
}

// files is a part of a [Client].
type files struct {
	kept    map[string]*keptFile // by hash
	writing map[string]bool      // the names of those that this launch has yet to finish
	uploads map[string]*Upload   // by key
	reading map[string]int       // how many readers each hash has
	// fetching has the downloads that are to be kept, and whether the file of each has been erased since it began.
	fetching map[*fileDownload]bool
}

func (f *keptFile) chunkKey(offset int64) string {
	return PagePrefix + "~" + kindFile + "/" + f.name + "/" + strconv.FormatInt(offset/chunkBytes, 10)
}

func (f *keptFile) chunkKeys(yield func(string) bool) {
	for offset := int64(0); offset < f.Size && yield(f.chunkKey(offset)); offset += chunkBytes {
	}
}

func (c *Client) saveFile(f *keptFile) { c.saveJSON(kindFile+"/"+f.name, f) }

func (c *Client) deleteFile(f *keptFile) {
	for key := range f.chunkKeys {
		c.unsaved[key] = nil
	}
	if c.unsaved[kindFile+"/"+f.name] = nil; c.kept[f.Hash] == f {
		delete(c.kept, f.Hash)
	}
}

// loadFile deletes one that an earlier launch did not finish.
func (l loader) loadFile(name string, data []byte) error {
	f := &keptFile{name: name}
	err := json.Unmarshal(data, f)
	if err == nil && f.Hash != "" {
		l.kept[f.Hash] = f
	} else if err == nil && !l.writing[name] {
		l.deleteFile(f)
	}
	return err
}

// AddFile stores a file on the device, and returns the reference to put in a field of type file. The media type may be empty.
// Once an edit has named the file and has its verdict, the file is uploaded to that edit's space: see [Client.Uploads].
// One that no edit ever names stays until [Client.DiscardFile].
func (c *Client) AddFile(content io.Reader, mediaType string) (ref string, err error) {
	made := schema.FileRef{Hash: hex.EncodeToString(make([]byte, sha256.Size)), MediaType: mediaType}
	if _, ok := schema.ParseFileRef(made.String()); !ok {
		return "", fmt.Errorf("%q is not a media type that a reference can have", mediaType)
	}
	user := locked(c, &c.config.User) // the device may change hands while the content is read
	err = c.storeFile(content, func(f *keptFile) error {
		if made.Hash, made.Size = f.Hash, f.Size; user == nobody {
			return ErrSignedOut
		}
		f.Adders, f.MediaType = withName(f.Adders, user), mediaType
		return nil
	})
	if err != nil {
		return "", err
	}
	return made.String(), nil
}

func withName(names []string, name string) []string {
	return append(withoutName(names, name), name)
}

func withoutName(names []string, name string) []string {
	return slices.DeleteFunc(names, func(other string) bool { return other == name })
}

// storeFile writes a file in several commits. In the last it has a function say why the file is kept.
func (c *Client) storeFile(content io.Reader, claim func(*keptFile) error) (err error) {
	f, sum := &keptFile{name: rand.Text()}, sha256.New()
	for isWhole := false; err == nil && !isWhole; {
		chunks := map[string][]byte{}
		for err == nil && !isWhole && len(chunks) < chunksPerCommit {
			var chunk []byte
			if chunk, err = io.ReadAll(io.LimitReader(content, chunkBytes)); len(chunk) > 0 {
				chunks[f.chunkKey(f.Size)] = chunk
			}
			sum.Write(chunk)
			f.Size, isWhole = f.Size+int64(len(chunk)), len(chunk) < chunkBytes
		}
		err = cmp.Or(err, c.commitChunks(f, chunks))
	}
	hash := hex.EncodeToString(sum.Sum(nil))
	if err == nil {
		err = c.update(func() error { return c.finishFile(f, hash, claim) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.writing, f.name)
	// The last commit may have been made although it failed, and have replaced the only other copy.
	if kept := c.kept[hash]; err != nil && c.closed.Err() == nil && (kept == nil || kept.name != f.name) {
		c.deleteFile(f)
		_ = c.commitBesideReserve() // or else a later commit does
	}
	return err
}

// commitChunks leaves the reserve alone, as a new edit does.
func (c *Client) commitChunks(f *keptFile, chunks map[string][]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := cmp.Or(context.Cause(c.closed), c.setReserve(true)); err != nil {
		return err
	} else if !c.isSealed {
		return errors.New("the storage is of an earlier release, and has had no room to be converted")
	}
	c.writing[f.name] = true
	write := func() error {
		c.needFormat()
		c.saveFile(f)
		maps.Copy(c.unsaved, chunks)
		err := c.commitBesideReserve()
		for key := range chunks {
			delete(c.unsaved, key)
		}
		delete(c.unsaved, kindFile+"/"+f.name)
		return err
	}
	err := write()
	if err != nil && c.trimCache(0) && c.commitBesideReserve() == nil {
		return write()
	}
	return err
}

// finishFile has the new copy take the place of any other, which may be damaged.
func (c *Client) finishFile(f *keptFile, hash string, claim func(*keptFile) error) error {
	whole, old := &keptFile{name: f.name, Hash: hash, Size: f.Size, Used: time.Now().UnixMilli()}, c.kept[hash]
	if old != nil {
		whole.Adders, whole.Spaces = slices.Clone(old.Adders), slices.Clone(old.Spaces)
	}
	if err := claim(whole); err != nil {
		return err
	} else if old != nil {
		c.deleteFile(old)
	}
	c.trimCache(max(1, cmp.Or(c.config.FileCacheBytes, defaultFileCache)-whole.Size))
	c.kept[hash] = whole
	c.saveFile(whole)
	return nil
}

// isCached reports whether the device could do without a file.
func (c *Client) isCached(f *keptFile) bool { return len(f.Adders) == 0 && !c.unsentFiles()[f.Hash] }

// unsentFiles returns the hashes of those that have uploads.
func (c *Client) unsentFiles() map[string]bool {
	hashes := make(map[string]bool, len(c.uploads))
	for _, u := range c.uploads {
		hashes[u.file().Hash] = true
	}
	return hashes
}

// cachedFiles returns those that the device could do without, the last used first.
func (c *Client) cachedFiles() []*keptFile {
	unsent := c.unsentFiles()
	cached := slices.DeleteFunc(slices.Collect(maps.Values(c.kept)), func(f *keptFile) bool { return unsent[f.Hash] || len(f.Adders) > 0 })
	slices.SortFunc(cached, func(a, b *keptFile) int { return cmp.Compare(b.Used, a.Used) })
	return cached
}

// trimCache deletes the cached files that have gone unused for longest, until the rest take at most so many bytes. It reports whether there were any.
// One that is being read goes only if the whole cache must.
func (c *Client) trimCache(bytes int64) (had bool) {
	isForRoom := bytes == 0
	for _, f := range c.cachedFiles() {
		if bytes -= f.Size; bytes < 0 && (isForRoom || c.reading[f.Hash] == 0) {
			c.deleteFile(f)
			had = true
		}
	}
	return had
}

// DiscardFile deletes the device's copy of a file, and gives up its upload, as far as those are the user's.
func (c *Client) DiscardFile(ref string) error {
	file, err := parseRef(ref)
	if err != nil {
		return err
	}
	return c.update(func() error {
		c.dropUploads(func(u *Upload) bool { return u.User == c.config.User && u.file().Hash == file.Hash })
		if f := c.kept[file.Hash]; f != nil {
			f.Adders = withoutName(f.Adders, c.config.User)
			if c.saveFile(f); c.isCached(f) {
				c.deleteFile(f)
			}
		}
		return nil
	})
}

func parseRef(ref string) (schema.FileRef, error) {
	file, ok := schema.ParseFileRef(ref)
	if !ok {
		return file, fmt.Errorf("%q is not a reference to a file", ref)
	}
	return file, nil
}

// dropFilesOf is for a space that leaves the device, which would hear of no erasure there.
func (c *Client) dropFilesOf(space string) {
	for _, f := range c.kept {
		if slices.Contains(f.Spaces, space) {
			c.release(f, space)
		}
	}
}

// eraseFile is for a file that a space has erased.
func (c *Client) eraseFile(space, hash string) {
	c.erasing = c.erasing || c.identity.Format == format // it may have had the file once
	for _, u := range c.uploads {
		if u.Space == space && u.file().Hash == hash {
			c.settleUpload(u, false)
		}
	}
	if f := c.kept[hash]; f != nil {
		c.release(f, space)
	}
	c.dropStartsOf(hash, "")
	for d := range c.fetching {
		if d.space.name == space && d.file.Hash == hash {
			c.fetching[d] = true
		}
	}
}

// release deletes a file, unless there is another reason for it than one space.
func (c *Client) release(f *keptFile, space string) {
	f.Spaces = withoutName(f.Spaces, space)
	if c.saveFile(f); len(f.Spaces) == 0 && c.isCached(f) {
		c.deleteFile(f)
	}
}

// A fileReader reads whichever copy of a file the device has, so a new one may take the place of another meanwhile.
type fileReader struct {
	client *Client
	hash   string
}

var errFileGone = errors.New("the device's copy of the file is damaged, or has been deleted")

func (r fileReader) ReadAt(b []byte, offset int64) (n int, _ error) {
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	f := r.client.kept[r.hash]
	if f == nil {
		return 0, cmp.Or(context.Cause(r.client.closed), errFileGone)
	}
	for n < len(b) && offset < f.Size {
		chunk, ok := r.client.page(f.chunkKey(offset))
		if err := context.Cause(r.client.closed); err != nil || !ok {
			return n, cmp.Or(err, errFileGone)
		}
		copied := copy(b[n:], chunk[offset%chunkBytes:])
		n, offset = n+copied, offset+int64(copied)
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}
