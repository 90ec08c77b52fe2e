package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/client"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/lab/gen"
	"github.com/longshore-db/longshore/internal/lab/rig"
	"github.com/longshore-db/longshore/internal/lab/volume"
	"github.com/longshore-db/longshore/internal/process/local"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// Input says how a scenario makes its backup from the pairs in Options.Input. The program under
// test writes that backup. The pairs are repeated under new table names, to Data.Bytes of keys and values.
type Input int

const (
	// Generated scenarios take no input.
	Generated Input = iota
	// Imported has import write the backup, which is restored over HTTPS.
	Imported
	// BackedUp restores that untimed, has backup write it again, and drops the tables.
	BackedUp
	// InFolder is Imported, restored from a folder.
	InFolder
)

const (
	cpuPerLogicalGB = "cpu_seconds_per_logical_gb"
	rocksDBRatio    = "rocksdb_ratio"
)

// addRealData adds the scenarios on real data. Their goals compare two programs, or depend on the input.
func addRealData(add adder) {
	logical := func(bytes int64) gen.Config { return gen.Config{Bytes: bytes, Tables: 1, Files: 1000} }
	s := Scenario{Input: Imported, Nodes: 3, Data: logical(3700 * mb), Store: emulator.Config{Latency: 30 * time.Millisecond, Bandwidth: 100 * mb}}
	add("real/store-bound/import", "the pairs of --input, as import writes them; the store is the limit", s)
	s.Input = BackedUp
	add("real/store-bound/backup", "the same, as backup writes them", s)

	s = Scenario{Input: Imported, Nodes: 3, Data: s.Data, Cores: 8, ShareCores: true}
	add("real/uncapped", "those pairs with no caps, on eight cores in all", s)
	commands := s
	commands.InRAM, commands.after = true, (*run).timeCommands
	add("real/commands", "the same in RAM; then verify and export", commands)
	s.Input, s.rival = InFolder, (*run).raceRocksDB
	add("real/rocksdb", "the same from a folder, beside RocksDB's backup engine", s, atMost(rocksDBRatio, 1))

	s = capped(6, 0, s.Data)
	s.Input, s.Volume = Imported, volume.Caps{Rate: 40 * mb}
	add("real/disk", "those pairs on the disks of disk/large", s)
}

// realData is what a run knows of its input.
type realData struct {
	tables map[string]backup.Totals // counted from the file
	copies int
}

func copyName(n int, table string) string { return fmt.Sprintf("table-%04d/%s", n, table) }

func (r *run) eachInputPair(visit func(jsonl.Record) error) error {
	file, err := os.Open(r.options.Input)
	if err != nil {
		return err
	}
	defer file.Close()
	return jsonl.Read(file, func(record jsonl.Record) error {
		if len(record.Key) == 0 {
			return nil
		}
		return visit(record)
	})
}

// makeRealBackup makes the backup that a scenario with Input restores.
func (r *run) makeRealBackup() (b rig.Backup, err error) {
	r.options.Logf("Importing %s.", r.options.Input)
	began := time.Now()
	command := r.program("import", r.options.Input, "--to", r.UploadDir("input"))
	if err := runQuietly(command); err != nil {
		return b, err
	}
	took := time.Since(began)
	var all backup.Totals
	r.real.tables = map[string]backup.Totals{}
	err = r.eachInputPair(func(record jsonl.Record) error {
		totals := r.real.tables[record.Table]
		totals.AddPair(record.Key, record.Value)
		all.Bytes += uint64(len(record.Key) + len(record.Value))
		r.real.tables[record.Table] = totals
		return nil
	})
	if err != nil || all.Bytes == 0 {
		return b, cmp.Or(err, fmt.Errorf("%s holds no pairs", r.options.Input))
	}
	r.set("import_seconds", took.Seconds())
	r.set("import_cpu_seconds_per_logical_gb", (command.ProcessState.UserTime()+command.ProcessState.SystemTime()).Seconds()*gb/float64(all.Bytes))
	r.real.copies = max(1, int(math.Round(float64(r.scenario.Data.Bytes)/float64(all.Bytes))))

	name := "repeated"
	if err := repeat(r.ctx, r.UploadDir("input"), r.UploadDir(name), r.real.copies); err != nil {
		return b, err
	}
	if r.scenario.Input == BackedUp {
		if err := r.backUpAgain(r.UploadDir(name)); err != nil {
			return b, err
		}
		name = uploadName
	}
	if b.URL = r.UploadURL(name); r.scenario.Input == InFolder {
		b.URL = "file://" + r.UploadDir(name)
	}
	opened, _, err := openFolder(r.ctx, r.UploadDir(name))
	if err != nil {
		return b, err
	}
	b.Summary = opened.Summary
	r.set("stored_over_logical", float64(b.StoredBytes)/float64(b.Bytes))
	return b, nil
}

// timeCommands measures the commands that read every pair, with the cluster's work for them. Their output goes to a file.
func (r *run) timeCommands() error {
	for _, name := range []string{"verify", "export"} {
		out, err := os.Create(filepath.Join(r.Dir, name+".out"))
		if err != nil {
			return err
		}
		command := r.program(name)
		r.pin(0, command)
		command.Stdout, command.Stderr = out, os.Stderr
		before, began := r.readUsage(), time.Now()
		if err := errors.Join(command.Run(), out.Close()); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		r.set(name+"_seconds", time.Since(began).Seconds())
		cpu := between(before, r.readUsage(), r.Cluster.Processes()).cpu + (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
		r.set(name+"_"+cpuPerLogicalGB, cpu*gb/float64(r.backup.Bytes))
		if err := os.Remove(out.Name()); err != nil {
			return err
		}
	}
	return nil
}

// program returns a command of the program under test.
func (r *run) program(args ...string) *exec.Cmd {
	self, _ := os.Executable() // running it reports any error
	command := exec.CommandContext(r.ctx, cmp.Or(r.options.Program, self), args...)
	command.Env = slices.Concat(os.Environ(), emulator.Environ(), []string{"LONGSHORE_CLUSTER=" + r.Cluster.Dir()})
	return command
}

func openFolder(ctx context.Context, dir string) (*backup.Backup, []backup.Table, error) {
	store, err := objstore.Open(ctx, dir, objstore.Options{})
	if err != nil {
		return nil, nil, err
	}
	b, err := backup.Open(ctx, objstore.Retrying(store))
	if err != nil {
		return nil, nil, err
	}
	tables, err := b.Tables(ctx, backup.Selection{})
	return b, tables, err
}

// repeat writes a backup with several copies of another's tables, whose files are hard links to the other's.
func repeat(ctx context.Context, from, to string, copies int) error {
	source, tables, err := openFolder(ctx, from)
	if err != nil {
		return err
	}
	files := make([][]backup.File, len(tables))
	if err := source.Files(ctx, tables, func(t int, f backup.File) error { files[t] = append(files[t], f); return nil }); err != nil {
		return err
	}
	store, err := objstore.Open(ctx, to, objstore.Options{})
	if err != nil {
		return err
	}
	id, linked := backup.NewID(), int64(0)
	w, err := backup.Create(ctx, objstore.Retrying(store), id)
	if err != nil {
		return err
	}
	defer w.Abort()
	for n := range copies {
		for t, table := range tables {
			renamed := slices.Clone(files[t])
			for i, f := range files[t] {
				renamed[i].Name, linked = backup.DataName(id, linked), linked+1
				path := filepath.Join(to, renamed[i].Name)
				if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.Link(filepath.Join(from, f.Name), path)); err != nil {
					return err
				}
			}
			if err := w.AddTable(copyName(n, table.Name), table.Totals, renamed); err != nil {
				return err
			}
		}
	}
	_, err = w.Commit(ctx)
	return err
}

// backUpAgain restores a backup, backs its tables up to uploadName with the store's caps lifted, and drops them.
func (r *run) backUpAgain(dir string) error {
	r.options.Logf("Restoring the import, and backing it up.")
	r.Store.SetCaps(0, 0)
	defer r.Store.SetCaps(r.scenario.Store.Bandwidth, r.scenario.Store.Requests)
	if err := r.restoreUntimed(&api.RestoreRequest{Id: "import", Url: "file://" + dir}); err != nil {
		return err
	}
	before := r.readUsage()
	if _, err := r.follow(r.ctx, r.submitBackup, func(*api.Job) {}); err != nil {
		return err
	}
	cpu := between(before, r.readUsage(), r.Cluster.Processes()).cpu
	var logical uint64
	for n := range r.real.copies {
		for table, totals := range r.real.tables {
			logical += totals.Bytes
			if err := runQuietly(r.program("table", "drop", copyName(n, table))); err != nil {
				return err
			}
		}
	}
	r.set("backup_cpu_seconds_per_logical_gb", cpu*gb/float64(logical))
	return nil
}

// checkReal scans the last copy of each table through the client, and compares its totals with the input's.
// VerifyReplicas covers the other copies.
func (r *run) checkReal() error {
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0))
	for table, want := range r.real.tables {
		scans.Go(func() error {
			var got backup.Totals
			name := copyName(r.real.copies-1, table)
			for pair, err := range r.Client.Scan(r.ctx, name, client.Range{}) {
				if err != nil {
					return err
				}
				got.AddPair(pair.Key, pair.Value)
			}
			if got != want {
				return fmt.Errorf("%s holds %+v, and the input %+v", name, got, want)
			}
			return nil
		})
	}
	return scans.Wait()
}

// shareCores runs every process on the same cores.
func (r *run) shareCores(_ local.Process, command *exec.Cmd) { r.pin(0, command) }
