package client

import (
	"cmp"
	"errors"
	"io"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A download that is cut off leaves what had come in the cache, as a file of its own: see [keptFile.StartOf]. So that gives way,
// and leaves with its space, as any cached file does. The next download asks only for the rest, and checks the hash of the whole.

var (
	errSpaceLeft  = errors.New("the space has been left")
	errFileErased = errors.New("the file has been erased")
)

// startsOf returns the files that hold the first bytes of another.
func (c *Client) startsOf(hash string) (starts []*keptFile) {
	for _, f := range c.kept {
		if f.StartOf == hash {
			starts = append(starts, f)
		}
	}
	return starts
}

// dropStartsOf spares the one with some hash.
func (c *Client) dropStartsOf(hash, spared string) {
	for _, f := range c.startsOf(hash) {
		if f.Hash != spared && c.isCached(f) {
			c.deleteFile(f)
		}
	}
}

// skipStart has a download that is to be stored begin after any bytes that the device has.
func (d *fileDownload) skipStart() {
	c := d.space.client
	var start schema.FileRef
	c.mu.Lock()
	for _, f := range c.startsOf(d.file.Hash) {
		if f.Size > start.Size && f.Size < d.file.Size {
			start.Hash, start.Size = f.Hash, f.Size
		}
	}
	c.mu.Unlock()
	if d.start = c.openLocal(start); d.start != nil {
		d.received = start.Size
	}
}

// watchForErasure keeps the file out of the cache if it is erased before the result is called.
func (d *fileDownload) watchForErasure() (stop func()) {
	c := d.space.client
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fetching[d] = false
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.fetching, d)
	}
}

// store keeps the file, for which it has a function say why, or else as much as had come when the download was cut off.
func (d *fileDownload) store(claim func(*keptFile) error) error {
	c, content := d.space.client, io.Reader(untilCut{d})
	if d.start != nil {
		content = io.MultiReader(io.TeeReader(d.start, d.sum), content)
	}
	err := c.storeFile(content, func(f *keptFile) error {
		if c.fetching[d] {
			c.erasing = true // its bytes have been written since
			return errFileErased
		} else if !d.isCut {
			c.dropStartsOf(d.file.Hash, "")
			return claim(f)
		} else if !d.space.followed || f.Size == 0 {
			return errSpaceLeft
		}
		c.dropStartsOf(d.file.Hash, f.Hash)
		f.StartOf, f.Spaces = d.file.Hash, withName(f.Spaces, d.space.name)
		return nil
	})
	if d.failure != nil && !d.isCut {
		d.forgetStart()
	}
	return cmp.Or(d.failure, err)
}

// forgetStart has the next download begin with the first byte.
func (d *fileDownload) forgetStart() {
	c := d.space.client
	_ = c.update(func() error { // or else that download does
		c.dropStartsOf(d.file.Hash, "")
		return nil
	})
}

// An untilCut ends where its download is cut off.
type untilCut struct{ *fileDownload }

func (r untilCut) Read(b []byte) (int, error) {
	n, err := r.fileDownload.Read(b)
	if r.isCut {
		return n, io.EOF
	}
	return n, err
}
