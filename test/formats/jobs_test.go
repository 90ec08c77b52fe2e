package formats

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/repository"
	"github.com/longshore-db/longshore/internal/transport/rpc"
)

// This file writes and checks what data folders hold since format 4, most of it about new kinds of jobs.

const (
	encryptedRepository = "encrypted" // also the id of its job
	lateJob             = "two-passes"
	keptPoints          = 4
)

// jobSet is a part of contents: jobs whose ids begin with its Name. Its fields are never renamed.
type jobSet struct {
	Name      string
	Replacing tables // what the paused replacement is to swap in
	Point     tables // what the newest recovery point of the paused standing backup holds
	// Locked says that the catalog lists its coordinators' locks, as it does since format 6. An unpacked set is then a clone.
	Locked bool
	Keeps  uint32 // how many points the standing backup keeps, if it prunes
}

// addJobs leaves a finished and a paused job of each kind, a cancelled restore, and a drop of several tables.
func (c *cluster) addJobs(model tables, name string) jobSet {
	source := tables{"a": numbered(30), "b": numbered(20), "c": numbered(10)}
	c.importTables(name+"-source", source, 4<<10)
	c.must(os.CopyFS(filepath.Join(c.store.Dir, name+"-mirror"), os.DirFS(filepath.Join(c.store.Dir, name+"-source"))))
	url, mirror, prefix := urlOf(name+"-source"), urlOf(name+"-mirror"), name+"/"
	for table := range source {
		c.change(model, api.ChangeTableRequest_ACTION_CREATE, prefix+table, "")
		c.write(prefix+table, "old", table)
		model[prefix+table]["old"] = table
	}

	c.restore(&api.RestoreRequest{Url: url, Id: name + "-verified", VerifyOnly: true, Mirrors: []string{mirror}, Plaintext: true})
	c.hold(&api.RestoreRequest{Url: url, Id: name + "-replaced", Prefix: prefix, Exclude: []string{"c"}, Replace: true, KeepOld: "old/", ReadyCopies: 1, Plaintext: true})
	c.resume(name+"-replaced", mirror)
	model[prefix+"a"], model[prefix+"b"] = maps.Clone(source["a"]), maps.Clone(source["b"])
	drop := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_DROP, Token: rand.Uint64()}
	for table, err := range c.client.Tables(c.ctx) {
		if c.must(err); table.Name == "old/"+prefix+"a" || table.Name == "old/"+prefix+"b" {
			drop.Tables = append(drop.Tables, &api.NamedTable{Id: table.ID, Name: table.Name})
		}
	}
	_, err := c.admin.ChangeTable(c.ctx, drop)
	c.must(err)

	standing := name + "-standing"
	_, err = c.admin.Backup(c.ctx, &api.BackupRequest{
		Url: urlOf(standing), Id: standing, Plaintext: true, Repository: true, EveryMs: 1000, Tables: []string{prefix + "*"}, Exclude: []string{prefix + "c"},
		Keep: &api.Retention{Last: keptPoints},
	})
	c.must(err)
	morePoints := func() { // the first may have been cut already
		points := c.job(standing).Points
		c.until("there are two more points", func() bool { return c.job(standing).Points >= points+2 })
	}
	morePoints()
	c.write(prefix+"a", "in a slice", name)
	model[prefix+"a"]["in a slice"] = name
	morePoints()
	// The next point borrows this table's files and slice from the one that it is restored from.
	again := prefix + prefix + "a"
	c.restore(&api.RestoreRequest{Url: urlOf(standing), Id: name + "-again", Prefix: prefix, Tables: []string{prefix + "a"}, Plaintext: true})
	model[again] = maps.Clone(model[prefix+"a"])
	morePoints()
	c.until("a prune has ended", func() bool { return c.job(standing).LastPrune != nil })
	c.control(&api.ControlJobRequest{Id: standing, Action: api.ControlJobRequest_ACTION_PAUSE})

	c.hold(&api.RestoreRequest{Url: url, Id: name + "-cancelled", Prefix: "cancelled/" + prefix, Plaintext: true})
	c.control(&api.ControlJobRequest{Id: name + "-cancelled", Action: api.ControlJobRequest_ACTION_CANCEL})
	c.hold(&api.RestoreRequest{Url: url, Id: name + "-verifying", VerifyOnly: true, Plaintext: true})
	c.hold(&api.RestoreRequest{Url: url, Id: name + "-replacing", Prefix: prefix, Tables: []string{"c"}, Replace: true, KeepOld: "old/", Plaintext: true})
	point := clone(tables{prefix + "a": model[prefix+"a"], prefix + "b": source["b"], again: model[again]})
	return jobSet{Name: name, Locked: true, Keeps: keptPoints, Replacing: tables{prefix + "c": source["c"]}, Point: point}
}

// checkJobs finishes the paused jobs of a set, and applies them to the model.
func (c *cluster) checkJobs(model tables, s jobSet) {
	if job := c.job(s.Name + "-replaced"); job.TablesReplaced != 2 || job.KeepOld != "old/" || len(job.Locations) != 2 {
		c.Errorf("job %v should have replaced and kept two tables, from two locations", job)
	}
	if job := c.job(s.Name + "-verified"); job.Kind != "verify" || job.State != "succeeded" || len(job.Locations) != 2 {
		c.Errorf("job %v should have verified a backup at two locations", job)
	}
	c.until("the restore is cancelled", func() bool { return c.job(s.Name+"-cancelled").State == "cancelled" })

	standing := s.Name + "-standing"
	points := c.job(standing).Points
	if points < 2 {
		c.Errorf("job %s has added %d points, want two or more", standing, points)
	}
	if job := c.job(standing); job.Keep.GetLast() != s.Keeps || (job.LastPrune.GetPointsKept() > 0) != (s.Keeps > 0) {
		c.Errorf("job %v should keep %d points, and have pruned unless that is 0", job, s.Keeps)
	}
	resume := &api.ControlJobRequest{Id: standing, Action: api.ControlJobRequest_ACTION_RESUME}
	if c.migrated { // the job is from before the cluster's key, and could not ask for plain text
		if _, err := c.admin.ControlJob(c.ctx, resume); err == nil || !strings.Contains(err.Error(), "began without a backup key") {
			c.Errorf("resuming job %s gave %v", standing, err)
		}
	} else {
		if c.control(resume); s.Locked {
			c.takeOverFor(standing, s.Point)
		}
		c.until("there is another point", func() bool { return c.job(standing).Points > points })
	}
	c.control(&api.ControlJobRequest{Id: standing, Action: api.ControlJobRequest_ACTION_CANCEL})
	c.wantTables("the newest point", c.newestPoint(standing, nil), s.Point)

	c.resume(s.Name+"-verifying", "")
	c.resume(s.Name+"-replacing", "")
	for table, pairs := range s.Replacing {
		model["old/"+table], model[table] = model[table], pairs
	}
}

// takeOverFor lets the standing backup of a cluster on copied disks go on.
func (c *cluster) takeOverFor(standing string, point tables) {
	c.until("the job asks for a take-over", func() bool { return strings.Contains(c.job(standing).Reason, "--take-over") })
	_, err := c.admin.Backup(c.ctx, &api.BackupRequest{
		Url: urlOf(standing), Id: standing + "-again", Plaintext: true, Repository: true, TakeOver: true, Tables: slices.Collect(maps.Keys(point)),
	})
	c.must(err)
	c.succeeds(standing + "-again")
}

// addLateJob leaves a paused restore with one table that is open and written to, although a replica holds only its log.
// It returns the tables that have yet to open.
func (c *cluster) addLateJob(model tables) tables {
	const open, closed = "opened early", "opened later"
	model[open] = numbered(1000)
	rest := numbered(15_000) // which holds up the late replicas
	c.importTables(lateJob, tables{open: model[open], closed: rest}, 16<<10)
	_, err := c.admin.Restore(c.ctx, &api.RestoreRequest{
		Url: urlOf(lateJob), Id: lateJob, Plaintext: true, First: []string{open}, Source: api.Source_SOURCE_STORE, RateLimit: 20 << 10,
		ShardSize: 24 << 10, Policy: &api.Policy{AllowSmallShards: true},
	})
	c.must(err)
	c.until("the table opens", func() bool { return c.job(lateJob).TablesDone > 0 })
	c.control(&api.ControlJobRequest{Id: lateJob, Action: api.ControlJobRequest_ACTION_PAUSE})
	c.write(open, keyOf(0), loggedValue)
	model[open][keyOf(0)] = loggedValue
	return tables{closed: rest}
}

// hold starts a restore, and pauses it before any file has arrived.
func (c *cluster) hold(r *api.RestoreRequest) {
	c.Helper()
	r.RateLimit = 1
	_, err := c.admin.Restore(c.ctx, r)
	c.must(err)
	c.until("the job loads", func() bool { return c.job(r.Id).Phase == "load" })
	c.control(&api.ControlJobRequest{Id: r.Id, Action: api.ControlJobRequest_ACTION_PAUSE})
}

// resume lets a held restore succeed. from is another URL of its backup, or empty.
func (c *cluster) resume(id, from string) {
	c.Helper()
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_LIMIT})
	c.control(&api.ControlJobRequest{Id: id, Action: api.ControlJobRequest_ACTION_RESUME, From: from})
	c.succeeds(id)
}

func savedKey() *backup.Key { return value(backup.ParseKey([]byte(savedKeys["encrypted"]))) }

func (c *cluster) newestPoint(name string, key *backup.Key) tables {
	point, err := repository.Choose(c.ctx, c.openBackup(name), key, repository.Choice{})
	c.must(err)
	return backuptest.Contents(c.T, point)
}

// forceRecovery has the stopped cluster's catalog go on from three of its keepers, which leaves a fork in its history.
func (c *cluster) forceRecovery() {
	for _, name := range coordinators {
		c.must(os.RemoveAll(filepath.Join(c.dir, name)))
	}
	c.launch(c.nodes[:3])
	var plan *api.CatalogRecovery
	c.until("a copy of the catalog is found", func() bool {
		plan, _ = c.admin.PlanCatalogRecovery(c.ctx, &api.PlanCatalogRecoveryRequest{})
		return plan.GetLineage() != 0
	})
	c.until("the catalog is recovered", func() bool {
		_, err := c.admin.RecoverCatalog(rpc.WithVoucher(c.ctx, c.folders.Authority), &api.RecoverCatalogRequest{Plan: plan, Force: true})
		if err != nil {
			c.Log("the recovery was refused:", err)
		}
		return err == nil
	})
	c.stop()
}
