package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/longshore-db/longshore/internal/lab/emulator"
)

func TestAnUnreliableStore(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"store", "peers"} {
		t.Run(source, func(t *testing.T) {
			simulate(t, func(o *operator) {
				s := o.generate("b", medium)
				o.up(4)
				o.store.SetFaults(emulator.Faults{Errors: 0.1, Cuts: 0.2, Flips: 0.05, Stalls: 0.02, StallFor: time.Second})
				o.store.SetCaps(0, 60)
				j := o.restore(s.url, "--source", source)
				if stats := o.store.Stats(); stats.Faults == 0 {
					o.Errorf("no fault was met: %+v", stats)
				}
				o.checkShape()
				o.checkData(s.contents)
				o.awaitDisk(3*j.Bytes, nodeNames(4)...)
			})
		})
	}
}

// TestLastingStoreTrouble checks that a job pauses, names each cause in turn, and goes on by itself.
func TestLastingStoreTrouble(t *testing.T) {
	o := newOperator(t)
	s := o.generate("b", medium)
	keys := filepath.Join(o.work, "aws-credentials")
	setKey := func(id string) {
		o.must(os.WriteFile(keys, fmt.Appendf(nil, "[default]\naws_access_key_id=%s\naws_secret_access_key=dummy\n", id), 0o600))
	}
	setKey("old")
	o.with("AWS_ACCESS_KEY_ID=", "AWS_SECRET_ACCESS_KEY=", "AWS_SHARED_CREDENTIALS_FILE="+keys).up(3)
	o.store.SetFaults(emulator.Faults{Match: ".sst", Denied: true})
	restore := o.startRestore(s.url, "--id", "j")
	o.awaitJob("j", pausedFor("denied"))
	o.store.SetFaults(emulator.Faults{Archived: true})
	o.awaitJob("j", pausedFor("archived"))
	o.store.SetFaults(emulator.Faults{Down: true})
	o.awaitJob("j", pausedFor("does not answer"))

	// A new leader must read the manifest again, and cannot.
	o.kill(o.leadingCoordinator())
	o.store.SetFaults(emulator.Faults{Expired: true, AccessKeyID: "new"})
	o.awaitJob("j", pausedFor("expired"))
	o.eventually(func() error {
		return unless(strings.Contains(restore.stderr.String(), "expired"), "the command has said only %s", &restore.stderr)
	})
	setKey("new")
	o.succeeds(restore.exits(0).says("paused"))
	o.checkData(s.contents)
}

// TestOneArchivedFile checks that a file that is out of reach is named, and holds up no other table.
func TestOneArchivedFile(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(4)
		o.store.SetFaults(emulator.Faults{Match: s.lastFile(), Archived: true})
		restore := o.startRestore(s.url, "--id", "j")
		o.awaitJob("j", func(j job) bool {
			return j.TablesDone == j.Tables-1 && pausedFor("archived")(j) && pausedFor(s.lastFile())(j)
		})
		o.store.SetFaults(emulator.Faults{})
		o.succeeds(restore)
		o.checkData(s.contents)
	})
}

// TestABackupReplacedInMidRestore checks that a job never mixes two backups.
func TestABackupReplacedInMidRestore(t *testing.T) {
	simulate(t, func(o *operator) {
		s, next := o.generate("b", small), small
		next.Seed++
		other := o.generate("other", next)
		o.up(3)
		restore := o.startHeld(s)
		o.run("job", "pause", "j")
		aside := s.dir + "-aside"
		o.must(os.Rename(s.dir, aside))
		o.must(os.Rename(other.dir, s.dir))
		o.kill()
		o.up(3)
		o.finishHeld()
		o.run("job", "resume", "j")
		o.awaitJob("j", pausedFor("manifest"))
		o.must(os.Rename(s.dir, other.dir))
		o.must(os.Rename(aside, s.dir))
		o.succeeds(restore)
		o.checkData(s.contents)
	})
}
