package client

import (
	"maps"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/internal/stored"
	"github.com/shapeshift-sync/shapeshift/client/replica"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A download takes effect in one commit, but a large one writes its pages ahead of that. Each such write notes how high their numbers go.
// The next ordinary commit deletes those of them that the space does not use, so a kill or a download that is given up leaves none.

// spillBytes is how much of a download's records may wait in memory. Tests lower it.
var spillBytes = 2 << 20

// install ends a download.
func (s *Space) install(last *wire.Snapshot) (replica.News, error) {
	if before := s.records(); s.maySpill() {
		before.LetDraftsSpill(&stored.Spill{Indexer: indexer{s.client.indexer}, Records: manyRecords, Bytes: spillBytes, Write: s.spill})
		defer before.LetDraftsSpill(nil)
		defer func() { s.records().LetDraftsSpill(nil) }()
	}
	return s.replica.Install(last)
}

// maySpill is false while a page that is free in memory may not be so in storage, and while [Client.admitDownload] must see every record.
func (s *Space) maySpill() bool {
	c := s.client
	for key := range c.unsaved {
		if strings.HasPrefix(key, PagePrefix+s.name+"/") {
			return false
		}
	}
	return c.isSealed && !c.awaitsBacklog()
}

func (s *Space) spilledKey() string { return kindSpilled + "/" + s.name }

// spill leaves the pages to the download's own commit if they find no room.
func (s *Space) spill(pages map[uint32][]byte) {
	c, writes := s.client, map[string][]byte{}
	for number, data := range pages {
		writes[pageKey(s.name, number)], s.spilled = data, max(s.spilled, number+1)
	}
	writes[s.spilledKey()] = strconv.AppendUint(nil, uint64(s.spilled), 10)
	if c.config.Storage.Commit(sealed(writes)) != nil {
		maps.Copy(c.unsaved, writes)
		return
	}
	c.keepPages(writes)
	for key := range writes {
		delete(c.unsaved, key)
	}
}

// dropSpilled comes before each commit, once the records are saved.
func (s *Space) dropSpilled() {
	if s.spilled == 0 {
		return
	}
	c, isUsed := s.client, map[uint32]bool{}
	for number := range s.records().Pages() {
		isUsed[number] = true
	}
	for number := range s.spilled {
		if !isUsed[number] {
			c.unsaved[pageKey(s.name, number)] = nil
		}
	}
	c.unsaved[s.spilledKey()], s.spilled = nil, 0
}
