package story

import (
	"hash/fnv"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Device is one author's copy of a [Space], with the same logic as a real one. It sends and hears only when it is told to.
type Device struct {
	*pending.Space
	Name string
	// Edits are all that it has made, oldest first. One has a verdict only once the device has heard that.
	Edits []*pending.Edit

	server   *Space
	device   *pending.Device
	launches int
	last     pending.Edit // the writer, number and version of its last edit
	// verdicts are those of the edits that it has sent, until it hears them.
	verdicts map[*pending.Edit]wire.Verdict
}

// NewDevice returns a device that has downloaded the space.
func (s *Space) NewDevice(name string) *Device {
	d := &Device{Name: name, server: s, device: pending.New(s.Translator()), verdicts: map[*pending.Edit]wire.Verdict{}}
	d.device.Author, d.Space = name, d.device.Space(SpaceName)
	d.Pull()
	return d
}

// Translator returns the translator that the device reads with.
func (d *Device) Translator() *lens.Translator { return d.device.Translator() }

// PullCatalog gives the device the server's catalog, and no records.
func (d *Device) PullCatalog() {
	if t := d.server.Translator(); t != d.Translator() {
		d.Copy().Records.(*lens.State).SetTranslator(t)
		d.device.SetTranslator(t)
	}
}

// Pull has the device hear its verdicts, and read the log to its end. After a restore, it takes its verdicts back and downloads afresh.
func (d *Device) Pull() {
	head, old := d.server.Head(), d.Copy()
	if old.Records != nil {
		d.PullCatalog()
	}
	for _, e := range d.Edits {
		if v, ok := d.verdicts[e]; ok {
			d.device.Decide(e, v)
		}
	}
	if clear(d.verdicts); old.Cursor.Epoch != head.Epoch {
		d.download()
		return
	}
	var touched []lens.Key
	for i := range d.server.Log {
		if e := &d.server.Log[i]; e.Position > old.Cursor.Position {
			for step := range e.Read().Steps() {
				old.Records.(*lens.State).Install(step)
				touched = append(touched, step.Key)
			}
		}
	}
	d.Advance(head, touched...)
	d.device.Absorbed()
}

func (d *Device) download() {
	head, records := d.server.Head(), lens.NewState(d.Translator())
	for key, r := range d.server.Public.All {
		records.Put(key, r.Clone())
	}
	for _, e := range d.Edits {
		d.device.Remove(e)
		e.Resend()
	}
	d.device.SetEpoch(head.Epoch)
	d.SetCopy(pending.Copy{Records: records, Cursor: head})
	for _, e := range d.Edits {
		d.device.Add(e)
	}
}

// Unsent returns the first edit that the device has yet to send, or nil. After a restore it pulls first, as it would on connecting.
func (d *Device) Unsent() *pending.Edit {
	if d.Copy().Cursor.Epoch != d.server.Head().Epoch {
		d.Pull()
	}
	for _, e := range d.Edits {
		if _, isSent := d.verdicts[e]; !isSent && e.Verdict == nil {
			return e
		}
	}
	return nil
}

// Send has the server decide an edit. The device hears the verdict when it next pulls. refusal is as for [Space.Submit].
func (d *Device) Send(e *pending.Edit, refusal lens.Code) wire.Verdict {
	d.verdicts[e] = d.server.Submit(d.Name, e, refusal)
	return d.verdicts[e]
}

// Sync sends all that the device has, and then pulls.
func (d *Device) Sync() {
	for e := d.Unsent(); e != nil; e = d.Unsent() {
		d.Send(e, "")
	}
	d.Pull()
}

// Relaunch gives the device's further edits a new writer.
func (d *Device) Relaunch() { d.last.Version = 0 }

// newEdit returns the device's next edit. To change version is to relaunch.
func (d *Device) newEdit(version uint32) *pending.Edit {
	if d.last.Version != version {
		hash := fnv.New64a()
		d.launches++
		hash.Write([]byte(d.Name + "#" + strconv.Itoa(d.launches)))
		d.last = pending.Edit{Space: SpaceName, Writer: hash.Sum64()%value.MaxSafeInt + 1, Version: version}
	}
	d.last.Seq++
	return new(d.last)
}

func (d *Device) queue(e *pending.Edit, err error) (*pending.Edit, error) {
	if err != nil {
		return nil, err
	}
	d.Edits = append(d.Edits, e)
	d.device.Add(e)
	return e, nil
}

// Edit queues an edit, as an app does that saves some changes. from is as for [pending.Space.Save].
// It is a whole copy only if isCopy is set, whatever it repeats of the record.
func (d *Device) Edit(version uint32, named []lens.NamedOp, isCopy bool, from ...*pending.View) (*pending.Edit, error) {
	e := d.newEdit(version)
	_, err := d.Save(e, named, from...)
	for i := range e.Ops {
		e.Ops[i].WholeCopy = isCopy && e.Ops[i].Kind() == lens.Update
	}
	return d.queue(e, err)
}

// Retry queues some ops of a rejected edit again: as many as count, from the first.
func (d *Device) Retry(rejected *pending.Edit, count int) *pending.Edit {
	e := d.newEdit(rejected.Version)
	e.Ops = slices.Concat(d.Space.Retry(rejected)...)[:count]
	e, _ = d.queue(e, nil)
	return e
}

// Settle queues an edit that settles a conflict, for the side that lost or else for the winner.
func (d *Device) Settle(version uint32, record lens.Key, id lens.ConflictID, lost bool) (*pending.Edit, error) {
	e := d.newEdit(version)
	return d.queue(e, d.Keep(e, record, id, lost))
}

// Post has the server decide an edit of an HTTP writer with the device's name, who gives no cursor.
func (d *Device) Post(version uint32, named []lens.NamedOp) (_ wire.Verdict, err error) {
	e := d.newEdit(version)
	author := lower.Author{Version: version, Space: d.server.Public, Seed: e.Writer + e.Seq, Program: true}
	if e.Ops, _, err = lower.Edit(d.server.Translator(), &author, named); err != nil {
		return wire.Verdict{}, err
	}
	return d.server.Submit(d.Name, e, ""), nil
}
