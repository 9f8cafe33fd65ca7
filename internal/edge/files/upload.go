package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	rows "github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A node saves what it holds of an upload when the connection ends, and also at whichever of these comes first.
const (
	// partBytes bounds the memory of one upload. A smaller file that arrives without a break is written once.
	partBytes = 4 << 20
	// partSilence is shorter than a device's wait on a link that has broken without a word.
	partSilence = time.Second
	// partAge bounds what must be sent again if the node is killed.
	partAge = 5 * time.Second
)

// An Upload is one subject's sending of one file to one space, for as long as one connection lasts.
type Upload struct {
	service *Service
	ctx     context.Context // outlives the connection, so that what has arrived is saved
	space   string
	file    schema.FileRef
	row     rows.File
	// owner begins the names of all the subject's parts of the file, so nobody else can spoil the upload. prefix begins
	// those that it has sent for this size.
	owner, prefix string
	isFirst       bool // it has made the file's row
	// prover is the subject, if it holds a part of the space. isOnlyProof says that the store has the file, so the bytes are only checked.
	prover      string
	isOnlyProof bool

	mu        sync.Mutex
	parts     []part // they cover the first saved bytes, and may overlap
	saved     int64
	held      []byte // the bytes after those
	heldSince time.Time
	tab       budget.Tab
	timer     *time.Timer
	stored    bool
	err       error
}

type part struct{ start, end int64 }

func (u *Upload) nameOf(p part) string { return fmt.Sprintf("%s%d-%d", u.prefix, p.start, p.end) }

// Begin starts an upload, or continues one that this subject began on any node. The caller must close it.
func (s *Service) Begin(ctx context.Context, grant *auth.Grant, account *budget.Account, name string, file schema.FileRef) (*Upload, error) {
	if err := s.check(name, file.Hash); err != nil {
		return nil, err
	} else if !grant.CanPush(name) {
		return nil, model.Forbidden.With("the token does not allow writing to %s", name)
	} else if file.Size > s.FileBytes {
		return nil, model.TooLarge.With("the file has %d bytes, and --quota-file allows %d", file.Size, s.FileBytes)
	} else if err := s.CheckOwner(ctx); err != nil {
		return nil, err
	}
	done, err := account.Turn(ctx, budget.Writes(s.Shards.Of(name)), budget.Edits(1, 1, 0)+4*budget.Query)
	if err != nil {
		return nil, err
	}
	claimed, err := s.claim(ctx, claim{name, file.Hash, uint64(file.Size), cmp.Or(grant.Subject, rows.Nobody), grant.Payer()})
	if done(); err != nil {
		return nil, err
	}
	uploader := sha256.Sum256([]byte(grant.Subject))
	u := &Upload{
		service: s, ctx: context.WithoutCancel(ctx), space: name, file: file, row: claimed.Row,
		owner: fmt.Sprintf("%x-", uploader[:16]), isFirst: claimed.IsNew, tab: budget.Tab{Account: account},
	}
	u.prefix = fmt.Sprintf("%s%d-", u.owner, file.Size)
	if grant.ReadsPart(name) {
		u.prover = grant.Subject
	}
	// If a part were told that the space has a file, anybody with its reference could pass for somebody with its bytes.
	needsProof := func() bool {
		if claimed.IsProved || !s.isBound(grant, name) {
			return false
		}
		answer, _ := s.mayFetch(ctx, grant, account, question{name, file.Hash}, lens.Cursor{}) // in doubt, the bytes are asked for
		return !answer.May
	}
	if !claimed.IsNew {
		err = u.resume(ctx, needsProof)
	}
	if err == nil && u.stored {
		err = s.markStored(ctx, name, &u.row, u.prover)
	} else if err == nil && u.saved == file.Size {
		err = u.finish()
	}
	if err != nil {
		return nil, err
	}
	return u, nil
}

// dropped deletes what an upload has stored for a row that has gone meanwhile, and returns the upload's error.
func (s *Service) dropped(ctx context.Context, row *rows.File) error {
	return cmp.Or(s.deleteFolder(ctx, folderOf(row)), errors.New("the file was removed during its upload"))
}

// resume finds how far the upload has got.
func (u *Upload) resume(ctx context.Context, needsProof func() bool) error {
	ctx, cancel := withStoreTimeout(ctx, 0)
	defer cancel()
	names, err := u.service.Store.List(ctx, folderOf(&u.row))
	if err != nil {
		return u.service.failed(err)
	}
	u.tab.Account.Spend(time.Duration(len(names)) * budget.Frame(0))
	isWhole := slices.Contains(names, wholeName)
	if u.isOnlyProof = isWhole && needsProof(); isWhole && !u.isOnlyProof {
		return cmp.Or(u.service.failed(u.removeParts(ctx, names)), u.checkStored(ctx)) // a node may have died before it removed them
	}
	if u.parts, err = u.tidy(ctx, names); len(u.parts) > 0 {
		u.saved = u.parts[len(u.parts)-1].end
	}
	return u.service.failed(err)
}

// tidy returns the fewest of the subject's parts that cover the most of the file from its start. The quotas count a file
// once, so it removes the parts that were sent for another size. If connections have sent the same bytes many times over,
// it removes those that are not needed too. An upload that relied on them must begin again.
func (u *Upload) tidy(ctx context.Context, names []string) (cover []part, _ error) {
	var found []part
	var stray []string
	var total, covered int64
	for _, name := range names {
		var p part
		if rest, ours := strings.CutPrefix(name, u.prefix); !ours && strings.HasPrefix(name, u.owner) {
			stray = append(stray, name)
		} else if _, err := fmt.Sscanf(rest, "%d-%d", &p.start, &p.end); ours && err == nil {
			found, total = append(found, p), total+p.end-p.start
		}
	}
	slices.SortFunc(found, func(a, b part) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(b.end, a.end)) })
	for i := 0; i < len(found) && found[i].start <= covered; {
		best := found[i]
		for ; i < len(found) && found[i].start <= covered; i++ {
			if found[i].end > best.end {
				best = found[i]
			}
		}
		if best.end > covered {
			cover, covered = append(cover, best), best.end
		}
	}
	for i := 0; i < len(found) && total > 2*u.file.Size; i++ {
		if !slices.Contains(cover, found[i]) {
			stray = append(stray, u.nameOf(found[i]))
		}
	}
	if len(stray) == 0 {
		return cover, nil
	}
	return cover, u.service.Store.Remove(ctx, folderOf(&u.row), stray...)
}

// checkStored keeps a reference with the wrong size from being confirmed.
func (u *Upload) checkStored(ctx context.Context) error {
	whole, size, err := u.service.OpenStored(ctx, &u.row)
	if err != nil {
		return err
	} else if u.stored = size == u.file.Size; !u.stored {
		err = model.WrongHash.With("the file with that hash has %d bytes, and not %d", size, u.file.Size)
	}
	return cmp.Or(err, whole.Close())
}

// Progress returns how many bytes have arrived, and whether the file is stored. Until it is, the uploader
// must keep its copy.
func (u *Upload) Progress() model.Upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.stored {
		return model.Upload{Received: u.file.Size, Stored: true}
	}
	return model.Upload{Received: u.saved + int64(len(u.held))}
}

// Write takes the next bytes. With the last of them it stores the file. After an error the upload must begin again.
func (u *Upload) Write(ctx context.Context, data []byte) error {
	if err := u.tab.Account.PaceBulk(ctx, budget.Frame(len(data))); err != nil {
		return err
	}
	u.service.Yield(ctx)
	u.service.bytes.WithLabelValues("in").Add(float64(len(data)))
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.err == nil && !u.stored {
		u.err = u.write(data)
	}
	return u.err
}

func (u *Upload) write(data []byte) error {
	size := len(u.held) + len(data)
	if u.saved+int64(size) > u.file.Size {
		return model.BadRequest.With("more than the file's %d bytes have arrived", u.file.Size)
	}
	if len(u.held) == 0 {
		u.heldSince = time.Now()
	}
	if size > cap(u.held) {
		room := max(size, int(min(int64(4*size), partBytes, u.file.Size-u.saved)))
		if err := u.tab.Add(room - cap(u.held)); err != nil {
			return err
		}
		u.held = append(make([]byte, 0, room), u.held...)
	}
	u.held = append(u.held, data...)
	switch wait := min(partSilence, partAge-time.Since(u.heldSince)); {
	case u.saved+int64(size) == u.file.Size:
		return u.finish()
	case size+len(data) > partBytes || wait <= 0:
		return u.save()
	case u.timer == nil:
		u.timer = time.AfterFunc(wait, func() { _ = u.Save() }) // the next Write reports a failure
	default:
		u.timer.Reset(wait)
	}
	return nil
}

// Save puts in the store what has arrived, so that another connection can continue from there.
func (u *Upload) Save() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.err == nil {
		u.err = u.save()
	}
	return u.err
}

func (u *Upload) save() error {
	if len(u.held) == 0 {
		return nil
	}
	p := part{u.saved, u.saved + int64(len(u.held))}
	ctx, cancel := withStoreTimeout(u.ctx, p.end-p.start)
	defer cancel()
	done, err := u.tab.Account.TurnToStore(ctx, p.end-p.start)
	if err != nil {
		return err
	}
	defer done()
	u.tab.Account.Spend(4 * budget.Query)
	name, hash := folderOf(&u.row)+"/"+u.nameOf(p), fmt.Sprintf("%x", sha256.Sum256(u.held))
	if err := u.service.Store.Put(ctx, name, bytes.NewReader(u.held), p.end-p.start, hash); err != nil {
		return u.service.failed(err)
	}
	u.parts, u.saved, u.held = append(u.parts, p), p.end, u.held[:0]
	if row, err := u.service.find(ctx, u.space, u.row.Hash); err == nil && row.Generation != u.row.Generation {
		return u.service.dropped(ctx, &u.row)
	} else if u.isFirst {
		return nil
	}
	names, err := u.service.Store.List(ctx, folderOf(&u.row)) // the subject's other connections may be saving too
	if u.tab.Account.Spend(time.Duration(len(names)) * budget.Frame(0)); err == nil {
		_, err = u.tidy(ctx, names)
	}
	return u.service.failed(err)
}

// finish joins the parts and what is held into the whole file.
func (u *Upload) finish() error {
	s, folder := u.service, folderOf(&u.row)
	ctx, cancel := withStoreTimeout(u.ctx, u.file.Size)
	defer cancel()
	done, err := u.tab.Account.TurnToStore(ctx, u.file.Size)
	if err != nil {
		return err
	}
	saved := &partReader{ctx: ctx, upload: u, parts: u.parts}
	if whole := io.MultiReader(saved, bytes.NewReader(u.held)); u.isOnlyProof {
		err = s.checkHash(&u.row, whole, u.file.Size, func(checked io.Reader) error {
			_, err := io.Copy(io.Discard, checked)
			return err
		})
	} else {
		err = s.PutStored(ctx, &u.row, whole, u.file.Size)
	}
	saved.close()
	done()
	u.held = nil
	if err == nil || is(err, model.WrongHash) {
		var names []string
		var failure error
		if len(u.parts) > 0 {
			names, failure = s.Store.List(ctx, folder)
		}
		err = cmp.Or(s.failed(cmp.Or(failure, u.removeParts(ctx, names))), err)
	}
	if err != nil {
		return err
	}
	if err := s.markStored(ctx, u.space, &u.row, u.prover); err != nil {
		return err
	}
	u.stored = true
	s.events.WithLabelValues("stored").Inc()
	return nil
}

// removeParts removes those of some objects that are the subject's parts, from whichever connection.
func (u *Upload) removeParts(ctx context.Context, names []string) error {
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, u.owner) }); len(names) == 0 {
		return nil
	}
	return u.service.Store.Remove(ctx, folderOf(&u.row), names...)
}

// Close saves what has arrived, if it can, and gives back the upload's memory.
func (u *Upload) Close() {
	_ = u.Save() // the uploader will be asked for those bytes again
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.timer != nil {
		u.timer.Stop()
	}
	u.held, u.err = nil, context.Canceled
	u.tab.Settle()
}

// A partReader reads saved parts as one stream, with one of them open at a time.
type partReader struct {
	ctx    context.Context
	upload *Upload

	mu    sync.Mutex // an HTTP client may still be reading when its request has failed
	parts []part
	at    int64
	open  io.ReadSeekCloser
}

func (r *partReader) Read(p []byte) (n int, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.parts) == 0 {
		return 0, io.EOF
	}
	u, next := r.upload, r.parts[0]
	if err := u.tab.Account.PaceBulk(r.ctx, budget.Download(int(min(int64(len(p)), next.end-r.at)))); err != nil {
		return 0, err
	}
	if r.open == nil {
		if r.open, _, err = u.service.Store.Open(r.ctx, folderOf(&u.row)+"/"+u.nameOf(next)); err == nil && r.at > next.start {
			_, err = r.open.Seek(r.at-next.start, io.SeekStart)
		}
		if err != nil {
			return 0, err
		}
	}
	n, err = r.open.Read(p[:min(int64(len(p)), next.end-r.at)])
	if r.at += int64(n); err == io.EOF { // if that is early, the part is damaged, and the hash will be wrong
		clear(p[n:])
		missing := min(next.end-r.at, int64(len(p)-n))
		n, r.at, err = n+int(missing), r.at+missing, nil
	}
	if r.at == next.end {
		err, r.open, r.parts = r.open.Close(), nil, r.parts[1:]
	}
	return n, err
}

func (r *partReader) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.parts = nil; r.open != nil {
		_ = r.open.Close() // it was only read
	}
}
