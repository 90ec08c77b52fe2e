package e2e

import (
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/lab/emulator"
)

var tiny = contents{"orders": {"1": "a"}, "users": {"2": "b"}, "empty": {}}

// checkUntouched checks that a new cluster still holds nothing.
func (o *operator) checkUntouched() {
	o.Helper()
	if jobs, tables, shards := o.jobs(), o.tables(), o.shards(); len(jobs)+len(tables)+len(shards) > 0 {
		o.Fatalf("the cluster has the jobs %v, tables %v and shards %v", jobs, tables, shards)
	}
}

func replace(pattern, with string) func([]byte) []byte {
	return func(b []byte) []byte { return regexp.MustCompile(pattern).ReplaceAll(b, []byte(with)) }
}

func TestBadBackupsAreRefused(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", tiny)
	o.up(3)
	page := func(kind string) string {
		found, err := filepath.Glob(s.path("pages/*/" + kind + "-*"))
		o.must(err)
		return found[0]
	}
	root := s.path(backup.RootName)
	for name, c := range map[string]struct {
		path   string
		change func([]byte) []byte
		word   string
	}{
		"no root":            {root, remove, backup.RootName},
		"an empty root":      {root, leaveEmpty, backup.RootName},
		"a cut root":         {root, cutInHalf, backup.RootName},
		"a newer version":    {root, replace(`"version": *1`, `"version":3`), "version"},
		"an unknown field":   {root, replace(`^\{`, `{"encryption":"x",`), "encryption"},
		"wrong totals":       {root, replace(`"keys": *2`, `"keys":3`), "invalid"},
		"a name that climbs": {root, replace(`"pages/`, `"../b/pages/`), "../b/pages"},
		"a missing page":     {page("files"), remove, filepath.Base(page("files"))},
		"an altered page":    {page("tables"), flipABit, filepath.Base(page("tables"))},
	} {
		o.sub(name, func(o *operator) {
			defer o.edit(c.path, c.change)()
			o.fail("restore", s.url).says(c.word).prints("")
			o.fail("plan", s.url, "--nodes", "3").says(c.word)
			o.checkUntouched()
		})
	}
	o.restore(s.url)
	o.checkData(tiny)
}

func TestBadURLsAndCredentialsAreRefused(t *testing.T) {
	o := newOperator(t)
	s := o.importData("b", tiny)
	o.up(3)
	// The test keeps this port, and hangs up on every caller.
	deaf, err := net.Listen("tcp", "127.0.0.1:0")
	o.must(err)
	defer deaf.Close()
	go func() {
		for conn, err := deaf.Accept(); err == nil; conn, err = deaf.Accept() {
			conn.Close()
		}
	}()
	unanswered := o.start("restore", "s3://"+bucket+"/b?endpoint=http://"+deaf.Addr().String())

	const secret = "hunter2"
	for _, c := range []struct {
		url    string
		status int
		word   string
	}{
		{o.store.url("nothing"), 1, backup.RootName},
		{strings.Replace(s.url, bucket, "nobucket", 1), 1, "bucket"},
		{filepath.Join(o.work, "nothing"), 1, "nothing"},
		{strings.Replace(s.url, "s3://", "ftp://", 1), 2, "s3://"},
		{strings.Replace(s.url, "s3://", "s3://user:"+secret+"@", 1), 2, "credentials"},
		{s.url + "&secret_key=" + secret, 2, "endpoint"},
	} {
		if refused := o.start("restore", c.url).exits(c.status).says(c.word); strings.Contains(refused.stderr.String(), secret) {
			t.Errorf("a secret is echoed: %s", refused)
		}
	}
	for word, f := range map[string]emulator.Faults{
		"denied": {Denied: true}, "InvalidAccessKeyId": {AccessKeyID: "another"}, "expired": {Expired: true}, "archived": {Archived: true},
	} {
		o.store.SetFaults(f)
		o.fail("restore", s.url).says(word)
	}
	o.store.SetFaults(emulator.Faults{AccessKeyID: emulator.AccessKeyID})
	unanswered.exits(1).says(deaf.Addr().String())

	o.kill("node-2")
	o.with("AWS_ACCESS_KEY_ID=another").up(3)
	o.fail("restore", s.url, "--source", "store").says("node-2 cannot read the backup", "denied")
	o.fail("restore", s.url, "--dry-run").says("node-2 cannot read the backup", "denied")
	o.checkUntouched()

	// The other two can read it, and node-2 copies from them.
	o.restore(s.url)
	o.checkData(s.contents)
}

func TestRefusalsChangeNothing(t *testing.T) {
	o := newOperator(t)
	s, other := o.importData("b", tiny), o.importData("other", contents{"more": {"k": "v"}})
	o.up(3)
	o.fail("restore", s.url, "--tables", "users", "--tables", "nothing*").says("nothing*")
	o.fail("restore", s.url, "--first", "nothing*").says("nothing*")
	o.fail("restore", s.url, "--exclude", "nothing*").says("nothing*")
	o.fail("restore", s.url, "--exclude", "*")
	o.fail("restore", s.url, "--prefix", strings.Repeat("p", backup.MaxTableName)).says("--prefix")
	for _, flags := range [][]string{{"--source", "moon"}, {"--shard-size", "big"}, {"--rate-limit", "-1"}, {"extra"}} {
		o.startRestore(s.url, flags...).exits(2).prints("")
	}
	o.fail("job", "wait", "nothing").says("no such job")
	if p := decodeOne[plan](o.run("restore", s.url, "--dry-run", "--json")); p.Tables != 3 || p.Shards != 1 || p.ExpectedSeconds <= 0 {
		t.Errorf("the plan is %+v", p)
	}
	o.kill("node-3")
	o.eventually(func() error { return unless(!o.members()[5].Live, "node-3 is listed as live") })
	o.fail("restore", s.url).says("too few nodes", "node-3")
	o.up(3)
	o.checkUntouched()

	first := o.restore(s.url, "--id", "monday", "--tables", "users")
	o.run("put", "users", "2", "changed")
	if again := o.restore(s.url, "--id", "monday", "--tables", "users"); again != first {
		t.Errorf("the same --id gave %+v, and then %+v", first, again)
	}
	o.fail("restore", s.url, "--id", "monday", "--tables", "orders").says("monday", "--id")
	o.fail("restore", other.url, "--id", "monday").says("monday", "--id")
	o.fail("restore", s.url).says(`"users"`, "taken")
	o.fail("restore", s.url, "--tables", "users").says(`"users"`, "taken")
	if p := decodeOne[plan](o.fail("restore", s.url, "--dry-run", "--json").says(`"users"`, "taken")); p.Tables != 3 || p.DiskFree == 0 {
		t.Errorf("beside a taken name, the plan is %+v", p)
	}
	tight := o.fail("plan", s.url, "--nodes", "3", "--disk", "100B", "--json").says("disks are too small")
	if p := decodeOne[plan](tight); p.DiskNeeded <= 100 || p.DiskFree != 84 || p.ExpectedSeconds <= 0 {
		t.Errorf("beside too little disk, the plan is %+v", p)
	}
	newer, err := os.ReadFile(other.path(backup.RootName))
	o.must(err)
	o.edit(s.path(backup.RootName), func([]byte) []byte { return newer })
	o.fail("restore", s.url, "--id", "monday", "--tables", "users").says("another backup")

	if jobs := o.jobs(); len(jobs) != 1 {
		t.Errorf("the jobs are %v", jobs)
	}
	o.checkData(contents{"users": {"2": "changed"}})
}

func TestAnEarlierSuccessIsRepeatedOnlyForTheSameBackup(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.importData("b", tiny)
		o.up(3)
		first := o.restore(s.url, "--id", "monday")
		o.store.SetFaults(emulator.Faults{Denied: true})
		o.fail("restore", s.url, "--id", "monday").says("cannot tell", "job show monday")
		o.store.SetFaults(emulator.Faults{})
		o.edit(s.path(backup.RootName), remove)
		if again := o.restore(s.url, "--id", "monday"); again != first {
			o.Errorf("with the backup deleted, the same --id gave %+v, and then %+v", first, again)
		}
	})
}
