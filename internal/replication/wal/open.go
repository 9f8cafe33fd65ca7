package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	segmentSuffix = ".log"
	// endName is the file that holds the offset up to which the log was synced, and a checksum of that.
	endName  = "END"
	endBytes = 12
)

func segmentName(start uint64) string { return fmt.Sprintf("%016x%s", start, segmentSuffix) }

// Open reads and checks the log in dir, which need not exist. Its files will be of about segmentBytes.
func Open(files vfs.FS, dir string, segmentBytes uint64) (*Log, error) {
	l := &Log{files: files, dir: dir, segmentBytes: segmentBytes, groups: map[uint64]*group{}, values: map[string][]byte{}}
	if err := l.load(); err != nil {
		if errors.Is(err, syscall.EIO) { // the disk has lost a sector
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), l.Close())
	}
	return l, nil
}

func (l *Log) load() error {
	names, err := l.files.List(l.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var starts []uint64
	for _, name := range names {
		if start, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64); err == nil && name == segmentName(start) {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	// Only the newest unbroken run of files is used. Any before it have been deleted and have come back, as
	// they may after a loss of power, or else some group will be found to lack its entries.
	for i, start := range starts {
		// The last file may have been begun and no more, so the one before it is read too.
		if i+2 < len(starts) && l.loadShelved(start, starts[i+1]) {
			continue
		} else if err := l.loadSegment(start, starts[i+1:]); err != nil {
			return err
		}
	}
	for id, g := range l.groups {
		if g.first != g.base.Index+1 || g.head.Commit >= g.next {
			return fmt.Errorf("%w: group %d lacks entry %d", ErrDamaged, id, g.base.Index+1)
		}
	}
	switch end, err := l.readEnd(); {
	case err != nil && len(starts) > 0:
		l.shortened = fmt.Errorf("%s does not say where the log should end: %w", l.files.PathJoin(l.dir, endName), err)
	case end > l.end:
		l.shortened = fmt.Errorf("the log in %s was synced up to offset %d, and now ends at %d", l.dir, end, l.end)
	}
	return nil
}

// loadSegment reads one file, up to where the next begins or to its first frame that is not whole.
func (l *Log) loadSegment(start uint64, later []uint64) error {
	file, err := l.files.Open(l.files.PathJoin(l.dir, segmentName(start)))
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	size := uint64(info.Size())
	if len(later) > 0 {
		size = min(size, later[0]-start)
	}
	in := bufio.NewReaderSize(io.NewSectionReader(file, 0, int64(size)), int(min(size, readBytes)))
	frame, err := readFrame(in, nil, start, size)
	if frame == nil { // it was being begun, or is of no use
		if len(later) == 0 && start != l.end && err == nil {
			err = fmt.Errorf("%w: %s is unreadable, and does not follow on from another file", ErrDamaged, segmentName(start))
		}
		return errors.Join(err, file.Close())
	}
	if start == l.end && binary.BigEndian.Uint32(frame[8:]) != l.chain {
		return errors.Join(fmt.Errorf("%w: %s is of another log", ErrDamaged, segmentName(start)), file.Close())
	}
	if start != l.end {
		clear(l.groups)
		clear(l.values)
		l.end = start
	}
	for l.segments = append(l.segments, segment{start: start, file: file, ended: endedAt(info)}); frame != nil; {
		if err := l.index(frame); err != nil {
			return err
		}
		if frame, err = readFrame(in, frame, l.end, start+size-l.end); frame != nil && binary.BigEndian.Uint32(frame[8:]) != l.chain {
			return nil
		}
	}
	return err
}

// readFrame returns the frame at an offset, of a file that has so many bytes left, or nil if there is no whole one.
func readFrame(in *bufio.Reader, buffer []byte, offset, left uint64) ([]byte, error) {
	if left < frameHeaderBytes {
		return nil, nil
	}
	header, err := in.Peek(frameHeaderBytes)
	if err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[4:]))
	if size < frameHeaderBytes || uint64(size) > left {
		return nil, nil
	}
	frame := slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(in, frame); err != nil || frameSum(frame, offset) != binary.BigEndian.Uint32(frame) {
		return nil, err
	}
	return frame, nil
}

func (l *Log) readEnd() (uint64, error) {
	file, err := l.files.Open(l.files.PathJoin(l.dir, endName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var b [endBytes]byte
	if _, err := io.ReadFull(file, b[:]); err != nil {
		return 0, err
	}
	if crc32.Checksum(b[:8], castagnoli) != binary.BigEndian.Uint32(b[8:]) {
		return 0, errors.New("its checksum is wrong")
	}
	return binary.BigEndian.Uint64(b[:]), nil
}

func (l *Log) noteEnd() error {
	b := binary.BigEndian.AppendUint64(l.buffer[:0], l.end)
	_, err := l.endFile.WriteAt(binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli)), 0)
	return err
}
