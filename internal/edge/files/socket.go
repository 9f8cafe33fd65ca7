package files

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	websocket "github.com/shapeshift-sync/shapeshift/internal/edge/socket"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// headBytes bounds the line of JSON in a message, apart from a token.
	headBytes = 2048
	// tokenTimeout is how long a stranger has to show a token. silenceTimeout bounds every later message, either way.
	tokenTimeout, silenceTimeout = 10 * time.Second, time.Minute
	// stillWorkingEvery is how often a device that waits for an answer is sent an empty message.
	stillWorkingEvery = time.Second
)

// buffers are for messages. A socket holds one only while it reads and answers a request.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A Door judges the token of a device. If it lets the device in, it returns its account, and a function
// to call when the device has left.
type Door func(token string) (_ *auth.Grant, _ *budget.Account, leave func(), _ error)

// A socket is one device's connection for files. The device decides how much is in flight, in both
// directions, so that files never build a queue in front of its edits.
type socket struct {
	*Service
	conn    *websocket.Conn
	sending sync.Mutex
	grant   *auth.Grant
	account *budget.Account
	leave   func()

	upload   *Upload
	download download
	overlapping
}

// A download is the file that was last read, kept open for the request that follows on.
type download struct {
	io.ReadSeekCloser
	space, hash string
	at, size    int64
}

// ServeSocket serves one device until its connection or ctx ends.
func (s *Service) ServeSocket(ctx context.Context, w http.ResponseWriter, r *http.Request, door Door) {
	conn, err := websocket.Accept(w, r) // the API judges origins
	if err != nil {
		return
	}
	c := &socket{Service: s, conn: conn, leave: func() {}, overlapping: newOverlapping()}
	defer func() {
		c.endUpload()
		c.endDownload()
		c.close()
		c.storing.Wait()
		c.leave()
	}()
	if c.exchange(ctx, tokenTimeout, auth.MaxTokenBytes, func(request wire.FileRequest, _ []byte, reply *bytes.Buffer) (err error) {
		if request.Token == nil {
			return model.NeedsAuth.With("the first request must have a token")
		}
		// A device that was told "stored" by the wrong cluster would give up its copy.
		if request.Cluster != 0 && request.Cluster != s.Shards.Translator().Catalog().Cluster() {
			return model.Unavailable.With("this node is not, or not yet, of the cluster that the device's data is from")
		}
		grant, account, leave, err := door(*request.Token)
		if err == nil {
			c.grant, c.account, c.leave = grant, account, leave
			reply.Write(wire.AppendFileHead(nil, wire.FileAnswer{Overlaps: true}))
		}
		return err
	}) != nil {
		return
	}
	if c.grant == nil {
		defer time.AfterFunc(tokenTimeout, c.close).Stop()
		conn.SayGoodbye()
		conn.Linger() // so that the device gets its answer
		return
	}
	for c.exchange(ctx, silenceTimeout, wire.MaxFilePart, func(request wire.FileRequest, data []byte, reply *bytes.Buffer) error {
		err := c.handle(ctx, request, data, reply)
		if err != nil && c.pieces != nil && request.Get == "" { // or the bytes behind these would leave a hole in the file
			c.endUpload()
		}
		return err
	}) == nil {
	}
}

func (c *socket) close() { _ = c.conn.Close() }

var errTooLong = errors.New("the message is too long")

// exchange reads one request, which may have so many bytes besides its head, and answers it. handle may write a whole
// answer over the request's bytes.
func (c *socket) exchange(ctx context.Context, wait time.Duration, most int, handle func(wire.FileRequest, []byte, *bytes.Buffer) error) error {
	reading, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	arrived := context.AfterFunc(reading, c.close)
	defer arrived()
	message, err := c.conn.Next()
	if err != nil {
		return err
	}
	if c.account != nil {
		if err := c.account.Buffer(reading, wire.MaxFilePart); err != nil {
			return err
		}
		defer c.account.Release(wire.MaxFilePart)
	}
	buffer := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(io.LimitReader(message, int64(most+headBytes+1))); err != nil {
		return err
	} else if buffer.Len() > most+headBytes {
		return errTooLong
	}
	arrived()
	request, data, err := wire.ReadFileMessage[wire.FileRequest](buffer.Bytes())
	if err != nil {
		return err
	}

	buffer.Reset()
	stop := c.sayStillWorking(ctx)
	err = handle(request, data, buffer)
	stop()
	if err != nil {
		return c.send(ctx, wire.AppendFileHead(nil, answerTo(err)))
	} else if buffer.Len() == 0 {
		buffer.Write(wire.AppendFileHead(nil, wire.FileAnswer{}))
	}
	return c.send(ctx, buffer.Bytes())
}

// answerTo returns the answer to a request that has failed.
func answerTo(err error) wire.FileAnswer {
	if problem, ok := errors.AsType[*model.Problem](err); ok {
		return wire.FileAnswer{Code: problem.Code, Detail: problem.Detail}
	}
	return wire.FileAnswer{Code: model.Unavailable.Code, Detail: err.Error()}
}

func (c *socket) send(ctx context.Context, message []byte) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, c.close)()
	c.sending.Lock()
	defer c.sending.Unlock()
	left, err := c.conn.Send(message)
	if left != nil {
		<-left
	}
	return err
}

// sayStillWorking keeps a device from giving up while, say, a large file is joined.
func (c *socket) sayStillWorking(ctx context.Context) (stop func()) {
	stopped := make(chan struct{})
	timer := time.AfterFunc(stillWorkingEvery, func() {
		for tick := time.Tick(stillWorkingEvery); c.send(ctx, nil) == nil; {
			select {
			case <-stopped:
				return
			case <-tick:
			}
		}
	})
	return func() {
		timer.Stop()
		close(stopped)
	}
}

func (c *socket) handle(ctx context.Context, request wire.FileRequest, data []byte, reply *bytes.Buffer) (err error) {
	if err := c.account.PaceBulk(ctx, budget.Frame(0)); err != nil {
		return err
	} else if err := c.grant.Revoked(); err != nil {
		return model.NeedsAuth.With("%v", err)
	} else if expires := c.grant.Expires; !expires.IsZero() && time.Now().After(expires) {
		return model.NeedsAuth.With("the token has expired")
	}
	switch file, isFile := schema.ParseFileRef(request.Put); {
	case request.Get != "":
		if err = c.get(ctx, request, reply); err != nil {
			c.endDownload()
		}
		return err
	case isFile && request.ID != 0:
		c.endUpload()
		if err := c.beginNumbered(ctx, request, file); err != nil {
			return err
		}
		fallthrough
	case request.Put == "" && c.pieces != nil:
		err := c.pass(ctx, data)
		reply.Write(wire.AppendFileHead(nil, wire.FileAnswer{Received: c.received}))
		return err
	case isFile:
		c.endUpload()
		c.upload, err = c.Begin(ctx, c.grant, c.account, request.Space, file)
	case request.Put != "" || c.upload == nil:
		return model.BadRequest.With("an upload begins with the reference of its file")
	default:
		err = c.upload.Write(ctx, data)
	}
	if err != nil {
		return err
	}
	progress := c.upload.Progress()
	if progress.Stored {
		c.endUpload()
	}
	reply.Write(wire.AppendFileHead(nil, wire.FileAnswer{Received: progress.Received, Stored: progress.Stored}))
	return nil
}

func (c *socket) get(ctx context.Context, request wire.FileRequest, reply *bytes.Buffer) (err error) {
	d := &c.download
	if !c.grant.CanFollow(request.Space) {
		return model.Forbidden.With("the token does not allow reading %.200s", request.Space)
	} else if request.At < 0 || request.Length < 0 || request.Length > wire.MaxFilePart {
		return model.BadRequest.With("a request may read up to %d bytes", wire.MaxFilePart)
	}
	if d.ReadSeekCloser == nil || d.space != request.Space || d.hash != request.Get || d.at != request.At || d.at == 0 {
		c.endDownload()
		if d.ReadSeekCloser, d.size, err = c.OpenFor(ctx, c.grant, c.account, request.Space, request.Get, request.Seen); err != nil {
			return err
		}
		if d.space, d.hash, d.at = request.Space, request.Get, request.At; 0 < d.at && d.at < d.size {
			if _, err := d.Seek(d.at, io.SeekStart); err != nil {
				return c.failed(err)
			}
		}
	}
	if d.at+int64(request.Length) > d.size {
		return model.BadRequest.With("the file has only %d bytes", d.size)
	} else if err := c.Sending(ctx, c.account, request.Length); err != nil {
		return err
	}
	reply.Write(wire.AppendFileHead(nil, wire.FileAnswer{}))
	if _, err := io.CopyN(reply, d, int64(request.Length)); err != nil {
		return c.failed(err)
	}
	if d.at += int64(request.Length); d.at == d.size {
		c.endDownload()
	}
	return nil
}

func (c *socket) endUpload() {
	if c.pieces != nil {
		close(c.pieces)
		c.pieces = nil
	}
	if c.upload != nil {
		c.upload.Close()
		c.upload = nil
	}
}

func (c *socket) endDownload() {
	if c.download.ReadSeekCloser != nil {
		_ = c.download.Close() // it was only read
	}
	c.download = download{}
}
