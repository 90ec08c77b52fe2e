package formats

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/longshore-db/longshore/api"
)

// This file writes and checks the standbys and rollbacks that data folders hold since format 6.

// stuckDisk lets no staged patch be read until its process stops. So a patch is committed, and never written.
type stuckDisk struct {
	vfs.FS
	c       *cluster
	running context.Context
}

func (d stuckDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if d.c.stuck.Load() && filepath.Base(filepath.Dir(name)) == "patches" {
		patch, _, _ := strings.Cut(filepath.Base(name), "-")
		d.c.stuckPatches.Store(patch, true)
		<-d.running.Done()
	}
	return d.FS.Open(name, options...)
}

// stick runs start, and waits until a node is stuck on the patch that follows from it.
func (c *cluster) stick(start func()) {
	count := func() (patches int) {
		for range c.stuckPatches.Range {
			patches++
		}
		return patches
	}
	before := count()
	c.stuck.Store(true)
	start()
	c.until("a patch is committed", func() bool { return count() > before })
}

// addStandby leaves a paused standby that has applied a point of one table, and returns what it holds.
func (c *cluster) addStandby(model tables, id, table string) tables {
	c.backUp(&api.BackupRequest{Url: urlOf(id), Id: id + "-point", Repository: true, Tables: []string{table}, Plaintext: true})
	_, err := c.admin.Restore(c.ctx, &api.RestoreRequest{Url: urlOf(id), Id: id, Prefix: id + "/", Follow: true, Plaintext: true})
	c.must(err)
	c.until("the standby has a point", func() bool { return c.job(id).Points > 0 })
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_PAUSE})
	return tables{id + "/" + table: maps.Clone(model[table])}
}

// addPatch leaves such a standby amid the patch to a second point, and returns what it is to hold.
func (c *cluster) addPatch(model tables, id, table string) tables {
	c.backUp(&api.BackupRequest{Url: urlOf(id), Id: id + "-next", Repository: true, Tables: []string{table}, Plaintext: true})
	c.stick(func() { c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_RESUME}) })
	return tables{id + "/" + table: maps.Clone(model[table])}
}

// promote opens the tables of a standby, and adds them to the model.
func (c *cluster) promote(model tables, id string, held tables) {
	if job := c.job(id); job.Following.GetDoubt() != "" || job.Following.GetPatchStoreBytes() != 0 {
		c.Errorf("standby %v should have needed only its stored patch", job)
	}
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_PROMOTE, Now: true})
	c.succeeds(id)
	maps.Copy(model, held)
}

// rollback is a part of contents: a restore that changes a range of one table in place. Its fields are never renamed.
type rollback struct {
	ID, Table string
	Writes    int64
	Switching bool // the cluster has stopped amid its switch
}

// addRollback leaves a rollback amid its switch. The model gets the table as it will be.
func (c *cluster) addRollback(model tables, id string) rollback {
	table, stored := id+"/t", numbered(10)
	c.importTables(id, tables{"t": stored}, 4<<10)
	c.change(model, api.ChangeTableRequest_ACTION_CREATE, table, "")
	model[table] = map[string]string{keyOf(0): "before the range", keyOf(2): stored[keyOf(2)], keyOf(3): "changed", keyOf(3) + "+": "added"}
	for key, value := range model[table] {
		c.write(table, key, value)
	}
	c.stick(func() {
		_, err := c.admin.Restore(c.ctx, &api.RestoreRequest{
			Url: urlOf(id), Id: id, Prefix: id + "/", Plaintext: true, Replace: true, Start: []byte(keyOf(2)), End: []byte(keyOf(5)), MaxPauseMs: testTimeout.Milliseconds(),
		})
		c.must(err)
	})
	model[table][keyOf(3)], model[table][keyOf(4)] = stored[keyOf(3)], stored[keyOf(4)]
	delete(model[table], keyOf(3)+"+")
	return rollback{ID: id, Table: table, Writes: 3, Switching: true}
}

// checkRollback waits for a rollback to end, and checks what it has counted.
func (c *cluster) checkRollback(r rollback) {
	c.succeeds(r.ID)
	if done := c.job(r.ID).InPlace; done.GetTables() != 1 || done.Writes != r.Writes || !slices.Equal(done.Start, []byte(keyOf(2))) {
		c.Errorf("job %s has changed %v in place; want %d writes to a range of one table", r.ID, done, r.Writes)
	}
}
