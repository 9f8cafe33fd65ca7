package store

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// outlast makes it seem that the readers which are open have kept erased values for some time.
func (r *rig) outlast(by time.Duration) {
	r.store.nextCompaction.Swap(new(compaction)).ended.Store(new(time.Now().Add(-by)))
}

// A slowLink calls a function before each write, and then passes the bytes on.
type slowLink struct {
	io.Writer
	meanwhile func()
}

func (l slowLink) Write(p []byte) (int, error) {
	l.meanwhile()
	return l.Writer.Write(p)
}

// copySlowly sends the shard as package cluster does, and returns how often the copy went on from a later moment.
func (r *rig) copySlowly(to io.Writer, meanwhile func()) (renewals int) {
	snapshot := must.Get(r.Transfer()).(cluster.Resumable)
	for ; ; renewals++ {
		if _, err := snapshot.WriteTo(slowLink{to, meanwhile}); !errors.Is(err, cluster.ErrOutdated) {
			r.check(errors.Join(err, snapshot.Close()))
			return renewals
		}
		snapshot.Resume(must.Get(r.Transfer()))
	}
}

// setRow writes a row that means nothing to the replica, or deletes it.
func (r *rig) setRow(number int, stored []byte) {
	if k := append(shardKey(r.id, 'Y'), Number(uint64(number))...); stored == nil {
		r.check(r.store.db.Delete(k, pebble.NoSync))
	} else {
		r.check(r.store.db.Set(k, stored, pebble.NoSync))
	}
}

func TestACopyThatGoesOnFromLaterMomentsEndsAsTheLast(t *testing.T) {
	const rows, rowBytes = 400, 16 << 10
	for seed := range uint64(12) {
		random, sender := rand.New(rand.NewPCG(seed, 0)), startRig(t, Config{})
		write := func() {
			sender.setRow(random.IntN(rows), bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(rowBytes)))
		}
		for range rows {
			write()
		}
		var stream bytes.Buffer
		var want map[string]string
		snapshot, renewals := must.Get(sender.Transfer()).(cluster.Resumable), 0
		for err := cluster.ErrOutdated; err != nil; renewals++ {
			if renewals > 0 {
				snapshot.Resume(must.Get(sender.Transfer()))
			}
			want = sender.allRows()
			_, err = snapshot.WriteTo(slowLink{&stream, func() {
				for range random.IntN(8) {
					write()
					sender.setRow(random.IntN(rows), nil)
				}
				sender.outlast(16 * time.Minute)
			}})
			if !errors.Is(err, cluster.ErrOutdated) {
				sender.check(err)
			}
		}
		sender.check(snapshot.Close())
		receiver := startRig(t, Config{transferFileBytes: 1 << (12 + seed)})
		if receiver.check(receiver.restore(&stream)); !maps.Equal(receiver.allRows(), want) || renewals < 3 {
			t.Errorf("seed %d: after %d passes the receiver has %d rows, want %d", seed, renewals, len(receiver.allRows()), len(want))
		}
	}
}

// incomingHas reports whether the files of a copy that is being received have some text.
func (r *rig) incomingHas(text string) (found bool) {
	files, dir := r.store.config.FS, r.store.config.FS.PathJoin(r.store.incomingDir(), fmt.Sprint(r.id))
	for _, name := range must.Get(files.List(dir)) {
		file := must.Get(files.Open(files.PathJoin(dir, name)))
		found = found || bytes.Contains(must.Get(io.ReadAll(file)), []byte(text))
		r.check(file.Close())
	}
	return found
}

// Three rows are erased in turn, each after it has been sent.
func TestACopyGoesOnFromALaterMomentAfterEachErasure(t *testing.T) {
	const rows, rowBytes = 200, 32 << 10
	sender, receiver := startRig(t, Config{}), startRig(t, Config{transferFileBytes: 100 << 10})
	content := func(row int) string { return noise(uint64(row), rowBytes) }
	for row := range rows {
		sender.setRow(row, []byte(content(row)))
	}
	from, to := io.Pipe()
	restored := make(chan error)
	go func() { restored <- receiver.restore(from) }()
	writes := 0
	renewals := sender.copySlowly(to, func() {
		if writes++; writes > 18 || writes%6 != 0 {
			return
		}
		sender.setRow(writes/6, nil)
		sender.outlast(16 * time.Minute)
	})
	if receiver.check(<-restored); renewals != 3 || !maps.Equal(receiver.allRows(), sender.allRows()) {
		t.Errorf("the copy has gone on from %d later moments, and has %d rows", renewals, len(receiver.allRows()))
	}
}

// A readThen calls a function when it is read, and has no bytes.
type readThen func()

func (f readThen) Read([]byte) (int, error) {
	f()
	return 0, io.EOF
}

func TestTheReceiverOfACopyDropsAnErasedValueBeforeTheCopyEnds(t *testing.T) {
	const rows, rowBytes = 60, 32 << 10
	sender, receiver := startRig(t, Config{}), startRig(t, Config{transferFileBytes: 100 << 10})
	for row := range rows {
		sender.setRow(row, []byte(noise(uint64(row), rowBytes)))
	}
	var stream bytes.Buffer
	before := 0
	sender.copySlowly(&stream, func() {
		if before == 0 && stream.Len() > 0 {
			before = stream.Len()
			sender.setRow(1, nil)
			sender.outlast(16 * time.Minute)
		}
	})
	holds := func(want bool) io.Reader {
		return readThen(func() {
			text, found := noise(1, rowBytes), false
			for at := 0; at < 1000; at += 8 { // compression leaves some as it is
				found = found || receiver.incomingHas(text[at:at+24])
			}
			if found != want {
				t.Errorf("the receiver has the value: %v", found)
			}
		})
	}
	receiver.check(receiver.restore(io.MultiReader(
		bytes.NewReader(stream.Next(before)), holds(true), bytes.NewReader(stream.Next(stream.Len()-1)), holds(false), &stream)))
}

// everyRowKeepsChanging copies a shard whose rows all change, and are erased, faster than they are sent. It returns the most
// writes that the copy has made with erased values.
func everyRowKeepsChanging(t *testing.T, config Config) (longest int) {
	const rows, rowBytes = 256, 16 << 10
	r, writes := startRig(t, config), 0
	rewrite := func() {
		for row := range rows {
			r.setRow(row, bytes.Repeat([]byte{byte(writes)}, rowBytes))
		}
	}
	rewrite()
	snapshot := must.Get(r.Transfer()).(cluster.Resumable)
	defer snapshot.Close()
	for began := 0; writes < 100; began = writes {
		_, err := snapshot.WriteTo(slowLink{io.Discard, func() {
			writes++
			rewrite()
			r.outlast(16 * time.Minute)
		}})
		if longest = max(longest, writes-began); err == nil {
			return longest
		}
		snapshot.Resume(must.Get(r.Transfer()))
	}
	t.Fatal("the copy does not end")
	return 0
}

// Each write of the copy takes a quarter of an hour, in which all that has been sent changes. No copy can both end and stay within the hour.
func TestAShardIsCopiedThoughErasuresGoOnAndSaysThatItKeepsTheirValues(t *testing.T) {
	var log bytes.Buffer
	longest := everyRowKeepsChanging(t, Config{Logger: slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))})
	if count := strings.Count(log.String(), "may keep erased values"); count != 1 {
		t.Errorf("a pass took %d quarters of an hour, and the log has %q", longest, &log)
	}
}

// Writers would change rows 16 times as fast as the link carries them, and each write to the link takes five minutes.
// Something is erased all the time, or else only after a lull in which a pass could pile changes up.
func TestACopyOfAShardWhoseEditsOutpaceItKeepsNoErasedValues(t *testing.T) {
	const rows, rowBytes, anHour = 1024, 16 << 10, 12
	for name, erasesAt := range map[string]func(write int) bool{
		"all the time": func(int) bool { return true },
		"after a lull": func(write int) bool { return write < 50 || write%40 == 0 },
	} {
		sender, receiver := startRig(t, Config{}), startRig(t, Config{transferFileBytes: 100 << 10})
		for row := range rows {
			sender.setRow(row, make([]byte, rowBytes))
		}
		snapshot, writes, edits, longest := must.Get(sender.Transfer()).(*transfer), 0, 0, 0
		erasedAt := map[*compaction]int{}
		var stream bytes.Buffer
		link := slowLink{&stream, func() {
			if writes++; writes > 400 {
				t.Fatalf("%s: the copy does not end", name)
			}
			for i := 0; i < rows/4 && !snapshot.IsOutpaced(); i++ {
				edits++
				sender.setRow(edits*7%rows, bytes.Repeat([]byte{byte(writes)}, rowBytes))
				sender.changed.Add(rowBytes)
			}
			for erasure := range erasedAt {
				erasure.ended.Store(new(erasure.ended.Load().Add(-5 * time.Minute)))
			}
			if p := snapshot.pace.Load(); p != nil {
				if p.began = p.began.Add(-5 * time.Minute); time.Since(p.began) > time.Hour {
					t.Fatalf("%s: a paced pass has piled changes up for an hour", name)
				}
			}
			if erasesAt(writes) {
				erasedAt[sender.store.nextCompaction.Load()] = writes
				sender.outlast(0)
			}
			for _, open := range []moment{snapshot.moment, snapshot.earlier} {
				if at, isErased := erasedAt[open.next]; isErased {
					longest = max(longest, writes-at)
				}
			}
		}}
		var want map[string]string
		for err := cluster.ErrOutdated; err != nil; {
			want = sender.allRows()
			if _, err = snapshot.WriteTo(link); errors.Is(err, cluster.ErrOutdated) {
				snapshot.Resume(must.Get(sender.Transfer()))
			} else {
				sender.check(err)
			}
		}
		sender.check(snapshot.Close())
		if receiver.check(receiver.restore(&stream)); longest >= anHour || snapshot.hurried > pacedAfterPasses+1 || !maps.Equal(receiver.allRows(), want) {
			t.Errorf("%s: the copy keeps erased values for %d minutes, hurries %d times, and has %d rows", name, 5*longest, snapshot.hurried, len(receiver.allRows()))
		}
	}
}

// Half of a shard has been sent when a field is erased, and so every row is written again. To send those takes over an hour.
func TestACopyKeepsNoErasedValuesAfterAllItsRowsHaveChanged(t *testing.T) {
	const rows, rowBytes, erasedAt, anHour = 640, 16 << 10, 20, 12 // each write takes five minutes
	sender, receiver := startRig(t, Config{}), startRig(t, Config{transferFileBytes: 100 << 10})
	for row := range rows {
		sender.setRow(row, []byte(noise(uint64(row), rowBytes)))
	}
	snapshot := must.Get(sender.Transfer()).(*transfer)
	first, erasure := snapshot.Snapshot, snapshot.next
	var stream bytes.Buffer
	writes, sentInTheHour := 0, 0
	link := slowLink{&stream, func() {
		if writes++; writes == erasedAt {
			for row := range rows {
				sender.setRow(row, bytes.Repeat([]byte{byte(row)}, rowBytes))
			}
			sender.outlast(0)
		} else if writes > erasedAt {
			erasure.ended.Store(new(erasure.ended.Load().Add(-5 * time.Minute)))
		}
		if writes == erasedAt+anHour {
			if sentInTheHour = stream.Len(); snapshot.Snapshot == first || snapshot.earlier.Snapshot == first {
				t.Error("after an hour the sender has the old values")
			}
		}
	}}
	for _, err := snapshot.WriteTo(link); errors.Is(err, cluster.ErrOutdated); _, err = snapshot.WriteTo(link) {
		snapshot.Resume(must.Get(sender.Transfer()))
	}
	sender.check(snapshot.Close())
	search := readThen(func() {
		for row := 0; row < rows; row += 20 {
			text := noise(uint64(row), rowBytes)
			for at := 0; at < 200; at += 8 { // compression leaves some as it is
				if receiver.incomingHas(text[at : at+24]) {
					t.Errorf("after an hour the receiver has the old value of row %d", row)
					return
				}
			}
		}
	})
	receiver.check(receiver.restore(io.MultiReader(bytes.NewReader(stream.Next(sentInTheHour)), search, &stream)))
	if !maps.Equal(receiver.allRows(), sender.allRows()) {
		t.Errorf("the receiver has %d rows", len(receiver.allRows()))
	}
}

// Rows come and go at random, and a pass is cut short wherever it has got to.
func TestACopyWhosePassesAreCutShortEndsAsItsLastMoment(t *testing.T) {
	const rows, rowBytes = 400, 16 << 10
	cuts := 0
	for seed := range uint64(12) {
		random, sender := rand.New(rand.NewPCG(seed, 1)), startRig(t, Config{})
		write := func() {
			sender.setRow(random.IntN(rows), bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(rowBytes)))
		}
		for range rows {
			write()
		}
		var stream bytes.Buffer
		var want map[string]string
		snapshot := must.Get(sender.Transfer()).(*transfer)
		for err := cluster.ErrOutdated; err != nil; {
			want = sender.allRows()
			_, err = snapshot.WriteTo(slowLink{&stream, func() {
				for range random.IntN(100) {
					write()
					sender.setRow(random.IntN(2*rows), nil)
				}
				if snapshot.earlier.Snapshot != nil && random.IntN(2) == 0 {
					snapshot.earlier.next.ended.Store(new(time.Now().Add(-46 * time.Minute)))
				} else if random.IntN(3) == 0 {
					sender.outlast(16 * time.Minute)
				}
			}})
			if errors.Is(err, cluster.ErrOutdated) {
				snapshot.Resume(must.Get(sender.Transfer()))
			} else {
				sender.check(err)
			}
		}
		sender.check(snapshot.Close())
		sender.check(readTransfer(bufio.NewReader(bytes.NewReader(stream.Bytes())), func(k, _ []byte) error {
			if string(k) == transferCut {
				cuts++
			}
			return nil
		}))
		receiver := startRig(t, Config{transferFileBytes: 1 << (12 + seed)})
		if receiver.check(receiver.restore(&stream)); !maps.Equal(receiver.allRows(), want) {
			t.Errorf("seed %d: the receiver has %d rows, want %d", seed, len(receiver.allRows()), len(want))
		}
	}
	if cuts < 6 {
		t.Errorf("only %d passes were cut short", cuts)
	}
}

// Each end of a copy waits only a minute for the other.
func TestAPassOverRowsThatHaveNotChangedIsNotSilent(t *testing.T) {
	const rows, rowBytes = 40, 1 << 20
	r := startRig(t, Config{})
	for row := range rows {
		r.setRow(row, make([]byte, rowBytes))
	}
	var stream bytes.Buffer
	r.copySlowly(&stream, func() {
		if stream.Len() > (rows-4)*rowBytes && stream.Len() < (rows-2)*rowBytes {
			r.outlast(16 * time.Minute)
		}
	})
	padding := 0
	r.check(readTransfer(bufio.NewReader(&stream), func(k, stored []byte) error {
		if string(k) == transferPadding {
			padding += len(stored)
		}
		return nil
	}))
	if padding < 2*transferBufferBytes {
		t.Errorf("the copy has %d bytes of padding", padding)
	}
}

// What leaves a node may then be erased elsewhere, and the node would never hear of that.
func TestACopyGoesOnFromALaterMomentOnceValuesHaveLeftItsNode(t *testing.T) {
	for name, leave := range map[string]func(r *rig){
		"another shard moves away": func(r *rig) { r.check(r.store.Discard(r.id + 1)) },
		"a space is compacted":     func(r *rig) { r.check(r.CompactSpace(t.Context(), crew)) },
		"spaces go in a split":     func(r *rig) { r.check(r.CompactFrom(t.Context(), Hash(crew))) },
		"a replica is replaced": func(r *rig) {
			var stream bytes.Buffer
			other := startRig(t, Config{})
			other.copySlowly(&stream, func() {})
			r.check(r.restore(&stream))
		},
	} {
		r := startRig(t, Config{EraseWithin: 1})
		r.put(crew, "Ax", "value")
		snapshot := must.Get(r.Transfer())
		leave(r)
		if _, err := snapshot.WriteTo(io.Discard); !errors.Is(err, cluster.ErrOutdated) {
			t.Errorf("when %s, the copy ends with %v", name, err)
		}
		r.check(snapshot.Close())
	}
}

// Such a key would outlive its shard, and one with no kind would stop the node at each compaction.
func TestATransferWithAKeyOutsideTheShardsSpanIsRefused(t *testing.T) {
	r := startRig(t, Config{})
	for _, k := range []key{shardKey(r.id, 0)[:4], shardKey(r.id, 0xff)} {
		stream := append(wire.AppendString(wire.AppendString(nil, string(k)), "value"), 0)
		stream = binary.BigEndian.AppendUint32(stream, crc32.Checksum(stream, castagnoli))
		if r.restore(bytes.NewReader(stream)) == nil {
			t.Errorf("the key %x was taken", k)
		}
	}
}
