package api

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// fileStepBytes is how much of a file a request holds besides what its upload does.
const fileStepBytes = 64 << 10

// FileSocket serves the WebSocket on which devices send and fetch files. It counts as one open request.
func (s *Server) FileSocket() http.Handler {
	return s.GuardSocket(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		go func() {
			select {
			case <-s.draining:
				cancel()
			case <-ctx.Done():
			}
		}()
		s.Files.ServeSocket(ctx, w, r, func(token string) (*auth.Grant, *budget.Account, func(), error) {
			r.Header.Set("Authorization", "Bearer "+token)
			c := &call{r: r, ctx: ctx}
			leave, err := s.admit(signedIn, c)
			if err != nil {
				return nil, nil, nil, err
			}
			if c.grant.Admin {
				s.audit(reader, c, nil)
			}
			if err := s.formed(func(*call) error { return nil })(c); err != nil {
				leave()
				return nil, nil, nil, err
			}
			return c.grant, c.tab.Account, leave, nil
		})
	}))
}

// uploadFile takes some or all of a file. A request with no body says how far the upload has got.
func (s *Server) uploadFile(c *call) error {
	size := c.query.Get("size")
	if size == "" && !c.query.Has("offset") {
		size = strconv.FormatInt(c.r.ContentLength, 10)
	}
	file, ok := schema.ParseFileRef("sha256:" + c.r.PathValue("hash") + ":" + size + ":" + c.query.Get("type"))
	offset, err := strconv.ParseUint("0"+c.query.Get("offset"), 10, 63)
	if !ok || err != nil {
		return model.BadRequest.With("give the file's SHA-256 hash in lowercase hexadecimal, its size and any offset in bytes, and any type in ASCII")
	}
	if err := c.tab.Add(fileStepBytes); err != nil {
		return err
	}
	upload, err := s.Files.Begin(c.ctx, c.grant, c.tab.Account, c.r.PathValue("space"), file)
	if err != nil {
		return err
	}
	defer upload.Close()
	progress := upload.Progress()
	if int64(offset) > progress.Received {
		problem := model.FileGap.With("only %d bytes have arrived: send from there", progress.Received)
		problem.Next = uint64(progress.Received)
		return problem
	}
	body, step := steadyBody{c}, make([]byte, fileStepBytes)
	_, err = io.CopyN(io.Discard, body, progress.Received-int64(offset))
	for err == nil {
		var n int
		if n, err = body.Read(step); n > 0 {
			if err := upload.Write(c.ctx, step[:n]); err != nil {
				return err
			}
		}
	}
	if err != io.EOF {
		return cmp.Or(c.stillAllowed(), error(model.BadRequest.With("the body cannot be read: %v", err)))
	} else if err := upload.Save(); err != nil {
		return err
	}
	progress = upload.Progress()
	progress.Ref = file.String()
	return c.reply(progress)
}

func (s *Server) file(c *call) error {
	var seen lens.Cursor
	if text := c.r.Header.Get(wire.SeenHeader); text != "" && json.Unmarshal([]byte(text), &seen) != nil {
		return model.BadRequest.With("%s must be a JSON object with an epoch and a position", wire.SeenHeader)
	}
	content, _, err := s.Files.OpenFor(c.ctx, c.grant, c.tab.Account, c.r.PathValue("space"), c.r.PathValue("hash"), seen)
	if err != nil {
		return err
	}
	return s.serveFile(c, content)
}

// serveFile sends bytes that a user chose, so it tells a browser never to show them as a page of this origin.
func (s *Server) serveFile(c *call, content io.ReadSeekCloser) error {
	defer content.Close()
	if err := c.tab.Add(fileStepBytes); err != nil {
		return err
	}
	header := c.w.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Disposition", "attachment")
	header.Set("ETag", `"`+c.r.PathValue("hash")+`"`)
	http.ServeContent(fileWriter{c.w, s, c}, c.r, "", time.Time{}, content)
	return nil
}

// A fileWriter charges a download to its subject as it goes.
type fileWriter struct {
	http.ResponseWriter
	server *Server
	call   *call
}

func (w fileWriter) Write(data []byte) (int, error) {
	if err := w.call.stillAllowed(); err != nil {
		return 0, err
	} else if err := w.server.Files.Sending(w.call.ctx, w.call.tab.Account, len(data)); err != nil {
		return 0, err
	}
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
	return w.ResponseWriter.Write(data)
}

// storedFile returns the row that a backup's request names.
func (c *call) storedFile() (*rows.File, error) {
	generation, err := strconv.ParseUint(c.query.Get("generation"), 10, 64)
	if hash := c.r.PathValue("hash"); err == nil && schema.IsHash(hash) {
		return &rows.File{Hash: hash, Generation: generation}, nil
	}
	return nil, model.BadRequest.With("give the file's hash and its generation, as the backup of its shard has them")
}

func (s *Server) backupFile(c *call) error {
	row, err := c.storedFile()
	if err != nil {
		return err
	}
	name := c.query.Get("storedIn")
	if row.Stored = name != ""; row.Stored && wire.CheckSpace(name) != nil {
		return model.BadRequest.With("storedIn must be the name of a space")
	}
	content, err := s.Files.OpenToBackUp(c.ctx, name, row)
	if err != nil {
		return err
	}
	return s.serveFile(c, content)
}

func (s *Server) restoreFile(c *call) error {
	row, err := c.storedFile()
	size, badSize := strconv.ParseUint(c.query.Get("size"), 10, 63)
	if err != nil {
		return err
	} else if badSize != nil {
		return model.BadRequest.With("give the file's size")
	}
	return s.readLongBody(c, func(ctx context.Context, body io.Reader) error { return s.Files.PutStored(ctx, row, body, int64(size)) })
}

// adoptFiles makes this node's file store the cluster's.
func (s *Server) adoptFiles(c *call) error {
	if err := c.decode(&struct{}{}); err != nil {
		return err
	}
	adopted, err := s.Lasting.AdoptStore(c.ctx, c.grant)
	s.Logger.Info("an operator asked to adopt this node's file store", "by", c.grant.Subject, "error", err)
	if err != nil {
		return err
	}
	return c.reply(adopted)
}
