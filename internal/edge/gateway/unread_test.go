package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// In these tests one subject's connections ask for far more than it may have waiting, and read none
// of it for a time. They measure the process, so they do not run beside others.
const (
	idlers = 128
	// mostHeld is a subject's 128 MiB, and some for what else the connections and the node hold.
	mostHeld = 200 << 20
)

// large takes 900 KB even when it is packed.
var large = func() string {
	text := make([]byte, 1020<<10)
	for i := range text {
		text[i] = byte(1 + rand.N(127))
	}
	return string(text)
}()

// checkHeld allows some time for pages that are being read from the shard, only to be let go.
func checkHeld(t *testing.T, before uint64) {
	for deadline := time.Now().Add(patience / 2); ; time.Sleep(100 * time.Millisecond) {
		if held := int64(memory().HeapAlloc - before); held <= mostHeld {
			t.Logf("the connections hold %d MiB", held>>20)
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the connections hold %d MiB", held>>20)
		}
	}
}

// together runs f for every device at once. A device that waits for room needs the others to read.
func together(devices []*device, f func(*device)) {
	var group sync.WaitGroup
	for _, d := range devices {
		group.Go(func() { f(d) })
	}
	group.Wait()
}

// followLarge fills some spaces, and has the idlers follow them. It returns once the node has had the
// time to do as much for another subject as they have asked of it.
func followLarge(t *testing.T, s server) (devices []*device, follows []wire.Frame) {
	writer, dial := s.dial(t, hello("ana:north", 1)), s.piped(t)
	for i := range 4 {
		name := fmt.Sprint("north:", i)
		writer.push(run(name, 1, 1, create("a", large)))
		follows = append(follows, &wire.Follow{Space: name})
	}
	before := memory().HeapAlloc
	for range idlers {
		devices = append(devices, dial(t, append([]wire.Frame{hello("eve:north", 1)}, follows...)...))
	}
	for range idlers {
		writer.send(follows[0])
		await[*wire.CaughtUp](writer)
	}
	checkHeld(t, before)
	return devices, follows
}

func TestUnreadPagesOfOneSubjectTakeBoundedMemory(t *testing.T) {
	devices, follows := followLarge(t, startNodes(t, 1, nil)[0])
	together(devices, func(d *device) {
		for range follows {
			if got := await[*wire.CaughtUp](d); got.Cursor != 1 || d.cursors[got.Space] != 1 {
				t.Errorf("a slow device is at %d of %s", d.cursors[got.Space], got.Space)
			}
		}
	})
}

func TestConnectionsThatEndGiveBackTheirRoom(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	devices, follows := followLarge(t, s)
	last := s.dial(t, hello("eve:north", 1), &wire.Follow{Space: crew})
	await[*wire.CaughtUp](last) // a small page needs no room
	last.send(follows...)
	together(devices, func(d *device) { _ = d.socket.CloseNow() })
	for range follows {
		await[*wire.CaughtUp](last)
	}
}

func TestUnreadChangesOfOneSubjectTakeBoundedMemory(t *testing.T) {
	s := startNodes(t, 1, nil)[0]
	writer, dial := s.dial(t, hello("ana:north", 1)), s.piped(t)
	var devices []*device
	for range 4 * idlers {
		d := dial(t, hello("eve:north", 1), &wire.Follow{Space: crew})
		await[*wire.CaughtUp](d)
		devices = append(devices, d)
	}
	before := memory().HeapAlloc
	writer.push(run(crew, 1, 1, create("a", large)))
	writer.send(&wire.Follow{Space: crew})
	await[*wire.CaughtUp](writer)
	checkHeld(t, before)
	together(devices, func(d *device) {
		for d.cursors[crew] != 1 {
			d.next()
		}
	})
}

func TestVerdictsThatThereIsNoRoomForComeLater(t *testing.T) {
	const edits = 4096
	s := startNodes(t, 1, nil)[0]
	devices, _ := followLarge(t, s)
	// Every other edit is rejected, so that no two rejections are sent as one, and their reasons do not compress.
	var bodies []string
	for range edits / 2 {
		bodies = append(bodies, create(fmt.Sprint(rand.Uint64(), rand.Uint64(), rand.Uint64()), 7), create("a", "a"))
	}
	backlog := run(crew, 1, 1, bodies...)
	d := s.dial(t, hello("eve:north", 1))
	awaitText(t, "0 outcomes, wait true", func() string {
		time.Sleep(250 * time.Millisecond) // or the subject's rate of edits would make it wait
		d.send(&wire.Rewind{}, &wire.Push{Runs: []wire.Run{backlog}})
		verdicts := await[*wire.Verdicts](d)
		return fmt.Sprintf("%d outcomes, wait %t", len(verdicts.Outcomes), verdicts.Wait > 0)
	})
	together(devices, func(d *device) { _ = d.socket.CloseNow() })
	if outcome := d.push(backlog); len(codes(outcome)) != edits/2 || outcome[0].Through() != edits {
		t.Errorf("got %d rejections through %d", len(codes(outcome)), outcome[0].Through())
	}
}
