package client

import "github.com/shapeshift-sync/shapeshift/client/replica"

// The steps of a download are staged in storage only so that another launch can resume it. They must not use up the room that its
// end needs, since applied edits can leave a full storage only then. So a download that finds no room goes on in memory.

// dropStaged gives up a space's download.
func (c *Client) dropStaged(s *Space) {
	for step := range s.replica.Download.Steps {
		c.unsaved[stagedKey(s.name, step)] = nil
	}
	s.replica.Download = replica.Download{}
}

// unstage frees the room of every download, in a commit of its own. It reports whether there was any.
func (c *Client) unstage() bool {
	writes := map[string][]byte{}
	for _, s := range c.spaces {
		for step := range s.download.Steps {
			key := stagedKey(s.name, step)
			writes[key], c.unsaved[key] = nil, nil
		}
	}
	return len(writes) > 0 && c.config.Storage.Commit(writes) == nil
}

// resumeDownload comes once a space has been loaded. Its download goes on from memory, if storage has less of it.
func (c *Client) resumeDownload(s *Space) {
	if s.download.Resume != "" && s.download.Resume != s.replica.Download.Resume {
		c.dropStaged(s)
		s.replica.Download = s.download
	}
	s.download = s.replica.Download
}
