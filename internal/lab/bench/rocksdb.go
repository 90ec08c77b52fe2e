package bench

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/internal/storage/jsonl"
)

// raceRocksDB loads the input into RocksDB, with the compression and block size of a backup's files,
// and backs that up. For each copy of the input it then times three restores, which check CRC-32C,
// one scan that counts the pairs, and a sync. They run side by side on the cluster's cores.
func (r *run) raceRocksDB() error {
	ldb, err := exec.LookPath("ldb")
	if err != nil {
		r.options.Logf("ldb, from rocksdb-tools, is not on PATH, so there is no comparison with RocksDB.")
		return nil
	}
	dir := filepath.Join(r.Dir, "rocksdb")
	source, backupFlag := "--db="+filepath.Join(dir, "source"), "--backup_dir="+filepath.Join(dir, "backup")
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	r.options.Logf("Loading the same pairs into RocksDB.")
	load := exec.CommandContext(r.ctx, ldb, source, "--hex", "--compression_type=zstd", "--block_size=32768",
		"load", "--create_if_missing", "--disable_wal", "--bulk_load", "--compact")
	lines, pipe := io.Pipe()
	defer lines.Close()
	go func() { pipe.CloseWithError(r.writeLoadLines(pipe)) }()
	load.Stdin = lines
	if err := runQuietly(load); err != nil {
		return err
	}
	if err := runQuietly(exec.CommandContext(r.ctx, ldb, source, "backup", backupFlag)); err != nil {
		return err
	}

	var cpu atomic.Int64
	timed := func(args ...string) error {
		command := exec.CommandContext(r.ctx, ldb, args...)
		r.pin(0, command)
		err := runQuietly(command)
		if err == nil {
			cpu.Add(int64(command.ProcessState.UserTime() + command.ProcessState.SystemTime()))
		}
		return err
	}
	var restores errgroup.Group
	restores.SetLimit(2 * r.scenario.Cores)
	start := time.Now()
	for i := range replicas * r.real.copies {
		restores.Go(func() error {
			db := "--db=" + filepath.Join(dir, fmt.Sprint(i))
			if err := timed(db, "restore", backupFlag, "--num_threads=4"); err != nil || i >= r.real.copies {
				return err
			}
			return timed(db, "dump", "--count_only")
		})
	}
	if err = restores.Wait(); err == nil {
		err = runQuietly(exec.CommandContext(r.ctx, "sync", "--file-system", dir))
	}
	took := time.Since(start).Seconds()
	r.set("rocksdb_seconds", took)
	r.set("rocksdb_"+cpuPerLogicalGB, time.Duration(cpu.Load()).Seconds()*gb/float64(r.backup.Bytes))
	r.set(rocksDBRatio, r.Seconds/took)
	return errors.Join(err, os.RemoveAll(dir))
}

// writeLoadLines writes the input as `ldb load` reads it. A key begins with its table's number.
func (r *run) writeLoadLines(to io.Writer) error {
	out, numbers := bufio.NewWriter(to), map[string]int{}
	err := r.eachInputPair(func(record jsonl.Record) error {
		if numbers[record.Table] == 0 {
			numbers[record.Table] = len(numbers) + 1
		}
		_, err := fmt.Fprintf(out, "0x%08X%X ==> 0x%X\n", numbers[record.Table], record.Key, record.Value)
		return err
	})
	return errors.Join(err, out.Flush())
}
