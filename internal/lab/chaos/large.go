package chaos

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"

	"github.com/longshore-db/longshore/internal/lab/chaos/history"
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

// noticeDamage records each node that found damage which no fault put there. Such a replica is
// replaced from its peers, so clients would never show the lost sync or stray write behind it.
func (n *nemesis) noticeDamage() {
	corrupts := slices.ContainsFunc(n.rounds, func(r round) bool {
		return slices.ContainsFunc(r.faults, func(f fault) bool { return f.kind == corrupt })
	})
	for i, p := range n.Nodes() {
		if corrupts && uint64(i) == n.victim%zones {
			continue
		}
		log, _ := os.ReadFile(n.LogFile(p.Name)) // The spare may have none.
		for line := range bytes.Lines(log) {
			if bytes.Contains(line, []byte(`"msg":"stored data is damaged"`)) {
				n.record.Addf(history.Failed, "%s found damage that no fault explains: %s", p.Name, bytes.TrimSpace(line))
				break
			}
		}
	}
}
