package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAClusterThatHasHadAKeyWritesNoPlainTextUnasked(t *testing.T) {
	const secret = "4111-1111-1111-1111"
	o := newOperator(t)
	at := func(name string) string { return filepath.Join(o.work, name) }
	o.up(3)
	o.createWithValue(contents{}, "cards")
	standing := []string{"backup", "--repo", at("repository"), "--every", "1s", "--id", "standing"}
	o.run(standing...)
	o.run("key", "new", "--to", at("key"))
	o.kill()
	o.up(3, "--backup-key", at("key"))
	o.run("put", "cards", "k", secret)
	o.fail(standing...).says("would write plain text")
	o.awaitJob("standing", pausedFor("would write plain text"))
	o.run("job", "cancel", "standing")
	o.checkNowhere(at("repository"), []byte(secret))

	// No job has used the key, so only the catalog's note shows it.
	o.kill()
	o.must(os.Remove(filepath.Join(o.dir, "backup-key-path")))
	o.up(3)
	o.fail("backup", "--to", at("plain")).says("has had one", "--plaintext")
	o.fail("restore", at("repository"), "--prefix", "old/").says("has had one", "--plaintext")
	if status := o.fail("status"); !strings.Contains(status.String(), "its key is missing") {
		t.Error(status)
	}
	if report := o.run("backup", "--to", at("plain"), "--plaintext"); !strings.Contains(strings.Join(strings.Fields(report.String()), " "), "Encrypted no") {
		t.Error(report)
	}
	if status := o.start("status"); status.status() != 0 && strings.Contains(status.String(), "its key is missing") {
		t.Error(status)
	}
}

func TestAKeyThatTheCoordinatorsLackIsNotIgnored(t *testing.T) {
	o := newOperator(t)
	at := func(name string) string { return filepath.Join(o.work, name) }
	o.up(3)
	o.createWithValue(contents{}, "cards")
	o.run("key", "new", "--to", at("key"))
	o.run("key", "new", "--to", at("other"))
	keyed, other := o.with("LONGSHORE_BACKUP_KEY="+at("key")), o.with("LONGSHORE_BACKUP_KEY="+at("other"))
	keyed.run("backup", "--to", at("plain"), "--plaintext")
	refused := func(o *operator, source string) {
		o.fail("backup", "--to", at("refused")).says("nothing was changed", "coordinators' key")
		o.fail("backup", "--repo", at("refused")).says("nothing was changed", "coordinators' key")
		o.fail("restore", source, "--prefix", "new/").says("nothing was changed", "coordinators' key")
		o.fail("up", "--dir", o.dir).says("nothing was changed", "longshore down")
	}
	refused(keyed, at("plain"))

	o.kill()
	keyed.up(3)
	keyed.run("backup", "--to", at("encrypted"))
	refused(other, at("encrypted"))
	keyed.run("restore", at("encrypted"), "--prefix", "new/")
	other.run("import", o.writeLines(contents{"t": {"k": "v"}}), "--to", at("old"))
	o.fail("restore", at("old")).says("its coordinators were started with")
}

func TestAnEmptyKeyOptionIsRefused(t *testing.T) {
	o := newOperator(t)
	key, to := filepath.Join(o.work, "key"), filepath.Join(o.work, "backup")
	lines := o.writeLines(contents{"cards": {"k": "v"}})
	o.start("import", lines, "--to", to, "--backup-key", "").exits(2).says("--backup-key is empty")
	o.start("up", "--dir", o.dir, "--backup-key", "").exits(2).says("--backup-key is empty")
	o.with("LONGSHORE_BACKUP_KEY=").start("import", lines, "--to", to).exits(2).says("LONGSHORE_BACKUP_KEY is empty")
	o.run("key", "new", "--to", key)
	if report := o.run("import", lines, "--to", to, "--backup-key", key); !strings.Contains(report.String(), "It is encrypted.") {
		t.Error(report)
	}
}

func TestABackupThatIsCancelledAfterAChangeOfKeyCleansUp(t *testing.T) {
	h := newHistory(newOperator(t), 1, 3)
	h.useKey(3)
	jobs := map[string]string{"single": "--to", "point": "--repo"}
	for id, flag := range jobs {
		h.run("backup", flag, filepath.Join(h.work, id), "--id", id, "--rate-limit", "1kB/s", "--detach")
		h.awaitJob(id, func(j job) bool { return j.Phase == "copy" })
	}
	h.useKey(3)
	for id := range jobs {
		h.run("job", "cancel", id)
		h.awaitJob(id, func(j job) bool { return j.State == "cancelled" && j.Reason == "" })
	}
}
