package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/plan/manifest"
	"github.com/longshore-db/longshore/internal/storage/objstore/objstoretest"
)

func TestGoSourceTree(t *testing.T) {
	o := newOperator(t)
	root, err := exec.Command("go", "env", "GOROOT").Output()
	o.must(err)
	tree, data := os.DirFS(filepath.Join(strings.TrimSpace(string(root)), "src")), contents{}
	o.must(fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			data[name] = map[string]string{}
		} else if err == nil && entry.Type().IsRegular() {
			var text []byte
			text, err = fs.ReadFile(tree, name)
			data[path.Dir(name)][entry.Name()] = string(text)
		}
		return err
	}))
	s := o.importData("go", data)
	o.run("inspect", s.url, "--check")
	o.up(4)
	if j := o.restore(s.url); j.Tables != len(data) || j.Tables < 500 {
		t.Errorf("restored %d tables of %d", j.Tables, len(data))
	}
	o.checkShape()
	o.checkTotals(data)
	o.checkData(data)
	o.run("get", "net/http", "server.go", "--raw").prints(data["net/http"]["server.go"])
}

func TestAwkwardData(t *testing.T) {
	o := newOperator(t)
	data := contents{
		"binary":       {"\x00": "\x00", "\x00\x00": "\xff", "\xff": "", "\xff\xff\xff\xff\xff\xff\xff\xff\xff": "last", "a\nb": "c\r\n", "\xc3": "\xa9"},
		"empty":        {},
		"empty values": {"a": "", "b": ""},
		"huge":         {"noise": noise(1, backup.MaxValue), "zeros": strings.Repeat("\x00", backup.MaxValue), "z": "after"},
		"long keys":    {noise(2, backup.MaxKey): "v", strings.Repeat("\xff", backup.MaxKey): noise(3, 2*mib), strings.Repeat("\xff", backup.MaxKey-1): noise(4, 2*mib)},
		"zz empty too": {},

		"../../a/*[b]\t\"表\"":                    {"<&>\u2028": "\ufeff\ufffd"},
		strings.Repeat("n", backup.MaxTableName): {"k": "v"},
	}
	// Each of these fills a file and a shard, and no key lies between two of them.
	data["neighbours"] = map[string]string{}
	for i := range 4 {
		data["neighbours"]["k"+strings.Repeat("\x00", i)] = noise(uint64(i), 5*mib)
	}
	for b := range 256 {
		data["binary"][string([]byte{byte(b), 0, byte(b)})] = string([]byte{byte(b)})
	}
	s := o.importData("odd", data, "--file-size", "1MiB")
	o.up(3)
	o.restore(s.url, "--shard-size", "2MiB")
	o.checkShape()
	o.checkTotals(data)
	o.checkData(data)

	data["empty"]["largest"] = noise(5, backup.MaxValue)
	value := filepath.Join(o.work, "value")
	o.must(os.WriteFile(value, []byte(data["empty"]["largest"]), 0o600))
	o.run("put", "empty", "largest", "--file", value)
	o.edit(value, addAByte)
	if c := o.start("put", "empty", "too large", "--file", value); c.status() == 0 {
		t.Errorf("a value past the limit was taken: %s", c)
	}
	o.checkData(data)
}

func TestThreeTinyTables(t *testing.T) {
	o := newOperator(t)
	data := contents{"a": {"1": "one"}, "b": {"2": "two"}, "c": {"3": "three", "4": ""}}
	s := o.importData("tiny", data)
	o.up(5)
	o.fail("get", "a", "1").says("no such table")
	o.restore(s.url)
	if shards := o.shards(); len(shards) != 1 {
		t.Errorf("the shards are %v, want one", shards)
	}
	o.checkShape()
	o.checkTotals(data)
	o.checkData(data)

	o.run("get", "a", "1").prints("one\n")
	o.fail("get", "a", "2").says("no such key")
	o.run("put", "a", "2", "new")
	o.run("delete", "b", "2")
	o.fail("get", "b", "2").says("no such key")
	o.run("down", "--dir", o.dir)
	o.fail("get", "a", "1").says("unavailable")
	o.up(5)
	o.checkData(contents{"a": {"1": "one", "2": "new"}, "b": {}, "c": data["c"]})
}

func TestSelectionsAndLocalPaths(t *testing.T) {
	simulate(t, func(o *operator) {
		data := contents{"db1/a": {"k": "1"}, "db1/b": {"k": "2"}, "db1/tmp": {"k": "3"}, "db2/a": {"k": "4"}, "other": {}}
		s := o.importData("some", data)
		o.up(3)
		o.restore(s.dir, "--tables", "db1/*", "--tables", "other", "--exclude", "*tmp")
		want := data.only("db1/a", "db1/b", "other")
		o.checkData(want)
		o.restore("file://"+s.dir, "--prefix", "again/")
		relative, err := filepath.Rel(o.work, s.dir)
		o.must(err)
		o.restore(relative, "--tables", "other", "--prefix", "only an empty table/")
		o.checkShape()
		o.checkData(want.add("again/", data).add("only an empty table/", data.only("other")))
	})
}

func TestSixtyFourThousandTables(t *testing.T) {
	o := newOperator(t)
	s := o.generate("many", gen.Config{Tables: 64_000, Files: 64_500, Bytes: 160 * mib, Seed: 2})
	planned := decodeOne[plan](o.run("plan", s.url, "--nodes", "12", "--zones", "3", "--json"))
	if planned.Tables != 64_000 || planned.Files != 64_500 || planned.SmallShards != 0 || max(planned.ReplicaSkew, planned.LeaderSkew) > 1.25 {
		t.Errorf("the plan is %+v", planned)
	}
	o.up(12, "--zones", "3")
	restore := o.startRestore(s.url)
	o.succeeds(restore)
	if made := decodeOne[struct {
		Shards int `json:"shards"`
	}](restore).Shards; made != planned.Shards || made < 12 {
		t.Errorf("the job made %d shards, and the plan had %d", made, planned.Shards)
	}
	slowNodes := len(o.exempt) > 0
	o.checkShape()
	zoneOf := map[string]string{}
	for _, m := range o.members() {
		zoneOf[m.Name] = m.Zone
	}
	inThreeZones := func() error {
		for _, s := range o.shards() {
			if zones := map[string]bool{zoneOf[s.Replicas[0]]: true, zoneOf[s.Replicas[1]]: true, zoneOf[s.Replicas[2]]: true}; len(zones) != 3 {
				return fmt.Errorf("%+v is not in three zones", s)
			}
		}
		return nil
	}
	for _, s := range o.shards() {
		if zone := zoneOf[s.Replicas[0]]; zone == zoneOf[s.Replicas[1]] && zone == zoneOf[s.Replicas[2]] {
			t.Errorf("%+v is wholly in one zone", s)
		}
	}
	if slowNodes { // their work may have gone to another zone, and must come back
		o.eventually(inThreeZones)
	} else {
		o.must(inThreeZones())
	}
	o.checkPlannedShards(s, 12)
	o.checkTotals(s.contents)
	o.checkData(s.contents)
}

// checkPlannedShards checks that a new cluster has exactly the shards of a backup's plan, none of them small.
// A shard of tiny files shrinks when its nodes rewrite it, and must have merged with a neighbour if that made it small.
func (o *operator) checkPlannedShards(s sample, nodes int) {
	o.Helper()
	request := manifest.Request{URL: "file://" + s.dir}
	request.Split.Nodes = nodes
	m, err := manifest.Load(o.ctx, request)
	o.must(err)
	planned := m.Split.Shards
	rewritten := func(i int) bool {
		return i >= 0 && planned[i].Files >= 32 && planned[i].Stored < planned[i].Files*(16<<10)
	}
	listed := map[uint64]shard{}
	for _, s := range o.shards() {
		if listed[s.ID] = s; min(s.StoredBytes, s.LogicalBytes) < mib {
			o.Errorf("%+v is small", s)
		}
	}
	for i := range planned {
		id := uint64(i + 1)
		if s := listed[id]; !rewritten(i) && !rewritten(i-1) && min(s.StoredBytes, s.LogicalBytes) < mib {
			o.Errorf("shard %d of the plan is small or gone: %+v", id, s)
		} else if rewritten(i) && s.StoredBytes == planned[i].Stored {
			o.Errorf("shard %d was rewritten, and counts at its planned size", id)
		}
		delete(listed, id)
	}
	o.must(unless(len(listed) == 0, "the plan lacks the shards %v", listed))
}

// TestAPollingClient checks P2: each table goes from absent, to being restored, to whole, and never back.
func TestAPollingClient(t *testing.T) {
	const absent, restoring, whole = 0, 1, 2
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(4)
		clients := []*client.Client{o.client(), o.client()}
		stages, seen := map[string]int{}, map[int]bool{}
		poll := func() {
			for i, name := range s.names() {
				clients[0], clients[1] = clients[1], clients[0] // what one has seen binds the other
				got, err := o.scan(clients[i%2], name)
				stage := whole
				switch {
				case errors.Is(err, client.ErrNoSuchTable) && len(got) == 0:
					stage = absent
				case errors.Is(err, client.ErrBeingRestored) && len(got) == 0:
					stage = restoring
				default:
					o.must(errors.Join(err, compare(name, got, s.contents[name])))
				}
				if stage < stages[name] {
					o.Fatalf("table %s went back from stage %d to %d", name, stages[name], stage)
				}
				stages[name], seen[stage] = stage, true
			}
		}
		poll()
		o.store.SetCaps(24*mib, 0)
		o.store.hold(s.key(s.lastFile()))
		restore := o.startRestore(s.url)
		for restore.running() && !seen[whole] {
			poll()
		}
		for _, args := range [][]string{{"get", s.largest(), "k"}, {"put", s.largest(), "k", "v"}, {"delete", s.largest(), "k"}, {"scan", s.largest()}} {
			o.fail(args...).says("being restored").prints("")
		}
		if state := o.tablesIn("restoring"); !strings.Contains(fmt.Sprint(state), s.largest()) {
			o.Errorf("the tables being restored are %v, want %s among them", state, s.largest())
		}
		o.store.release()
		for restore.running() {
			poll()
		}
		o.succeeds(restore)
		for name := range stages {
			stages[name] = whole
		}
		poll()
		if len(seen) != 3 {
			o.Errorf("saw only the stages %v", seen)
		}
	})
}

func (o *operator) scan(c *client.Client, table string) (map[string]string, error) {
	got := map[string]string{}
	for pair, err := range c.Scan(o.ctx, table, client.Range{}) {
		if err != nil {
			return got, err
		}
		got[string(pair.Key)] = string(pair.Value)
	}
	return got, nil
}

func TestSeaweedFS(t *testing.T) {
	o := newOperator(t)
	url := "s3://" + objstoretest.Bucket + "/a b/backup?endpoint=" + objstoretest.SeaweedFS(t)
	data := o.generate("b", medium).contents
	o.run("import", o.writeLines(data), "--to", url, "--file-size", "512KiB")
	o.with("AWS_SECRET_ACCESS_KEY=wrong").up(3)
	o.fail("restore", url).says("denied", "SignatureDoesNotMatch")
	o.run("down", "--dir", o.dir)
	o.up(4)
	o.fail("restore", strings.Replace(url, "backup?", "nothing?", 1)).says(backup.RootName)
	o.checkUntouched()
	o.restore(url)
	o.checkShape()
	o.checkData(data)
}
