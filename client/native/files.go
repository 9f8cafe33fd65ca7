package native

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
)

func (c *call) addFile() (any, error) {
	c.yield()
	if c.Path == "" {
		return c.client.AddFile(bytes.NewReader(c.Bytes), c.MediaType)
	}
	file, err := os.Open(c.Path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return c.client.AddFile(file, c.MediaType)
}

func (c *call) readFile() (any, error) {
	c.yield()
	content, err := c.space().OpenFile(c.ctx, c.Ref)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	if c.Path == "" {
		return io.ReadAll(content)
	}
	return nil, writeWhole(c.Path, content)
}

// writeWhole never leaves a part of a file at the path.
func writeWhole(path string, content io.Reader) error {
	part, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".part")
	if err != nil {
		return err
	}
	defer os.Remove(part.Name())
	_, err = io.Copy(part, content)
	if err = errors.Join(err, part.Sync(), part.Close()); err != nil {
		return err
	}
	return os.Rename(part.Name(), path)
}

func (c *call) discardFile() (any, error) { return nil, c.client.DiscardFile(c.Ref) }

func uploadsOf(c *call) ([]upload, error) {
	all := []upload{}
	for _, u := range c.client.Uploads() {
		described := upload{Space: u.Space, Ref: u.Ref}
		if u.Refusal != nil {
			described.Refusal = u.Refusal.Error()
		}
		all = append(all, described)
	}
	return all, nil
}
