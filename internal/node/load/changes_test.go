package load

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/pb"
)

const testBundle = "changes.bundle"

// addList gives a data file one more change list, with keys and values in turn. An empty value deletes its key.
func (w *world) addList(table uint64, file int, records ...string) {
	listed := w.tables[table/100][table%100]
	f, pairs := listed.Files[file], w.pairs[table]
	if f.Changes == nil {
		f.Changes = &pb.Changes{Base: &pb.Totals{}, Changed: &pb.Totals{}, FirstKey: fmt.Appendf(nil, "%04d", file), LastKey: fmt.Appendf(nil, "%04d~", file)}
	}
	var list backup.List
	for ; len(records) > 0; records = records[2:] {
		if pairs[records[0]] = records[1]; records[1] == "" {
			delete(pairs, records[0])
			list.Delete([]byte(records[0]))
		} else {
			list.Put([]byte(records[0]), []byte(records[1]))
		}
	}
	var totals backup.Totals
	for key, value := range pairs {
		totals.AddPair([]byte(key), []byte(value))
	}
	f.Changes.Base.Add(listed.Expected) // only the difference between the two matters
	listed.Expected = pb.TotalsOf(totals)
	f.Changes.Changed.Add(listed.Expected)
	stored := list.Encode()
	sum := sha256.Sum256(stored)
	f.Changes.Lists = append(f.Changes.Lists, &pb.File{Name: testBundle, Offset: int64(len(w.objects[testBundle])), Size: int64(len(stored)), Sha256: sum[:]})
	w.objects[testBundle] = append(w.objects[testBundle], stored...)
}

func changedShard(w *world) *pb.Shard {
	s := w.shard(1, 3, 3, 40)
	w.addList(100, 0, "0000", "before the file", "0000-000000", "", "0000-000001", "", "0000-000002", "old")
	w.addList(100, 0, "0000-000001", "back", "0000-000002", "new", "0000-000039", "", "0000~", "after it")
	w.addList(102, 2, "0002-000005", "")
	return s
}

func TestChangeListsApplyOnEveryReplicaAndSurviveARestart(t *testing.T) {
	w := newWorld(t)
	s := changedShard(w)
	nodes := []*node{w.node(1), w.node(2), w.node(3)}
	for i, n := range nodes {
		n.loadAs(&pb.JobOrder{Job: testJob, Source: api.Source_SOURCE_PEERS, Policy: &api.Policy{RewriteSmallFiles: i == 1}}, s)
	}
	for _, n := range nodes {
		n.outcome(s)
	}
	for _, n := range nodes {
		n.stop()
		n = w.nodeOn(n.id, n.fs)
		n.load(s)
		n.seal(s)
	}
}

func TestABadChangeListFailsOnlyItsTable(t *testing.T) {
	if testing.Short() {
		t.Skip("proving damage takes seconds")
	}
	for want, spoil := range map[string]func(w *world, c *pb.Changes){
		"SHA-256":      func(w *world, c *pb.Changes) { w.objects[testBundle][c.Lists[0].Offset]++ },
		"has 0 bytes":  func(w *world, c *pb.Changes) { w.objects[testBundle] = w.objects[testBundle][:c.Lists[0].Offset] },
		"outside":      func(w *world, _ *pb.Changes) { w.addList(102, 2, "0001-000001", "another file's") },
		"reading back": func(_ *world, c *pb.Changes) { c.Lists = nil },
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			s := changedShard(w)
			spoil(w, w.tables[1][2].Files[2].Changes)
			w.bystander(s)
			n := w.node(1)
			n.load(s)
			if damage := n.outcome(s).Damage; len(damage) != 1 || damage[0].Table != 102 || !strings.Contains(damage[0].Reason, want) {
				t.Fatalf("the damage is %v", damage)
			}
			s = w.leaveOut(1, 102)
			n.load(s)
			n.seal(s)
		})
	}
}
