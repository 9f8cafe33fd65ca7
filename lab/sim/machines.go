package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/replication/cluster"
)

// machines are one node's state machines. Whatever their kind, a group's commands are numbered from 1, and its
// state says how many different ones it has had.
type machines interface {
	cluster.Machines
	io.Closer
	command(group, number uint64) []byte
	count(a *cluster.Applier, generation, group uint64) (uint64, error)
	// spoil makes a group's state wrong, if it can, until the node restarts.
	spoil(group uint64)
}

func (w *world) openMachines(disk vfs.FS) machines {
	if w.Real {
		return openShards(w, disk)
	}
	return &counters{world: w, disk: disk, open: map[uint32]*counter{}}
}

func checksum(seed uint64, b []byte) uint64 { return xxh3.HashSeed(b, seed) }

// counters stand in for real shards. Each lives in memory, and Sync writes it to a file.
type counters struct {
	world *world
	disk  vfs.FS
	open  map[uint32]*counter
}

type counter struct {
	*counters
	shard   uint32
	state   counterState
	spoiled uint64 // how often
}

// A counterState has a checksum of every command so far. That is each command's result, so two replicas that
// differ in any way soon give different results.
type counterState struct{ Applied, Count, Sum, Barred uint64 }

func (c *counters) path(shard uint32) string { return fmt.Sprintf("%s/%d", stateDir, shard) }

func (c *counters) Machine(shard uint32) cluster.Machine {
	c.open[shard] = &counter{counters: c, shard: shard}
	return c.open[shard]
}

func (c *counters) Discard(shard uint32) error { return (&counter{counters: c, shard: shard}).Sync() }
func (*counters) Close() error                 { return nil }

func (*counters) command(_, number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func (*counters) count(a *cluster.Applier, generation, _ uint64) (uint64, error) {
	answer, err := a.Query(generation, nil)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(answer), nil
}

func (c *counters) spoil(group uint64) {
	if open := c.open[uint32(group)]; open != nil {
		open.state.Sum++
		open.spoiled++
	}
}

func (c *counter) Open() (uint64, error) {
	content, err := readFile(c.disk, c.path(c.shard))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err == nil {
		_, err = binary.Decode(content, binary.BigEndian, &c.state)
	}
	return c.state.Applied, err
}

func (c *counter) Apply(entries []cluster.Entry) error {
	for i, e := range entries {
		number := binary.BigEndian.Uint64(e.Command)
		// A deposed leader's log may hold a command that follows one which another leader acknowledged. If that one is then
		// given up, this one leaves a gap, and is passed over as a real shard would refuse it.
		if number > c.state.Count+1 && c.world.recovered {
			number = 0
		}
		if e.Index <= c.state.Applied || number > c.state.Count+1 {
			return fmt.Errorf("group %d applies command %d at entry %d, after command %d at entry %d",
				c.shard, number, e.Index, c.state.Count, c.state.Applied)
		}
		c.state = counterState{e.Index, max(c.state.Count, number), checksum(c.state.Sum+e.Index, e.Command), c.state.Barred}
		entries[i].Result = binary.BigEndian.AppendUint64(nil, c.state.Sum)
	}
	return nil
}

func (c *counter) Barred() uint64 { return c.state.Barred }

func (c *counter) Query([]byte) ([]byte, error) {
	return binary.BigEndian.AppendUint64(nil, c.state.Count), nil
}

func (s counterState) bytes() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, s)
	return encoded
}

func (c *counter) Sync() error { return writeFile(c.disk, c.path(c.shard), c.state.bytes()) }

func (c *counter) Snapshot() (cluster.Snapshot, error) {
	return counterCopy{c, c.state, c.spoiled}, nil
}

func (c *counter) Restore(r io.Reader) error {
	var state counterState
	if err := binary.Read(r, binary.BigEndian, &state); err != nil {
		return err
	}
	c.state = state
	return c.Sync()
}

// A counterCopy is read lazily, as a real store's is. So damage that came after it was taken is in it.
type counterCopy struct {
	of      *counter
	state   counterState
	spoiled uint64
}

func (c counterCopy) WriteTo(w io.Writer) (int64, error) {
	c.state.Sum += c.of.spoiled - c.spoiled
	return bytes.NewReader(c.state.bytes()).WriteTo(w)
}

func (counterCopy) Close() error { return nil }

func readFile(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// writeFile replaces a file durably. Nothing can interrupt it here.
func writeFile(disk vfs.FS, path string, content []byte) error {
	if err := disk.MkdirAll(disk.PathDir(path), 0o755); err != nil {
		return err
	}
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), syncDir(disk, disk.PathDir(path)), syncDir(disk, "/"))
}

func syncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
