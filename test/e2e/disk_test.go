package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/node"
	"github.com/longshore-db/longshore/internal/process"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/transport/trust"
)

// crampedVariable holds a crampedNode, and makes the test program run it.
const crampedVariable = "LONGSHORE_E2E_CRAMPED_NODE"

// lastPage is the room at which only the log still takes writes, as into a page that it has begun.
const lastPage = 1

// crampedNode is a node whose disk has as many free bytes as the file Room is long. With none, writes fail.
type crampedNode struct {
	local.Process
	Cluster, Data, Room string
}

type crampedFS struct {
	vfs.FS
	free func() uint64
}

func (f crampedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.free(), UsedBytes: 1<<30 - f.free(), TotalBytes: 1 << 30}, nil
}

// cramp gives a disk as many free bytes as the file room is long.
func cramp(disk vfs.FS, room string) vfs.FS {
	free := func() uint64 {
		info, err := os.Stat(room)
		if err != nil {
			panic(err)
		}
		return uint64(info.Size())
	}
	return crampedFS{errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		grows := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate}
		inLog := filepath.Base(filepath.Dir(op.Path)) == "log"
		if slices.Contains(grows, op.Kind) && (free() == 0 || free() == lastPage && !inLog) {
			return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	})), free}
}

func runCrampedNode(description string) error {
	var n crampedNode
	if err := json.Unmarshal([]byte(description), &n); err != nil {
		return err
	}
	folder, err := trust.Load(filepath.Join(n.Cluster, "credentials"))
	listener, listenErr := net.Listen("tcp", n.Listen)
	if err := errors.Join(err, listenErr); err != nil {
		return err
	}
	return node.Run(context.Background(), process.Config{
		Name: n.Name, Data: n.Data, Advertise: n.Advertise, Zone: n.Zone, Listener: listener, Folder: folder,
		Dial: new(net.Dialer).DialContext, FS: cramp(vfs.Default, n.Room), Log: slog.New(slog.NewJSONHandler(os.Stderr, nil)),
	})
}

// upCramped starts a cluster in which the named nodes have the room that setRoom last gave.
func (o *operator) upCramped(nodes int, room int64, cramped ...string) (setRoom func(int64)) {
	o.Helper()
	path := filepath.Join(o.work, "room")
	o.must(os.WriteFile(path, nil, 0o600))
	setRoom = func(room int64) { o.must(os.Truncate(path, room)) }
	setRoom(room)
	if o.simulated != nil {
		o.needsSlowDisks()
		o.simulated.grow(nodes)
		for _, name := range cramped {
			o.simulated.Machine(name).Configure = func(c *process.Config) { c.FS = cramp(c.FS, path) }
		}
		o.up(nodes)
		return setRoom
	}
	self, err := os.Executable()
	o.must(err)
	cluster, err := local.Open(o.dir, local.Options{Nodes: nodes, Binary: binary, Launch: func(p local.Process, cmd *exec.Cmd) {
		if slices.Contains(cramped, p.Name) {
			description, _ := json.Marshal(crampedNode{p, o.dir, filepath.Join(o.dir, p.Name), path}) // only strings
			cmd.Path, cmd.Env = self, append(cmd.Env, crampedVariable+"="+string(description))
		}
	}})
	o.must(err)
	ctx, cancel := context.WithTimeout(o.ctx, testTimeout)
	defer cancel()
	o.must(cluster.Up(ctx))
	return setRoom
}

// dataBytes returns the size of what a node keeps besides its logs: packs, tables and partial downloads.
func (o *operator) dataBytes(name string) (total int64) {
	for path, size := range o.files(name) {
		if folder := filepath.Base(filepath.Dir(path)); folder != "log" && (folder != "data" || strings.HasSuffix(path, ".sst")) {
			total += size
		}
	}
	return total
}

// awaitDisk waits until the nodes together keep little more than so many bytes of data.
func (o *operator) awaitDisk(most int64, nodes ...string) {
	o.Helper()
	const slack = 200 << 10
	o.eventually(func() error {
		var total int64
		for _, name := range nodes {
			total += o.dataBytes(name)
		}
		return unless(total <= most+slack*int64(len(nodes)), "%v keep %d bytes, want at most %d", nodes, total, most)
	})
}

func nodeNames(count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint("node-", i+1))
	}
	return names
}

// storedBytes returns the size of one copy of some tables' files.
func (o *operator) storedBytes(s sample, tables ...string) (total int64) {
	for _, table := range tables {
		for _, file := range s.files[table] {
			info, err := os.Stat(s.path(file))
			o.must(err)
			total += info.Size()
		}
	}
	return total
}

func TestDisksThatAreTooSmallOrFillUp(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		setRoom := o.upCramped(3, 1<<30, "node-1", "node-2", "node-3")
		awaitDryRun := func(status int) {
			o.eventually(func() error {
				dry := o.start("restore", s.url, "--dry-run")
				return unless(dry.status() == status, "%s", dry)
			})
		}
		awaitDryRun(0)
		setRoom(10 * mib) // within the nodes' reserve, so they report none
		awaitDryRun(1)
		o.fail("restore", s.url).says("disks are too small", "72 MiB", "node-1")
		o.checkUntouched()

		setRoom(1 << 30)
		awaitDryRun(0)
		restore := o.startHeld(s)
		ready := o.tablesIn("ready")[0]
		setRoom(0)
		o.finishHeld()
		o.awaitJob("j", pausedFor("disk"))
		o.checkExport(s.only(ready), "--tables", ready)
		setRoom(1 << 30)
		o.succeeds(restore)
		o.checkShape()
		o.checkData(s.contents)
		o.awaitDisk(3*o.storedBytes(s, s.names()...), nodeNames(3)...)
	})
}

// Six of seven nodes can hold and lead this backup's 28 shards within 1.25 times the mean. Not every count of shards allows that.
func TestOneFullDiskDoesNotHoldUpAJob(t *testing.T) {
	larger := medium
	larger.Bytes = 36 * mib
	simulate(t, func(o *operator) {
		o.restoreAsOneDiskFills(7, larger)
	})
}

// Four of five cannot with this backup's 19 shards, which are too small to split, so a few are merged.
func TestOneFullDiskOfFiveDoesNotHoldUpAJob(t *testing.T) {
	simulate(t, func(o *operator) {
		o.restoreAsOneDiskFills(5, medium)
	})
}

func (o *operator) restoreAsOneDiskFills(nodes int, c gen.Config) {
	s := o.generate("b", c)
	setRoom := o.upCramped(nodes, 1<<30, "node-1")
	restore := o.startHeld(s)
	setRoom(mib)
	o.store.SetCaps(0, 0)
	o.awaitFullNode() // the bounds hold when the job succeeds, and not across a fault that is noticed later
	o.finishHeld()
	o.succeeds(restore)
	o.must(o.inShape(o.exempt...))
	o.checkData(s.contents)
}

func TestShardsAreSplitToMeetTheBoundsBesideAFullDisk(t *testing.T) {
	simulate(t, func(o *operator) {
		tables := contents{}
		for i := range 7 {
			tables[fmt.Sprint("t", i)] = map[string]string{"a": string(incompressible(3 * mib / 2)), "b": string(incompressible(3 * mib / 2))}
		}
		s := o.importData("b", tables)
		o.upCramped(5, mib, "node-1")
		o.awaitFullNode()
		o.restore(s.url, "--shard-size", "3MiB")
		o.must(o.inShape("node-1"))
		if shards := o.shards(); len(shards) != 8 {
			o.Errorf("one of seven shards should have been split: %+v", shards)
		}
		o.checkData(s.contents)
	})
}

// Three of four nodes cannot: they would hold 1.33 times the mean.
func TestOnlyAnEmergencyEndsUnbalancedBesideAFullDisk(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.upCramped(4, mib, "node-1")
		o.eventually(func() error {
			dry := o.start("restore", s.url, "--dry-run")
			return unless(dry.status() == 1, "%s", dry)
		})
		o.fail("restore", s.url).says("too small to stay balanced", "node-1", "--emergency")
		o.checkUntouched()
		o.run("restore", s.url, "--emergency").shows("ended past the bounds")
		o.checkData(s.contents)
	})
}

func scribble(b []byte) []byte {
	for i := 100; i < len(b); i += 4096 {
		b[i] ^= 0x10
	}
	return b
}

// damageDisk kills a process, and changes its files that match a glob.
func (o *operator) damageDisk(name, files string, damage func([]byte) []byte) {
	o.Helper()
	o.kill(name)
	paths, err := filepath.Glob(filepath.Join(o.dir, name, files))
	o.must(errors.Join(err, unless(len(paths) > 0, "%s has no %s to damage", name, files)))
	for _, path := range paths {
		o.edit(path, damage)
	}
}

// awaitRepair waits until no replica is damaged. Verify finds what no client has met, and may say so.
func (o *operator) awaitRepair() {
	o.Helper()
	o.eventually(func() error {
		verify := o.start("verify")
		return unless(verify.status() == 0, "%s", verify)
	})
	o.awaitWhole()
}

func TestLocalDamageInMidRestore(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.generate("b", medium)
		o.up(3)
		restore := o.startHeld(s)
		o.awaitJob("j", func(j job) bool { return j.BytesDone > j.Bytes/2 })
		o.damageDisk("node-1", "packs/*.pack", scribble)
		o.up(3)
		o.finishHeld()
		o.succeeds(restore)
		o.checkExport(s.contents)
		o.awaitRepair()
	})
}

// TestDamagedLocalFiles checks that reads stay right, and that the replicas are rebuilt with no operator step.
func TestDamagedLocalFiles(t *testing.T) {
	simulate(t, func(o *operator) {
		s := o.restored(3, gen.Config{Tables: 12, Files: 40, Bytes: 6 * mib, Seed: 4})
		for i, c := range []struct {
			process, files string
			damage         func([]byte) []byte
		}{
			{"node-1", "packs/*.pack", scribble},
			{"node-2", "packs/*.pack", remove},
			{"node-3", "packs/*.pack", cutInHalf},
			{"node-3", "data/*.sst", scribble}, // its repair has rewritten the files that clients had written to
			{"node-2", "data/MANIFEST-*", cutInHalf},
			{"node-3", "log/*.log", remove},
			{"coordinator-1", "log/*", scribble},
		} {
			o.Logf("damaging %s of %s", c.files, c.process)
			o.damageDisk(c.process, c.files, c.damage)
			o.up(3)
			o.checkExport(s.contents)
			o.awaitRepair()
			o.overwrite(s, fmt.Sprint(i))
		}
		o.checkData(s.contents)
	})
}
