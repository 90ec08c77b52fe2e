package whole_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/test/whole"
)

// downloadsOf counts, by shard, the nodes that have downloaded all of it. The job's own count of bytes lacks a dead node's last ones.
func downloadsOf(w *whole.World, nodes whole.Machines) map[uint64]int {
	counts := map[uint64]int{}
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogFile)
		w.Must(err)
		seen := map[uint64]bool{}
		for line := range bytes.Lines(log) {
			var entry struct {
				Msg   string
				Shard uint64
			}
			if json.Unmarshal(line, &entry) == nil && entry.Msg == "downloaded a shard" && !seen[entry.Shard] {
				seen[entry.Shard] = true
				counts[entry.Shard]++
			}
		}
	}
	return counts
}

// The node dies when most shards have all three copies. Clients have changed two of them by then, which need snapshots.
// So would a node that gets a small share of a saturated store, so the nodes' own links set the pace.
func TestADeadNodesFinishedReplicasAreLoadedFromTheBackup(t *testing.T) {
	whole.Run(t, func(w *whole.World) {
		const tables, written = 48, 2
		c := w.NewCluster("main", 9)
		url, data := w.Store.Generate("b", gen.Config{Tables: tables, Files: tables, Bytes: 60 << 20, UniformTables: true, UniformFiles: true, Seed: w.Seed})
		c.Nodes().Each(func(m *whole.Machine) { m.SetRate(1 << 20) })
		c.Run("restore", url, "--id", "job", "--source", "store", "--ready-copies", "3", "--shard-size", "1500KiB", "--detach")
		watchJob(c, "job", 2*time.Minute, func(job *api.Job) bool { return job.TablesDone > tables/2 })
		w.Store.SetRate(1 << 20) // so that the job does not end yet
		var open []string
		for line := range strings.Lines(c.Run("tables")) {
			if words := strings.Fields(line); slices.Contains(words, "ready") {
				open = append(open, words[0])
			}
		}
		for _, table := range open[:written] {
			c.Run("put", table, "later", "value")
		}
		time.Sleep(2 * time.Second) // their logs are cut
		c.Nodes()[0].Kill()
		w.Store.SetRate(0)
		time.Sleep(time.Second)
		// A new replica is loaded a moment before it is promoted. Its bytes, a third of its shard's, still count then.
		for last, began := jobNamed(c, "job"), time.Now(); !last.Ended() && time.Since(began) < time.Minute; time.Sleep(5 * time.Millisecond) {
			job := jobNamed(c, "job")
			if job.Moved == last.Moved && last.BytesDone-job.BytesDone > job.Bytes/job.Shards/4 {
				w.Errorf("with no move, the job went back from %d bytes to %d", last.BytesDone, job.BytesDone)
			}
			last = job
		}
		job := awaitSuccess(c, "job", time.Minute)

		var lost int64
		for _, moves := range job.Moves {
			if moves.Cause == "repair" {
				lost = moves.Sealed
			}
		}
		dead, live := downloadsOf(w, c.Nodes()[:1]), downloadsOf(w, c.Nodes()[1:])
		had, again := int64(len(dead)), int64(0)
		for shard := range dead {
			if live[shard] >= 3 {
				again++
			}
		}
		w.Logf("%d of %d replicas were read again; moves: %v", again, had, job.Moves)
		if lost == 0 || had < lost || again < had-written-1 {
			w.Errorf("%d replicas were lost, %d of them sealed, and %d read from the backup again", had, lost, again)
		}
		c.Run("verify")
		for _, table := range open[:written] {
			if got := c.Run("get", table, "later"); strings.TrimSpace(got) != "value" {
				w.Errorf("%s has %q", table, got)
			}
			c.Run("delete", table, "later")
		}
		c.Holds(data, "")
	})
}
