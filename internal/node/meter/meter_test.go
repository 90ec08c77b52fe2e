package meter

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

func noEdge(*pb.ShardLoad, Edges) []byte { return nil }

func TestAReportListsOnlyTheBusiest(t *testing.T) {
	var m Meter
	now := time.Now()
	if m.Report(now, noEdge) != nil {
		t.Error("an idle node has a report")
	}
	for shard := range uint64(1000) {
		m.Note(now, shard, nil, Use{Key: keys.Encode(shard, nil), Keys: 1})
	}
	m.Note(now, 7, nil, Use{Key: keys.Encode(7, nil), Keys: 1, Bytes: bytesPerLoad, Write: true})
	m.Note(now, 8, nil, Use{Key: keys.Encode(8, nil), Keys: 1000, Bytes: 1 << 20, Write: true, Bulk: true})
	r := m.Report(now.Add(Window), noEdge)
	if len(r.Shards) != listed || len(r.Tables) != listed || r.OtherLoad != 1000-listed || r.Tables[0].Table != 8 {
		t.Fatalf("the report is %v", r)
	}
	if bulk, written := r.Shards[0], r.Shards[1]; bulk.Shard != 8 || bulk.Rates.Load != 1 || written.Rates.Load != 5 || written.Rates.WriteLoad != 4 {
		t.Errorf("the busiest are %v and %v", bulk, written)
	}
}

func TestEdgesDivideLoadThatStaysAndNoKeyGroup(t *testing.T) {
	for name, c := range map[string]struct {
		key  func(request int) string
		want string // a prefix of every edge, or empty for none
	}{
		"many keys":  {func(i int) string { return fmt.Sprint("k", i%100) }, "k"},
		"one key":    {func(int) string { return "k" }, ""},
		"appends":    {func(i int) string { return fmt.Sprintf("%09d", i) }, ""},
		"one group":  {func(i int) string { return fmt.Sprint("{{a}}", i%100) }, ""},
		"two groups": {func(i int) string { return fmt.Sprint("{{", i%2, "}}", i%100) }, "{{1}}"},
	} {
		var m Meter
		var edges Edges
		now := time.Now()
		for i := range 3000 {
			if m.Note(now, 1, nil, Use{Key: keys.Encode(1, []byte(c.key(i))), Keys: 1}); i%1000 == 999 {
				now = now.Add(Window)
				m.Report(now, func(_ *pb.ShardLoad, found Edges) []byte { edges = found; return nil })
			}
		}
		if (len(edges) == 0) != (c.want == "") {
			t.Errorf("%s: the edges are %q", name, edges)
		}
		for _, edge := range edges {
			if _, key := keys.Decode(edge); !bytes.HasPrefix(key, []byte(c.want)) || len(keys.Group(key)) > 0 && string(key) != c.want {
				t.Errorf("%s: an edge is %q", name, key)
			}
		}
	}
}
