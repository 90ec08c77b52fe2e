package backupjob_test

import (
	"os"
	"testing"
)

// A script that reuses an id must not be told that data is there when it has gone.
func TestAnOldSuccessIsNotRepeatedOnceItsResultIsGone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.run("table", "create", "a")
	c.run("table", "create", "b")
	c.run("put", "a", "key", "value")
	url := c.UploadURL("nightly")
	save := []string{"backup", "--to", url, "--id", "save"}
	load := []string{"restore", url, "--id", "load", "--prefix", "copy/"}
	c.run(save...)
	c.run(load...)

	c.run("table", "rename", "copy/b", "kept")
	c.refuses("1 of the 2 tables of job load have been dropped or renamed", load...)
	c.run("table", "rename", "kept", "copy/b")
	c.run(load...)
	c.run("table", "drop", "copy/a")
	c.refuses("1 of the 2 tables of job load have been dropped or renamed", load...)

	c.run(save...)
	c.must(os.RemoveAll(c.UploadDir("nightly")))
	c.refuses("no longer at this URL", save...)
	c.run("backup", "--to", url, "--tables", "a")
	c.refuses("no longer at this URL", save...)
}

func TestAdviceToChangeTheIdOfAReplacementKeepsLaterWrites(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 0)
	c.run("table", "create", "a")
	c.run("table", "create", "b")
	url := c.UploadURL("nightly")
	c.run("backup", "--to", url)
	rollback := []string{"restore", url, "--replace", "--id", "rollback"}
	c.run(rollback...)
	c.run("put", "a", "later", "value")
	c.run("table", "drop", "b")

	c.refuses("name just those tables with --tables", rollback...)
	c.refuses("loses their later writes", rollback...)
	c.refuses("loses their later writes", append(rollback, "--tables", "a")...)
	c.run("restore", url, "--replace", "--id", "again", "--tables", "b")
	c.run("get", "a", "later")
}
