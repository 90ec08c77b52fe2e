package e2e

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/backup/backuptest"
	"github.com/longshore-db/longshore/internal/storage/objstore"
)

// writeSimplest makes a backup with one file for each table, written as docs/backup-format.md describes, with no sizes.
func (o *operator) writeSimplest(prefix string, data contents) sample {
	o.Helper()
	folder, err := objstore.Open(o.ctx, "file://"+filepath.Join(o.store.dir, prefix), objstore.Options{})
	o.must(err)
	defer folder.Close()
	store, id := objstore.Retrying(folder), backup.NewID()
	manifest, err := backup.Create(o.ctx, store, id)
	o.must(err)
	defer manifest.Abort()
	for i, name := range data.names() {
		sorted, entry := slices.Sorted(maps.Keys(data[name])), backup.NewFileWriter(io.Discard)
		for _, key := range sorted {
			o.must(entry.Add([]byte(key), []byte(data[name][key])))
		}
		f, err := entry.Finish(backup.DataName(id, int64(i)))
		o.must(err)
		file := backuptest.ByHand{}.File(sorted, data[name])
		f.Size, f.SHA256 = int64(len(file)), sha256.Sum256(file)
		o.must(store.Put(o.ctx, f.Name, bytes.NewReader(file)))
		o.must(manifest.AddFile(f))
		o.must(manifest.EndTable(name, f.Totals))
	}
	_, err = manifest.Commit(o.ctx)
	o.must(err)
	return o.describe(prefix, data)
}

// Every file must be split, and its parts moved. The restart has the nodes measure them all again.
func TestTheSimplestFilesOutlastCrashesSplitsAndMoves(t *testing.T) {
	simulate(t, func(o *operator) {
		data := contents{"a": {}, "b": {}}
		for i := range 1200 {
			data[data.names()[i%2]][fmt.Sprintf("k%04d", i)] = noise(uint64(i), 20_000)
		}
		s := o.writeSimplest("b", data)
		o.up(4)
		restore := o.startHeld(s, "--shard-size", "4MiB")
		o.kill("node-2")
		o.up(5)
		o.finishHeld()
		o.succeeds(restore)

		o.kill()
		o.up(5)
		o.run("node", "drain", "node-1")
		later := o.importData("later", tiny)
		o.restore(later.url)
		o.checkData(data.add("", later.contents))
	})
}
