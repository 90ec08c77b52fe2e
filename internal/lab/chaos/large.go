package chaos

import (
	"bytes"
	"encoding/json"
	"os"
)

// LargePaths counts, from the nodes' logs, how often the loader took its paths for large files.
type LargePaths struct {
	SplitPacks    int `json:"split_packs"`         // downloads that filled several parts
	ColdFiles     int `json:"cold_files"`          // begun past the page cache
	SplitReads    int `json:"parallel_read_backs"` // in several sections
	LongReadBacks int `json:"long_read_backs"`
}

func (c *cluster) largePaths() (paths LargePaths) {
	for _, p := range c.Nodes() {
		log, _ := os.ReadFile(c.LogFile(p.Name)) // The spare may have none.
		for line := range bytes.Lines(log) {
			var entry struct {
				Msg             string
				Parts, Sections int
				Long            bool
			}
			_ = json.Unmarshal(line, &entry) // A kill may cut a line short.
			count := func(n *int, message string, when bool) {
				if when && entry.Msg == message {
					*n++
				}
			}
			count(&paths.SplitPacks, "downloaded a shard", entry.Parts > 1)
			count(&paths.ColdFiles, "writing a file past the page cache", true)
			count(&paths.SplitReads, "reading a shard back", entry.Sections > 1)
			count(&paths.LongReadBacks, "reading a shard back", entry.Long)
		}
	}
	return paths
}
