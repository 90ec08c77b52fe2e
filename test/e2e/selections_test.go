package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTablesAreChosenByListLeftOutOfBackupsAndDroppedByGlob(t *testing.T) {
	simulate(t, func(o *operator) {
		data := contents{"a*": {"k": "star"}, "ab": {"k": "plain"}}
		for i := range 300 {
			data[fmt.Sprint("t", i)] = map[string]string{"k": fmt.Sprint(i)}
		}
		s := o.importData("b", data)
		o.up(3)
		list := filepath.Join(o.work, "names.txt")
		o.must(os.WriteFile(list, []byte("a*\r\nt7\r\n"), 0o600))
		o.restore(s.url, "--tables-from", list, "--tables", "t8")
		o.restore(s.url, "--prefix", "drill/")
		live := data.only("a*", "t7", "t8")

		repo := strings.Replace(s.url, "/b?", "/repo?", 1)
		if shown := o.run("backup", "--repo", repo, "--exclude", "drill/*", "--exclude", "none/*").stdout.String(); !strings.Contains(shown, "302 by --exclude") {
			o.Errorf("the backup is described as\n%s", shown)
		}
		if listed := o.run("backups", "list", repo).stdout.String(); !strings.Contains(listed, "--exclude 'drill/*'") {
			o.Errorf("the points are\n%s", listed)
		}
		o.fail("backup", "--repo", repo, "--exclude", "*").says("--exclude")

		o.start("table", "drop", "--tables", "drill/*").exits(2).says("302 tables", "--yes")
		o.fail("table", "drop", "--tables", "drill/*", "--tables", "none/*", "--yes").says("none/*")
		o.checkData(contents{}.add("", live).add("drill/", data))
		o.run("table", "drop", "--tables", "drill/*", "--yes")
		o.checkData(live)
		o.fail("get", "drill/t1", "k").says("no such table")
		o.run("table", "drop", "--tables-from", list, "--yes")
		o.restore(repo, "--prefix", "again/")
		o.checkData(data.only("t8").add("again/", live))
	})
}
