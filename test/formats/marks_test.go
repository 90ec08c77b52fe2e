package formats

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/internal/lab/emulator"
	"github.com/longshore-db/longshore/internal/storage/engine"
)

// This file writes and checks the optional records of a process's own disk, which the first set of format 3 lacks.

const (
	heldJob    = "held"   // has sealed shards, and has published none
	cutOffNode = "node-6" // could not reach that job's store
)

// dialAs is dial for one process, which may be cut off from the store.
func (c *cluster) dialAs(name string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if name == cutOffNode && strings.HasSuffix(address, ":0") && c.cutOff.Load() {
			return nil, errors.New("no route to the store")
		}
		return c.dial(ctx, network, address)
	}
}

// addHeldJob leaves a paused restore of one group, whose last file has not arrived, and a node that cannot reach the store.
func (c *cluster) addHeldJob() *pausedJob {
	group := tables{"held/first": numbered(400), "held/last": numbered(400)}
	c.importTables(heldJob, group, 4<<10)
	files, err := filepath.Glob(filepath.Join(c.store.Dir, heldJob, "data", "*", "*", "*.sst"))
	c.must(err)
	last, err := filepath.Rel(c.store.Dir, slices.Max(files))
	c.must(err)
	c.store.SetFaults(emulator.Faults{Match: filepath.ToSlash(last), Stalls: 1, StallFor: time.Hour})
	c.cutOff.Store(true)
	_, err = c.admin.Restore(c.ctx, &api.RestoreRequest{
		Url: urlOf(heldJob), Id: heldJob, Plaintext: true, GroupBy: "/", Prefer: api.Preference_PREFERENCE_RESTORE,
		ShardSize: 8 << 10, Policy: &api.Policy{AllowSmallShards: true},
	})
	c.must(err)
	c.until("the nodes have stored a sealed shard and a broken path", func() bool {
		logged := func(nodes, text string) bool {
			return strings.Contains(string(c.files(c.dir, nodes, "log", "*.log")), text)
		}
		shards := c.job(heldJob).Shards
		return shards > 1 && c.job(heldJob).ShardsDone == shards-1 && logged("node-*", "nu\x00\x00\x00\x00") && logged(cutOffNode, "no route to the store")
	})
	c.control(&api.ControlJobRequest{Id: heldJob, Action: api.ControlJobRequest_ACTION_PAUSE})
	return &pausedJob{Tables: group, Groups: 1}
}

// checkMarks fails unless the stopped nodes' log databases hold each of the optional records.
func (c *cluster) checkMarks() {
	unpublished := false
	for _, name := range c.nodes {
		held := c.ownRecords(name)
		if name == cutOffNode && !strings.Contains(held["nstores"], urlOf(heldJob)) {
			c.Errorf("%s suspects the stores %q", name, held["nstores"])
		}
		for key := range held {
			unpublished = unpublished || strings.HasPrefix(key, "nu")
		}
	}
	if !unpublished {
		c.Error("no node has marked a replica as unpublished")
	}
}

// checkStoredRevocations fails unless each stopped process would refuse a name without hearing from the catalog.
func (c *cluster) checkStoredRevocations(revoked string) {
	for _, name := range slices.Concat(c.coordinators, c.nodes) {
		if stored := c.ownRecords(name)["ndenied"]; !strings.Contains(stored, revoked) {
			c.Errorf("%s has stored the revocations %q, which lack %s", name, stored, revoked)
		}
	}
}

// ownRecords returns what a process keeps in its log database besides the logs.
func (c *cluster) ownRecords(name string) map[string]string {
	return c.logRecords(name, &pebble.IterOptions{LowerBound: []byte("n"), UpperBound: []byte("o")})
}

// logRecords returns part of a process's log database. It opens only a copy of the disk.
func (c *cluster) logRecords(name string, part *pebble.IterOptions) map[string]string {
	dir := c.TempDir()
	c.must(os.CopyFS(dir, os.DirFS(filepath.Join(c.dir, name))))
	var disk interface {
		LogDB() *pebble.DB
		Close() error
	}
	var err error
	if config := (engine.Config{FS: vfs.Default, Dir: dir, Log: slog.New(slog.DiscardHandler)}); slices.Contains(c.nodes, name) {
		disk, err = engine.Open(config)
	} else {
		disk, err = engine.OpenDisk(config)
	}
	c.must(err)
	records, err := disk.LogDB().NewIter(part)
	c.must(err)
	held := map[string]string{}
	for records.First(); records.Valid(); records.Next() {
		held[string(records.Key())] = string(records.Value())
	}
	c.must(errors.Join(records.Close(), disk.Close()))
	return held
}
