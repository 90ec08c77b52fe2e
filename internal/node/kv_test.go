package node_test

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
	"github.com/longshore-db/longshore/internal/pb"
)

func (c *cluster) get(node, table, key string) (string, error) {
	response, err := c.kv(node).Get(c.Context(), &api.GetRequest{Table: table, Key: []byte(key), Direct: true})
	return string(response.GetValue()), err
}

func (c *cluster) refused(err error, reason api.Reason, words string) {
	c.Helper()
	if api.ReasonOf(err) != reason || !strings.Contains(err.Error(), words) {
		c.Fatalf("got %v (%v), want %v and %q", err, api.ReasonOf(err), reason, words)
	}
}

func second[T any](_ T, err error) error { return err }

func TestReadsAndWritesThroughAnyNode(t *testing.T) {
	c := newClusterOnRealDisks(t, "a", "b", "c", "d")
	c.serve(1, 1, 2)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	outsider := c.kv("d")
	big := bytes.Repeat([]byte{0xff}, 2<<20) // more than a page
	longest := bytes.Repeat([]byte{0xff}, backup.MaxKey)
	for key, value := range map[string][]byte{"empty": nil, "\x00": {0}, string(longest): big} {
		must(outsider.Put(ctx, &api.PutRequest{Table: "t1", Key: []byte(key), Value: value}))
		if got := must(outsider.Get(ctx, &api.GetRequest{Table: "t1", Key: []byte(key)})); !bytes.Equal(got.Value, value) {
			t.Fatalf("key %.10q gave %.10q", key, got.Value)
		}
	}
	if pairs := must(c.scan("t1")); len(pairs) != 3 {
		t.Fatalf("scanned %d pairs", len(pairs))
	}
	page := must(outsider.Scan(ctx, &api.ScanRequest{Table: "t1", Start: []byte("a"), End: []byte("f")}))
	if len(page.Pairs) != 1 || string(page.Pairs[0].Key) != "empty" || len(page.Next) != 0 {
		t.Fatalf("a bounded scan gave %v", page)
	}
	page = must(outsider.Scan(ctx, &api.ScanRequest{Table: "t1", Small: true}))
	if len(page.Pairs) != 2 || page.Large {
		t.Fatalf("a small scan gave %d pairs", len(page.Pairs))
	}
	page = must(outsider.Scan(ctx, &api.ScanRequest{Table: "t1", Start: page.Next, Small: true}))
	if len(page.Pairs) != 0 || !page.Large || !bytes.Equal(page.Next, longest) {
		t.Fatalf("a small scan of a large pair gave %d pairs, and goes on at %.10q", len(page.Pairs), page.Next)
	}
	c.expect("t2", nil)
	must(outsider.Delete(ctx, &api.DeleteRequest{Table: "t1", Key: []byte("empty")}))
	c.refused(second(outsider.Get(ctx, &api.GetRequest{Table: "t1", Key: []byte("empty")})), api.Reason_REASON_NO_SUCH_KEY, "no such key")
	c.refused(second(c.get("d", "t1", "k")), api.Reason_REASON_WRONG_NODE, "unavailable")
	c.refused(second(c.get("b", "t1", "k")), api.Reason_REASON_NOT_LEADER, "unavailable")

	for _, bad := range []*api.PutRequest{
		{Table: "t1"}, {Key: []byte("k")}, {Table: "t1", Key: append(longest, 0)}, {Table: "t1", Key: []byte("k"), Value: make([]byte, backup.MaxValue+1)},
	} {
		c.refused(second(outsider.Put(ctx, bad)), api.Reason_REASON_INVALID, "")
	}
	c.agree(1, 2)
}

func TestATableIsHiddenUntilItIsReported(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 2)
	c.put("t1", "k", "v")
	c.change(func() { c.tables["t2"] = nil })
	c.refused(second(c.get("a", "nothing", "k")), api.Reason_REASON_NO_SUCH_TABLE, "no such table")
	c.refused(second(c.get("a", "t2", "k")), api.Reason_REASON_BEING_RESTORED, "being restored")
	put := &api.PutRequest{Table: "t2", Key: []byte("k"), Direct: true}
	c.refused(second(c.kv("a").Put(t.Context(), put)), api.Reason_REASON_BEING_RESTORED, "being restored")

	// Without the catalog, a table in use still serves, and no other is guessed at.
	c.change(func() { c.tables["t2"], c.mute = &api.LocateResponse{TableId: 2}, true })
	c.refused(second(c.get("a", "t2", "k")), api.Reason_REASON_UNAVAILABLE, "unavailable")
	if value, err := c.get("a", "t1", "k"); value != "v" {
		t.Fatalf("got %q, %v", value, err)
	}

	// A node whose orders are behind the table may hold an abandoned replica.
	c.change(func() { c.tables["t2"].MinRevision, c.mute = c.revision+1, false })
	c.refused(second(c.get("a", "t2", "k")), api.Reason_REASON_UNAVAILABLE, "unavailable")
	c.change(func() {})
	c.refused(second(c.get("a", "t2", "k")), api.Reason_REASON_NO_SUCH_KEY, "no such key")
}

func TestFencesStopStaleNames(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 3)
	c.put("t1", "k", "old")
	c.put("t2", "k", "new")
	kept := c.fill("t3", 3, "kept")

	// Drop t1, and give its name to t2. Node a remembers what both names meant.
	c.order(1, func(s *pb.Shard) { s.Fences = []*pb.Fence{{Table: 1, Version: pb.Tombstone}, {Table: 2, Version: 1}} })
	c.settle(1)
	c.change(func() {
		c.tables["t1"] = &api.LocateResponse{TableId: 2, Version: 1}
		delete(c.tables, "t2")
	})
	if value, err := c.get("a", "t1", "k"); value != "new" {
		t.Fatalf("got %q, %v", value, err)
	}
	put := &api.PutRequest{Table: "t2", Key: []byte("k"), Direct: true}
	c.refused(second(c.kv("a").Put(t.Context(), put)), api.Reason_REASON_NO_SUCH_TABLE, "no such table")
	scan := &api.ScanRequest{Table: "t1", TableId: 1, Direct: true}
	c.refused(second(c.kv("a").Scan(t.Context(), scan)), api.Reason_REASON_NO_SUCH_TABLE, "no such table")
	c.expect("t3", kept)
	c.agree(1, 4)
	c.await("the sizes leave out the dropped table", func() bool { return c.reports["a"][1].GetSizes().GetLogical() == 4+3*7 })
}

func TestANameOutlivesItsShard(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.serve(1, 1, 1)
	c.serve(2, 2, 1)
	c.put("t1", "k", "old")
	c.put("t2", "k", "new")
	c.change(func() {
		delete(c.shards, 1)
		c.tables["t1"] = c.tables["t2"]
	})
	// The span can be loaded again only once every node has deleted the old replica.
	c.load(3, keys.TableSpan(1))
	c.expect("t1", []string{"k=new"})
}
