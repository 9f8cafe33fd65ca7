package raftlog

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
)

// Directory is the number of the directory's own group.
const Directory = 0

// A Map is the layout of a cluster.
type Map struct {
	Epoch       uint64   `json:"epoch"`
	Revision    uint64   `json:"revision"`
	FirstShards int      `json:"first_shards"`
	Nodes       []node   `json:"nodes"`
	Removed     []string `json:"removed"`
	Groups      []struct {
		// Start is the first hash of a shard's range. Parent is the group that holds that range until a split is finished, and then 0.
		Start  uint64 `json:"start"`
		Parent int    `json:"parent"`
	} `json:"groups"`
}

type node struct {
	Address string `json:"address"`
}

// A change has the nodes and the groups that have changed since a revision. If that is 0, it is a whole map.
type change struct {
	Since uint64 `json:"since"`
	Map
	Places []int `json:"places"`
}

// apply returns the map that the change leads to, or the same one if the change is not for that.
func (c *change) apply(base Map) Map {
	if c.Since == 0 {
		return c.Map
	} else if base.Revision < c.Since {
		return base
	}
	m := c.Map
	m.Nodes = append(slices.DeleteFunc(slices.Clone(base.Nodes), func(n node) bool {
		return slices.Contains(c.Nodes, n) || slices.Contains(c.Removed, n.Address)
	}), c.Nodes...)
	slices.SortFunc(m.Nodes, func(a, b node) int { return cmp.Compare(a.Address, b.Address) })
	m.Groups = slices.Clone(base.Groups)
	for i, place := range c.Places {
		m.Groups = slices.Replace(m.Groups, place, min(place+1, len(m.Groups)), c.Groups[i])
	}
	return m
}

// A Cluster is what a node knows of its cluster.
type Cluster struct {
	// Epoch is the present one, and Map the newest.
	Epoch uint64
	Map   Map
	// Lists are the directory's, if the node has a replica of that.
	Lists map[string][][]byte
}

// Cluster applies the whole of the directory's log.
func (l *Log) Cluster() (c Cluster, err error) {
	var whole, latest change
	var recoveries map[uint64][]string
	var directory struct {
		Applied uint64              `json:"applied"`
		Map     Map                 `json:"map"`
		Lists   map[string][][]byte `json:"lists"`
	}
	for name, into := range map[string]any{"map": &whole, "map change": &latest, "recoveries": &recoveries, "directory": &directory} {
		if stored := l.values[name]; len(stored) > 0 {
			err = errors.Join(err, json.Unmarshal(stored, into))
		}
	}
	if c.Map, c.Lists = whole.Map, map[string][][]byte{}; err != nil || whole.Groups == nil {
		return c, errors.Join(errors.New("its log has no map of the cluster"), err)
	} else if latest.Revision != 0 {
		c.Map = latest.apply(c.Map)
	}
	if maps.Copy(c.Lists, directory.Lists); l.Groups[Directory] != nil {
		err = l.Groups[Directory].Replay(directory.Applied, func(_ uint64, encoded []byte) error {
			var command struct {
				Map *change `json:"map"`
				// Follows is the revision that the map was made from, if that is not the one before its own.
				Follows uint64 `json:"follows"`
				List    string `json:"list"`
				After   int    `json:"after"`
				Item    []byte `json:"item"`
			}
			switch revision := directory.Map.Revision; {
			case json.Unmarshal(encoded, &command) != nil:
			case command.Map == nil && command.After == len(c.Lists[command.List]):
				c.Lists[command.List] = append(c.Lists[command.List], command.Item)
			case command.Map != nil && command.Map.Revision > revision && (command.Follows == 0 || command.Follows >= revision):
				directory.Map = command.Map.apply(directory.Map)
			}
			return nil
		})
	}
	if directory.Map.Revision > c.Map.Revision {
		c.Map = directory.Map
	}
	c.Epoch = c.Map.Epoch
	for id := range recoveries {
		c.Epoch ^= id
	}
	return c, err
}
