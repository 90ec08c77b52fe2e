package engine

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/longshore-db/longshore/internal/base/keys"
)

// usedFolder returns a real data folder with one table.
func usedFolder(t *testing.T) (dir string, data contents) {
	cfg, data := testConfig(vfs.Default), randomTables(1, 1, 1, 20, 100)
	cfg.Dir = filepath.Join(t.TempDir(), "volume")
	e := must(Open(cfg))
	check(t, e.Sweep())
	load(t, e, keys.TableSpan(1), data)
	check(t, e.Close())
	return cfg.Dir, data
}

func fileSizes(t *testing.T, dir string) map[string]int64 {
	sizes := map[string]int64{}
	check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			sizes[path] = info.Size()
		}
		return err
	}))
	return sizes
}

// At boot, a service and its mount may race. The volume appears at each sync before the first database is made.
func TestAVolumeThatAppearsWhileAnEmptyFolderIsOpenedIsLeftAlone(t *testing.T) {
	t.Parallel()
	volume, _ := usedFolder(t)
	before := fileSizes(t, volume)
	for step := range int64(4) {
		var syncs atomic.Int64
		dir := filepath.Join(t.TempDir(), "mount-point")
		check(t, os.Mkdir(dir, dirMode))
		cfg := testConfig(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if _, err := os.Stat(filepath.Join(dir, lockFile)); err == nil && op.Kind == errorfs.OpFileSync && syncs.Add(1) == step+1 {
				return errors.Join(os.Rename(dir, dir+".covered"), os.Rename(volume, dir))
			}
			return nil
		})))
		cfg.Dir = dir
		if _, err := Open(cfg); !errors.Is(err, ErrRemounted) {
			t.Errorf("at sync %d, the opening gave %v", step, err)
		}
		if check(t, os.Rename(dir, volume)); !maps.Equal(fileSizes(t, volume), before) {
			t.Fatalf("at sync %d, the volume was changed", step)
		}
	}
}

func TestAStoppedFolderIsReadDespiteATornListOfFiles(t *testing.T) {
	t.Parallel()
	dir, want := usedFolder(t)
	path := must(filepath.Glob(filepath.Join(dir, dataDir, catalogPrefix+"*")))[0]
	var list bytes.Buffer
	from, to := record.NewReader(bytes.NewReader(must(os.ReadFile(path))), 0), record.NewWriter(&list)
	for next, err := from.Next(); err == nil; next, err = from.Next() {
		must(to.WriteRecord(must(io.ReadAll(next))))
	}
	must(to.WriteRecord(make([]byte, 100<<10)))
	check(t, errors.Join(to.Close(), os.WriteFile(path, list.Bytes()[:50<<10], 0o600)))

	s, got := must(OpenStopped(dir)), contents{}
	defer s.Close()
	check(t, s.Read(everything, func(key, value []byte) error { got[string(key)] = string(value); return nil }))
	if !maps.Equal(got, want) {
		t.Errorf("read %d of %d pairs", len(got), len(want))
	}
}

func TestARemountThatADatabaseMeetsEndsTheProcessWithoutAPanic(t *testing.T) {
	t.Parallel()
	aborted, abort := context.WithCancelCause(t.Context())
	cfg := testConfig(vfs.Default)
	cfg.Dir, cfg.Abort = filepath.Join(t.TempDir(), "mount-point"), abort
	d := must(OpenDisk(cfg))
	check(t, errors.Join(d.LogDB().Set([]byte("k"), nil, nil), os.Rename(cfg.Dir, cfg.Dir+".unmounted")))
	go func() { t.Errorf("a flush, which needs a new log, returned %v", d.LogDB().Flush()) }()
	if <-aborted.Done(); !errors.Is(context.Cause(aborted), ErrRemounted) {
		t.Error(context.Cause(aborted))
	}
}
