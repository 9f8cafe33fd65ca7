package client

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

const withPhotos = `{create: jobs, fields: {title: string, photos: {type: array, of: file}}}`

// uploaded returns a device whose job names a file that the server has confirmed.
func uploaded(t *testing.T, storage Storage, content string) (c *Client, s *Space, ref string) {
	c = offline(t, storage, bundleOf(t, 1, withPhotos), here)
	s, ref = c.Space(here), must.Get(c.AddFile(strings.NewReader(content), ""))
	echo(t, c, must.Get(s.Create("jobs", "a", fields{"photos": []any{ref}})))
	c.endUpload(c.Uploads()[0].key(), nil)
	hasUploads(t, c)
	return c, s, ref
}

func hasUploads(t *testing.T, c *Client, refs ...string) {
	t.Helper()
	var got []string
	for _, u := range c.Uploads() {
		got = append(got, u.Ref)
	}
	if strings.Join(got, " ") != strings.Join(refs, " ") {
		t.Errorf("the uploads are %v, want %v", got, refs)
	}
}

func TestAFileThatIsAttachedAgainIsOfferedAgain(t *testing.T) {
	for _, isAddedAgain := range []bool{true, false} {
		c, s, ref := uploaded(t, NewMemory(), "permit")
		if isAddedAgain {
			must.Get(c.AddFile(strings.NewReader("permit"), ""))
		}
		must.Get(s.Create("jobs", "b", fields{"photos": []any{ref}}))
		hasUploads(t, c, ref)
	}
}

func TestAFileThatStaysInItsRecordIsOfferedOnlyIfItIsAddedAgain(t *testing.T) {
	c, s, ref := uploaded(t, NewMemory(), "permit")
	other := must.Get(c.AddFile(strings.NewReader("other"), ""))
	must.Get(s.Update("jobs", "a", fields{"photos": []any{ref, other}}))
	hasUploads(t, c, other)
	must.Get(c.AddFile(strings.NewReader("permit"), ""))
	must.Get(s.Update("jobs", "a", fields{"photos": []any{other, ref}}))
	hasUploads(t, c, other, ref)
}

func TestAfterARestoreADeviceOffersItsFilesAgain(t *testing.T) {
	for _, epoch := range []uint64{firstEpoch + 1, 0} {
		storage := NewMemory()
		c, _, ref := uploaded(t, storage, "photo")
		must.Do(t, (*device)(c).Restored(epoch))
		hasUploads(t, offline(t, storage, bundleOf(t, 1, withPhotos)), ref)
	}
}

func TestAReaderOutlastsAnotherCopyOfItsFileAndAFullCache(t *testing.T) {
	content := strings.Repeat("x", 3*chunkBytes)
	c, s, ref := uploaded(t, NewMemory(), content)
	reader := must.Get(s.OpenFile(t.Context(), ref))
	must.Do(t, c.storeFile(strings.NewReader(content), func(*keptFile) error { return nil })) // as a second download does
	c.config.FileCacheBytes = 1
	must.Get(c.AddFile(strings.NewReader("other"), ""))
	if got, err := io.ReadAll(reader); !bytes.Equal(got, []byte(content)) {
		t.Errorf("it has read %d bytes: %v", len(got), err)
	}
	must.Do(t, reader.Close())
	if must.Get(c.AddFile(strings.NewReader("third"), "")); len(c.kept) != 2 {
		t.Errorf("the device keeps %d files once the reader has closed", len(c.kept))
	}
}

// To look at every upload for each file would take hours here, and the test would never end.
func TestTheCacheIsTrimmedWithOneLookAtEachUpload(t *testing.T) {
	const files = 200_000
	c := offline(t, NewMemory(), bundleOf(t, 1, withPhotos), here)
	for i := range files {
		file := schema.FileRef{Hash: fmt.Sprintf("%064x", i), Size: 1}
		c.kept[file.Hash], c.uploads[file.Hash] = &keptFile{Hash: file.Hash, Size: 1}, &Upload{Ref: file.String()}
	}
	if c.trimCache(0) {
		t.Error("an unsent file was taken for a cached one")
	}
}

func TestAFileThatIsErasedBeforeItsUploadEndsLeavesTheDevice(t *testing.T) {
	c := offline(t, NewMemory(), bundleOf(t, 1, withPhotos), here)
	ref := must.Get(c.AddFile(strings.NewReader("passport"), ""))
	echo(t, c, must.Get(c.Space(here).Create("jobs", "a", fields{"photos": []any{ref}})))
	must.Do(t, c.update(func() error {
		c.eraseFile(here, must.Get(parseRef(ref)).Hash)
		return nil
	}))
	if hasUploads(t, c); c.openLocal(must.Get(parseRef(ref))) != nil {
		t.Error("the device still has the file")
	}
}
