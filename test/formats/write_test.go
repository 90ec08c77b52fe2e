package formats

import (
	"archive/zip"
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/longshore-db/longshore/api"
	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/cli/importer"
	"github.com/longshore-db/longshore/internal/storage/engine"
	"github.com/longshore-db/longshore/internal/storage/jsonl"
	"github.com/longshore-db/longshore/internal/version"
)

var save = flag.String("save", "", "keep the set that TestANewSet writes as testdata/`NAME`.zip, which must not exist")

// Values by which the forms that a set must hold are found in its files.
const flushedValue, loggedValue = "BEFORE-THE-RESTART", "after/that"

// zstandardMagic begins every Zstandard frame.
const zstandardMagic = "\x28\xb5\x2f\xfd"

// TestANewSet writes a set with this version, and checks it as the saved ones are.
func TestANewSet(t *testing.T) {
	c := newCluster(t)
	want := c.fill(*save != "")
	c.checkForms()
	if c.checkFields(everyFields); *save != "" {
		c.checkFields(fullFields)
	}
	path := filepath.Join(t.TempDir(), "set.zip")
	archive := c.pack(want)
	c.must(os.WriteFile(path, archive, 0o600))
	if checkSet(t, path); *save == "" || t.Failed() {
		return
	}
	file, err := os.OpenFile(filepath.Join("testdata", *save+".zip"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	c.must(err)
	_, err = file.Write(archive)
	c.must(errors.Join(err, file.Close()))
}

// fill gives the cluster its stored forms, and stops it. Only a full set has those that are slow to make, or take luck.
func (c *cluster) fill(full bool) contents {
	large, small := tables{"attached": numbered(400)}, tables{"rewritten": numbered(40), "empty": {}, "dropped": numbered(1)}
	large["attached"]["\x00\xff binary"], large["attached"]["no value"] = "\xff\x00", ""
	large["attached"]["zstandard"] = strings.Repeat("a file under 32 KiB would use Snappy. ", 2000)
	c.nodes = newNodes
	c.importTables("large", large, 4<<10)
	c.importTables("small", small, 1)
	now := clone(large)
	maps.Copy(now, clone(small))
	want := contents{
		Backups: map[string]tables{"large": large, "small": small}, Cluster: now,
		Jobs: map[string]string{"large": "succeeded", "small": "succeeded", "logged": "succeeded", "live": "succeeded", encryptedRepository: "succeeded"},
	}
	edit := func(value string, n int) {
		for _, table := range []string{"attached", "rewritten", "created"} {
			for _, key := range []string{keyOf(n), keyOf(n + 1), value} {
				c.write(table, key, value)
				now[table][key] = value
			}
			for _, key := range []string{keyOf(n + 1), keyOf(n + 2)} {
				c.write(table, key)
				delete(now[table], key)
			}
		}
		c.commit(c.client.Batch("created").Put([]byte("{{batch}}"+value), []byte(value)).Delete([]byte("{{batch}}absent")))
		now["created"]["{{batch}}"+value] = value
	}

	// All this ends up in the catalog's checkpoint, and in the engines' tables.
	c.key = savedKey()
	c.start()
	c.until("the cluster is founded", func() bool {
		_, err := c.admin.Bootstrap(c.ctx, &api.BootstrapRequest{})
		return err == nil
	})
	want.Records = &records{Paused: map[string]pausedJob{}, Refusals: map[uint64]string{}}
	c.revoke(want.Records, "early-app")
	c.restore(&api.RestoreRequest{Url: urlOf("large"), Id: "large", Plaintext: true, ShardSize: 8 << 10, Policy: &api.Policy{AllowSmallShards: true}})
	c.backUp(&api.BackupRequest{Url: urlOf(encryptedRepository), Id: encryptedRepository, Repository: true})
	c.stop() // so that the two restores share no pack, which would be mostly dead and so be rewritten
	c.key = nil
	if full {
		c.forceRecovery()
	}
	c.start()
	c.restore(&api.RestoreRequest{Url: urlOf("small"), Id: "small", Plaintext: true})
	c.change(now, api.ChangeTableRequest_ACTION_CREATE, "créée", "")
	c.change(now, api.ChangeTableRequest_ACTION_RENAME, "créée", "created")
	edit(flushedValue, 3)
	if c.freezeBriefly(); full {
		c.splitForLoad()
	}
	want.Standbys = map[string]tables{"early-standby": c.addStandby(now, "early-standby", "created")}
	if full {
		want.JobSets = append(want.JobSets, c.addJobs(now, "early"))
	}
	c.addRecords(want.Records, "checkpointed")
	edit("patched", 6)
	want.Standbys["early-standby"] = c.addPatch(now, "early-standby", "created")
	early := c.addRollback(now, "early-rollback")
	c.forceCheckpoint()

	// And this in their logs.
	c.stop()
	c.start()
	c.checkRollback(early)
	early.Switching = false
	c.until("the patch is closed", func() bool { return len(c.each(c.dir, "*", "patches", "*")) == 0 })
	c.control(&api.ControlJobRequest{Id: "early-standby", Action: api.ControlJobRequest_ACTION_PAUSE})
	c.restore(&api.RestoreRequest{Url: urlOf("large"), Id: "logged", Prefix: "logged/", Plaintext: true})
	now["logged/attached"] = maps.Clone(large["attached"])
	c.change(now, api.ChangeTableRequest_ACTION_DROP, "dropped", "")
	c.change(now, api.ChangeTableRequest_ACTION_CREATE, "never written", "")
	want.Standbys["late-standby"] = c.addStandby(now, "late-standby", "attached")
	if full {
		c.change(now, api.ChangeTableRequest_ACTION_DROP, busyTable, "")
		c.addAside(now)
		want.JobSets = append(want.JobSets, c.addJobs(now, "late"))
	}
	c.addRecords(want.Records, "uncheckpointed")
	c.must(c.addLongEntry())
	c.backUp(&api.BackupRequest{Url: urlOf("live"), Id: "live", Tables: slices.Sorted(maps.Keys(now)), Plaintext: true})
	c.backUp(&api.BackupRequest{Url: urlOf(partialBackup), Id: partialBackup, AllowPartial: true, Plaintext: true})
	want.Backups["live"], want.Backups[partialBackup] = clone(now), clone(now)
	edit(loggedValue, 1) // deletes a key that was written before the restart
	now["created"]["in pieces"] = strings.Repeat("a large log entry is stored in pieces. ", 10_000)
	c.write("created", "in pieces", now["created"]["in pieces"])
	c.change(now, api.ChangeTableRequest_ACTION_RENAME, "rewritten", "rewritten, renamed")
	c.wantTables("the cluster", c.scan(), now)
	want.Standbys["late-standby"] = c.addPatch(now, "late-standby", "attached")
	want.Rollbacks = []rollback{early, c.addRollback(now, "late-rollback")}
	if full {
		want.Late = c.addLateJob(now)
	}
	want.Held = c.addHeldJob()
	c.addSettings(want.Records)
	c.stopOne[want.Records.Absent]() // a log keeps only what a member lacks
	c.writeInBulk(now, "attached")
	if full && c.job(lateJob).LateReplicas == 0 {
		c.Error("no replica has stayed late; save the set again")
	}
	c.stop()
	return want
}

func (c *cluster) backUp(r *api.BackupRequest) {
	c.Helper()
	_, err := c.admin.Backup(c.ctx, r)
	c.must(err)
	c.succeeds(r.Id)
}

// writeInBulk makes a write to the first shard of a table, whose log holds it compressed.
func (c *cluster) writeInBulk(model tables, table string) {
	w := c.client.NewWriter(c.ctx)
	for n := range 200 {
		key := "\x00 in bulk " + keyOf(n)
		model[table][key] = strings.Repeat(key, 20)
		c.must(w.Put(table, []byte(key), []byte(model[table][key])))
	}
	c.must(w.Flush())
}

func (c *cluster) freezeBriefly() {
	for _, unfreeze := range []bool{false, true} {
		_, err := c.admin.Freeze(c.ctx, &api.FreezeRequest{Unfreeze: unfreeze, Now: true, Token: rand.Uint64()})
		c.must(err)
	}
}

func keyOf(n int) string { return fmt.Sprintf("key-%04d", n) }

func numbered(count int) map[string]string {
	table := map[string]string{}
	for n := range count {
		table[keyOf(n)] = fmt.Sprintf("value %d: %x", n, uint64(n+1)*0x9e3779b97f4a7c15)
	}
	return table
}

func clone(all tables) tables {
	copies := tables{}
	for name, table := range all {
		copies[name] = maps.Clone(table)
	}
	return copies
}

func (c *cluster) importTables(name string, all tables, fileSize int64) {
	var lines []byte
	add := func(r jsonl.Record) {
		var err error
		lines, err = jsonl.Append(lines, r)
		c.must(err)
	}
	for table, held := range all {
		add(jsonl.Record{Table: table})
		for key, value := range held {
			add(jsonl.Record{Table: table, Key: []byte(key), Value: []byte(value)})
		}
	}
	_, err := importer.Import(c.ctx, []importer.Input{{Name: "lines", Reader: bytes.NewReader(lines)}}, c.openBackup(name), importer.Options{FileSize: fileSize})
	c.must(err)
}

// change changes a table in the cluster and in its model.
func (c *cluster) change(model tables, action api.ChangeTableRequest_Action, name, newName string) {
	c.Helper()
	_, err := c.admin.ChangeTable(c.ctx, &api.ChangeTableRequest{Action: action, Name: name, NewName: newName, Token: rand.Uint64()})
	c.must(err)
	switch action {
	case api.ChangeTableRequest_ACTION_CREATE:
		model[name] = map[string]string{}
	case api.ChangeTableRequest_ACTION_RENAME:
		model[newName] = model[name]
		fallthrough
	default:
		delete(model, name)
	}
}

// forceCheckpoint lengthens the catalog's log until it is replaced.
func (c *cluster) forceCheckpoint() {
	c.until("every coordinator has a checkpoint", func() bool {
		var entries errgroup.Group // one at a time, they take minutes on a busy machine
		for range 100 {
			entries.Go(c.addLongEntry)
		}
		c.must(entries.Wait())
		return !slices.ContainsFunc(coordinators, func(name string) bool { return len(c.files(c.dir, name, engine.CheckpointDir, "*")) == 0 })
	})
}

// addLongEntry logs a change that is refused, and is stored compressed.
func (c *cluster) addLongEntry() error {
	name := strings.Repeat("x", backup.MaxTableName)
	request := &api.ChangeTableRequest{Action: api.ChangeTableRequest_ACTION_RENAME, Name: name, NewName: name}
	if _, err := c.admin.ChangeTable(c.ctx, request); api.ReasonOf(err) != api.Reason_REASON_NO_SUCH_TABLE {
		return fmt.Errorf("renaming no table gave %w", err)
	}
	return nil
}

// files returns the bytes of all the files that a pattern matches.
func (c *cluster) files(pattern ...string) []byte { return slices.Concat(c.each(pattern...)...) }

// each returns the bytes of each file that a pattern matches.
func (c *cluster) each(pattern ...string) (all [][]byte) {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		c.must(err)
		all = append(all, data)
	}
	return all
}

// checkForms fails if a change to the product means that fill no longer leaves a form behind.
func (c *cluster) checkForms() {
	dataFile := func(name string, n int64) []byte { return c.files(c.store.Dir, name, backup.DataName("*", n)) }
	want := func(name, form string, has bool) {
		if !has {
			c.Errorf("%s has no %s", name, form)
		}
	}
	const nodes = "node-*" // a shard is on only some of them
	packs, log := c.files(c.dir, nodes, "packs", "*"), c.files(c.dir, nodes, "log", "*.log")
	want(nodes, "attached file", len(dataFile("large", 1)) > 0 && bytes.Contains(packs, dataFile("large", 1)))
	want(nodes, "attached Zstandard block", bytes.Contains(packs, []byte(zstandardMagic)))
	// The small files read back, so they are elsewhere. A node may have downloaded them into a pack that
	// it shares with an attached file from another node, and such a pack stays. No other may hold them.
	small := dataFile("small", 20)
	want(nodes, "rewritten files", bytes.Count(packs, small) < 3)
	attached := c.each(c.store.Dir, "large", "data", "*", "*", "*.sst")
	for _, pack := range c.each(c.dir, nodes, "packs", "*") {
		shared := slices.ContainsFunc(attached, func(file []byte) bool { return bytes.Contains(pack, file) })
		if bytes.Contains(pack, small) && !shared {
			c.Errorf("a pack of %d bytes holds only files that should have been rewritten", len(pack))
		}
	}
	want(nodes, "writes in its tables", bytes.Contains(c.files(c.dir, nodes, "data", "*.sst"), []byte(flushedValue)))
	want(nodes, "writes in its write-ahead log", bytes.Contains(c.files(c.dir, nodes, "data", "*.log"), []byte(loggedValue)))
	want(nodes, "writes in its Raft log", bytes.Contains(log, []byte(loggedValue)))
	for _, name := range slices.Concat(coordinators, c.nodes) {
		_, err := os.Stat(filepath.Join(c.dir, name, fmt.Sprint("FORMAT-", version.Newest)))
		want(name, "format file", err == nil)
	}
	want(nodes, "staged patch", len(c.files(c.dir, nodes, "patches", "*")) > 0)
	for _, name := range c.nodes {
		want(name, "terms of the catalog", c.ownRecords(name)["nhistory"] != "")
	}
	for _, name := range coordinators {
		want(name, "checkpoint", len(c.files(c.dir, name, engine.CheckpointDir, "*")) > 0)
		want(name, "changes in its log", bytes.Contains(c.files(c.dir, name, "log", "*.log"), []byte("rewritten, renamed")))
	}
}

// pack returns a set's archive, which holds no credentials and nothing of this machine.
func (c *cluster) pack(want contents) []byte {
	dir := c.TempDir()
	var encoded, archive bytes.Buffer
	c.must(errors.Join(
		os.CopyFS(filepath.Join(dir, clusterDir), os.DirFS(c.dir)),
		os.CopyFS(filepath.Join(dir, backupsDir), os.DirFS(c.store.Dir)),
		gob.NewEncoder(&encoded).Encode(want),
		os.WriteFile(filepath.Join(dir, contentsFile), encoded.Bytes(), 0o600),
	))
	c.must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		for _, text := range []string{filepath.Dir(c.dir), "127.0.0.1", "-----BEGIN"} {
			if bytes.Contains(data, []byte(text)) {
				c.Errorf("%s holds %q", path, text)
			}
		}
		return err
	}))
	w := zip.NewWriter(&archive)
	c.must(errors.Join(w.AddFS(os.DirFS(dir)), w.Close()))
	return archive.Bytes()
}
