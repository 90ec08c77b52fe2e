package engine

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/longshore-db/longshore/backup"
	"github.com/longshore-db/longshore/internal/base/keys"
)

// summarized attaches three files of 1,000 pairs, with their summaries.
func summarized(t *testing.T, fs vfs.FS) (*Lease, []File) {
	e, data := openSwept(t, fs), randomTables(1, 1, 1, 3000, 20)
	packed, _ := backupFiles(data, 1000)
	pack, files := newPack(e, data, 1000)
	for i, f := range files {
		stored := packed[f.Offset:][:f.Size]
		files[i].Summary = &Summary{sha256.Sum256(stored), must(backup.ScanFile(t.Context(), bytes.NewReader(stored), f.Size, nil)).Totals, xxh3.Hash(stored)}
	}
	lease := must(e.Claim(keys.TableSpan(1)))
	check(t, errors.Join(lease.Attach(pack, files), pack.Close()))
	return lease, files
}

func summarizedFiles(t *testing.T, lease *Lease) (files []UnchangedFile) {
	for _, f := range must(lease.View()).UnchangedFiles(t.Context(), lease.Span()) {
		if f.Summary != nil {
			files = append(files, f)
		}
	}
	return files
}

func TestASummaryOutlastsAMoveAndARestart(t *testing.T) {
	lease, attached := summarized(t, vfs.NewMem())
	moved, _ := receiveCopy(t, must(lease.View()))
	files := summarizedFiles(t, moved)
	if len(files) != len(attached) {
		t.Fatalf("%d files have a summary", len(files))
	}
	for i, f := range files {
		var got, want backup.List
		data := make([]byte, f.Size)
		check(t, errors.Join(f.Read(t.Context(), data), f.Each(t.Context(), data, func(key, value []byte) { got.PutHash(key, backup.PairHash(key, value)) })))
		must(backup.ScanFile(t.Context(), bytes.NewReader(data), f.Size, func(key, value []byte) { want.PutHash(key, backup.PairHash(key, value)) }))
		if *f.Summary != *attached[i].Summary || !bytes.Equal(got.Encode(), want.Encode()) {
			t.Errorf("file %d has the wrong summary or hashes", i)
		}
	}
}

func TestAFileThatIsCutOrWrittenHasNoSummary(t *testing.T) {
	for _, n := range []int{1001, 1500, 1999} {
		key := keys.Encode(1, userKey(n))
		for name, change := range map[string]func(*Lease) []*Lease{
			"split":  func(l *Lease) []*Lease { return []*Lease{l, must(l.Split(key))} },
			"drop":   func(l *Lease) []*Lease { return must([]*Lease{l}, l.Drop(keys.Span{Start: key, End: successor(key)})) },
			"delete": func(l *Lease) []*Lease { return must([]*Lease{l}, l.Delete(key)) },
		} {
			lease, attached := summarized(t, vfs.NewMem())
			var left []Summary
			for _, part := range change(lease) {
				for _, f := range summarizedFiles(t, part) {
					left = append(left, *f.Summary)
				}
			}
			if slices.Contains(left, *attached[1].Summary) {
				t.Errorf("after a %s at key %d, the summaries are %v", name, n, left)
			}
		}
	}
}

func TestASummaryShowsDamageAnywhereInItsFile(t *testing.T) {
	for _, share := range []float64{0, 0.5, 0.9999} {
		fs := vfs.NewMem()
		lease, _ := summarized(t, fs)
		files, failures := summarizedFiles(t, lease), 0
		pack := must(fs.OpenReadWrite(filesIn(fs, packDir, packSuffix)[0], vfs.WriteCategoryUnspecified))
		at, b := int64(share*float64(must(pack.Stat()).Size())), []byte{0}
		must(pack.ReadAt(b, at))
		must(pack.WriteAt([]byte{b[0] ^ 1}, at))
		check(t, pack.Close())
		for _, f := range files {
			if f.Read(t.Context(), make([]byte, f.Size)) != nil {
				failures++
			}
		}
		if failures != 1 {
			t.Errorf("with a bit flipped at %d, %d files fail", at, failures)
		}
	}
}
