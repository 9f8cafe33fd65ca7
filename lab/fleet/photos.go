package fleet

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-sync/shapeshift/client/upload"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/report"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/scenario"
	"github.com/shapeshift-sync/shapeshift/lab/fleet/workload"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A photo is some steps of one run of random bytes, and then a mark of its own. So every photo is new to the
// servers and does not compress, while the generator neither keeps nor hashes its bytes.
const (
	photoStep      = 4 << 10
	photoMarkBytes = 8
	// maxPhotoGrowth is the most that a photo exceeds the mean size by.
	maxPhotoGrowth = 16
	// One photo in photosReadBack is downloaded when the run is checked. The servers are asked for the size of the others.
	photosReadBack = 8
)

// An album makes a run's photos, and remembers those that the servers have confirmed.
type album struct {
	scenario.Photos
	ctx    context.Context // of the uploads
	film   []byte
	hashes []hash.Cloner // of each number of steps of the film
	unsent atomic.Int64

	mu     sync.Mutex
	stored []photo
}

type photo struct {
	space *space
	steps int
	mark  uint64
}

// A roll is one device's photos that the servers do not have yet. It is guarded by device.mu.
type roll struct {
	photos []photo
	// edits has, for each of them, how many edits the device had made once it had attached it.
	edits         []int
	made, decided int
	sending       bool
}

func newAlbum(ctx context.Context, settings scenario.Photos) *album {
	a := &album{Photos: settings, ctx: ctx}
	if a.Every == 0 {
		return a
	}
	a.film = make([]byte, maxPhotoGrowth*a.Bytes/photoStep*photoStep)
	_, _ = rand.NewChaCha8([32]byte{}).Read(a.film) // it cannot fail
	sum := sha256.New().(hash.Cloner)
	for at := 0; at <= len(a.film); at += photoStep {
		a.hashes = append(a.hashes, clone(sum))
		sum.Write(a.film[at:min(at+photoStep, len(a.film))])
	}
	return a
}

func clone(sum hash.Cloner) hash.Cloner {
	copied, _ := sum.Clone() // SHA-256 always can
	return copied
}

func (p photo) size() int64 { return int64(p.steps*photoStep + photoMarkBytes) }

func (a *album) ref(p photo) schema.FileRef {
	sum := clone(a.hashes[p.steps])
	sum.Write(binary.BigEndian.AppendUint64(nil, p.mark))
	return schema.FileRef{Hash: hex.EncodeToString(sum.Sum(nil)), Size: p.size(), MediaType: "image/jpeg"}
}

// An exposure reads the bytes of a photo.
type exposure struct{ film, mark []byte }

func (e exposure) ReadAt(p []byte, at int64) (int, error) {
	n := copy(p, e.film[min(int(at), len(e.film)):])
	return n + copy(p[n:], e.mark[max(int(at)+n-len(e.film), 0):]), nil
}

// takePhoto returns an edit that attaches a new photo, if the next edit is to be one. The caller holds d.mu.
func (d *device) takePhoto(editor *workload.Editor, l *lane, due time.Duration) *wire.Edit {
	a := d.run.album
	if d.roll.made++; a.Every == 0 || due == beforehand || editor.Rand.IntN(a.Every) != 0 {
		return nil
	}
	steps := int(float64(a.Bytes)*scenario.LogNormal(editor.Rand, a.Spread)/photoStep + 0.5)
	p := photo{l.space, min(steps, len(a.hashes)-1), rand.Uint64()} // not seeded: each run's are new
	edit := editor.Attach(&l.hand, a.ref(p).String())
	if edit != nil {
		d.roll.photos, d.roll.edits = append(d.roll.photos, p), append(d.roll.edits, d.roll.made)
		a.unsent.Add(1)
	}
	return edit
}

// hasPhotoToSend follows the SDK: a photo waits for its edit's verdict, and for the backlog. The caller holds d.mu.
func (d *device) hasPhotoToSend() bool {
	return len(d.roll.photos) > 0 && d.roll.edits[0] <= d.roll.decided && d.backlogLeft == 0
}

// developPhotos takes note of so many more verdicts. The caller holds d.mu.
func (d *device) developPhotos(verdicts int) {
	if d.roll.decided += verdicts; !d.roll.sending && d.hasPhotoToSend() {
		d.roll.sending = true
		go d.sendPhotos(&upload.Sender{Network: d.network})
	}
}

func (d *device) sendPhotos(sender *upload.Sender) {
	defer sender.Close()
	a := d.run.album
	for photos := d.takeDuePhotos(); len(photos) > 0; photos = d.takeDuePhotos() {
		files := make([]upload.File, len(photos))
		for i, p := range photos {
			content := exposure{a.film[:p.steps*photoStep], binary.BigEndian.AppendUint64(nil, p.mark)}
			files[i] = upload.File{Space: p.space.name, Ref: a.ref(p), Content: content}
		}
		if sender.SendAll(a.ctx, files, func(i int, refusal error) { d.notePhoto(photos[i], refusal) }) != nil {
			return
		}
	}
}

// takeDuePhotos returns the photos that may be sent now. If there are none, the caller must stop sending.
func (d *device) takeDuePhotos() (due []photo) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.hasPhotoToSend() {
		due, d.roll.photos, d.roll.edits = append(due, d.roll.photos[0]), d.roll.photos[1:], d.roll.edits[1:]
	}
	d.roll.sending = len(due) > 0
	return due
}

func (d *device) notePhoto(p photo, refusal error) {
	a := d.run.album
	defer a.unsent.Add(-1)
	if refusal != nil {
		d.run.meter.fail("P16", "a photo of device %d was refused: %v", d.index, refusal)
		return
	}
	a.mu.Lock()
	a.stored = append(a.stored, p)
	a.mu.Unlock()
	d.run.meter.update(func(r *report.Report) { r.Photos, r.PhotoBytes = r.Photos+1, r.PhotoBytes+p.size() })
}

// awaitPhotos waits until the servers have every photo, or ctx ends.
func (r *run) awaitPhotos(ctx context.Context) {
	if await(ctx, func() bool { return r.album.unsent.Load() == 0 }); r.album.unsent.Load() > 0 {
		r.meter.fail("P13", "%d photos were never uploaded", r.album.unsent.Load())
	}
}

// checkPhotos looks for each photo that the servers have confirmed, at any node.
func (r *run) checkPhotos(ctx context.Context, nextAPI func() *admin.Client) error {
	r.album.mu.Lock()
	defer r.album.mu.Unlock()
	return each(ctx, r.album.stored, checkingSpaces, func(ctx context.Context, p photo) error {
		ref, method, sum := r.album.ref(p), http.MethodHead, sha256.New()
		if p.mark%photosReadBack == 0 {
			method = http.MethodGet
		}
		response, err := nextAPI().Do(ctx, method, fmt.Sprintf("/v1/spaces/%s/files/%s", p.space.name, ref.Hash), nil)
		if err == nil {
			defer response.Body.Close()
			_, err = io.Copy(sum, response.Body)
		}
		if err != nil || response.ContentLength != ref.Size || method == http.MethodGet && hex.EncodeToString(sum.Sum(nil)) != ref.Hash {
			r.meter.fail("P16", "%s confirmed the photo %s, and does not give it back (%v)", p.space.name, ref.Hash, err)
		}
		return nil
	})
}
