package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/upload"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ErrNotArrived says that the space does not have a file, or not yet. It may still be on a colleague's device.
var ErrNotArrived = errors.New("the file has not arrived")

// downloadPatience is how long a download may bring nothing before it goes on at another node.
const downloadPatience = 15 * time.Second

// outagePatience is how long after its last bytes a download goes on trying. It would otherwise fail at each break of its link.
var outagePatience = time.Minute

// outagePause is the wait once every node has failed.
const outagePause = 250 * time.Millisecond

// OpenFile returns a file of the space, from the device or else from the server. A file of a space that is followed then stays in the cache:
// see [Config.FileCacheBytes]. A read fails rather than give other bytes than the reference names. ctx covers the reads too.
func (s *Space) OpenFile(ctx context.Context, ref string) (io.ReadCloser, error) {
	file, err := parseRef(ref)
	if err != nil {
		return nil, err
	} else if local := s.client.openLocal(file); local != nil {
		return local, nil
	}
	d, isFollowed := s.startDownload(ctx, file), locked(s.client, &s.followed)
	if isFollowed {
		defer d.watchForErasure()()
		d.skipStart()
	}
	if err := d.resume(); err != nil || !isFollowed {
		return d.orError(err)
	}
	defer d.Close()
	err = d.store(func(f *keptFile) error {
		if !s.followed {
			return errSpaceLeft
		}
		f.Spaces, f.MediaType = withName(f.Spaces, s.name), file.MediaType
		return nil
	})
	if err != nil && d.failure != nil {
		return nil, d.failure
	} else if local := s.client.openLocal(file); local != nil {
		return local, nil
	}
	again := s.startDownload(ctx, file) // there is no room to keep it, or the server will say that it has been erased
	return again.orError(again.resume())
}

// mayRead reports whether the user has a right to the device's copy of a file.
func (c *Client) mayRead(f *keptFile) bool {
	isOwn := func(u *Upload) bool { return u.file().Hash == f.Hash }
	return slices.Contains(f.Adders, c.config.User) || slices.ContainsFunc(c.ownUploads(), isOwn) ||
		slices.ContainsFunc(f.Spaces, func(name string) bool { return c.space(name).followed && !c.space(name).isHidden() })
}

// openLocal returns nil unless the device has a sound copy.
func (c *Client) openLocal(file schema.FileRef) io.ReadCloser {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.kept[file.Hash]
	if f == nil || !c.mayRead(f) {
		return nil
	}
	for key := range f.chunkKeys {
		if _, ok := c.page(key); !ok {
			return nil
		}
	}
	f.Used = time.Now().UnixMilli()
	c.reading[f.Hash]++
	content := bufio.NewReaderSize(io.NewSectionReader(fileReader{c, f.Hash}, 0, f.Size), chunkBytes)
	return localFile{content, sync.OnceFunc(func() { c.endReading(file.Hash) })}
}

// A localFile keeps its copy in the cache until it is closed.
type localFile struct {
	io.Reader
	end func()
}

func (f localFile) Close() error {
	f.end()
	return nil
}

func (c *Client) endReading(hash string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reading[hash]--; c.reading[hash] == 0 {
		delete(c.reading, hash)
	}
}

// A fileDownload reads a file from the server. It goes on from where it was, until no node has brought any more for a while.
// One that has had no bytes gives up once every node has failed, so a device that is offline says so at once.
type fileDownload struct {
	ctx   context.Context
	space *Space
	// caller is the user who has opened the file.
	caller caller
	file   schema.FileRef
	// seen is zero unless the file is to be passed on from a part: see [Upload.Seen].
	seen lens.Cursor
	http *http.Client

	received int64
	sum      hash.Hash
	node     int
	failures int       // since the last bytes came
	heard    time.Time // when those came
	failure  error
	// isCut says that the failure is the link's or the context's, and ignoresRange that an answer began with the first byte again.
	isCut, ignoresRange bool
	// start is nil unless the device has the first bytes, which count as received.
	start io.ReadCloser

	body  io.ReadCloser
	abort *time.Timer // ends the request if it stalls
}

func (s *Space) startDownload(ctx context.Context, file schema.FileRef) *fileDownload {
	return &fileDownload{ctx: ctx, space: s, caller: s.client.caller(), file: file, http: s.client.httpClient(0), sum: sha256.New()}
}

func (d *fileDownload) orError(err error) (io.ReadCloser, error) {
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// resume asks for the rest of the file.
func (d *fileDownload) resume() error {
	urls := d.space.client.config.Network.URLs
	for {
		isFinal, err := d.request(httpURL(urls[d.node%len(urls)]))
		if err == nil || isFinal {
			return err
		} else if d.hasGivenUp() {
			if d.isCut = !d.ignoresRange; d.ignoresRange {
				d.forgetStart()
			}
			return err
		}
	}
}

func (d *fileDownload) hasGivenUp() bool {
	d.node, d.failures = d.node+1, d.failures+1
	if d.failures <= len(d.space.client.config.Network.URLs) {
		return d.ctx.Err() != nil
	} else if time.Since(d.heard) > outagePatience {
		return true
	}
	select {
	case <-time.After(outagePause):
		return false
	case <-d.ctx.Done():
	case <-d.space.client.closed.Done():
	}
	return true
}

func (d *fileDownload) request(node string) (isFinal bool, _ error) {
	d.endRequest()
	ctx, cancel := context.WithCancel(d.ctx)
	d.abort = time.AfterFunc(downloadPatience, cancel)
	request, err := d.caller.newRequest(ctx, http.MethodGet, node+"/v1/spaces/"+url.PathEscape(d.space.name)+"/files/"+d.file.Hash, nil)
	if err != nil {
		return true, err
	}
	if d.seen.Position != 0 {
		seen, _ := json.Marshal(d.seen) // it holds only whole numbers
		request.Header.Set(wire.SeenHeader, string(seen))
	}
	wanted := http.StatusOK
	if d.received > 0 {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-", d.received))
		wanted = http.StatusPartialContent
	}
	response, err := d.http.Do(request)
	if err != nil {
		return false, err
	} else if d.body = response.Body; response.StatusCode == wanted {
		return false, nil
	}
	d.ignoresRange = response.StatusCode == http.StatusOK
	_, refusal, err := answerOf(response)
	if refusal != nil && refusal.Code == "not_arrived" {
		return true, ErrNotArrived
	} else if refusal != nil {
		return true, &upload.Refusal{Code: refusal.Code, Detail: refusal.Detail}
	}
	return false, cmp.Or(err, errors.New("the download cannot be resumed"))
}

// Read gives the last bytes only once the whole has the right hash.
func (d *fileDownload) Read(b []byte) (int, error) {
	for d.failure == nil && d.received < d.file.Size && len(b) > 0 {
		d.abort.Reset(downloadPatience)
		n, err := d.body.Read(b[:min(int64(len(b)), d.file.Size-d.received)])
		d.abort.Stop()
		d.sum.Write(b[:n])
		if d.received += int64(n); d.received == d.file.Size && hex.EncodeToString(d.sum.Sum(nil)) != d.file.Hash {
			d.failure = errors.New("the bytes that came do not have the file's hash")
		} else if n > 0 {
			d.failures, d.heard = 0, time.Now()
			return n, nil
		} else if err != nil && d.hasGivenUp() {
			d.failure, d.isCut = fmt.Errorf("the download was cut off: %v", err), true
		} else if err != nil {
			d.failure = d.resume()
		}
	}
	if d.failure == nil && d.received == d.file.Size {
		return 0, io.EOF
	}
	return 0, d.failure
}

func (d *fileDownload) endRequest() {
	if d.abort != nil {
		d.abort.Reset(0)
	}
	if d.body != nil {
		_ = d.body.Close() // it has only been read
		d.body = nil
	}
}

func (d *fileDownload) Close() error {
	if d.endRequest(); d.start != nil {
		_ = d.start.Close() // it has only been read
	}
	d.http.CloseIdleConnections()
	d.failure = cmp.Or(d.failure, io.ErrClosedPipe)
	return nil
}
